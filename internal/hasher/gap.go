package hasher

import (
	"context"
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/capture"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/digestindex"
	"lagproof.dev/lagproof/internal/logstore"
	"lagproof.dev/lagproof/internal/walscan"
)

// maxGapTransactions keeps the xmin of a row that was written in a gap comparable in 32 bits.
const maxGapTransactions = 1 << 30

var (
	// errGapSkipped makes the hasher reopen the index, which ends the waits for the barriers that the gap contains.
	errGapSkipped     = errors.New("the digest index continues after a gap in the log")
	errFragmentIsRead = errors.New("the first fragment has been read")
)

// skipGap continues the index where the log resumes. It returns errRebuild unless the history of the server
// contains the last transaction of the index.
func (f *feed) skipGap(ctx context.Context, gap *logstore.ResyncError) error {
	first, err := f.readFirstFragment(ctx, gap)
	if err != nil {
		return err
	}
	probe, err := probeServer(ctx, f.service.pool)
	if err != nil {
		return err
	}
	// The gap pass must see every transaction below probe.nextXID.
	if err := capture.WaitForOpenTransactions(ctx, f.service.pool); err != nil {
		return err
	}
	last, horizon := f.cursor.Transaction, f.index.GetHorizon()
	if first.Epoch != f.cursor.Epoch || last.CommitLSN == 0 || last.CommitLSN >= first.CommitLSN ||
		horizon.OldestXID == 0 || probe.nextXID-horizon.OldestXID > maxGapTransactions {
		return fmt.Errorf("%w: %w", errRebuild, gap)
	}
	evidence := digestindex.GapEvidence{OldestXID: uint32(horizon.OldestXID), NextXID: uint32(probe.nextXID)}
	isInHistory, err := f.readGapWAL(ctx, horizon, first.CommitLSN, &evidence)
	if errors.Is(err, walscan.ErrUnavailable) {
		f.service.env.Logger.Warn("the deletes in the gap of the log cannot be confirmed", "error", err)
		isInHistory, err = isInHistory || probe.serverStartTime.Equal(horizon.ServerStartTime), nil
	}
	if err != nil {
		return err
	}
	if !isInHistory {
		return fmt.Errorf("%w: the server may lack its last transaction, at %s: %w", errRebuild, last.CommitLSN, gap)
	}
	horizon.Timeline, horizon.ServerStartTime = probe.timelineID, probe.serverStartTime
	resumed := digestindex.Cursor{
		Feed: digestindex.FeedLog, Epoch: f.cursor.Epoch, Generation: gap.Generation, Position: gap.Position,
		Transaction: capture.Cursor{CommitLSN: first.CommitLSN - 1},
	}
	if err := f.index.SkipGap(resumed, horizon, evidence); err != nil {
		return err
	}
	f.service.env.Logger.Warn("the log has a gap; the rows that were written in it are read again",
		"resume_position", gap.Position, "reason", gap.Reason, "has_wal", evidence.Writes != nil)
	return errGapSkipped
}

// readFirstFragment returns the fragment with which the log resumes.
func (f *feed) readFirstFragment(ctx context.Context, gap *logstore.ResyncError) (first *change.Transaction, err error) {
	err = f.service.logClient.Follow(ctx, gap.Position, gap.Generation, func(batch []*change.Transaction) error {
		first = batch[0]
		return errFragmentIsRead
	})
	if errors.Is(err, errFragmentIsRead) {
		return first, nil
	}
	return nil, err
}

// readGapWAL adds to evidence the transactions that committed after the cursor and before end, and reports whether
// the server has the cursor's transaction. Without the WAL, only the timeline history can show that.
func (f *feed) readGapWAL(ctx context.Context, horizon digestindex.Horizon, end change.LSN, evidence *digestindex.GapEvidence) (isInHistory bool, err error) {
	server, err := walscan.Open(ctx, f.service.env.GetDatabase())
	if err != nil {
		return false, err
	}
	last := f.cursor.Transaction
	scanFrom := func(start change.LSN) error {
		writes := walscan.TableWrites{}
		err := server.ScanCommits(ctx, start, end, func(commit walscan.Commit) {
			if commit.LSN > last.CommitLSN {
				writes.Add(commit.Writes)
			}
			isInHistory = isInHistory || last == capture.Cursor{CommitLSN: commit.LSN, CommitMicroseconds: commit.Time.UnixMicro(), XID: commit.XID}
		})
		if err == nil {
			evidence.Writes = writes
		}
		return err
	}
	if err = walscan.ErrUnavailable; horizon.WALStart != 0 {
		err = scanFrom(min(horizon.WALStart, last.CommitLSN))
		evidence.IsComplete = err == nil
	}
	if errors.Is(err, walscan.ErrUnavailable) {
		err = scanFrom(last.CommitLSN)
	}
	if err != nil {
		isInHistory = isInHistory || server.HasInherited(horizon.Timeline, last.CommitLSN)
	}
	return isInHistory, err
}
