package hasher

import (
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/schema/control"
)

// idleDetector proves that a server has run no transaction other than lagproof's checkpoints, barriers and log
// anchors, so that its catalog cannot have changed.
type idleDetector struct {
	// previous is the snapshot of the last call of advance, or nil.
	previous *snapshot.Snapshot
	// markerXIDs lists the transactions outside previous that consist of such writes.
	markerXIDs []change.XID
}

// observeTransaction takes a fragment that is a whole transaction.
func (d *idleDetector) observeTransaction(transaction *change.Transaction) {
	for index := range transaction.Changes {
		if !isCheckpointOrBarrier(&transaction.Changes[index]) {
			return
		}
	}
	if d.previous != nil && !d.previous.IsVisible(transaction.XID) {
		d.markerXIDs = append(d.markerXIDs, transaction.XID)
	}
}

// observeAnchor takes a result of control.ReadLogStoreXIDs, whose transaction no feed shows.
func (d *idleDetector) observeAnchor(xid uint64, current snapshot.Snapshot) {
	if d.previous != nil && xid >= d.previous.XMin && !d.previous.IsVisible(change.NewXID(xid)) &&
		current.IsVisible(change.NewXID(xid)) {
		d.markerXIDs = append(d.markerXIDs, change.NewXID(xid))
	}
}

func isCheckpointOrBarrier(candidate *change.Change) bool {
	if marker := candidate.Marker; marker != nil {
		return marker.Kind == change.MarkerCheckpoint || marker.Kind == change.MarkerBarrier
	}
	// A replica applies a checkpoint as an update of its position.
	return candidate.Relation.Name == control.PositionTable
}

// isIdleUntil reports whether markerXIDs has every transaction that ended between previous and current.
func (d *idleDetector) isIdleUntil(current snapshot.Snapshot) bool {
	if d.previous == nil || !current.Includes(*d.previous) {
		return false
	}
	endedCount := int(current.XMax-d.previous.XMax) + len(d.previous.InProgress) - len(current.InProgress)
	for _, xid := range slices.Compact(slices.Sorted(slices.Values(d.markerXIDs))) {
		if current.IsVisible(xid) {
			endedCount--
		}
	}
	return endedCount == 0
}

func (d *idleDetector) advance(current snapshot.Snapshot) {
	d.previous, d.markerXIDs = &current, slices.DeleteFunc(d.markerXIDs, current.IsVisible)
}
