package digestindex

import "lagproof.dev/lagproof/internal/verify/digest/hashtree"

// tableHistory undoes the changes of one table in one segment.
type tableHistory struct {
	segment                           uint64
	tableID                           TableID
	previousState, undoRecords, terms []byte
	// lastTerm accumulates consecutive changes of one leaf and is not yet in terms.
	lastTerm    hashtree.Term
	hasLastTerm bool
}

func (h *tableHistory) addTerm(term hashtree.Term) {
	if h.hasLastTerm && h.lastTerm.Leaf == term.Leaf {
		h.lastTerm.Sum = h.lastTerm.Sum.Add(term.Sum)
		return
	}
	h.endTerm()
	h.lastTerm, h.hasLastTerm = term, true
}

func (h *tableHistory) endTerm() {
	if h.hasLastTerm {
		h.terms, h.hasLastTerm = hashtree.AppendTerm(h.terms, h.lastTerm), false
	}
}

func (h *tableHistory) getSize() int { return len(h.previousState) + len(h.undoRecords) + len(h.terms) }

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
	history.addTerm(hashtree.Term{Leaf: hashtree.GetLeaf(getKeyHash(fetched.key)), Sum: difference})
	// No checkpoint exposes the rows of a table that is being built.
	if t.IsBuilt && entry.undoSegment != uint32(history.segment) {
		entry.undoSegment = uint32(history.segment)
		history.undoRecords = appendUndoRecord(history.undoRecords, fetched.key, *previous)
	}
	return history.getSize() - previousSize
}
