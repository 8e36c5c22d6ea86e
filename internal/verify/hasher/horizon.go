package hasher

import (
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// horizonTracker derives the horizon of the index from probes of the server. Its zero value is ready for use.
type horizonTracker struct {
	// candidate is the oldest probe that the feed has not passed, or nil.
	candidate *serverProbe
	// start is the oldest probe whose nextXID the horizon has not reached, or nil.
	start *serverProbe
}

// advance returns the horizon that follows current, once the feed has passed commitLSN and probe has been taken.
func (h *horizonTracker) advance(
	current digestindex.Horizon, commitLSN change.LSN, probe *serverProbe,
) digestindex.Horizon {
	// Each transaction that had ended in the snapshot of a probe committed before its insertLSN.
	if passed := h.candidate; passed != nil && commitLSN >= passed.insertLSN {
		current.OldestXID, current.Timeline, current.ServerStartTime =
			passed.snapshot.XMin, passed.timelineID, passed.serverStartTime
		current.Snapshot, current.InsertLSN, current.NextXID = passed.snapshot, passed.insertLSN, passed.nextXID
		current.DatabaseOID, h.candidate = passed.databaseOID, nil
		if current.OldestXID >= h.start.nextXID {
			current.WALStart, h.start = h.start.insertLSN, nil
		}
	}
	if h.candidate == nil {
		h.candidate = probe
	}
	if h.start == nil {
		h.start = probe
	}
	return current
}
