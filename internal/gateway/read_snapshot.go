package gateway

import (
	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// A transaction can end without a statement that says so, and the server can skip a statement that would end it. Only the
// responses show that a snapshot is gone.

// trackSnapshotEnd reports whether the request of frame leaves no snapshot if it succeeds.
func (w *readWatch) trackSnapshotEnd(frame *wire.Frame, summary *sqlscan.Summary) bool {
	endsTransaction := summary.Has(sqlscan.EndsTransaction) && summary.Has(sqlscan.OnlyControlsSession)
	switch frame.Type {
	case wire.Query:
		w.endingPortal = nil
		return endsTransaction || summary.Has(sqlscan.EndsLastSnapshot)
	case wire.Bind:
		if w.endingPortal = nil; endsTransaction {
			portal, _, _ := wire.CutString(frame.Body())
			w.endingPortal = new(string(portal))
		}
	case wire.Execute:
		if portal, _, _ := wire.CutString(frame.Body()); w.endingPortal != nil && *w.endingPortal == string(portal) {
			w.endingPortal = nil
			return true
		}
	}
	return false
}

// trackCommand handles the CommandComplete message of sent.
func (w *readWatch) trackCommand(tag []byte, sent *protocol.Request) {
	if sent.MessageType == wire.Execute && (sent.EndsSnapshot || string(tag) == "DISCARD ALL\x00") {
		w.recordSnapshotEnd(sent.QueryCount)
	}
}

// recordSnapshotEnd handles a request or batch that left no snapshot, and ended after queryCount queries of the admission.
func (w *readWatch) recordSnapshotEnd(queryCount uint64) {
	w.requirement.hasSnapshot = w.requirement.hasSnapshot && queryCount != w.queryCount
}

// waitForSnapshotStatusLocked waits for the status of the earlier batches if the requirement may have changed since the
// latest snapshot.
func (s *session) waitForSnapshotStatusLocked() error {
	if watch := &s.reads.requirement; !watch.hasSnapshot || s.machine.Requests.IsEmpty() || len(watch.listQueries()) == 0 {
		return nil
	}
	s.machine.InjectFlush()
	return s.waitUntilLocked(s.machine.Requests.IsWaitingForClient)
}
