package gateway

import "lagproof.dev/lagproof/internal/gateway/wire"

// A transaction can end without a statement that says so. The server's status then shows that its snapshot is gone.

// recordSnapshotEnd handles a batch that left no snapshot, and ended after queryCount queries of the admission.
func (w *readWatch) recordSnapshotEnd(queryCount uint64) {
	w.requirement.hasSnapshot = w.requirement.hasSnapshot && queryCount != w.queryCount
}

// waitForSnapshotStatusLocked waits for the status of the earlier batches if the requirement may have changed since the
// latest snapshot.
func (s *session) waitForSnapshotStatusLocked() error {
	if watch := &s.reads.requirement; !watch.hasSnapshot || s.requests.isEmpty() || len(watch.listQueries()) == 0 {
		return nil
	}
	s.serverOutput = wire.AppendHeader(s.serverOutput, wire.Flush, 0)
	return s.waitUntilLocked(func() bool { return s.requests.isEmpty() || s.requests.isCopying })
}
