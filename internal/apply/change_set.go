package apply

import (
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// conflictBackoff is how long a table is written in commit order after concurrent batches conflicted on it.
const conflictBackoff = 5 * time.Second

// changeSet holds consecutive row changes twice: in log order, and coalesced per table and key.
// The zero value is empty.
type changeSet struct {
	changes   []rowChange
	byteCount int
	tables    map[*table]*tableChanges
	// expectedKeyCounts, which may be nil, sizes the first segment of each table.
	expectedKeyCounts map[*table]int
}

// tableChanges holds the coalesced changes of one table. A move reads the stored row, so it cannot be
// coalesced and ends a segment.
type tableChanges struct {
	segments  []*segment
	hasDelete bool
}

type segment struct {
	netChanges []netChange
	keyIndex
	// move follows netChanges. It is nil in the last segment.
	move *rowChange
}

// netChange is the combined effect of the changes to one key.
type netChange struct {
	key string
	// row is nil if the last change was a delete.
	row change.Tuple
	// wasStored is true if the key had a row before the first change.
	wasStored bool
	// isReplaced is true if the changes include an insert or a delete.
	isReplaced bool
	// rowCountDelta replaces the two flags in a table without a key: inserts minus deletes.
	rowCountDelta int
}

func newChangeSet(changes ...rowChange) *changeSet {
	s := &changeSet{}
	for _, next := range changes {
		s.addChange(next)
	}
	return s
}

// newSuccessor returns an empty set with room for about as many changes as s has, because growth would copy them several times.
func (s *changeSet) newSuccessor() changeSet {
	addMargin := func(count int) int { return count + count/16 }
	successor := changeSet{changes: make([]rowChange, 0, addMargin(len(s.changes))), expectedKeyCounts: map[*table]int{}}
	for target, changes := range s.tables {
		successor.expectedKeyCounts[target] = addMargin(len(changes.segments[0].netChanges))
	}
	return successor
}

func (s *changeSet) addChange(next rowChange) {
	s.changes = append(s.changes, next)
	s.byteCount += len(next.key) + len(next.row)
	changes := s.tables[next.table]
	if changes == nil {
		if s.tables == nil {
			s.tables = map[*table]*tableChanges{}
		}
		changes = &tableChanges{segments: []*segment{newSegment(s.expectedKeyCounts[next.table])}}
		s.tables[next.table] = changes
	}
	changes.hasDelete = changes.hasDelete || next.operation == change.OperationDelete
	last := changes.segments[len(changes.segments)-1]
	if next.isMove() {
		last.move = new(next)
		changes.segments = append(changes.segments, newSegment(0))
		return
	}
	index, isFound := last.indexByKey[next.key]
	if !isFound {
		index = len(last.netChanges)
		last.indexByKey[next.key] = index
		last.netChanges = append(last.netChanges, netChange{key: next.key, wasStored: next.operation != change.OperationInsert})
	}
	last.netChanges[index].mergeChange(&next)
}

func newSegment(expectedKeyCount int) *segment {
	return &segment{netChanges: make([]netChange, 0, expectedKeyCount), keyIndex: keyIndex{indexByKey: make(map[string]int, expectedKeyCount)}}
}

func (n *netChange) mergeChange(next *rowChange) {
	switch {
	case next.operation == change.OperationInsert:
		n.row, n.isReplaced = next.row, true
		n.rowCountDelta++
	case next.operation == change.OperationDelete:
		n.row, n.isReplaced = nil, true
		n.rowCountDelta--
	case n.row == nil && n.isReplaced:
		// An update of a deleted row has no effect.
	case n.row != nil && next.isPartial:
		values := next.row.AppendValues(nil)
		for index, earlierValue := range n.row.AppendValues(nil) {
			if values[index].Kind == change.ValueUnchanged {
				values[index] = earlierValue
			}
		}
		n.row = change.AppendTuple(nil, values...)
	default:
		n.row = next.row
	}
}

// buildStages returns the statements that write the set, in len(earlierSets)+1 stages. The stage with index n
// can run once the first n of the uncommitted earlierSets have committed. Only the last stage is on the serial
// path between two commits, so each key goes into the first stage that is safe for it.
func (s *changeSet) buildStages(mode insertMode, earlierSets []*changeSet) [][]*statement {
	stages := make([][]*statement, len(earlierSets)+1)
	for target, changes := range s.tables {
		earlierKeys := make([]*keyIndex, len(earlierSets))
		firstStage, needsCommitOrder := 0, changes.needsCommitOrder(target, mode)
		for index, earlierSet := range earlierSets {
			switch earlier := earlierSet.tables[target]; {
			case earlier == nil:
			case needsCommitOrder || earlier.hasMove():
				firstStage = index + 1
			default:
				earlierKeys[index] = &earlier.segments[0].keyIndex
			}
		}
		for _, next := range changes.segments {
			for offset, netChanges := range groupByDependency(next.netChanges, earlierKeys[firstStage:]) {
				stages[firstStage+offset] = target.appendNetStatements(stages[firstStage+offset], netChanges, mode)
			}
			if next.move != nil {
				stages[firstStage] = target.appendMoveStatements(stages[firstStage], next.move, mode)
			}
		}
	}
	return stages
}

// buildAllStatements returns the statements that write the set once every earlier change has been written.
func (s *changeSet) buildAllStatements(mode insertMode) []*statement {
	return s.buildStages(mode, nil)[0]
}

func (c *tableChanges) hasMove() bool {
	return len(c.segments) > 1
}

// needsCommitOrder reports whether the changes can depend on earlier changes to other keys.
func (c *tableChanges) needsCommitOrder(target *table, mode insertMode) bool {
	// If a deleted key equals an inserted one with another text, a delete in a later stage would remove the
	// new row. insertStrict detects that order as a unique violation.
	if mode == insertReplace && c.hasDelete && !target.HasCanonicalKey {
		return true
	}
	conflictTime := target.lastConflictTime.Load()
	return c.hasMove() || conflictTime != nil && time.Since(*conflictTime) < conflictBackoff
}
