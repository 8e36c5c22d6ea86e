package capture

import (
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

const (
	// maxFragmentSize bounds a fragment, and a batch before its last fragment, by change.Change.GetSize.
	maxFragmentSize = 1 << 20
	arenaSize       = 64 << 10
)

// assembler groups changes into fragments and batches of bounded size.
type assembler struct {
	handler Handler
	header  change.Transaction // of the current transaction
	last    change.Cursor      // the last transaction that ended and was not empty

	changes      []change.Change
	fragmentSize int
	batch        []*change.Transaction
	batchSize    int
	arena        []byte // the unused part of an allocation that tuples share
}

// addChange copies the tuples of row. A full fragment ends only here, so that the last is never empty.
func (a *assembler) addChange(row change.Change) error {
	if a.fragmentSize >= maxFragmentSize {
		if err := a.endFragment(true); err != nil {
			return err
		}
	}
	row.Old, row.New = a.copyTuple(row.Old), a.copyTuple(row.New)
	a.changes = append(a.changes, row)
	a.fragmentSize += row.GetSize()
	return nil
}

func (a *assembler) copyTuple(tuple change.Tuple) change.Tuple {
	if tuple == nil || len(tuple) > arenaSize/8 {
		return slices.Clone(tuple)
	}
	if len(tuple) > len(a.arena) {
		a.arena = make([]byte, arenaSize)
	}
	size := copy(a.arena, tuple)
	tuple, a.arena = a.arena[:size:size], a.arena[size:]
	return tuple
}

func (a *assembler) endTransaction(endLSN change.LSN) error {
	if len(a.changes) == 0 {
		return nil
	}
	a.header.EndLSN, a.last = endLSN, a.header.GetCursor()
	return a.endFragment(false)
}

func (a *assembler) endFragment(hasMore bool) error {
	fragment := a.header
	fragment.Changes, fragment.HasMore = slices.Clone(a.changes), hasMore
	a.batch, a.batchSize = append(a.batch, &fragment), a.batchSize+a.fragmentSize
	clear(a.changes)
	a.changes, a.fragmentSize = a.changes[:0], 0
	if a.batchSize < maxFragmentSize {
		return nil
	}
	return a.flushBatch()
}

func (a *assembler) flushBatch() error {
	if len(a.batch) == 0 {
		return nil
	}
	batch := a.batch
	a.batch, a.batchSize = nil, 0
	return a.handler(batch)
}
