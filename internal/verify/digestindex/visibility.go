package digestindex

import (
	"slices"

	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// A commit can be decoded before it is visible. The index therefore remembers each applied
// transaction until it has seen a snapshot that includes it.

func (x *Index) recordTransactionLocked(xid uint32) {
	xids := x.state.InvisibleXIDs
	if (x.observed == nil || !x.observed.IsVisible(xid)) && (len(xids) == 0 || xids[len(xids)-1] != xid) {
		x.state.InvisibleXIDs = append(xids, xid)
	}
}

// ObserveSnapshot records a snapshot of the copy that was taken after the one of the previous call.
func (x *Index) ObserveSnapshot(observed snapshot.Snapshot) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.observed = &observed
	x.state.InvisibleXIDs = slices.DeleteFunc(x.state.InvisibleXIDs, observed.IsVisible)
}

// GetInvisibleCount returns the number of applied transactions that the last observed snapshot lacks.
func (x *Index) GetInvisibleCount() int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.state.InvisibleXIDs)
}

// includesAppliedLocked reports whether every applied transaction is visible in candidate.
func (x *Index) includesAppliedLocked(candidate snapshot.Snapshot) bool {
	if x.observed != nil && !candidate.Includes(*x.observed) {
		return false
	}
	return !slices.ContainsFunc(x.state.InvisibleXIDs, func(xid uint32) bool { return !candidate.IsVisible(xid) })
}
