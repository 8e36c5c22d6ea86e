package digestindex

import (
	"lagproof.dev/lagproof/internal/change"
)

// feedBatch resolves the changes that it takes from the queue: it hashes them in parallel, has their rows fetched
// together, and performs them in order. It is not safe for concurrent use.
type feedBatch struct {
	writer  *operationWriter
	catalog *catalogTracker
	// fragments has the changes, and unbound those that are not yet operations.
	fragments, unbound []queuedFragment
	// staleXID is the transaction of a DDL marker, or zero. Apply ends the batch after it.
	staleXID change.XID
	operationList
}

func (b *feedBatch) start(queue *feedQueue) (after feedState) {
	b.fragments, after = queue.takeFragments(b.fragments)
	b.unbound = b.fragments
	return after
}

// bindChanges adds the operations that precede the next TRUNCATE.
func (b *feedBatch) bindChanges() {
	trees := b.catalog.trees
	var relation *change.Relation
	var bound *tableBinding
	for ; len(b.unbound) > 0; b.unbound = b.unbound[1:] {
		fragment := &b.unbound[0]
		for index := range fragment.changes {
			applied := &fragment.changes[index]
			if applied.Operation == change.OperationMarker {
				b.recordMarker(fragment.xid, applied.Marker.Kind)
				continue
			}
			if applied.Relation != relation {
				relation, bound = applied.Relation, trees.tables.bindRelation(applied.Relation)
			}
			if bound.table == nil {
				continue
			}
			if applied.Operation == change.OperationTruncate {
				fragment.changes = fragment.changes[index:]
				return
			}
			if t := bound.table; t.HasNameHashes {
				trees.markDirty(t)
				t.NameHashes = t.addStreamedNames(applied)
			}
			b.addOperation(bound, fragment.xid, applied)
		}
	}
}

func (b *feedBatch) recordMarker(xid change.XID, kind change.MarkerKind) {
	switch kind {
	case change.MarkerDDL:
		b.staleXID = xid
	case change.MarkerPrimaryRepair:
		b.writer.repairXID = xid
	}
}

// finish performs the operations, which must be fetched, and then the rest of a fragment with a TRUNCATE.
func (b *feedBatch) finish() error {
	for b.performOperations(); len(b.unbound) > 0; b.performOperations() {
		fragment := &b.unbound[0]
		truncated := b.catalog.trees.tables.bindRelation(fragment.changes[0].Relation).table
		if fragment.changes = fragment.changes[1:]; truncated != nil {
			if err := b.catalog.truncateTable(truncated); err != nil {
				return err
			}
		}
		b.bindChanges()
		b.hashOperations()
		if err := b.writer.rows.fetchRows(b.lookups); err != nil {
			return err
		}
	}
	if b.staleXID != 0 {
		b.catalog.markStale(b.staleXID)
	}
	clear(b.fragments)
	b.staleXID = 0
	return nil
}

func (b *feedBatch) performOperations() {
	getLookup := func(index int32) lookup {
		if index == noLookup {
			return lookup{}
		}
		return b.lookups[index]
	}
	prefetchedCount := 0
	for index := range b.operations {
		resolved := &b.operations[index]
		if int(max(resolved.oldLookup, resolved.newLookup)) >= prefetchedCount {
			prefetchEntries(b.lookups[prefetchedCount:min(prefetchedCount+prefetchLength, len(b.lookups))])
			prefetchedCount += prefetchLength
		}
		switch {
		case resolved.table.isDropped:
		case resolved.isIncompatible:
			b.catalog.markStale(resolved.xid)
			b.catalog.dropTable(resolved.table)
		default:
			b.writer.performOperation(resolved, getLookup(resolved.oldLookup), getLookup(resolved.newLookup))
		}
	}
	b.reset()
}
