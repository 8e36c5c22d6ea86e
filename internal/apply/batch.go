package apply

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
)

// beginConcurrentSQL starts a transaction that can wait for a later batch, which in turn waits for this one
// to commit. The server cannot see that cycle, so lock_timeout breaks it.
var beginConcurrentSQL = "BEGIN; SET LOCAL lock_timeout = '300ms';" + useLookupPlansSQL

var beginAloneSQL = "BEGIN;" + useLookupPlansSQL

// batch is a sequence of whole source transactions. Its changes and row are immutable once it has started.
type batch struct {
	changes changeSet
	// row is lagproof.position after the batch.
	row     control.PositionRow
	session *session
	// worker is in stage.WaitDatabase, except while it plans, builds statements or waits for an earlier batch.
	worker *stage.Worker
	// isLast is true if Pipeline.Drain waits for the batch, so that it cannot grow. Pipeline.mutex guards it.
	isLast bool
	// isCheckpointOptional is true if the batch may continue past the checkpoint of row, and hasPassedCheckpoint if it has
	// continued past an earlier one.
	isCheckpointOptional, hasPassedCheckpoint bool
	// dependents is set only if the batch started while another was running.
	dependents     dependentCounts
	commitDuration time.Duration
	// awaited is the last batch for whose commit this one has waited.
	awaited atomic.Pointer[predecessor]
	// isConnecting is true while a batch that started without a session has none. If its predecessor commits
	// meanwhile, that one's session becomes spareSession. Pipeline.mutex guards both.
	isConnecting bool
	spareSession *session

	// probed is closed once the releasedValues of changes are final.
	probed            chan struct{}
	committed         chan struct{}
	rollbackRequested chan struct{}
}

func newBatch(previousPosition change.Position) *batch {
	return &batch{
		row:    control.PositionRow{PreviousPosition: previousPosition},
		probed: make(chan struct{}), committed: make(chan struct{}), rollbackRequested: make(chan struct{}, 1),
	}
}

// predecessor is what one batch knows of an earlier one. It keeps no rows in memory once the later batch is planned.
type predecessor struct {
	tables            map[*table]*tableChanges
	changeCount       int
	probed, committed <-chan struct{}
}

func (b *predecessor) hasCommitted() bool {
	select {
	case <-b.committed:
		return true
	default:
		return false
	}
}

func (b *batch) requestRollback() {
	select {
	case b.rollbackRequested <- struct{}{}:
	default:
	}
}

// errRollbackRequested reports that the oldest batch may need a lock that speculative writes hold.
var errRollbackRequested = errors.New("an earlier batch requested a rollback")

// writeBatch writes and commits current after earlierBatches, which were uncommitted when it started.
func (p *Pipeline) writeBatch(current *batch, earlierBatches []*predecessor) (err error) {
	current.worker.Set(stage.WaitDatabase)
	if current.session == nil {
		if err := p.obtainSession(current, earlierBatches); err != nil {
			return err
		}
	}
	commit := Commit{Row: current.row}
	commit.Counts, err = p.writeConcurrently(current, earlierBatches)
	if isConflict(err) {
		recordConflict(err)
		commit.UsedFallback = true
		commit.Counts, err = p.rewriteBatch(current, earlierBatches, err)
	}
	if err != nil {
		return err
	}
	if err := p.reportToCopy(current.session, &current.changes); err != nil {
		return err
	}
	startTime := time.Now()
	if err := p.commitTransaction(current.session, commit); err != nil {
		return err
	}
	current.commitDuration = time.Since(startTime)
	p.adjustSizeLimit(current, current.commitDuration)
	return nil
}

