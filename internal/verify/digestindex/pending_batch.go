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
	xid   change.XID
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
	writer     *operationWriter
	hasher     *rowhash.Hasher
	operations []operation
	lookups    []lookup
	arena      arena
	size       int
	dueTime    time.Time
	// The buffers are scratch space.
	keyBuffer, rowKeyBuffer []byte
}

func (b *pendingBatch) addLookup(t *table, key []byte) int32 {
	b.rowKeyBuffer = appendRowKey(b.rowKeyBuffer[:0], t.ID, key)
	b.lookups = append(b.lookups, t.newLookup(b.arena.clone(b.rowKeyBuffer)))
	b.size += len(b.rowKeyBuffer)
	return int32(len(b.lookups) - 1)
}

func (b *pendingBatch) addOperation(bound tableBinding, xid change.XID, applied *change.Change) error {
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
		b.writer.performOperation(resolved, getLookup(resolved.oldLookup), getLookup(resolved.newLookup))
	}
	clear(b.operations)
	clear(b.lookups)
	b.operations, b.lookups, b.size = b.operations[:0], b.lookups[:0], 0
	return nil
}
