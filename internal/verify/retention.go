package verify

import (
	"context"
	"math"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/verify/digest"
)

const (
	releaseInterval = time.Second
	pruneInterval   = time.Hour

	// The digest index stores about undoBytesPerChange for each change since its oldest checkpoint. It keeps
	// minRetainedChangeCount whatever the free space.
	undoBytesPerChange     = 48
	minRetainedChangeCount = 10_000_000
)

// RetainCheckpoints makes every copy retain the checkpoints that the primary seals from now on, until
// endRetention is called.
func (v *Verifier) RetainCheckpoints() (endRetention func()) {
	current, _ := v.progress.Get()
	return v.retainCheckpointsAfter(current.copies[v.state.PrimarySite].releasablePosition)
}

func (v *Verifier) retainCheckpointsAfter(position change.Position) (endRetention func()) {
	retained := &position
	v.retainedPositions.Store(retained, nil)
	return func() { v.retainedPositions.Delete(retained) }
}

func (v *Verifier) limitToRetained(position change.Position) change.Position {
	for retained := range v.retainedPositions.Range {
		position = min(position, *retained.(*change.Position))
	}
	return position
}

// releaseReplica lets the replica discard the checkpoints that have been compared. While the primary seals
// checkpoints, it calls even without a new position, for Status.IsPrimaryConnected.
func (c *replicaComparer) releaseReplica(ctx context.Context) error {
	verifier := c.verifier
	request := replicaRequest{Epoch: verifier.state.Epoch}
	for host.Sleep(ctx, releaseInterval) == nil {
		current, _ := verifier.progress.Get()
		position := verifier.limitToRetained(current.copies[c.agent.Site].releasablePosition)
		if position <= request.Position && verifier.isSilent(current.copies[verifier.state.PrimarySite]) {
			continue
		}
		if err := verifier.service.ledger.Sync(); err != nil {
			return err
		}
		request.Position = max(request.Position, position)
		if _, err := releaseEndpoint.Call(ctx, verifier.env.Client, c.agent, request); err != nil {
			return err
		}
	}
	return nil
}

// releasePrimary discards the primary's checkpoints that every replica has passed, and those that exceed
// verify.max_checkpoint_age unless a replica that needs them is advancing and they are within
// verify.history_retention. A replica in its initial copy will never seal them.
func (v *Verifier) releasePrimary(ctx context.Context) error {
	oldestCheckpoints, err := v.service.hasher.ListCheckpoints(ctx, 0, maxCheckpointBatchSize)
	if err != nil {
		return err
	}
	position := v.chooseReleasedPosition(oldestCheckpoints)
	if freeBytes, err := statefile.ReadFreeBytes(v.env.Node.DataDirectory); err == nil {
		position = max(position, getUnaffordablePosition(v.service.hasher.GetStatus().SealedPosition, freeBytes))
	}
	if err := v.service.ledger.Sync(); err != nil {
		return err
	}
	v.service.hasher.Release(position)
	return host.Sleep(ctx, releaseInterval)
}

// getUnaffordablePosition returns the position through which checkpoints are released although a replica needs them, so
// that their undo records take no more space than remains free.
func getUnaffordablePosition(sealedPosition change.Position, freeBytes uint64) change.Position {
	return sealedPosition - min(sealedPosition, change.Position(max(freeBytes/undoBytesPerChange, minRetainedChangeCount)))
}

func (v *Verifier) chooseReleasedPosition(oldestCheckpoints []digest.Checkpoint) change.Position {
	current, _ := v.progress.Get()
	position := v.limitToRetained(current.copies[v.state.PrimarySite].releasablePosition)
	maxAge, expirablePosition := v.env.Config.Verify.MaxCheckpointAge, change.Position(math.MaxInt64)
	for _, site := range v.state.Sites {
		if compared := current.copies[site]; !compared.isCopying {
			position = min(position, compared.releasablePosition)
			if time.Since(compared.advancedAt) < maxAge+maxLocalizationBacklog {
				expirablePosition = min(expirablePosition, compared.releasablePosition)
			}
		}
	}
	for _, checkpoint := range oldestCheckpoints {
		if age := time.Since(checkpoint.SealedAt); age > max(maxAge, v.env.Config.Verify.HistoryRetention) {
			position = max(position, checkpoint.Position-1)
		} else if age > maxAge {
			position = max(position, min(checkpoint.Position-1, expirablePosition))
		}
	}
	return position
}

func (v *Verifier) pruneHistory(ctx context.Context) error {
	if err := v.service.ledger.PruneRecords(time.Now().Add(-v.env.Config.Verify.HistoryRetention)); err != nil {
		return err
	}
	return host.Sleep(ctx, pruneInterval)
}
