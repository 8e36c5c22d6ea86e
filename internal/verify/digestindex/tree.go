package digestindex

import "lagproof.dev/lagproof/internal/verify/digest/hashtree"

// treeStore holds the tables with their roots, and the history that undoes their changes. It reads no row, and is
// not safe for concurrent use.
type treeStore struct {
	state  *state
	tables tableSet
	// dirtyTables have changed in the open segment.
	dirtyTables []*table
	// active receives the records and histories of the next flush.
	active *writeSet
}

func (s *treeStore) markDirty(t *table) {
	if t.history == nil {
		t.history = &tableHistory{segment: s.state.Segment, tableID: t.ID, previousState: t.encodedState}
		s.dirtyTables = append(s.dirtyTables, t)
		s.active.histories = append(s.active.histories, t.history)
		s.active.otherSize += t.history.getSize()
	}
}

// endSegment stores the state of each table that changed in the open segment and opens the next one.
func (s *treeStore) endSegment() {
	for _, t := range s.dirtyTables {
		t.history, t.encodedState = nil, nil
		if s.tables.byID[t.ID] != nil {
			t.encodedState = encodeRecord(&t.TableState)
		}
		s.active.putRecord(getTableKey(prefixTableState, t.ID), t.encodedState)
	}
	s.dirtyTables = nil
	s.state.Segment++
}

// tableHistory undoes the changes of one table in one segment.
type tableHistory struct {
	segment                    uint64
	tableID                    TableID
	previousState, undoRecords []byte
	changes                    []leafChange
}

// leafChange is the sum of consecutive changes with one key hash.
type leafChange struct {
	keyHash uint32
	sum     hashtree.Sum
}

const leafChangeSize = 32

func (c leafChange) getTerm() hashtree.Term {
	return hashtree.Term{Leaf: hashtree.GetLeaf(c.keyHash), Sum: c.sum}
}

func (h *tableHistory) addChange(keyHash uint32, sum hashtree.Sum) {
	if last := len(h.changes) - 1; last >= 0 && h.changes[last].keyHash == keyHash {
		h.changes[last].sum = h.changes[last].sum.Add(sum)
	} else {
		h.changes = append(h.changes, leafChange{keyHash, sum})
	}
}

func (h *tableHistory) getSize() int {
	return len(h.previousState) + len(h.undoRecords) + leafChangeSize*len(h.changes)
}

// updateTree replaces previous by next in the root and in the leaf of fetched, and records in the table's open
// history how to undo that. It returns the number of bytes by which the history grew.
func (t *table) updateTree(fetched lookup, previous, next *row) (addedSize int) {
	difference := next.getSum().Subtract(previous.getSum())
	if difference == (hashtree.Sum{}) && previous.origin == next.origin {
		return 0
	}
	history, entry := t.history, fetched.getEntry()
	previousSize := history.getSize()
	t.Root = t.Root.Add(difference)
	history.addChange(getKeyHash(fetched.key), difference)
	// No checkpoint exposes the rows of a table that is being built.
	if t.IsBuilt && entry.undoSegment != uint32(history.segment) {
		entry.undoSegment = uint32(history.segment)
		history.undoRecords = appendUndoRecord(history.undoRecords, fetched.key, *previous)
	}
	return history.getSize() - previousSize
}
