package apply

import (
	"slices"
	"time"
)

// minFillDivisor gives the fraction of its limits at which a batch starts although others are running.
// A smaller one keeps growing, which saves commits.
const minFillDivisor = 8

// Each table costs a batch as much as dozens of rows. So the change count of a batch grows with each tablesPerCount
// tables that it writes, up to maxCountFactor times. Both its limits grow further with each tablesPerBatch, up to
// maxBatchFactor times. The size at which it starts beside others grows with each tablesPerMinFill.
const (
	tablesPerCount   = 25
	maxCountFactor   = 4
	tablesPerBatch   = 1000
	maxBatchFactor   = 3
	tablesPerMinFill = 100
)

// During a backlog a batch takes a backlogDivisor-th of the changes that were applied since it began, so that the
// last batches add little to its duration. Such a batch is at most as large as one of many tables.
// See journal/decisions/batch-growth.md.
const (
	backlogDivisor = 64
	// minBacklogChangeCount keeps a small configured size for a short backlog.
	minBacklogChangeCount = 10_000
	// backlogDecayDivisor gives the fraction of that count which each batch that is not filled takes back.
	backlogDecayDivisor = 16
)

// The running batches together hold about maxMemoryFactor times config.Apply.BatchBytes at most, with changeOverhead for
// each change. A backlog makes them grow only to backlogMemoryFactor times.
const (
	maxMemoryFactor     = 24
	backlogMemoryFactor = 16
	changeOverhead      = 200
)

// While maxWaitingCount batches wait for their predecessors, the path between the commits is the limit. Another batch
// would only add a commit and a version of each hot row to it.
const maxWaitingCount = 2

// slowCommitInterval is the time between two commits from which a batch that cannot start passes an optional checkpoint.
const slowCommitInterval = 50 * time.Millisecond

// batchHistory is what sizes the next batches. Pipeline.mutex guards it.
type batchHistory struct {
	backlogChangeCount int
	commitCount        int
	commitTime         time.Time
	commitInterval     time.Duration
	commitAverages     commitAverages
	// minCommitInterval is positive while an old snapshot keeps the row versions of every commit.
	minCommitInterval time.Duration
	// startTimer ends a wait for minCommitInterval.
	startTimer *time.Timer
}

func (h *batchHistory) recordCommit(duration time.Duration) {
	h.commitCount++
	h.commitTime, h.commitInterval = time.Now(), time.Since(h.commitTime)
	h.commitAverages.addCommit(duration, h.commitTime)
}

func (p *Pipeline) recordStartLocked(started *batch) {
	if p.isFullLocked(started) || started.row.IsCheckpoint && len(p.running) > 0 {
		p.history.backlogChangeCount += len(started.changes.changes)
		p.slotReader.isCheckDue.Store(p.options.SlotName != "" && p.history.backlogChangeCount >= minWaitingBacklog)
	} else {
		p.history.backlogChangeCount -= p.history.backlogChangeCount / backlogDecayDivisor
	}
}

// isFilled reports whether changes has a divisor-th of the size of a batch outside a backlog.
func (p *Pipeline) isFilled(changes *changeSet, divisor int) bool {
	factor := min(1+len(changes.tables)/tablesPerBatch, maxBatchFactor)
	countFactor := min(1+len(changes.tables)/tablesPerCount, maxCountFactor)
	return len(changes.changes)*divisor >= factor*countFactor*p.options.Config.BatchSize ||
		changes.byteCount*divisor >= factor*int(p.options.Config.BatchBytes)
}

func (s *changeSet) estimateMemory() int { return s.byteCount + changeOverhead*len(s.changes) }

func (p *Pipeline) isOutOfMemoryLocked() bool {
	byteCount := 0
	for _, running := range p.running {
		byteCount += running.changes.estimateMemory()
	}
	return byteCount > maxMemoryFactor*int(p.options.Config.BatchBytes)
}

func (p *Pipeline) getBacklogLimitLocked() int {
	return min(p.history.backlogChangeCount/backlogDivisor, maxCountFactor*maxBatchFactor*p.options.Config.BatchSize)
}

func (p *Pipeline) isFullLocked(candidate *batch) bool {
	changes := &candidate.changes
	changeCount := len(changes.changes)
	return p.exceedsDependentLimitLocked(candidate) || p.isFilled(changes, 1) && (p.history.backlogChangeCount < minBacklogChangeCount || changeCount >= p.getBacklogLimitLocked() ||
		changes.estimateMemory()*max(p.options.Config.Connections, backlogMemoryFactor/maxBatchFactor) >=
			backlogMemoryFactor*int(p.options.Config.BatchBytes))
}

// isClosedLocked reports whether candidate, which has not been able to start, accepts no further transaction.
func (p *Pipeline) isClosedLocked(candidate *batch) bool {
	return p.isFullLocked(candidate) || candidate.row.IsCheckpoint && !p.canPassCheckpointLocked(candidate)
}

func (p *Pipeline) canPassCheckpointLocked(candidate *batch) bool {
	return candidate.isCheckpointOptional && p.history.commitInterval >= slowCommitInterval &&
		slices.ContainsFunc(p.running, func(earlier *batch) bool { return earlier.row.IsCheckpoint || earlier.hasPassedCheckpoint })
}

// shouldStartLocked reports whether the open batch gets a connection now.
func (p *Pipeline) shouldStartLocked() bool {
	open := p.open
	switch {
	case len(p.running) == 0:
		return open.isLast || p.isClosedLocked(open) || p.hasWaitedForCommitIntervalLocked()
	case p.isSpeculationSuspended || len(p.running) >= p.options.Config.Connections || p.isOutOfMemoryLocked():
		return false
	case open.isLast || p.isClosedLocked(open):
		return true
	}
	divisor := max(1, minFillDivisor/(1+len(open.changes.tables)/tablesPerMinFill))
	return (open.row.IsCheckpoint || p.isFilled(&open.changes, divisor)) && p.countWaitingLocked() < maxWaitingCount
}

func (p *Pipeline) countWaitingLocked() (waitingCount int) {
	for _, running := range p.running {
		if awaited := running.awaited.Load(); awaited != nil && !awaited.hasCommitted() {
			waitingCount++
		}
	}
	return waitingCount
}

// hasWaitedForCommitIntervalLocked arranges another attempt to start the open batch if it returns false.
func (p *Pipeline) hasWaitedForCommitIntervalLocked() bool {
	history := &p.history
	if history.minCommitInterval == 0 || p.isFilled(&p.open.changes, minFillDivisor) {
		return true
	}
	delay := history.minCommitInterval - time.Since(history.commitTime)
	if delay > 0 && history.startTimer == nil {
		history.startTimer = time.AfterFunc(delay, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			history.startTimer = nil
			p.startBatchLocked()
		})
	}
	return delay <= 0
}
