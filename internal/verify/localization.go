package verify

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

const (
	// maxConcurrentLocalizations exceeds the checkpoints that arrive during three round trips of 30 s.
	maxConcurrentLocalizations = 128
	// maxOverflowLocalizations may start in addition, one in each maxLocalizationBacklog, while a large difference is
	// being recorded.
	maxOverflowLocalizations = 512
	// maxLocalizationBacklog is the queue delay beyond which only the latest checkpoint is localized. A row
	// that differs only at the skipped checkpoints keeps their verdicts of mismatch, but is not named.
	maxLocalizationBacklog = 45 * time.Second
	// maxBreakDuration is how long a localization keeps its progress, and its snapshots of the index, while the replica is
	// unreachable.
	maxBreakDuration = 5 * time.Minute
	// buildLocalizationInterval applies while the indexes are first built, because each localization flushes them.
	buildLocalizationInterval = 5 * time.Second
)

// comparisonRunner is localize.Comparison.Run.
type comparisonRunner func(*localize.Comparison, context.Context) error

// localization finds the keys that began or ceased to differ at one checkpoint. Consecutive localizations
// overlap their round trips. They write each table to the ledger in order, and save their cursors in order.
type localization struct {
	comparer      *replicaComparer
	runComparison comparisonRunner
	cursors       *cursorWriter
	// base is the pair of the predecessor, or nil.
	base, pair     *checkpointPair
	previousCursor ledger.Cursor
	// rangeTables had a ledger.DivergedTable when the localization began.
	rangeTables map[change.TableName]bool
	// predecessor is nil for the first localization, and once done is closed.
	predecessor atomic.Pointer[localization]
	// planned is closed once outcomes and tables are set, and done once the ledger holds the result.
	planned, done chan struct{}
	outcomes      map[change.TableName]localize.Outcome
	tables        map[change.TableName]*tableBuffer
	// bufferedCount is the number of differences in tables.
	bufferedCount atomic.Int64
	// primaryRows is used under the ledger's lock.
	primaryRows primaryRowReader
}

func (c *replicaComparer) scheduleLocalizations(
	ctx context.Context, cursor ledger.Cursor, queue <-chan *checkpointPair, runComparison comparisonRunner,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLocalizations + maxOverflowLocalizations)
	slots := semaphore.NewWeighted(maxConcurrentLocalizations)
	cursors := &cursorWriter{ledger: c.verifier.service.ledger, site: c.agent.Site, saved: cursor}
	var base *checkpointPair
	var predecessor *localization
	for {
		var pair *checkpointPair
		select {
		case pair = <-queue:
		case <-ctx.Done():
			return group.Wait()
		}
		releaseSlot := acquireSlot(ctx, slots, pair.comparedAt.Add(maxLocalizationBacklog))
		for isBehind := time.Since(pair.comparedAt) >= maxLocalizationBacklog; isBehind && len(queue) > 0; {
			pair = <-queue
		}
		if base != nil && cursor.MatchPosition == 0 && !pair.isComplete() &&
			pair.comparedAt.Sub(base.comparedAt) < buildLocalizationInterval {
			releaseSlot()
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
			comparer: c, runComparison: runComparison, cursors: cursors, base: base, pair: pair, previousCursor: cursor,
			planned: make(chan struct{}), done: make(chan struct{}), rangeTables: map[change.TableName]bool{},
		}
		for table := range cursors.ledger.GetCounts().GetDivergedTables(c.agent.Site) {
			next.rangeTables[table] = true
		}
		next.predecessor.Store(predecessor)
		group.Go(func() error {
			defer releaseSlot()
			return next.run(ctx)
		})
		base, cursor, predecessor = pair, pair.getCursor(cursor), next
	}
}

// acquireSlot returns without a slot at deadline.
func acquireSlot(ctx context.Context, slots *semaphore.Weighted, deadline time.Time) (releaseSlot func()) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		return func() {}
	}
	return func() { slots.Release(1) }
}

