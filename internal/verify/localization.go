package verify

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

const (
	// maxConcurrentLocalizations exceeds the checkpoints that arrive during three round trips of 30 s.
	maxConcurrentLocalizations = 128
	// maxLocalizationBacklog is the queue delay beyond which only the latest checkpoint is localized. A row
	// that differs only at the skipped checkpoints keeps their verdicts of mismatch, but is not named.
	maxLocalizationBacklog = 45 * time.Second
	// buildLocalizationInterval applies while the indexes are first built, because each localization flushes them.
	buildLocalizationInterval = 5 * time.Second
	// maxBufferedDifferences is how many differences a localization collects before it waits for its predecessor.
	maxBufferedDifferences = 4096
)

// localization finds the keys that began or ceased to differ at one checkpoint. Consecutive localizations
// overlap their round trips, and write to the ledger in order.
type localization struct {
	comparer *replicaComparer
	// base is the pair of the predecessor, or nil.
	base, pair     *checkpointPair
	previousCursor ledger.Cursor
	outcomes       map[change.TableName]localize.Outcome
	// done is closed once the ledger holds the result.
	predecessorDone, done chan struct{}

	bufferMutex sync.Mutex
	buffer      []localize.Difference
	// primaryRows is used under the ledger's lock.
	primaryRows primaryRowReader
}

func (c *replicaComparer) scheduleLocalizations(
	ctx context.Context, cursor ledger.Cursor, queue <-chan *checkpointPair,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLocalizations)
	var base *checkpointPair
	predecessorDone := make(chan struct{})
	close(predecessorDone)
	for {
		var pair *checkpointPair
		select {
		case pair = <-queue:
		case <-ctx.Done():
			return group.Wait()
		}
		for isBehind := time.Since(pair.comparedAt) > maxLocalizationBacklog; isBehind && len(queue) > 0; {
			pair = <-queue
		}
		if base != nil && cursor.MatchPosition == 0 && !pair.isComplete() &&
			pair.comparedAt.Sub(base.comparedAt) < buildLocalizationInterval {
			continue
		}
		// After a crash or a failover, a hasher may have sealed the position of the cursor again, with other contents.
		switch {
		case cursor.UncertainPosition != 0 && pair.primary.Position > cursor.UncertainPosition:
			base = nil
		case base != nil:
		case cursor.IsComplete && pair.getCursor(cursor) == cursor:
			base = pair
		default:
			cursor.UncertainPosition = max(cursor.UncertainPosition, cursor.Position)
		}
		next := &localization{
			comparer: c, base: base, pair: pair, previousCursor: cursor, predecessorDone: predecessorDone,
			done: make(chan struct{}),
		}
		group.Go(func() error { return next.run(ctx) })
		base, cursor, predecessorDone = pair, pair.getCursor(cursor), next.done
	}
}

func (l *localization) run(ctx context.Context) error {
	verifier, site := l.comparer.verifier, l.comparer.agent.Site
	if !l.isDifferenceUnchanged() {
		if err := l.recordChanges(ctx); err != nil {
			return err
		}
	}
	if err := l.waitForPredecessor(ctx); err != nil {
		return err
	}
	cursor := l.pair.getCursor(l.previousCursor)
	if err := verifier.service.ledger.SaveCursor(site, cursor); err != nil {
		return err
	}
	verifier.updateCopy(site, func(current *copyProgress) {
		current.cursor, current.releasablePosition = cursor, cursor.Position-1
		if !l.isDifferenceUnchanged() {
			current.outcomes = l.outcomes
		}
	})
	close(l.done)
	return nil
}

func (l *localization) isDifferenceUnchanged() bool {
	return l.base != nil && l.base != l.pair && l.base.isComplete() && l.pair.isComplete() &&
		l.base.primary.SchemaDigest == l.pair.primary.SchemaDigest &&
		l.base.replica.SchemaDigest == l.pair.replica.SchemaDigest &&
		l.previousCursor.RootDifference == l.pair.getCursor(l.previousCursor).RootDifference
}

func (l *localization) recordChanges(ctx context.Context) (err error) {
	service := l.comparer.verifier.service
	l.primaryRows = primaryRowReader{index: service.hasher, position: l.pair.primary.Position}
	defer l.primaryRows.close()
	var outcomes map[change.TableName]localize.Outcome
	if !l.pair.isEqual() {
		comparison := localize.Comparison{
			Index: service.hasher, Client: service.env.Client, Replica: l.comparer.agent,
			Interval: localize.Interval{Position: l.pair.primary.Position},
			Reserve:  l.waitForPredecessor,
			Report: func(ctx context.Context, differences []localize.Difference) error {
				return l.bufferDifferences(ctx, differences, maxBufferedDifferences)
			},
		}
		if l.base != nil {
			comparison.Interval.Base = l.base.primary.Position
		}
		// The checkpoint stream detects a dead link. Restarting it for a link that only became slow would cost two
		// round trips.
		for outcomes, err = comparison.Run(ctx); errors.Is(err, rpc.ErrIdleTimeout) && ctx.Err() == nil; {
			outcomes, err = comparison.Run(ctx)
		}
		if err != nil {
			return err
		}
	}
	if err := l.bufferDifferences(ctx, nil, 0); err != nil {
		return err
	}
	if err := service.ledger.FinishComparison(l.describeComparison(), outcomes); err != nil {
		return err
	}
	l.outcomes = outcomes
	if l.pair.isComplete() && !l.pair.isEqual() {
		service.metrics.localizationDelay.Observe(time.Since(l.pair.comparedAt).Seconds())
	}
	return nil
}

// bufferDifferences adds differences to the buffer, and writes it to the ledger if it holds at least flushCount.
func (l *localization) bufferDifferences(ctx context.Context, differences []localize.Difference, flushCount int) error {
	l.bufferMutex.Lock()
	defer l.bufferMutex.Unlock()
	l.buffer = append(l.buffer, differences...)
	if len(l.buffer) < flushCount {
		return nil
	}
	if err := l.waitForPredecessor(ctx); err != nil {
		return err
	}
	// This cursor remains if the localization is interrupted.
	history, interrupted := l.comparer.verifier.service.ledger, l.previousCursor
	interrupted.UncertainPosition = max(interrupted.UncertainPosition, l.pair.primary.Position)
	if err := history.SaveCursor(l.comparer.agent.Site, interrupted); err != nil {
		return err
	}
	err := history.RecordDifferences(l.describeComparison(), l.buffer)
	l.buffer = l.buffer[:0]
	return err
}

func (l *localization) describeComparison() ledger.Comparison {
	comparison := l.comparer.verifier.newComparison(l.pair.primary.Position)
	comparison.Site, comparison.LastGoodPosition = l.comparer.agent.Site, l.previousCursor.MatchPosition
	comparison.IsResync = !l.pair.replica.IsConsistent || !l.pair.primary.IsConsistent
	comparison.FindPrimaryRow = l.primaryRows.findRow
	return comparison
}

func (l *localization) waitForPredecessor(ctx context.Context) error {
	select {
	case <-l.predecessorDone:
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}
