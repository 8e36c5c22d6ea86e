package verify

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

const (
	markerRetryDelay = 100 * time.Millisecond
	// The interval of the extra checkpoints is the time waited over extraCheckpointDivisor.
	minExtraCheckpointInterval = 150 * time.Millisecond
	extraCheckpointDivisor     = 50
	// localizationTimeout is how long VerifyNow delays a known verdict, so that it can name the outlier and the keys.
	localizationTimeout = 3 * time.Second
)

// VerifyNow emits a checkpoint and returns the first match or mismatch at or after it. With a single site
// there will be none, so it returns that checkpoint's pending verdict.
func (v *Verifier) VerifyNow(ctx context.Context) (verdict.Decision, error) {
	position, err := v.CreateCheckpoint(ctx)
	if err != nil {
		return verdict.Decision{}, err
	}
	if verdict.IsUndecidable(len(v.state.Sites)) {
		record, err := v.waitForRecord(ctx, position)
		return record.Decide(), err
	}
	current, err := v.waitForDecision(ctx, position)
	if err != nil {
		return verdict.Decision{}, err
	}
	if current.decidedPosition < position {
		site := v.state.PrimarySite
		reason := "diverged: " + site + ", which stops the resync of the replicas"
		return verdict.Decision{
			Position: position, Verdict: verdict.Mismatch, Reason: reason, OutlierSites: []string{site},
		}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, localizationTimeout)
	defer cancel()
	for _, site := range v.GetReplicaSites() {
		_ = v.WaitUntilLocalized(ctx, site, current.decidedPosition)
	}
	var decision verdict.Decision
	err = v.service.ledger.ScanRecords(position, func(record verdict.Record) bool {
		decision = v.decideDespiteRefusals(record)
		return decision.Verdict == verdict.Pending
	})
	return decision, err
}

// isResyncStopped reports whether every replica is in a resync that a wrong row of the primary keeps from
// ending, as of position or later. No checkpoint has a verdict then.
func (v *Verifier) isResyncStopped(current progress, position change.Position) bool {
	counts := v.service.ledger.GetCounts()
	return counts.Mismatches[v.state.PrimarySite] > counts.OverwrittenCount &&
		!slices.ContainsFunc(v.GetReplicaSites(), func(site string) bool {
			replica := current.copies[site]
			return !replica.isInResync() || replica.cursor.Position < position || !replica.cursor.IsComplete ||
				counts.Differences[site] == 0
		})
}

// waitForDecision waits for a match or mismatch at or after position, or for isResyncStopped. While a copy is being
// loaded or indexed, it adds checkpoints, so that the verdict of a small database does not wait for the next periodic
// one.
func (v *Verifier) waitForDecision(ctx context.Context, position change.Position) (progress, error) {
	for startTime := time.Now(); ; {
		waitCtx, cancel := context.WithTimeout(ctx, max(minExtraCheckpointInterval,
			time.Since(startTime)/extraCheckpointDivisor))
		current, err := v.progress.WaitUntil(waitCtx, func(current progress) bool {
			return current.decidedPosition >= position || v.isResyncStopped(current, position)
		})
		cancel()
		if err == nil || ctx.Err() != nil {
			return current, err
		}
		for _, state := range current.copies {
			if state.isCopying || !state.checkpoint.IsComplete {
				// The periodic checkpoints report a failure.
				_ = v.emitMarker(ctx, control.NewMarker(change.MarkerCheckpoint, nil))
				break
			}
		}
	}
}

// WaitUntilLocalized waits until the ledger holds the differences of the replica at site as of position or
// later. It returns early for a replica that is in its initial copy, and with an error for one whose comparison fails.
func (v *Verifier) WaitUntilLocalized(ctx context.Context, site string, position change.Position) error {
	current, err := v.progress.WaitUntil(ctx, func(current progress) bool {
		replica := current.copies[site]
		return replica.cursor.Position >= position || replica.err != nil || replica.isCopying
	})
	return cmp.Or(err, current.copies[site].err)
}

// CreateCheckpoint returns the position of a checkpoint that follows the call. A marker never reaches
// the log if the slot is lost, so the wait for it has a timeout, which doubles in case the log is only behind.
func (v *Verifier) CreateCheckpoint(ctx context.Context) (change.Position, error) {
	for timeout := markerTimeout; ; {
		position, err := v.EmitCheckpoint(ctx, control.NewMarker(change.MarkerCheckpoint, nil), timeout)
		if err == nil {
			return position, nil
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout = min(2*timeout, time.Hour)
		}
		if err := host.Sleep(ctx, markerRetryDelay); err != nil {
			return 0, err
		}
	}
}

// EmitCheckpoint emits marker, and waits up to timeout for its position.
func (v *Verifier) EmitCheckpoint(
	ctx context.Context, marker change.Marker, timeout time.Duration,
) (change.Position, error) {
	return v.service.logClient.LogMarker(ctx, marker, timeout, func(ctx context.Context, marker change.Marker) error {
		if _, err := v.service.logClient.GetHead(ctx); err != nil {
			return err
		}
		return v.emitMarker(ctx, marker)
	})
}

// waitForRecord waits until the checkpoint at position is a mismatch, or every copy but those of skippedSites has sealed it.
func (v *Verifier) waitForRecord(ctx context.Context, position change.Position, skippedSites ...string) (verdict.Record, error) {
	var record verdict.Record
	var readError error
	_, err := v.progress.WaitUntil(ctx, func(progress) bool {
		record, _, readError = v.service.ledger.GetRecord(position)
		record = removeSites(record, skippedSites)
		return readError != nil || record.Decide().Verdict != verdict.Pending ||
			len(record.Checkpoints) >= max(1, len(record.Sites))
	})
	return record, cmp.Or(err, readError)
}
