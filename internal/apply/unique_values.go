package apply

import (
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// The log lacks the previous values of a row, and only the server can evaluate an index. So a plan asks the server for
// the fingerprint of each row's entry in each unique or exclusion index. A wrong fingerprint can only cause a wait
// or a violation, after which the batch is written again in log order.

// fingerprint is a hash of an index entry, or 0 for a row without one. Conflicting entries have the same uniqueValue.
type fingerprint uint64

// uniqueValue identifies the value of a unique index, or the values that an exclusion constraint compares for equality.
type uniqueValue uint64

// exclusionBits are the bits of a fingerprint that hash the columns with another operator than equality.
const exclusionBits = 1<<28 - 1

func (f fingerprint) getValue() uniqueValue { return uniqueValue(f &^ exclusionBits) }

// spread makes the uniqueValue depend on the whole entry, so that only identical entries have the same.
func (f fingerprint) spread() fingerprint { return f * 0x9e3779b97f4a7c15 }

// uniqueValueMatrix holds the fingerprints of each net change in each index.
type uniqueValueMatrix [][]fingerprint

func newUniqueValueMatrix(rowCount, indexCount int) uniqueValueMatrix {
	return slices.Collect(slices.Chunk(make([]fingerprint, rowCount*indexCount), indexCount))
}

// valueConflicts is parallel to tableChanges.netChanges.
type valueConflicts struct {
	// valueStages holds the first stage in which the unique values of each row are free.
	valueStages []int
	hasConflict []bool
}

func (p *tablePlan) canReleaseValues() bool {
	return p.target.probe != nil && slices.ContainsFunc(p.netChanges, func(next netChange) bool {
		return next.wasStored
	})
}

// findReleasedValues sets tableChanges.releasedValues. It needs no earlier set to have committed.
func (p *plan) findReleasedValues(ctx context.Context, reader *session) error {
	var parts []*tablePlan
	var statements []*statement
	for _, part := range p.tables {
		if part.canReleaseValues() {
			parts, statements = append(parts, part), part.appendStoredRowProbes(statements)
		}
	}
	if _, err := reader.executeStatements(ctx, statements); err != nil {
		return err
	}
	for _, part := range parts {
		part.releasedValues = map[uniqueValue]struct{}{}
		part.visitReleases(func(_, _ int, value uniqueValue) { part.releasedValues[value] = struct{}{} })
		part.traceVersions()
	}
	return nil
}

// findInsertedValues completes the fingerprints of the tables in which any value is released. Call it after
// findReleasedValues has ended for this set and each earlier one.
func (p *plan) findInsertedValues(ctx context.Context, reader *session) error {
	var statements []*statement
	for _, part := range p.tables {
		if part.target.probe == nil || !part.hasReleases() {
			continue
		}
		part.allocateValues()
		rows := part.target.probe.newRowProbe()
		for index, next := range part.netChanges {
			if next.row != nil && part.findStoredRow(index) < 0 {
				rows.addRow(next.row, part.newValues[index])
			}
		}
		statements = rows.appendStatement(statements)
	}
	_, err := reader.executeStatements(ctx, statements)
	return err
}

func (p *tablePlan) hasReleases() bool {
	return len(p.releasedValues) > 0 ||
		slices.ContainsFunc(p.earlier, func(earlier *tableChanges) bool {
			return earlier != nil && len(earlier.releasedValues) > 0
		})
}

func (p *tablePlan) allocateValues() {
	if p.newValues == nil {
		p.storedValues = newUniqueValueMatrix(len(p.netChanges), p.target.probe.indexCount)
		p.newValues = newUniqueValueMatrix(len(p.netChanges), p.target.probe.indexCount)
	}
}

// appendStoredRowProbes appends the statements that read the fingerprints of each stored row before and after its
// change.
func (p *tablePlan) appendStoredRowProbes(statements []*statement) []*statement {
	p.allocateValues()
	keys, rows := p.target.probe.newKeyProbe(), p.target.probe.newRowProbe()
	for _, sorted := range sortByKey(p.netChanges) {
		index, next := sorted.index, &p.netChanges[sorted.index]
		if next.wasStored {
			// The server does not show this session the row of an uncommitted set.
			earlierRow, isFound := p.findEarlierRow(index)
			if !isFound || earlierRow != nil && !rows.addRow(earlierRow, p.storedValues[index]) {
				keys.addKey(next.key, p.storedValues[index])
			}
		}
		storedIndex := p.findStoredRow(index)
		if next.row != nil && storedIndex >= 0 && !rows.addRow(next.row, p.newValues[index]) {
			p.newValues[index] = p.storedValues[storedIndex]
		}
	}
	p.addVersionProbes(rows)
	return rows.appendStatement(keys.appendStatement(statements))
}

// findEarlierRow returns the row that the latest earlier set leaves at the key of the net change at index.
func (p *tablePlan) findEarlierRow(index int) (row change.Tuple, isFound bool) {
	if p.keyStages[index] == 0 {
		return nil, false
	}
	earlier := p.earlier[p.keyStages[index]-1]
	earlierIndex, isFound := earlier.indexByKey[p.netChanges[index].key]
	return earlier.netChanges[earlierIndex].row, isFound
}

// visitReleases calls visit for each value that the stored row at storedIndex loses. index is the net change that
// continues that row, or -1 if the row is deleted.
func (p *tablePlan) visitReleases(visit func(storedIndex, index int, value uniqueValue)) {
	for storedIndex, values := range p.storedValues {
		index, hasMoved := p.movers[storedIndex]
		if !hasMoved {
			index = storedIndex
		}
		isContinued := hasMoved || !p.netChanges[index].isReplaced
		isComparable := p.findStoredRow(index) == storedIndex
		for column, stored := range values {
			switch {
			case stored == 0 || isComparable && stored == p.newValues[index][column]:
			case isContinued:
				visit(storedIndex, index, stored.getValue())
			default:
				visit(storedIndex, -1, stored.getValue())
			}
		}
	}
}

// visitAcquisitions calls visit for each value that the row of the net change at index takes.
func (p *tablePlan) visitAcquisitions(visit func(index int, value uniqueValue)) {
	for index, values := range p.newValues {
		storedIndex := p.findStoredRow(index)
		for column, taken := range values {
			if taken != 0 && (storedIndex < 0 || taken != p.storedValues[storedIndex][column]) {
				visit(index, taken.getValue())
			}
		}
	}
}

// findValueConflicts returns nil if no unique value is released.
func (p *tablePlan) findValueConflicts() *valueConflicts {
	if p.newValues == nil || !p.hasReleases() {
		return nil
	}
	conflicts := &valueConflicts{
		valueStages: make([]int, len(p.netChanges)), hasConflict: make([]bool, len(p.netChanges)),
	}
	// releaseStages has the values that this set both releases and takes.
	releaseStages := map[uniqueValue]int{}
	p.visitAcquisitions(func(_ int, value uniqueValue) {
		if _, isReleased := p.releasedValues[value]; isReleased {
			releaseStages[value] = 0
		}
	})
	p.visitReleases(func(storedIndex, index int, value uniqueValue) {
		stage, isTaken := releaseStages[value]
		if !isTaken {
			return
		}
		if index >= 0 {
			conflicts.hasConflict[index] = true
		}
		releaseStages[value] = max(stage, p.keyStages[storedIndex])
	})
	p.visitAcquisitions(func(index int, value uniqueValue) {
		stage := len(p.earlier)
		for ; stage > 0; stage-- {
			if earlier := p.earlier[stage-1]; earlier != nil {
				if _, isReleased := earlier.releasedValues[value]; isReleased {
					break
				}
			}
		}
		conflicts.valueStages[index] = max(conflicts.valueStages[index], stage, releaseStages[value])
	})
	return conflicts
}
