package apply

import (
	"context"
	"slices"
	"sync/atomic"
)

// A plan divides the writes of a change set into stages. Stage n can run once the first n of the uncommitted earlier
// sets have committed. Only the last stage is on the serial path between two commits, so each write goes into the
// first stage that is safe for it:
//
//   - A write of a key follows the earlier sets that touch this key.
//   - A write that takes a unique value follows the earlier sets that release this value.
//   - A row whose key or unique value another row of the set takes is removed first, and inserted again afterwards.
//     If it has an unchanged TOAST value, it is instead written in log order, in the last stage.
//
// The result of a set is a state of the primary, so these writes violate no constraint.
type plan struct {
	tables     []*tablePlan
	stageCount int
}

// tablePlan is the part of a plan that concerns one table. Its slices are parallel to tableChanges.netChanges.
type tablePlan struct {
	*tableChanges
	target *table
	mode   insertMode
	// earlier has an element for each earlier set, which is nil if that does not touch the table. plan.assignStages
	// clears it.
	earlier []*tableChanges
	// keyStages holds the first stage that may write each key.
	keyStages []int
	// movers holds the index of the net change to which the stored row of each key has moved. It is nil without moves.
	movers map[int]int
	// storedValues and newValues are nil until they are needed.
	storedValues, newValues uniqueValueMatrix
	// versions is nil unless a partial row can be contested.
	versions []rowVersion
	stages   []writeGroup
	// orderedGroups follow the last stage.
	orderedGroups []writeGroup
}

// writeGroup holds the writes of one table in one stage. They run in the order of the fields. A table without a key
// has all its net changes in insertions.
type writeGroup struct {
	// clearedKeys are about to get a row, and have none unless the copy has diverged or is ahead of the log.
	deletions, clearedKeys, reinsertions, updates, insertions []*netChange
}

func (g *writeGroup) addGroup(later *writeGroup) {
	g.clearedKeys, g.deletions = append(g.clearedKeys, later.clearedKeys...), append(g.deletions, later.deletions...)
	g.reinsertions, g.updates = append(g.reinsertions, later.reinsertions...), append(g.updates, later.updates...)
	g.insertions = append(g.insertions, later.insertions...)
}

// newPlan returns a plan that knows no unique values yet. Call assignStages before buildStatements.
func newPlan(changes *changeSet, mode insertMode, earlierSets []*changeSet) *plan {
	p := &plan{stageCount: len(earlierSets) + 1}
	for target, changes := range changes.tables {
		part := &tablePlan{
			tableChanges: changes, target: target, mode: mode, earlier: make([]*tableChanges, len(earlierSets)),
		}
		for index, earlierSet := range earlierSets {
			part.earlier[index] = earlierSet.tables[target]
		}
		part.findKeyStages()
		p.tables = append(p.tables, part)
	}
	p.collectVersions(changes)
	return p
}

// planAlone returns the statements that write changes once every earlier change has been written.
func (s *session) planAlone(ctx context.Context, changes *changeSet, mode insertMode) ([]*statement, error) {
	alone := newPlan(changes, mode, nil)
	if len(changes.changes) > 1 && slices.ContainsFunc(alone.tables, (*tablePlan).canReleaseValues) {
		// A value that the server refuses fails the write too, which then isolates its row.
		_, err := s.tryInSavepoint(ctx, func() error {
			if err := alone.findReleasedValues(ctx, s); err != nil {
				return err
			}
			return alone.findInsertedValues(ctx, s)
		})
		if err != nil {
			return nil, err
		}
	}
	alone.assignStages()
	return alone.buildStatements(0, 0), nil
}

func (p *plan) assignStages() {
	for _, part := range p.tables {
		part.assignStages()
		clear(part.earlier)
	}
}

// buildStatements returns the statements of the stages from firstStage to lastStage, inclusive.
func (p *plan) buildStatements(firstStage, lastStage int) (statements []*statement) {
	for _, part := range p.tables {
		statements = part.appendStatements(statements, firstStage, lastStage)
	}
	return statements
}

// Statements copy their rows, so startBuilding stays only maxBuiltChunks chunks of about chunkByteCount ahead.
const (
	chunkByteCount = 1 << 20
	maxBuiltChunks = 3
)

// startBuilding delivers the result of buildStatements in chunks of whole tables, and then closes the channel.
func (p *plan) startBuilding(firstStage, lastStage int) (_ <-chan []*statement, stop func()) {
	chunks := make(chan []*statement, maxBuiltChunks)
	var isStopped atomic.Bool
	go func() {
		defer close(chunks)
		for parts := p.tables; len(parts) > 0 && !isStopped.Load(); {
			var chunk []*statement
			for byteCount := 0; len(parts) > 0 && byteCount < chunkByteCount; parts = parts[1:] {
				previousCount := len(chunk)
				chunk = parts[0].appendStatements(chunk, firstStage, lastStage)
				for _, added := range chunk[previousCount:] {
					byteCount += added.getInputSize()
				}
			}
			chunks <- chunk
		}
	}()
	return chunks, func() {
		isStopped.Store(true)
		for range chunks { //nolint:revive // The builder ends once it can send.
		}
	}
}

