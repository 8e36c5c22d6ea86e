package hasher

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const (
	// A replica's hasher checks for the end of the initial copy at 1% of its duration, within these bounds.
	minCopyPollInterval = 30 * time.Millisecond
	maxCopyPollInterval = time.Second
	// visibilityTimeout is how long a checkpoint waits for decoded commits to become visible.
	visibilityTimeout      = time.Second
	visibilityPollInterval = time.Millisecond
	// maxInvisibleCount bounds the xids that the index remembers between checkpoints.
	maxInvisibleCount = 1 << 16
)

// errFeedSwitched ends a feed whose successor the cursor names.
var errFeedSwitched = errors.New("the feed of the digest index has changed")

// feed applies the copy's transactions to an index. One goroutine uses it.
type feed struct {
	service *Service
	index   *digestindex.Index
	catalog *catalogReader
	// fingerprints is nil before the first refreshCatalog.
	fingerprints *[]catalog.Fingerprint
	horizon      horizonTracker
	idle         idleDetector
	// relations has by OID the last relation that describeAddedColumns checked, and lastRelation is the last of all.
	relations    map[uint32]*change.Relation
	lastRelation *change.Relation
	// cursor is the index's cursor.
	cursor digestindex.Cursor
	// receivedCount is the number of changes of the current transaction that this connection has received.
	receivedCount int
}

// StartFeed makes a target start its feed before it leaves control.StateCopying, and returns once the slot exists. A running
// feed reads the publications again.
func (s *Service) StartFeed(ctx context.Context) error {
	s.isLoaded.Update(func(isLoaded *bool) { *isLoaded = true })
	defer s.isLoaded.Update(func(isLoaded *bool) { *isLoaded = false })
	index, err := s.WaitForIndex(ctx)
	for err == nil && index.GetCursor().Feed == "" {
		err = host.Sleep(ctx, visibilityPollInterval)
	}
	if err == nil {
		index.RequestCatalog()
	}
	return err
}

// initialize gives a new index the feed that fits the copy's state, starting at the present.
func (f *feed) initialize(ctx context.Context) error {
	for startTime := time.Now(); f.index.GetCursor().Feed == ""; {
		isLoaded, changed := f.service.isLoaded.Get()
		row, err := control.ReadPosition(ctx, f.service.pool)
		if err == nil && row.State == control.StateCopying {
			f.index.MarkLoad()
		}
		switch {
		case errors.Is(err, control.ErrNotInstalled) || err == nil && row.State == control.StateCopying && !isLoaded:
			err = nil
			select {
			case <-changed:
			case <-time.After(min(max(minCopyPollInterval, time.Since(startTime)/100), maxCopyPollInterval)):
			case <-ctx.Done():
				err = ctx.Err()
			}
		case err == nil && row.State == control.StatePrimary:
			err = f.initializeFromLog(ctx, max(1, row.Epoch))
		case err == nil:
			err = f.initializeFromSlot(ctx)
		}
		if err != nil {
			return err
		}
	}
	return f.index.Flush()
}

// run follows the feed of the cursor until it fails or is switched.
func (f *feed) run(ctx context.Context) error {
	ctx, worker := stage.StartWorker(ctx, stage.Hashing)
	defer worker.Stop()
	worker.Set(stage.WaitInput)
	f.index.SetFeedWorker(worker)
	var resolver sync.WaitGroup
	defer resolver.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	resolver.Go(func() { f.index.ResolveContinuously(ctx) })
	f.cursor, f.receivedCount = f.index.GetCursor(), 0
	f.service.status.Update(func(status *Status) { status.Feed = f.cursor.Feed })
	err := f.sealIfNeeded(ctx)
	if err != nil {
		return err
	}
	if f.cursor.Feed == digestindex.FeedLog {
		err = f.followLog(ctx)
	} else {
		err = f.followSlot(ctx)
	}
	if errors.Is(err, errFeedSwitched) {
		return f.index.Flush()
	}
	return err
}

