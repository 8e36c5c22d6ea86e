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

// pendingBatch collects operations, so that their rows are fetched in key order and in parallel. It is not
// safe for concurrent use.
type pendingBatch struct {
	writer     *rowWriter
	hasher     *rowhash.Hasher
	operations []operation
	lookups    []lookup
	arena      arena
	size       int
	dueTime    time.Time
	// repairXID is the last transaction in which repair wrote a table without a key on the primary.
	repairXID uint32
	// The buffers are scratch space.
	keyBuffer, rowKeyBuffer, imageBuffer []byte
}

func (b *pendingBatch) addLookup(t *table, key []byte) int32 {
	b.rowKeyBuffer = appendRowKey(b.rowKeyBuffer[:0], t.ID, key)
	b.lookups = append(b.lookups, t.newLookup(b.arena.clone(b.rowKeyBuffer)))
	b.size += len(b.rowKeyBuffer)
	return int32(len(b.lookups) - 1)
}

func (b *pendingBatch) addOperation(bound tableBinding, xid uint32, applied *change.Change) error {
	t := bound.table
	added := operation{table: t, xid: xid, oldLookup: noLookup, newLookup: noLookup}
	if applied.Operation != change.OperationDelete {
		hashed, err := b.hasher.HashRow(bound.binding, applied.New, applied.Old)
		if err != nil || hashed.IsPartial && t.IsKeyless() {
			return errIncompatibleChange
		}
		added.newLookup = b.addLookup(t, hashed.Key)
		added.digest, added.isPartial, added.isWide = hashed.Digest, hashed.IsPartial, hashed.IsWide
		added.image = b.arena.clone(hashed.Image)
	}
	switch {
	case applied.Operation == change.OperationInsert:
	case t.IsKeyless():
		hashed, err := b.hasher.HashRow(bound.binding, applied.Old, nil)
		if err != nil || hashed.IsPartial {
			return errIncompatibleChange
		}
		added.oldLookup = b.addLookup(t, hashed.Key)
	case len(applied.Old) == 0 && applied.Operation == change.OperationUpdate:
		added.oldLookup = added.newLookup
	default:
		key, err := b.hasher.AppendKey(b.keyBuffer[:0], bound.binding, applied.Old)
		if err != nil {
			return errIncompatibleChange
		}
		b.keyBuffer = key
		added.oldLookup = b.addLookup(t, key)
	}
	b.operations = append(b.operations, added)
	b.size += operationOverhead + len(added.image)
	return nil
}

func (b *pendingBatch) resolve() error {
	if len(b.operations) == 0 {
		return nil
	}
	if err := b.writer.rows.fetchRows(b.lookups); err != nil {
		return err
	}
	b.dueTime = time.Now().Add(resolveInterval)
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
		oldLookup, newLookup := getLookup(resolved.oldLookup), getLookup(resolved.newLookup)
		resolved.table.countExpectedRows(oldLookup, newLookup)
		if resolved.table.IsKeyless() {
			b.adjustCount(resolved, oldLookup, -1)
			b.adjustCount(resolved, newLookup, 1)
		} else {
			b.replaceRow(resolved, oldLookup, newLookup)
		}
	}
	clear(b.operations)
	clear(b.lookups)
	b.operations, b.lookups, b.size = b.operations[:0], b.lookups[:0], 0
	return nil
}

// adjustCount adds or removes one row of a keyless table. It ignores the zero lookup.
func (b *pendingBatch) adjustCount(resolved *operation, fetched lookup, increment int64) {
	if fetched.key == nil {
		return
	}
	t, previous := resolved.table, b.writer.rows.getRow(fetched)
	next := t.carryKeylessRow(fetched.key, &previous)
	next.origin = OriginWAL
	isDamaged := previous.origin.IsDamage() && previous.origin != originAbsentAfterGap ||
		previous.count <= 0 && t.IsBuilt && !t.Gap.IsOpen()
	if isDamaged && increment < 0 && resolved.xid != b.repairXID {
		t.DamageWritePass = t.Pass.Number
	}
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
	b.writer.putRow(t, fetched, &previous, &next)
}

// replaceRow performs an operation on a table with a key.
func (b *pendingBatch) replaceRow(resolved *operation, oldLookup, newLookup lookup) {
	t := resolved.table
	var oldRow, replacedRow, next row
	if oldLookup.key != nil {
		oldRow = b.writer.rows.getRow(oldLookup)
	}
	if newLookup.key != nil {
		next = b.buildRow(resolved, &oldRow)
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
			b.writer.putRow(t, oldLookup, &oldRow, &remainder)
		}
		if newLookup.key != nil {
			replacedRow = b.writer.rows.getRow(newLookup)
			next.carryDuplicates(&replacedRow, 1)
		}
	}
	if newLookup.key != nil {
		b.writer.putRow(t, newLookup, &replacedRow, &next)
	}
	for _, scan := range t.scans {
		if !scan.snapshot.IsVisible(resolved.xid) {
			scan.recordChange(resolved, oldLookup.key, &oldRow, newLookup.key, &replacedRow)
		}
	}
}

// buildRow returns the row that an insert or update writes. oldRow supplies its unchanged values.
func (b *pendingBatch) buildRow(resolved *operation, oldRow *row) row {
	t := resolved.table
	next := row{digest: resolved.digest, count: 1, pass: t.Pass.Number}
	if !resolved.isPartial {
		next.image, next.keepsImage = resolved.image, t.getScrubState().needsImage(resolved.isWide, oldRow)
		return next
	}
	next.image = rowhash.AppendMerged(b.imageBuffer[:0], resolved.image, oldRow.image)
	b.imageBuffer, next.keepsImage = next.image, true
	next.isQueued = next.image.HasUnknownColumn()
	if !next.isQueued {
		next.digest = b.hasher.HashImage(t.Layout, next.image)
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
