package digestindex

import (
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"

	"lagproof.dev/lagproof/internal/change"
)

// operationWriter turns an operation of the feed into writes of rows. It knows no gap and no scan: table.amendKeyedWrite
// and table.amendKeylessWrite show each write to those. It is not safe for concurrent use.
type operationWriter struct {
	*rowWriter
	hasher *rowhash.Hasher
	// repairXID is the last transaction in which repair wrote a table without a key on the primary.
	repairXID   change.XID
	imageBuffer []byte
}

// keyedWrite is the effect of an operation on a table with a key. An insert has no oldKey and a delete has no newKey.
type keyedWrite struct {
	operation      *operation
	oldKey, newKey []byte
	// oldRow and replacedRow are the entries that oldKey and newKey had before. next is the new entry of newKey.
	oldRow, replacedRow, next row
}

// keylessWrite adds or removes one occurrence of a row of a table without a key.
type keylessWrite struct {
	xid            change.XID
	increment      int64
	previous, next row
	isOfDamagedRow bool
}

// performOperation needs fetched lookups. An insert has the zero oldLookup, and a delete the zero newLookup.
func (w *operationWriter) performOperation(resolved *operation, oldLookup, newLookup lookup) {
	if !resolved.table.IsKeyless() {
		w.replaceRow(resolved, oldLookup, newLookup)
		return
	}
	if oldLookup.key != nil {
		w.adjustCount(resolved, oldLookup, -1)
	}
	if newLookup.key != nil {
		w.adjustCount(resolved, newLookup, 1)
	}
}

func (w *operationWriter) adjustCount(resolved *operation, fetched lookup, increment int64) {
	t := resolved.table
	write := keylessWrite{xid: resolved.xid, increment: increment, previous: w.getRow(t, fetched)}
	write.next = t.carryKeylessRow(fetched.key, &write.previous)
	write.next.origin = OriginWAL
	write.next.count += increment
	// During the build a row can be deleted before it is counted. Afterwards only a damaged row is uncounted.
	if t.IsBuilt {
		write.next.count = max(0, write.next.count)
	}
	write.isOfDamagedRow = write.previous.origin.IsDamage() || write.previous.count <= 0 && t.IsBuilt
	t.amendKeylessWrite(&write)
	if write.isOfDamagedRow && increment < 0 && resolved.xid != w.repairXID {
		t.DamageWritePass = t.Pass.Number
	}
	w.putRow(t, fetched, &write.previous, &write.next)
}

func (w *operationWriter) replaceRow(resolved *operation, oldLookup, newLookup lookup) {
	t, keepsEntry := resolved.table, resolved.oldLookup == resolved.newLookup
	write := keyedWrite{operation: resolved, oldKey: oldLookup.key, newKey: newLookup.key}
	if write.oldKey != nil {
		write.oldRow = w.getRow(t, oldLookup)
	}
	if write.newKey != nil {
		write.next = w.buildRow(resolved, &write.oldRow)
	}
	if write.oldKey != nil && !keepsEntry {
		var remainder row
		remainder.carryDuplicates(&write.oldRow, -1)
		w.putRow(t, oldLookup, &write.oldRow, &remainder)
	}
	if keepsEntry {
		write.replacedRow = write.oldRow
		write.next.carryDuplicates(&write.oldRow, 0)
	} else if write.newKey != nil {
		write.replacedRow = w.getRow(t, newLookup)
		write.next.carryDuplicates(&write.replacedRow, 1)
	}
	t.amendKeyedWrite(&write)
	if write.newKey != nil {
		w.putRow(t, newLookup, &write.replacedRow, &write.next)
	}
}

// buildRow returns the row that an insert or update writes. oldRow supplies its unchanged values.
func (w *operationWriter) buildRow(resolved *operation, oldRow *row) row {
	t := resolved.table
	next := row{digest: resolved.digest, count: 1, pass: t.Pass.Number, image: resolved.image}
	if resolved.isPartial {
		next.image = rowhash.AppendMerged(w.imageBuffer[:0], resolved.image, oldRow.image)
		w.imageBuffer, next.keepsImage = next.image, true
		if next.isQueued = next.image.HasUnknownColumn(); !next.isQueued {
			next.digest = w.hasher.HashImage(t.Layout, next.image)
		}
		// The unchanged values are as verified, or as damaged, as they were.
		next.pass = oldRow.pass
		if oldRow.origin.IsDamage() && oldRow.count > 0 {
			next.origin = oldRow.origin
		}
		t.StoresImages = t.StoresImages || oldRow.count > 0 && !oldRow.keepsImage
	} else {
		next.keepsImage = needsImage(resolved.isWide, t.StoresImages, oldRow)
	}
	// An update may keep a stored generated value, which the feed does not show.
	if resolved.oldLookup != noLookup && t.HasGeneratedColumns() {
		next.pass, next.isQueued = oldRow.pass, next.isQueued || oldRow.isQueued || oldRow.origin.IsDamage()
	}
	return next
}

// carryKeylessRow returns previous as a row of the current pass.
func (t *table) carryKeylessRow(rowKey []byte, previous *row) row {
	next := row{
		digest: rowhash.Digest(rowKey[keyOffset:]), count: previous.count, pass: t.Pass.Number, origin: previous.origin,
	}
	if previous.pass == next.pass {
		next.readCount = previous.readCount
	}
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