// runConfirmed calls follow, and meanwhile passes each durable cursor to confirm.
func (f *feed) runConfirmed(
	ctx context.Context, follow func(context.Context) error, confirm func(digestindex.Cursor),
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return follow(ctx) })
	for {
		cursor, changed := f.index.GetDurableCursor()
		confirm(cursor)
		select {
		case <-changed:
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

func (f *feed) switchFeed(cursor digestindex.Cursor) error {
	f.service.env.Logger.Info("the hasher changes its feed", "feed", cursor.Feed, "position", cursor.Position)
	f.index.SetCursor(cursor)
	return errFeedSwitched
}

// handleBatch passes each fragment to handle and then does the work that is due between batches.
func (f *feed) handleBatch(
	ctx context.Context, batch []*change.Transaction, handle func(context.Context, *change.Transaction) error,
) error {
	defer stage.Enter(ctx, stage.Computing)()
	changeCount := 0
	for _, fragment := range batch {
		if err := handle(ctx, fragment); err != nil {
			return err
		}
		changeCount += len(fragment.Changes)
	}
	f.service.metrics.changeCount.Add(float64(changeCount))
	if f.index.GetInvisibleCount() <= maxInvisibleCount {
		return nil
	}
	return f.refreshCatalog(ctx)
}

// applyFragment applies the changes of fragment that the index lacks. next is the cursor after the
// transaction, apart from its WAL location; it is used only for the last fragment.
func (f *feed) applyFragment(ctx context.Context, fragment *change.Transaction, next digestindex.Cursor) error {
	if f.cursor.PartialCount > 0 && f.cursor.PartialXID != uint32(fragment.XID) {
		return fmt.Errorf("%w: transaction %d follows an incomplete transaction %d",
			errRebuild, uint32(fragment.XID), f.cursor.PartialXID)
	}
	if err := f.describeAddedColumns(ctx, fragment); err != nil {
		return err
	}
	newChanges := fragment.Changes[min(len(fragment.Changes), f.cursor.PartialCount-f.receivedCount):]
	if fragment.HasMore {
		f.receivedCount += len(fragment.Changes)
		next = f.cursor
		next.PartialCount, next.PartialXID, next.IsCheckpoint =
			max(next.PartialCount, f.receivedCount), uint32(fragment.XID), false
	} else {
		if f.receivedCount == 0 && len(fragment.Changes) > 0 {
			f.idle.observeTransaction(fragment)
		}
		f.receivedCount = 0
		next.Transaction = fragment.GetCursor()
	}
	if err := f.index.Apply(fragment.XID, newChanges, next); err != nil {
		return err
	}
	f.cursor = next
	if marker := fragment.GetLastMarker(); marker != nil && marker.Kind == change.MarkerBarrier {
		if err := f.passBarrier(ctx, marker.Token); err != nil {
			return err
		}
	}
	return f.sealIfNeeded(ctx)
}

// refreshFingerprints makes the fingerprints include every applied transaction. While the feed is behind, one read of
// the catalog serves many calls.
func (f *feed) refreshFingerprints(ctx context.Context) error {
	startTime := time.Now()
	awaitsVisibility := func() bool { return f.index.GetInvisibleCount() > 0 && time.Since(startTime) < visibilityTimeout }
	for delay := time.Duration(0); f.fingerprints == nil || awaitsVisibility(); delay += visibilityPollInterval {
		if err := errors.Join(host.Sleep(ctx, delay), f.refreshCatalog(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// sealIfNeeded seals the checkpoint at the cursor.
func (f *feed) sealIfNeeded(ctx context.Context) error {
	if !f.cursor.IsCheckpoint || !f.index.NeedsSeal() {
		return nil
	}
	startTime := time.Now()
	if err := f.refreshFingerprints(ctx); err != nil {
		return err
	}
	checkpoint, err := f.index.Seal(*f.fingerprints)
	if err != nil {
		return err
	}
	f.service.metrics.sealDuration.Observe(time.Since(startTime).Seconds())
	f.service.status.Update(func(status *Status) {
		status.SealedPosition, status.RowCount, status.LastError = checkpoint.Position, checkpoint.Root.Count, ""
		status.IsComplete, status.PendingReason = checkpoint.IsComplete, checkpoint.PendingReason
		status.IsPendingBriefly = checkpoint.IsPendingBriefly
	})
	return nil
}

// isServerIdle reports whether the catalog is known to be the same in current as at the last refreshCatalog.
func (f *feed) isServerIdle(ctx context.Context, current snapshot.Snapshot) bool {
	if f.cursor.Feed == digestindex.FeedLog && !f.idle.isIdleUntil(current) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		// After an error the catalog is read.
		xids, _ := control.ReadLogStoreXIDs(ctx, f.service.pool)
		for _, xid := range xids {
			f.idle.observeAnchor(xid, current)
		}
	}
	return f.idle.isIdleUntil(current)
}

func (f *feed) refreshCatalog(ctx context.Context) error {
	defer stage.Enter(ctx, stage.WaitDatabase)()
	probe, err := f.catalog.probeTimeline(ctx)
	if err == nil && !f.isServerIdle(ctx, probe.snapshot) {
		err = f.catalog.read(ctx, func(_ context.Context, _ pgx.Tx, fingerprints []catalog.Fingerprint) error {
			f.fingerprints = &fingerprints
			return nil
		})
	}
	if err == nil {
		f.idle.advance(probe.snapshot)
		f.index.ObserveSnapshot(probe.snapshot)
		f.index.SetHorizon(f.horizon.advance(ctx, f.service.pool, f.index.GetHorizon(), f.cursor.Transaction.CommitLSN, &probe))
	}
	return err
}
