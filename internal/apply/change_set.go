package apply

import (
	"lagproof.dev/lagproof/internal/change"
)

// changeSet holds consecutive row changes twice: in log order, and coalesced per table and key.
// The zero value is empty.
type changeSet struct {
	changes   []rowChange
	byteCount int
	tables    map[*table]*tableChanges
	hasMove   bool
	// While defersDeletes is true, addChange puts a delete into deferredDeletes and nowhere else.
	defersDeletes   bool
	deferredDeletes []rowChange
	// expectedKeyCounts, which may be nil, sizes the netChanges of each table.
	expectedKeyCounts map[*table]int
}

// tableChanges holds the coalesced changes of one table.
type tableChanges struct {
	netChanges []netChange
	keyIndex
	hasDelete bool
	// releasedValues holds the unique values that stored rows give up. tablePlan.findReleasedValues sets it.
	releasedValues map[uniqueValue]struct{}
}

// netChange is the combined effect of the changes to one key.
type netChange struct {
	key string
	// row is nil if the last change was a delete, or a move to another key.
	row change.Tuple
	// sourceKey is set if row has moved here, and takes its unchanged TOAST values from the stored row of that key.
	sourceKey string
	// rowCountDelta replaces the flags in a table without a key: inserts minus deletes.
	rowCountDelta int32
	// firstIndex and lastIndex locate the first and the last change of the key in changeSet.changes, apart from moves.
	firstIndex, lastIndex int32
	// wasStored is true if the key had a row before the first change.
	wasStored bool
	// isReplaced is true if row does not continue the stored row of key.
	isReplaced bool
	// isPartial is true if row has an unchanged TOAST value.
	isPartial bool
}

func newChangeSet(changes ...rowChange) *changeSet {
	s := &changeSet{}
	for _, next := range changes {
		s.addChange(next)
	}
	return s
}

// newSuccessor returns an empty set with room for about as many changes as s has, because growth would copy them
// several times.
func (s *changeSet) newSuccessor() changeSet {
	addMargin := func(count int) int { return count + count/16 }
	successor := changeSet{
		changes: make([]rowChange, 0, addMargin(len(s.changes))), expectedKeyCounts: map[*table]int{},
	}
	for target, changes := range s.tables {
		successor.expectedKeyCounts[target] = addMargin(len(changes.netChanges))
	}
	return successor
}

func (s *changeSet) addChange(next rowChange) {
	s.byteCount += len(next.key) + len(next.row)
	if s.defersDeletes && next.operation == change.OperationDelete {
		s.deferredDeletes = append(s.deferredDeletes, next)
		return
	}
	s.changes = append(s.changes, next)
	changes := s.tables[next.table]
	if changes == nil {
		if s.tables == nil {
			s.tables = map[*table]*tableChanges{}
		}
		keyCount := s.expectedKeyCounts[next.table]
		changes = &tableChanges{
			netChanges: make([]netChange, 0, keyCount), keyIndex: keyIndex{indexByKey: make(map[string]int, keyCount)},
		}
		s.tables[next.table] = changes
	}
	changes.hasDelete = changes.hasDelete || next.operation == change.OperationDelete || next.isMove()
	if next.isMove() {
		s.hasMove = true
		changes.mergeMove(&next)
		return
	}
	keyCount := len(changes.netChanges)
	merged := changes.obtainNetChange(next.key, next.operation != change.OperationInsert)
	if merged.lastIndex = int32(len(s.changes) - 1); len(changes.netChanges) > keyCount {
		merged.firstIndex = merged.lastIndex
	}
	merged.mergeChange(&next)
}

// obtainNetChange returns a pointer that is valid until the next call. wasStored applies if key is new.
func (c *tableChanges) obtainNetChange(key string, wasStored bool) *netChange {
	index, isFound := c.indexByKey[key]
	if !isFound {
		index = len(c.netChanges)
		c.indexByKey[key] = index
		c.netChanges = append(c.netChanges, netChange{key: key, wasStored: wasStored})
	}
	return &c.netChanges[index]
}

func (c *tableChanges) mergeMove(move *rowChange) {
	source := c.obtainNetChange(move.previousKey, true)
	source.mergeChange(move)
	moved := *source
	if !moved.isReplaced {
		moved.sourceKey = moved.key
	}
	source.replaceRow(nil)

	destination := c.obtainNetChange(move.key, false)
	destination.replaceRow(moved.row)
	switch destination.isPartial = moved.isPartial; {
	case !moved.isPartial:
	case moved.sourceKey == move.key:
		destination.isReplaced = false
	default:
		destination.sourceKey = moved.sourceKey
	}
}

func (n *netChange) replaceRow(row change.Tuple) {
	n.row, n.sourceKey, n.isReplaced, n.isPartial = row, "", true, false
}

func (n *netChange) mergeChange(next *rowChange) {
	switch {
	case next.operation == change.OperationInsert:
		n.replaceRow(next.row)
		n.rowCountDelta++
	case next.operation == change.OperationDelete:
		n.replaceRow(nil)
		n.rowCountDelta--
	case n.row == nil && n.isReplaced:
		// An update of a deleted row has no effect.
	case n.row != nil && next.isPartial:
		values := next.row.AppendValues(nil)
		n.isPartial = false
		for index, earlierValue := range n.row.AppendValues(nil) {
			if values[index].Kind == change.ValueUnchanged {
				values[index] = earlierValue
				n.isPartial = n.isPartial || earlierValue.Kind == change.ValueUnchanged
			}
		}
		n.row = change.AppendTuple(make([]byte, 0, max(len(n.row), len(next.row))), values...)
	default:
		n.row, n.isPartial = next.row, next.isPartial
	}
	if !n.isPartial {
		n.sourceKey = ""
	}
}
