package hasher

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// horizonTracker derives the horizon of the index from probes of the server. Its zero value is ready for use.
type horizonTracker struct {
	// candidate is the oldest probe that the feed has not passed, or nil.
	candidate *serverProbe
	// open describes the snapshot of candidate.
	open walscan.OpenTransactions
	// start is the oldest probe whose nextXID the horizon has not reached, or nil.
	start *serverProbe
}

// advance returns the horizon that follows current, once the feed has passed commitLSN and probe has been taken.
func (h *horizonTracker) advance(
	ctx context.Context, querier postgres.Querier, current digestindex.Horizon, commitLSN change.LSN, probe *serverProbe,
) digestindex.Horizon {
	// Each transaction that had ended in the snapshot of a probe committed before its insertLSN.
	if passed := h.candidate; passed != nil && commitLSN >= passed.insertLSN {
		current.SetSnapshot(passed.snapshot, h.open)
		current.Timeline, current.ServerStartTime = passed.timelineID, passed.serverStartTime
		current.InsertLSN, current.NextXID = passed.insertLSN, passed.nextXID
		current.DatabaseOID, h.candidate = passed.databaseOID, nil
		if current.OldestXID >= h.start.nextXID {
			current.WALStart, h.start = h.start.insertLSN, nil
		}
	}
	if h.candidate == nil {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		// After an error the horizon knows less.
		h.open, _ = walscan.ReadOpenTransactions(ctx, querier, probe.snapshot, current.Snapshot)
		h.candidate = probe
	}
	if h.start == nil {
		h.start = probe
	}
	return current
}