// obtainSession opens a session for current. At the server's connection limit it takes that of the previous batch
// instead.
func (p *Pipeline) obtainSession(current *batch, earlierBatches []*predecessor) (err error) {
	current.session, err = p.openSession()
	if postgres.GetSQLState(err) == pgerrcode.TooManyConnections && len(earlierBatches) > 0 {
		err = p.waitForCommits(current, earlierBatches, nil)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current.isConnecting = false
	if current.session == nil {
		current.session = current.spareSession
	} else if current.spareSession != nil {
		p.idleSessions = append(p.idleSessions, current.spareSession)
	}
	return err
}

func isConflict(err error) bool {
	return errors.Is(err, errRollbackRequested) || isRowViolation(err) || isCheckFailure(err) || isLockConflict(err) ||
		isProbeFailure(err)
}

func isLockConflict(err error) bool {
	code := postgres.GetSQLState(err)
	return code == pgerrcode.LockNotAvailable || code == pgerrcode.DeadlockDetected
}

// writeConcurrently writes each row as soon as the earlier batches on which it depends have committed. After a nil
// result current is the oldest batch.
func (p *Pipeline) writeConcurrently(current *batch, earlierBatches []*predecessor) (total RowCounts, err error) {
	planned, err := p.planBatch(current, earlierBatches)
	for firstStage := 0; err == nil && firstStage < planned.stageCount; {
		// The stages that are ready together share their statements.
		lastStage := firstStage
		for lastStage < len(earlierBatches) && earlierBatches[lastStage].hasCommitted() {
			lastStage++
		}
		chunks, stopBuilding := planned.startBuilding(firstStage, lastStage)
		err = p.waitForCommits(current, earlierBatches[:lastStage], current.rollbackRequested)
		finishMeasuring, previousCount := func(int64) {}, total.Written
		if err == nil && lastStage == len(earlierBatches) {
			finishMeasuring = p.measureLastStage(current, len(earlierBatches))
		}
		for err == nil {
			current.worker.Set(stage.Computing)
			statements, isOpen := <-chunks
			current.worker.Set(stage.WaitDatabase)
			if !isOpen {
				break
			}
			var counts RowCounts
			startTime := time.Now()
			counts, err = current.session.executeStatements(p.ctx, statements)
			current.dependents.writeDuration += time.Since(startTime)
			total.Add(counts)
		}
		stopBuilding()
		if err == nil {
			finishMeasuring(total.Written - previousCount)
		}
		firstStage = lastStage + 1
	}
	return total, err
}

// planBatch begins the transaction of current.
func (p *Pipeline) planBatch(current *batch, earlierBatches []*predecessor) (*plan, error) {
	earlierSets := make([]*changeSet, len(earlierBatches))
	for index, earlier := range earlierBatches {
		earlierSets[index], earlier.tables = &changeSet{tables: earlier.tables}, nil
	}
	current.worker.Set(stage.Computing)
	planned := newPlan(&current.changes, p.getInsertMode(), earlierSets)
	if count := len(earlierBatches); count > 0 {
		current.dependents = planned.countDependentWrites(len(current.changes.changes), earlierBatches[count-1].changeCount)
	}
	current.worker.Set(stage.WaitDatabase)
	err := current.session.executeSQL(p.ctx, p.formatBegin(current.session))
	if err == nil {
		err = planned.findReleasedValues(p.ctx, current.session)
	}
	close(current.probed)
	if err != nil {
		return nil, err
	}
	hasProbes := slices.ContainsFunc(planned.tables, func(part *tablePlan) bool { return part.target.probe != nil })
	for index := 0; hasProbes && index < len(earlierBatches); index++ {
		select {
		case <-earlierBatches[index].probed:
		case <-p.ctx.Done():
			return nil, p.ctx.Err()
		}
	}
	if err := planned.findInsertedValues(p.ctx, current.session); err != nil {
		return nil, err
	}
	defer current.worker.Set(current.worker.Set(stage.Computing))
	planned.assignStages()
	return planned, nil
}

// rewriteBatch rolls back the transaction that met conflict, and writes current again once it is the oldest
// batch. Later batches keep their speculative writes unless they may hold a lock that it needs.
func (p *Pipeline) rewriteBatch(current *batch, earlierBatches []*predecessor, conflict error) (RowCounts, error) {
	current.session.deviatedTables = nil
	if err := current.session.executeSQL(p.ctx, "ROLLBACK"); err != nil {
		return RowCounts{}, err
	}
	if err := p.waitForCommits(current, earlierBatches, nil); err != nil {
		return RowCounts{}, err
	}
	beginSQL := beginConcurrentSQL
	if len(earlierBatches) == 0 && isLockConflict(conflict) {
		p.suspendSpeculation()
		beginSQL = beginAloneSQL
	}
	if err := current.session.executeSQL(p.ctx, beginSQL); err != nil {
		return RowCounts{}, err
	}
	counts, err := current.session.writeChangeSet(p.ctx, newChangeSet(current.changes.changes...), p.getInsertMode())
	if isLockConflict(err) {
		return p.rewriteBatch(current, nil, err)
	}
	return counts, err
}

func (p *Pipeline) waitForCommits(current *batch, batches []*predecessor, rollbackRequested <-chan struct{}) error {
	if len(batches) == 0 {
		return nil
	}
	defer current.worker.Set(current.worker.Set(stage.WaitOther))
	current.awaited.Store(batches[len(batches)-1])
	select {
	case <-batches[len(batches)-1].committed:
		return nil
	case <-rollbackRequested:
		return errRollbackRequested
	case <-p.ctx.Done():
		return p.ctx.Err()
	}
}

func (p *Pipeline) commitTransaction(writer *session, commit Commit) error {
	clear(writer.arbiter.enforced)
	if commit.Row.State == control.StateStreaming {
		for _, name := range writer.deviatedTables {
			if err := control.RecordDeviation(p.ctx, writer.conn, name, commit.Row.AppliedPosition); err != nil {
				return err
			}
		}
	}
	writer.deviatedTables = nil
	p.commitMutex.Lock()
	defer p.commitMutex.Unlock()
	if err := control.SwapPosition(p.ctx, writer.conn, commit.Row.State, commit.Row); err != nil {
		return err
	}
	if err := writer.executeSQL(p.ctx, "COMMIT"); err != nil {
		return err
	}
	if p.options.OnCommit != nil {
		p.options.OnCommit(commit)
	}
	return nil
}
