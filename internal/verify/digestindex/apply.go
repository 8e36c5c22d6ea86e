package digestindex

import (
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

const (
	// maxPendingSize bounds the memory of the changes whose previous rows are fetched together.
	maxPendingSize = 32 << 20
	// resolveInterval is the time for which ResolveIfDue lets a batch grow.
	resolveInterval = 50 * time.Millisecond
	// operationOverhead approximates the size of an operation and its lookup.
	operationOverhead = 160
	maxBindingCount   = 8192
	noLookup          = -1
)

var errIncompatibleChange = errors.New("change does not fit the table's definition")

// operation is a hashed change whose previous row has not been fetched yet.
type operation struct {
	table *table
	xid   uint32
	// oldLookup and newLookup index pendingBatch.lookups. An insert has no oldLookup and a delete has no
	// newLookup. They are equal for an update that keeps the key.
	oldLookup, newLookup int32
	isPartial, isWide    bool
	digest               rowhash.Digest
	image                rowhash.Image
}

// pendingBatch collects operations, so that their rows are fetched in key order and in parallel.
type pendingBatch struct {
	operations []operation
	lookups    []lookup
	arena      arena
	size       int
	dueTime    time.Time
	// keyBuffer and rowKeyBuffer are scratch space.
	keyBuffer, rowKeyBuffer []byte
}

func (b *pendingBatch) addLookup(t *table, key []byte) int32 {
	b.rowKeyBuffer = appendRowKey(b.rowKeyBuffer[:0], t.ID, key)
	b.lookups = append(b.lookups, t.newLookup(b.arena.clone(b.rowKeyBuffer)))
	b.size += len(b.rowKeyBuffer)
	return int32(len(b.lookups) - 1)
}

// tableBinding has a nil table for a relation outside the index, and a nil binding for an incompatible one.
type tableBinding struct {
	table   *table
	binding *rowhash.Binding
}

// Apply adds changes of the committed transaction xid, which bring the feed to cursor. It ignores a
// table that the index does not have: the first scrub pass of that table will read the result.
func (x *Index) Apply(xid uint32, changes []change.Change, cursor Cursor) error {
	return x.update(func() error {
		x.recordTransactionLocked(xid)
		for index := range changes {
			if err := x.applyChangeLocked(xid, &changes[index]); err != nil {
				return err
			}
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
		return x.resolvePendingLocked()
	})
}

func (x *Index) applyChangeLocked(xid uint32, applied *change.Change) error {
	if applied.Operation == change.OperationMarker {
		if applied.Marker.Kind == change.MarkerDDL {
			x.markCatalogStaleLocked(xid)
		}
		return nil
	}
	bound := x.bindRelationLocked(applied.Relation)
	switch {
	case bound.table == nil:
	case applied.Operation == change.OperationTruncate:
		return x.truncateTableLocked(bound.table)
	case bound.binding == nil || x.addOperationLocked(bound, xid, applied) != nil:
		x.markCatalogStaleLocked(xid)
		return x.dropTableLocked(bound.table)
	case x.pending.size >= maxPendingSize:
		return x.resolvePendingLocked()
	}
	return nil
}

func (x *Index) bindRelationLocked(relation *change.Relation) tableBinding {
	bound, isFound := x.bindings[relation]
	if isFound {
		return bound
	}
	if bound.table = x.tablesByOID[relation.OID]; bound.table != nil {
		bound.binding = bound.table.bindRelation(relation)
	}
	if len(x.bindings) >= maxBindingCount {
		clear(x.bindings)
	}
	x.bindings[relation] = bound
	return bound
}

func (x *Index) addOperationLocked(bound tableBinding, xid uint32, applied *change.Change) error {
	pending, t := &x.pending, bound.table
	added := operation{table: t, xid: xid, oldLookup: noLookup, newLookup: noLookup}
	if applied.Operation != change.OperationDelete {
		hashed, err := x.hasher.HashRow(bound.binding, applied.New, applied.Old)
		if err != nil || hashed.IsPartial && t.IsKeyless() {
			return errIncompatibleChange
		}
		added.newLookup = pending.addLookup(t, hashed.Key)
		added.digest, added.isPartial, added.isWide = hashed.Digest, hashed.IsPartial, hashed.IsWide
		added.image = pending.arena.clone(hashed.Image)
	}
	switch {
	case applied.Operation == change.OperationInsert:
	case t.IsKeyless():
		hashed, err := x.hasher.HashRow(bound.binding, applied.Old, nil)
		if err != nil || hashed.IsPartial {
			return errIncompatibleChange
		}
		added.oldLookup = pending.addLookup(t, hashed.Key)
	case len(applied.Old) == 0 && applied.Operation == change.OperationUpdate:
		added.oldLookup = added.newLookup
	default:
		key, err := x.hasher.AppendKey(pending.keyBuffer[:0], bound.binding, applied.Old)
		if err != nil {
			return errIncompatibleChange
		}
		pending.keyBuffer = key
		added.oldLookup = pending.addLookup(t, key)
	}
	pending.operations = append(pending.operations, added)
	pending.size += operationOverhead + len(added.image)
	return nil
}

func (x *Index) resolvePendingLocked() error {
	pending := &x.pending
	if len(pending.operations) == 0 {
		return nil
	}
	if err := x.rows.fetchRows(pending.lookups); err != nil {
		return err
	}
	pending.dueTime = time.Now().Add(resolveInterval)
	getLookup := func(index int32) lookup {
		if index == noLookup {
			return lookup{}
		}
		return pending.lookups[index]
	}
	prefetchedCount := 0
	for index := range pending.operations {
		resolved := &pending.operations[index]
		if int(max(resolved.oldLookup, resolved.newLookup)) >= prefetchedCount {
			prefetchEntries(pending.lookups[prefetchedCount:min(prefetchedCount+prefetchLength, len(pending.lookups))])
			prefetchedCount += prefetchLength
		}
		oldLookup, newLookup := getLookup(resolved.oldLookup), getLookup(resolved.newLookup)
		resolved.table.countExpectedRows(oldLookup, newLookup)
		if resolved.table.IsKeyless() {
			x.adjustCountLocked(resolved, oldLookup, -1)
			x.adjustCountLocked(resolved, newLookup, 1)
		} else {
			x.replaceRowLocked(resolved, oldLookup, newLookup)
		}
	}
	clear(pending.operations)
	clear(pending.lookups)
	pending.operations, pending.lookups, pending.size = pending.operations[:0], pending.lookups[:0], 0
	return nil
}

// adjustCountLocked adds or removes one row of a keyless table. It ignores the zero lookup.
func (x *Index) adjustCountLocked(resolved *operation, fetched lookup, increment int64) {
	if fetched.key == nil {
		return
	}
	t, previous := resolved.table, x.rows.getRow(fetched)
	next := t.carryKeylessRow(fetched.key, &previous)
	next.origin = OriginWAL
	// During the build a row can be deleted before it is counted. Afterwards only a damaged row is uncounted.
	// Until a gap pass merges its counts, the deleted row may be one that the gap inserted, so the old count stays.
	switch {
	case !t.IsBuilt || t.Gap.IsCounted:
		next.count += increment
	case !t.Gap.IsOpen() || increment > 0:
		next.count = max(0, next.count+increment)
	}
	if len(t.scans) > 0 && !t.scans[0].snapshot.IsVisible(resolved.xid) {
		next.readCount += increment
	}
	x.putRowLocked(t, fetched, &previous, &next)
}

// carryKeylessRow returns previous as a row of the current pass.
func (t *table) carryKeylessRow(rowKey []byte, previous *row) row {
	next := row{digest: rowhash.Digest(rowKey[keyOffset:]), count: previous.count, pass: t.Pass.Number, origin: previous.origin}
	if previous.pass == next.pass {
		next.readCount = previous.readCount
	}
	return next
}

// replaceRowLocked performs an operation on a table with a key.
func (x *Index) replaceRowLocked(resolved *operation, oldLookup, newLookup lookup) {
	t := resolved.table
	var oldRow, replacedRow, next row
	if oldLookup.key != nil {
		oldRow = x.rows.getRow(oldLookup)
	}
	if newLookup.key != nil {
		next = x.buildRowLocked(resolved, &oldRow)
		// An update may keep a stored generated value, which the feed does not show.
		if oldLookup.key != nil && t.HasGeneratedColumns() {
			next.pass, next.isQueued = oldRow.pass, next.isQueued || oldRow.isQueued || oldRow.origin.IsDamage()
		}
	}
	if resolved.oldLookup == resolved.newLookup {
		replacedRow = oldRow
		next.carryDuplicates(&oldRow, 0)
	} else {
		if oldLookup.key != nil {
			remainder := row{}
			remainder.carryDuplicates(&oldRow, -1)
			x.putRowLocked(t, oldLookup, &oldRow, &remainder)
		}
		if newLookup.key != nil {
			replacedRow = x.rows.getRow(newLookup)
			next.carryDuplicates(&replacedRow, 1)
		}
	}
	if newLookup.key != nil {
		x.putRowLocked(t, newLookup, &replacedRow, &next)
	}
	for _, scan := range t.scans {
		if !scan.snapshot.IsVisible(resolved.xid) {
			scan.recordChange(resolved, oldLookup.key, &oldRow, newLookup.key, &replacedRow)
		}
	}
}

// buildRowLocked returns the row that an insert or update writes. oldRow supplies its unchanged values.
func (x *Index) buildRowLocked(resolved *operation, oldRow *row) row {
	t := resolved.table
	next := row{digest: resolved.digest, count: 1, pass: t.Pass.Number}
	if !resolved.isPartial {
		next.image, next.keepsImage = resolved.image, t.getScrubState().needsImage(resolved.isWide, oldRow)
		return next
	}
	next.image = rowhash.AppendMerged(x.imageBuffer[:0], resolved.image, oldRow.image)
	x.imageBuffer, next.keepsImage = next.image, true
	if next.isQueued = next.image.HasUnknownColumn(); !next.isQueued {
		next.digest = x.hasher.HashImage(t.Layout, next.image)
	}
	// The gap may have changed the values that the update kept.
	next.isQueued = next.isQueued || t.Gap.IsOpen() && (oldRow.isQueued || oldRow.pass != t.Pass.Number)
	// The unchanged values are as verified, or as damaged, as they were.
	next.pass = oldRow.pass
	if oldRow.origin.IsDamage() && oldRow.count > 0 {
		next.origin = oldRow.origin
	}
	t.StoresImages = t.StoresImages || oldRow.count > 0 && !oldRow.keepsImage
	return next
}

// carryDuplicates keeps the surplus rows of previous in r, because a change affects only one of the
// rows that share a key. increment is the change in their number.
func (r *row) carryDuplicates(previous *row, increment int64) {
	count := max(0, previous.count+increment)
	if previous.hasDuplicate && (count > 0 || previous.isQueued) {
		r.count, r.hasDuplicate, r.origin = count, true, previous.origin
		r.isQueued = r.isQueued || previous.isQueued || increment < 0
	}
}
