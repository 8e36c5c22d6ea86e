package apply

import (
	"math"
	"time"
)

// A write of a key that the previous batch has written waits for that batch's commit, and so is on the serial path. With
// uniform keys in a table of moderate size, the share of such writes grows with the batches. With a few hot keys it falls.
// So each batch also counts what batches of half its size would have had. See journal/decisions/batch-growth.md.
const (
	// minDependentLimit is the lowest Pipeline.dependentLimit.
	minDependentLimit = 500
	// The limit shrinks if that shortens the serial path for each change to less than minGainRatio of its length.
	minGainRatio = 0.85
	shrinkFactor = 0.75
	growthFactor = 1.05
	// rowsPerTable is the cost of a table in a batch, in rows.
	rowsPerTable = 30
)

// dependentCounts describes the writes of one batch.
type dependentCounts struct {
	keyCount int
	// dependentCount keys are also in the previous batch, and halfCount of those in the adjacent halves of the two.
	dependentCount, halfCount int
	// writeDuration is the time of the batch's statements.
	writeDuration time.Duration
}

// countDependentWrites must precede assignStages.
func (p *plan) countDependentWrites(changeCount, previousChangeCount int) (counts dependentCounts) {
	for _, part := range p.tables {
		counts.keyCount += len(part.netChanges)
		lastStage := len(part.earlier)
		for index, stage := range part.keyStages {
			if stage == 0 || stage < lastStage {
				continue
			}
			counts.dependentCount++
			next, previous := &part.netChanges[index], part.earlier[lastStage-1]
			if previousIndex, isFound := previous.indexByKey[next.key]; isFound && 2*int(next.firstIndex) < changeCount &&
				2*int(previous.netChanges[previousIndex].lastIndex) >= previousChangeCount {
				counts.halfCount++
			}
		}
	}
	return counts
}

// prefersMerging reports whether the keys are so few that a batch of largeSize changes, which merges most of them, has
// a shorter serial path for each change than any small one. It assumes uniform keys.
func (c dependentCounts) prefersMerging(fixedCost float64, largeSize int) bool {
	if c.dependentCount == 0 {
		return false
	}
	rowCount, size := float64(c.keyCount)*float64(c.keyCount)/float64(c.dependentCount), float64(largeSize)
	writtenShare := 1 - math.Exp(-size/rowCount)
	return (rowCount*writtenShare*writtenShare+fixedCost)/size < 2*math.Sqrt(fixedCost/rowCount)
}

// adjustSizeLimit sets Pipeline.dependentLimit after finished has committed in commitDuration.
func (p *Pipeline) adjustSizeLimit(finished *batch, commitDuration time.Duration) {
	counts, changeCount := finished.dependents, len(finished.changes.changes)
	if counts.writeDuration == 0 || counts.keyCount == 0 {
		return
	}
	fixedCost := float64(counts.keyCount)*float64(commitDuration)/float64(counts.writeDuration) +
		float64(rowsPerTable*len(finished.changes.tables))
	serialCost, halvedCost := float64(counts.dependentCount)+fixedCost, 2*(float64(counts.halfCount)+fixedCost)
	isSerial := serialCost*float64(p.options.Config.Connections) > float64(counts.keyCount)/2
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	// Under an old snapshot each commit makes the hot rows slower.
	case p.snapshots.isOld.Load() || counts.prefersMerging(fixedCost, max(p.options.Config.BatchSize, p.getBacklogLimitLocked())):
		p.dependentLimit = 0
	case isSerial && halvedCost < minGainRatio*serialCost:
		p.dependentLimit = max(minDependentLimit, int(shrinkFactor*float64(changeCount)))
	case p.dependentLimit > 0 && changeCount >= p.dependentLimit:
		p.dependentLimit = int(growthFactor * float64(p.dependentLimit))
	}
}

func (p *Pipeline) exceedsDependentLimitLocked(candidate *batch) bool {
	return p.dependentLimit > 0 && len(candidate.changes.changes) >= p.dependentLimit
}