func (p *tablePlan) appendStatements(statements []*statement, firstStage, lastStage int) []*statement {
	group := &p.stages[firstStage]
	for stage := firstStage + 1; stage <= lastStage; stage++ {
		group.addGroup(&p.stages[stage])
	}
	statements = p.target.appendGroupStatements(statements, group, p.mode)
	for index := 0; lastStage == len(p.stages)-1 && index < len(p.orderedGroups); index++ {
		statements = p.target.appendGroupStatements(statements, &p.orderedGroups[index], p.mode)
	}
	return statements
}

func (p *tablePlan) findKeyStages() {
	// If a deleted key equals an inserted one with another text, a delete in a later stage would remove the
	// new row. insertStrict detects that order as a unique violation.
	needsCommitOrder := p.mode == insertReplace && p.hasDelete && !p.target.HasCanonicalKey
	p.keyStages = make([]int, len(p.netChanges))
	for index := range p.netChanges {
		next, stage := &p.netChanges[index], len(p.earlier)
		for hash := hashKey(next.key); stage > 0; stage-- {
			if earlier := p.earlier[stage-1]; earlier != nil && (needsCommitOrder || earlier.hasKey(next.key, hash)) {
				break
			}
		}
		p.keyStages[index] = stage
		if next.sourceKey != "" {
			if p.movers == nil {
				p.movers = map[int]int{}
			}
			p.movers[p.indexByKey[next.sourceKey]] = index
		}
	}
}

// findStoredRow returns the index of the key whose stored row the net change at index updates, moves or deletes, or -1.
func (p *tablePlan) findStoredRow(index int) int {
	next := &p.netChanges[index]
	if next.sourceKey != "" {
		return p.indexByKey[next.sourceKey]
	}
	if _, hasMoved := p.movers[index]; hasMoved || !next.wasStored {
		return -1
	}
	return index
}

func (p *tablePlan) assignStages() {
	p.stages = make([]writeGroup, len(p.earlier)+1)
	conflicts := p.findValueConflicts()
	isOrdered := p.findOrderedKeys(conflicts)
	if isOrdered != nil {
		p.orderedGroups = p.groupOrderedWrites(p.listOrderedWrites(isOrdered))
	}
	for _, sorted := range sortByKey(p.netChanges) {
		index, next := sorted.index, &p.netChanges[sorted.index]
		if isOrdered != nil && isOrdered[index] {
			continue
		}
		first := &p.stages[p.keyStages[index]]
		if !p.target.hasKey() {
			first.insertions = append(first.insertions, next)
			continue
		}
		mover, hasMoved := p.movers[index]
		isSplit := p.hasConflict(index, conflicts)
		switch {
		case hasMoved || !next.isReplaced && !isSplit:
		case next.wasStored:
			first.deletions = append(first.deletions, next)
		case p.mode != insertStrict:
			first.clearedKeys = append(first.clearedKeys, next)
		}
		if next.row == nil {
			continue
		}
		stage := p.findWriteStage(index, conflicts)
		if hasMoved {
			stage = max(stage, p.findWriteStage(mover, conflicts))
		}
		p.addRowWrite(&p.stages[stage], next, !next.isPartial && (next.isReplaced || isSplit))
	}
}

func (p *tablePlan) addRowWrite(group *writeGroup, next *netChange, isInsertion bool) {
	switch {
	case isInsertion:
		group.insertions = append(group.insertions, next)
	case next.sourceKey != "" && p.target.hasIdentityColumn:
		group.reinsertions = append(group.reinsertions, next)
	default:
		group.updates = append(group.updates, next)
	}
}

// hasConflict reports whether an update or a move releases a key or a unique value that another update or move may
// take. PostgreSQL checks each row as it writes it, so no order of such updates is valid if they form a cycle.
func (p *tablePlan) hasConflict(index int, conflicts *valueConflicts) bool {
	next := &p.netChanges[index]
	if next.sourceKey != "" && p.netChanges[p.indexByKey[next.sourceKey]].sourceKey != "" {
		return true
	}
	return conflicts != nil && conflicts.hasConflict[index]
}

// findWriteStage returns the stage that writes the row of the net change at index.
func (p *tablePlan) findWriteStage(index int, conflicts *valueConflicts) int {
	next, stage := &p.netChanges[index], p.keyStages[index]
	if next.sourceKey != "" {
		stage = max(stage, p.keyStages[p.indexByKey[next.sourceKey]])
	}
	if conflicts != nil {
		stage = max(stage, conflicts.valueStages[index])
	}
	return stage
}
