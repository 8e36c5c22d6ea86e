package digestindex

import (
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// Apply adds changes of the committed transaction xid, which bring the feed to cursor. It ignores a
// table that the index does not have: the first scrub pass of that table will read the result.
func (x *Index) Apply(xid change.XID, changes []change.Change, cursor Cursor) error {
	return x.update(func() error {
		x.visibility.recordTransaction(xid)
		for index := range changes {
			if err := x.applyChangeLocked(xid, &changes[index]); err != nil {
				return err
			}
		}
		if last := cursor.Transaction; cursor.PartialCount == 0 && last.XID == uint32(xid) {
			x.state.Horizon.AddDelivered(uint32(xid), last.CommitLSN, time.UnixMicro(last.CommitMicroseconds).UTC())
		}
		x.state.Cursor = cursor
		return nil
	})
}

// ResolveIfDue completes the work that Apply defers, which shortens the next Seal.
func (x *Index) ResolveIfDue() error {
	return x.update(func() error {
		if time.Now().Before(x.pending.dueTime) {
			return nil
		}
		return x.pending.resolve()
	})
}

func (x *Index) applyChangeLocked(xid change.XID, applied *change.Change) error {
	if applied.Operation == change.OperationMarker {
		switch applied.Marker.Kind {
		case change.MarkerDDL:
			x.catalog.markStale(xid)
		case change.MarkerPrimaryRepair:
			x.pending.writer.repairXID = xid
		}
		return nil
	}
	bound := x.trees.tables.bindRelation(applied.Relation)
	if t := bound.table; t != nil && t.HasNameHashes {
		x.trees.markDirty(t)
		t.NameHashes = t.addStreamedNames(applied)
	}
	switch {
	case bound.table == nil:
	case applied.Operation == change.OperationTruncate:
		return x.catalog.truncateTable(bound.table)
	case bound.binding == nil || x.pending.addOperation(bound, xid, applied) != nil:
		x.catalog.markStale(xid)
		return x.catalog.dropTable(bound.table)
	case x.pending.size >= maxPendingSize:
		return x.pending.resolve()
	}
	return nil
}