func (l *localization) run(ctx context.Context) error {
	verifier, site := l.comparer.verifier, l.comparer.agent.Site
	if l.isDifferenceUnchanged() {
		close(l.planned)
	} else if err := l.recordChanges(ctx); err != nil {
		return err
	}
	if err := l.waitForPredecessor(ctx); err != nil {
		return err
	}
	cursor := l.pair.getCursor(l.previousCursor)
	if err := l.cursors.saveCursor(cursor); err != nil {
		return err
	}
	verifier.updateCopy(site, func(current *copyProgress) {
		current.cursor, current.releasablePosition, current.advancedAt = cursor, cursor.Position-1, time.Now()
		current.isCursorInResync, current.cursorInstanceID = l.pair.isResync(), l.pair.instanceID
		if !l.isDifferenceUnchanged() {
			current.outcomes = l.outcomes
		}
	})
	close(l.done)
	l.predecessor.Store(nil)
	return nil
}

func (l *localization) isDifferenceUnchanged() bool {
	return len(l.rangeTables) == 0 && l.base != nil && l.base != l.pair && l.base.isComplete() && l.pair.isComplete() &&
		l.base.primary.SchemaDigest == l.pair.primary.SchemaDigest &&
		l.base.replica.SchemaDigest == l.pair.replica.SchemaDigest &&
		l.previousCursor.RootDifference == l.pair.getCursor(l.previousCursor).RootDifference
}

func (l *localization) recordChanges(ctx context.Context) error {
	service := l.comparer.verifier.service
	l.primaryRows = l.newPrimaryRowReader()
	defer l.primaryRows.close()
	if l.pair.isEqual() {
		close(l.planned)
	} else if err := l.recordTables(ctx); err != nil {
		return err
	}
	if err := l.waitForPredecessor(ctx); err != nil {
		return err
	}
	if err := l.cursors.markUncertain(l); err != nil {
		return err
	}
	if err := service.ledger.FinishComparison(l.describeComparison(&l.primaryRows), l.outcomes); err != nil {
		return err
	}
	if l.pair.isComplete() && !l.pair.isEqual() {
		service.metrics.localizationDelay.Observe(time.Since(l.pair.comparedAt).Seconds())
	}
	return nil
}

// recordTables writes the differences of every table to the ledger.
func (l *localization) recordTables(ctx context.Context) error {
	service := l.comparer.verifier.service
	group, ctx := errgroup.WithContext(ctx)
	comparison := &localize.Comparison{
		Index: service.hasher, Client: service.env.Client, Replica: l.comparer.agent,
		Interval: localize.Interval{Position: l.pair.primary.Position, InstanceID: l.pair.instanceID}, RetryTimeout: maxBreakDuration,
		RangeTables: l.rangeTables, ChooseMethod: l.chooseMethod, Reserve: l.waitForTable,
		Report: l.bufferDifferences, ReportRanges: l.recordRanges,
		FinishTable: func(table change.TableName, outcome localize.Outcome) {
			group.Go(func() error { return l.finishTable(ctx, table, outcome) })
		},
	}
	comparison.Plan = func(outcomes map[change.TableName]localize.Outcome) { l.planTables(comparison, outcomes) }
	if l.base != nil {
		comparison.Interval.Base = l.base.primary.Position
	}
	group.Go(func() error { return l.runComparison(comparison, ctx) })
	return group.Wait()
}

func (l *localization) newPrimaryRowReader() primaryRowReader {
	return primaryRowReader{index: l.comparer.verifier.service.hasher, position: l.pair.primary.Position}
}

func (l *localization) describeComparison(primaryRows *primaryRowReader) ledger.Comparison {
	comparison := l.comparer.verifier.newComparison(l.pair.primary.Position)
	comparison.Site, comparison.LastGoodPosition = l.comparer.agent.Site, l.previousCursor.MatchPosition
	comparison.IsResync = l.pair.isResync()
	comparison.FindPrimaryRow = primaryRows.findRow
	return comparison
}

func (l *localization) waitForPredecessor(ctx context.Context) error {
	if predecessor := l.predecessor.Load(); predecessor != nil {
		return waitUntilClosed(ctx, predecessor.done)
	}
	return ctx.Err()
}

func waitUntilClosed(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err()
}
