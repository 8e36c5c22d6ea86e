package hasher

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

var (
	// errGapSkipped makes the hasher reopen the index, which ends the waits for the barriers that the gap contains.
	errGapSkipped     = errors.New("the digest index continues after a gap in its feed")
	errFragmentIsRead = errors.New("the first fragment has been read")
)

// readFirstFragment returns the fragment of the log that follows position.
func readFirstFragment(
	ctx context.Context, client *changelog.Client, generation uint64, position change.Position,
) (first *change.Transaction, err error) {
	err = client.Follow(ctx, position, generation, func(batch []*change.Transaction) error {
		first = batch[0]
		return errFragmentIsRead
	})
	if !errors.Is(err, errFragmentIsRead) {
		return nil, err
	}
	return first, nil
}

// skipLogGap continues the primary's index where the log resumes.
func (f *feed) skipLogGap(ctx context.Context, gap *changelog.ResyncError) error {
	if gap.IsFilled {
		resumed := f.cursor
		resumed.Generation, resumed.Position, resumed.IsCheckpoint = gap.Generation, gap.Position, false
		f.index.SetCursor(resumed)
		return errGapSkipped
	}
	first, err := readFirstFragment(ctx, f.service.logClient, gap.Generation, gap.Position)
	if err != nil {
		return err
	}
	if first.Epoch != f.cursor.Epoch {
		return fmt.Errorf("%w: %w", errRebuild, gap)
	}
	return f.skipGap(ctx, gap, first.CommitLSN, digestindex.Cursor{
		Feed: digestindex.FeedLog, Epoch: first.Epoch, Generation: gap.Generation, Position: gap.Position,
		Transaction: change.Cursor{CommitLSN: first.CommitLSN - 1},
	})
}

// skipSlotGap continues a replica's index with a new slot.
func (f *feed) skipSlotGap(ctx context.Context, cause error) error {
	start, err := f.service.recreateSlot(ctx)
	if err != nil {
		return err
	}
	// The new slot of a copy that has become the primary may start after the epoch_start marker.
	if row, err := control.ReadPosition(ctx, f.service.pool); err != nil || row.State == control.StatePrimary ||
		row.State == control.StateCopying {
		return errors.Join(errRebuild, cause, err)
	}
	return f.skipGap(ctx, cause, start.CommitLSN, digestindex.Cursor{Feed: digestindex.FeedSlot, Transaction: start})
}

// skipGap moves the index to resumed, from which the feed delivers the commits at end and later. It returns
// errRebuild unless the history of the server contains the last transaction of the index.
func (f *feed) skipGap(ctx context.Context, cause error, end change.LSN, resumed digestindex.Cursor) error {
	probe, err := probeServer(ctx, f.service.pool)
	if err != nil {
		return err
	}
	last, horizon := f.cursor.Transaction, f.index.GetHorizon()
	if last.CommitLSN == 0 || last.CommitLSN > end || horizon.OldestXID == 0 || horizon.DatabaseOID != probe.databaseOID {
		return fmt.Errorf("%w: %w", errRebuild, cause)
	}
	evidence := digestindex.GapEvidence{Gap: &walscan.Gap{}, Horizon: horizon, NextXID: probe.nextXID}
	hasCommit, isInherited, walError := f.readGapWAL(ctx, end, probe.snapshot, &evidence)
	if walError != nil && !errors.Is(walError, walscan.ErrUnavailable) {
		return walError
	}
	isInHistory := hasCommit
	if !hasCommit && (isInherited || probe.serverStartTime.Equal(horizon.ServerStartTime)) {
		isRestored, err := f.mayHorizonNameRestoredServer(ctx)
		if err != nil {
			return err
		}
		isInHistory = !isRestored
	}
	if !isInHistory {
		return fmt.Errorf("%w: the server may lack its last transaction, at %s: %w", errRebuild, last.CommitLSN, cause)
	}
	if !evidence.HasEveryCommit {
		// The reads that follow must see every transaction of the gap.
		if err := capture.WaitForOpenTransactions(ctx, f.service.pool); err != nil {
			return err
		}
	}
	f.service.env.Logger.Warn("the feed of the digest index has a gap; the rows that were written in it are read again",
		"cause", cause.Error(), "is_wal_complete", evidence.IsComplete(), "wal_error", walError)
	horizon.Timeline, horizon.ServerStartTime = probe.timelineID, probe.serverStartTime
	if err := f.index.SkipGap(resumed, horizon, evidence); err != nil {
		return err
	}
	return errGapSkipped
}

// readGapWAL adds to evidence the transactions that committed after the cursor and before end, as far as the server
// has their WAL. hasCommit is true if that WAL has the cursor's transaction, and isInherited if the horizon's timeline
// is in the server's history up to it. It returns errRebuild if the WAL proves that the server lacks that transaction.
// It waits for those that earlier, a snapshot, lacks to become visible.
func (f *feed) readGapWAL(
	ctx context.Context, end change.LSN, earlier snapshot.Snapshot, evidence *digestindex.GapEvidence,
) (hasCommit, isInherited bool, err error) {
	server, err := walscan.Open(ctx, f.service.env.GetDatabase())
	if err != nil {
		return false, false, err
	}
	last, hasLastXID := f.cursor.Transaction, false
	isInherited = server.HasInherited(evidence.Horizon.Timeline, last.CommitLSN)
	start := last.CommitLSN
	if last.XID != 0 {
		start++
	}
	var invisibleXIDs []change.XID
	evidence.Gap, err = server.ScanGap(ctx, evidence.Horizon, start, end, func(commit walscan.Commit) {
		if !earlier.IsVisible(change.XID(commit.XID)) {
			invisibleXIDs = append(invisibleXIDs, change.XID(commit.XID))
		}
		// The decoded commit time can be that of a replication origin, so another time proves no absence.
		hasLastXID = hasLastXID || commit.LSN == last.CommitLSN && commit.XID == last.XID
		hasCommit = hasCommit ||
			last == change.Cursor{CommitLSN: commit.LSN, CommitMicroseconds: commit.Time.UnixMicro(), XID: commit.XID}
	})
	if f.hasLoggedCursor() && evidence.HasEveryCommit && last.CommitLSN < end && !hasLastXID {
		return false, false, fmt.Errorf("%w: the server's WAL lacks its last transaction, %d at %s", errRebuild, last.XID, last.CommitLSN)
	}
	return hasCommit, isInherited, cmp.Or(snapshot.WaitUntilVisible(ctx, f.service.pool, invisibleXIDs), err)
}

// hasLoggedCursor reports whether the cursor names a transaction of the log, which unlike a slot outlives a restore.
func (f *feed) hasLoggedCursor() bool {
	return f.cursor.Feed == digestindex.FeedLog && f.cursor.Transaction.XID != 0
}

// mayHorizonNameRestoredServer reports whether the primary has ever been fenced for lack of logged transactions. The horizon takes
// the start time and timeline of such a server if the index reads the lost transactions from the log while that runs.
func (f *feed) mayHorizonNameRestoredServer(ctx context.Context) (isRestored bool, err error) {
	if f.hasLoggedCursor() {
		err = f.service.pool.QueryRow(ctx, "SELECT pg_sequence_last_value(to_regclass('lagproof.restore_id')) IS NOT NULL").Scan(&isRestored)
	}
	return isRestored, err
}
