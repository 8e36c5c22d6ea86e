package capture

import (
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// maxFragmentSize bounds a fragment, and a batch before its last fragment, by change.Change.GetSize.
const maxFragmentSize = 1 << 20

// assembler groups changes into fragments and batches of bounded size.
type assembler struct {
	handler Handler
	header  change.Transaction // of the current transaction
	last    change.Cursor      // the last transaction that ended and was not empty

	changes      []change.Change
	compressed   *change.CompressedChanges // of changes, or nil
	fragmentSize int
	batch        []*change.Transaction
	batchSize    int
	// isIncomplete is set while a fragment has been passed on and the last of its transaction has not.
	isIncomplete bool
}

// addChange retains the tuples of row. A full fragment ends only here, so that the last is never empty.
func (a *assembler) addChange(row change.Change) error {
	if a.fragmentSize >= maxFragmentSize {
		if err := a.endFragment(true); err != nil {
			return err
		}
	}
	a.changes = append(a.changes, row)
	a.fragmentSize += row.GetSize()
	return nil
}

// addFragment is addChange for changes that stay together in a fragment of their own. compressed may be nil.
func (a *assembler) addFragment(changes []change.Change, compressed *change.CompressedChanges) error {
	if len(changes) == 0 {
		return nil
	}
	if len(a.changes) > 0 {
		if err := a.endFragment(true); err != nil {
			return err
		}
	}
	a.changes, a.compressed, a.fragmentSize = append(a.changes, changes...), compressed, maxFragmentSize
	return nil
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
	fragment.Changes, fragment.Compressed, fragment.HasMore = slices.Clone(a.changes), a.compressed, hasMore
	a.batch, a.batchSize = append(a.batch, &fragment), a.batchSize+a.fragmentSize
	a.isIncomplete = hasMore
	a.discardChanges()
	if a.batchSize < maxFragmentSize {
		return nil
	}
	return a.flushBatch()
}

// discardChanges forgets the changes that are in no fragment yet.
func (a *assembler) discardChanges() {
	clear(a.changes)
	a.changes, a.compressed, a.fragmentSize = a.changes[:0], nil, 0
}

func (a *assembler) flushBatch() error {
	if len(a.batch) == 0 {
		return nil
	}
	batch := a.batch
	a.batch, a.batchSize = nil, 0
	return a.handler(batch)
}
