package digestindex

import (
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// visibilityTracker remembers each applied transaction until it has seen a snapshot that includes it, because a
// commit can be decoded before it is visible. It is not safe for concurrent use.
type visibilityTracker struct {
	invisibleXIDs []change.XID
	// observed includes every applied transaction outside invisibleXIDs. It is nil after Open.
	observed *snapshot.Snapshot
}

func (v *visibilityTracker) recordTransaction(xid change.XID) {
	xids := v.invisibleXIDs
	if (v.observed == nil || !v.observed.IsVisible(xid)) && (len(xids) == 0 || xids[len(xids)-1] != xid) {
		v.invisibleXIDs = append(xids, xid)
	}
}

// includesApplied reports whether every applied transaction is visible in candidate.
func (v *visibilityTracker) includesApplied(candidate snapshot.Snapshot) bool {
	if v.observed != nil && !candidate.Includes(*v.observed) {
		return false
	}
	return !slices.ContainsFunc(v.invisibleXIDs, func(xid change.XID) bool { return !candidate.IsVisible(xid) })
}

func (v *visibilityTracker) observe(observed snapshot.Snapshot) {
	v.observed = &observed
	v.invisibleXIDs = slices.DeleteFunc(v.invisibleXIDs, observed.IsVisible)
}

// isAppliedVisible reports whether the last observed snapshot includes every applied transaction.
func (v *visibilityTracker) isAppliedVisible() bool {
	return v.observed != nil && len(v.invisibleXIDs) == 0
}

func (x *Index) copyVisibility() visibilityTracker {
	return readQueue(&x.queue, func() visibilityTracker {
		return visibilityTracker{invisibleXIDs: slices.Clone(x.queue.visibility.invisibleXIDs), observed: x.queue.visibility.observed}
	})
}

// ObserveSnapshot records a snapshot of the copy that was taken after the one of the previous call.
func (x *Index) ObserveSnapshot(observed snapshot.Snapshot) {
	x.queue.updateState(func(state *feedState) { state.visibility.observe(observed) })
}

// GetInvisibleCount returns the number of applied transactions that the last observed snapshot lacks.
func (x *Index) GetInvisibleCount() int {
	return readQueue(&x.queue, func() int { return len(x.queue.visibility.invisibleXIDs) })
}
