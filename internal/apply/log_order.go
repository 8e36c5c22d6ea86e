package apply

import (
	"cmp"
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// Deleting and inserting a row again would rewrite its unchanged TOAST values, at a hundred times the cost of an
// update. So if such a row is contested, it goes through the intermediate keys and unique values that the log shows,
// in log order, together with the rows that hold any of them at some time.

// rowVersion is a change of a table that has partial rows.
type rowVersion struct {
	*rowChange
	// index and previousIndex locate the net changes of its keys. They differ for a move.
	index, previousIndex int
	// values and previousValues are the row's fingerprints. Before traceVersions, values is nil if they are unknown.
	values, previousValues []fingerprint
}

// isNeutral reports whether the change keeps the row's key and unique values.
func (v *rowVersion) isNeutral() bool {
	return v.operation == change.OperationUpdate && !v.isMove() && slices.Equal(v.values, v.previousValues)
}

// collectVersions sets tablePlan.versions.
func (p *plan) collectVersions(changes *changeSet) {
	parts := map[*table]*tablePlan{}
	for _, part := range p.tables {
		canConflict := part.target.probe != nil || part.movers != nil
		if canConflict && slices.ContainsFunc(part.netChanges, func(next netChange) bool { return next.isPartial }) {
			parts[part.target] = part
		}
	}
	for index := 0; len(parts) > 0 && index < len(changes.changes); index++ {
		next := &changes.changes[index]
		if part := parts[next.table]; part != nil {
			part.versions = append(part.versions, rowVersion{
				rowChange: next, index: part.indexByKey[next.key],
				previousIndex: part.indexByKey[cmp.Or(next.previousKey, next.key)],
			})
		}
	}
}

func (p *tablePlan) addVersionProbes(rows *probeRequest) {
	matrix := newUniqueValueMatrix(len(p.versions), p.target.probe.indexCount)
	for index := range p.versions {
		version := &p.versions[index]
		if version.operation == change.OperationDelete || rows.addRow(version.row, matrix[index]) {
			version.values = matrix[index]
		}
	}
}

// traceVersions completes the probed versions, and adds their intermediate values to releasedValues.
func (p *tablePlan) traceVersions() {
	if p.versions == nil {
		return
	}
	currentValues := slices.Clone(p.storedValues)
	for index := range p.versions {
		version := &p.versions[index]
		if version.operation != change.OperationInsert {
			version.previousValues = currentValues[version.previousIndex]
		}
		if version.values == nil {
			version.values = currentValues[version.previousIndex]
		}
		currentValues[version.index] = version.values
		for column, previous := range version.previousValues {
			if previous != 0 && previous != version.values[column] {
				p.releasedValues[previous.getValue()] = struct{}{}
			}
		}
	}
}

// disjointSets holds the parent of each element.
type disjointSets []int

func newDisjointSets(size int) disjointSets {
	sets := make(disjointSets, size)
	for index := range sets {
		sets[index] = index
	}
	return sets
}

func (s disjointSets) findRoot(index int) int {
	for s[index] != index {
		s[index] = s[s[index]]
		index = s[index]
	}
	return index
}

func (s disjointSets) mergeSets(left, right int) { s[s.findRoot(left)] = s.findRoot(right) }

// findDependentKeys joins the keys between which a row or a unique value moves.
func (p *tablePlan) findDependentKeys() disjointSets {
	sets, ownerIndexes := newDisjointSets(len(p.netChanges)), map[uniqueValue]int{}
	for _, version := range p.versions {
		if version.isNeutral() {
			continue
		}
		sets.mergeSets(version.previousIndex, version.index)
		for _, usedValue := range slices.Concat(version.previousValues, version.values) {
			if ownerIndex, isFound := ownerIndexes[usedValue.getValue()]; isFound {
				sets.mergeSets(ownerIndex, version.index)
			} else if usedValue != 0 {
				ownerIndexes[usedValue.getValue()] = version.index
			}
		}
	}
	return sets
}

// canClearMovedRow reports whether clearing a key can delete a row that has yet to move, because its key is equal and
// has another text.
func (p *tablePlan) canClearMovedRow() bool {
	return p.mode != insertStrict && p.movers != nil && !p.target.HasCanonicalKey
}

// findOrderedKeys returns which net changes are written in log order, or nil if none is.
func (p *tablePlan) findOrderedKeys(conflicts *valueConflicts) (isOrdered []bool) {
	if p.canClearMovedRow() {
		return slices.Repeat([]bool{true}, len(p.netChanges))
	}
	var sets disjointSets
	for index := range p.netChanges {
		if !p.netChanges[index].isPartial || !p.hasConflict(index, conflicts) {
			continue
		}
		if sets == nil {
			sets, isOrdered = p.findDependentKeys(), make([]bool, len(p.netChanges))
		}
		isOrdered[sets.findRoot(index)] = true
	}
	for index := range isOrdered {
		isOrdered[index] = isOrdered[sets.findRoot(index)]
	}
	return isOrdered
}

// listOrderedWrites returns the changes of the ordered keys, each neutral one merged into its predecessor.
func (p *tablePlan) listOrderedWrites(isOrdered []bool) (writes []*netChange) {
	lastWrites := map[int]*netChange{}
	for _, version := range p.versions {
		if !isOrdered[version.index] {
			continue
		}
		write := lastWrites[version.index]
		if write == nil || !version.isNeutral() {
			write = &netChange{key: version.key, sourceKey: version.previousKey}
			delete(lastWrites, version.previousIndex)
			writes, lastWrites[version.index] = append(writes, write), write
		}
		sourceKey := write.sourceKey
		write.mergeChange(version.rowChange)
		write.sourceKey = sourceKey
	}
	return writes
}

// groupOrderedWrites joins consecutive writes that fit one statement, which the server executes in the input's order.
func (p *tablePlan) groupOrderedWrites(writes []*netChange) (groups []writeGroup) {
	var lastShape string
	writtenKeys := map[string]bool{}
	for _, write := range writes {
		shape := write.formatShape()
		mayRepeatKey := writtenKeys[write.key] || writtenKeys[write.sourceKey] ||
			write.sourceKey != "" && p.canClearMovedRow()
		if groups == nil || shape != lastShape || mayRepeatKey {
			groups, lastShape = append(groups, writeGroup{}), shape
			clear(writtenKeys)
		}
		writtenKeys[write.key], writtenKeys[cmp.Or(write.sourceKey, write.key)] = true, true
		group := &groups[len(groups)-1]
		if write.row == nil {
			group.deletions = append(group.deletions, write)
			continue
		}
		if p.mode != insertStrict && (write.isReplaced || write.sourceKey != "") {
			group.clearedKeys = append(group.clearedKeys, write)
		}
		p.addRowWrite(group, write, write.isReplaced)
	}
	return groups
}

// formatShape returns equal texts for the ordered writes that use the same statement.
func (n *netChange) formatShape() string {
	if n.row == nil {
		return "delete"
	}
	if n.isReplaced {
		return "insert"
	}
	_, mask := appendAssignedValues(nil, nil, n.row.AppendValues(nil), nil)
	if n.sourceKey != "" {
		return "move " + string(mask)
	}
	return "update " + string(mask)
}
