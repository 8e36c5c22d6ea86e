// Package apply writes the change log to a replica, so that every snapshot of the replica shows a
// gap-free prefix of the log and lagproof.position says which.
//
// A batch holds whole source transactions and is one target transaction, which also advances
// lagproof.position by compare-and-swap. Several batches are written at once, on separate connections,
// under these invariants:
//
//   - Batches commit in log order.
//   - A batch writes a key that an uncommitted earlier batch touches only after that batch has committed.
//     It takes a unique value that such a batch releases only then, too.
//   - Whatever a batch writes before its predecessor has committed is speculative. It is rolled back on
//     any error, and whenever the oldest batch times out on a lock.
//   - A transaction with DDL or TRUNCATE, or one much larger than a batch, runs alone and in bounded memory.
//     A speculation may have written its first changes while it was still open on the primary.
//
// A batch merges the changes of each row, and orders its writes so that they violate no unique constraint. Batches grow
// during a backlog, so that a hot row is written less often. If lookups wait for the disk, further connections read the
// heap, TOAST and B-tree pages of a batch in advance; other index types are not read ahead.
//
// A diverged row never stops the log: the applier skips or quarantines it, and records a deviation. DROP INDEX CONCURRENTLY
// admits duplicates before it is logged, so at a duplicate in a unique index without a constraint the applier asks the
// primary's agent whether it still enforced that index. During a promotion it drops the index without an answer, and
// records that in lagproof.ddl_failure.
//
// A speculation is rolled back if another backend waits for one of its locks, a row is missing or rejected, its preview
// stalls, a slot nears its limit, or the copy becomes the target of a cutover. It starts again only after a restart, or
// after the primary has rolled back to a much earlier savepoint and the transaction has doubled in size.
package apply

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
)

// freeConnectionDivisor gives the fraction of the server's free connections up to which more than the required ones write.
const freeConnectionDivisor = 4

// maxTransactionBatches is the multiple of the batch limits up to which a transaction is held in memory.
const maxTransactionBatches = 3

// Options configures a Pipeline.
type Options struct {
	Database postgres.Database
	Config   config.Apply
	// Start is the current row of lagproof.position. The pipeline preserves its State.
	Start control.PositionRow
	// SlotName, if set, is a logical slot on the copy, which a backlog must not overrun.
	SlotName string
	// PartialCopy must be set in control.StateCopying, and only then.
	PartialCopy PartialCopy
	// OnCommit, if set, is called in log order after each durable commit. It must not call the Pipeline.
	OnCommit func(Commit)
	// OnBlocked, if set, is called each second while another session's lock delays a schema change.
	OnBlocked func(message string)
	// DropReleasedIndex, if set, is called before a duplicate in a unique index evicts a stored row.
	DropReleasedIndex IndexDropper
	// IndexBuilder, if set, fills the large indexes of the log, which the pipeline then creates empty.
	IndexBuilder IndexBuilder
	// RecompressedTokens, if not nil, collects the statements that the next Run must apply without LZ4.
	RecompressedTokens map[string]bool
}

// Commit describes one committed target transaction.
type Commit struct {
	Row    control.PositionRow
	Counts RowCounts
	// UsedFallback is true if the batch was rolled back and written again after its predecessors.
	UsedFallback bool
	// SpeculatedCount is the number of changes that were written before the log had them.
	SpeculatedCount int
}

// Pipeline applies consecutive transactions. Its methods must be called from one goroutine.
type Pipeline struct {
	options Options
	ctx     context.Context
	fail    context.CancelCauseFunc
	workers sync.WaitGroup

	readAhead  *readAhead
	snapshots  snapshotState
	slotReader slotReader
	// commitMutex is held from the update of lagproof.position to its commit.
	commitMutex sync.Mutex

	// These fields belong to the calling goroutine.
	converter  converter
	tableCache tableCache
	// catalogSession is nil until findTable needs it outside an exclusive transaction.
	catalogSession *session
	// ddlCount is the number of statements replayed since the sessions were last replaced.
	ddlCount int
	// appendedRow is lagproof.position after the last complete transaction passed to Append.
	appendedRow control.PositionRow
	// checkpointRow is appendedRow at the latest checkpoint, or the zero value.
	checkpointRow control.PositionRow
	// nextPosition is the StartPosition that the next fragment must have.
	nextPosition change.Position
	// fragments are the buffered start of the current transaction, unless that is exclusive.
	fragments []*change.Transaction
	exclusive *exclusiveTransaction
	// builtIndexCount is IndexBuilder.GetBuiltCount when tableCache was last emptied.
	builtIndexCount int64
	// speculations also has fields for other goroutines.
	speculations speculationSet

	mutex sync.Mutex
	// progressed is signalled when a batch commits or ctx ends.
	progressed   sync.Cond
	open         *batch
	running      []*batch
	idleSessions []*session
	// isSpeculationSuspended is true while the oldest batch runs its fallback.
	isSpeculationSuspended bool
	// dependentLimit, unless it is 0, is the number of changes that fills a batch, however large it could otherwise be.
	dependentLimit int
	history        batchHistory
}

// Run calls feed with a Pipeline and a context that ends when the pipeline fails. It returns the first
// error of either. Whatever has not committed when feed returns is rolled back.
func Run(ctx context.Context, options Options, feed func(context.Context, *Pipeline) error) error {
	p := &Pipeline{options: options, appendedRow: options.Start, nextPosition: options.Start.AppliedPosition}
	p.progressed.L = &p.mutex
	p.ctx, p.fail = context.WithCancelCause(ctx)
	context.AfterFunc(p.ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.progressed.Broadcast()
	})
	var err error
	p.readAhead, err = newReadAhead(p.ctx, &p.workers, options.Database, readersPerConnection*options.Config.Connections)
	if err != nil {
		p.fail(err)
		return err
	}
	defer p.readAhead.pool.Close()
	defer p.closeSessions()

	first, err := p.openSession()
	if err != nil {
		return err
	}
	p.idleSessions = []*session{first}
	var freeCount int
	if err := first.conn.QueryRow(p.ctx, freeConnectionsSQL).Scan(&freeCount); err != nil {
		return fmt.Errorf("count the free connections: %w", err)
	}
	p.options.Config.Connections = max(options.Config.GetRequiredConnections(),
		min(options.Config.Connections, freeCount/freeConnectionDivisor))
	if err := p.dropTemporaryIndexes(first); err != nil {
		return err
	}
	if options.IndexBuilder != nil {
		p.builtIndexCount = options.IndexBuilder.GetBuiltCount()
	}
	p.converter.mappings = map[*change.Relation]*columnMapping{}
	p.tableCache = tableCache{
		tables: map[change.TableName]*table{}, hasAllIndexes: options.Start.State == control.StateStreaming,
		requiresPglz: len(options.RecompressedTokens) > 0,
	}
	if err := p.tableCache.loadAll(p.ctx, first.conn); err != nil {
		return err
	}
	snapshotPool, err := NewPool(options.Database, "apply snapshots", 1)
	if err != nil {
		return err
	}
	p.slotReader.pool = snapshotPool
	p.workers.Go(func() { p.watchSnapshots(snapshotPool) })
	stopSpeculations, err := p.startSpeculations()
	if err != nil {
		return err
	}
	defer stopSpeculations()
	if err := feed(p.ctx, p); err != nil {
		p.fail(err)
	}
	return context.Cause(p.ctx)
}

func (p *Pipeline) openSession() (*session, error) {
	conn, err := Connect(p.ctx, p.options.Database, "apply")
	if err != nil {
		return nil, err
	}
	opened := newSession(conn)
	opened.arbiter, opened.partialCopy = p.newIndexArbiter(opened), p.options.PartialCopy
	return opened, nil
}

func (p *Pipeline) closeSessions() {
	// The lock keeps the timer of a batch from starting a worker later.
	p.mutex.Lock()
	p.fail(nil)
	p.mutex.Unlock()
	p.workers.Wait()
	if p.catalogSession != nil {
		postgres.Close(p.catalogSession.conn)
	}
	for _, idle := range p.idleSessions {
		postgres.Close(idle.conn)
	}
}

// Append queues the next fragment of the log. It blocks while the pipeline is full.
func (p *Pipeline) Append(fragment *change.Transaction) error {
	if fragment.StartPosition != p.nextPosition {
		return fmt.Errorf("the log continues after position %d, but the applier is at position %d",
			fragment.StartPosition, p.nextPosition)
	}
	if err := p.reloadTablesIfDue(); err != nil {
		return err
	}
	p.nextPosition = fragment.EndPosition()
	p.fragments = append(p.fragments, fragment)
	var err error
	switch {
	case p.exclusive != nil || p.speculations.isSpeculated(fragment) || p.needsExclusiveTransaction():
		restoreActivity := stage.Enter(p.ctx, stage.WaitDatabase)
		err = p.writeExclusively()
		restoreActivity()
	case fragment.HasMore:
		return nil
	case p.hasUnmappableChange():
		// The copy's definition can change only once the earlier transactions, which need the present one, have committed.
		if err = p.Drain(); err == nil {
			err = p.addToOpenBatch()
		}
	default:
		p.waitForSlotReader()
		err = p.addToOpenBatch()
	}
	clear(p.fragments)
	p.fragments = p.fragments[:0]
	return err
}

// Drain waits until every complete transaction passed to Append has committed.
func (p *Pipeline) Drain() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.open != nil {
		p.open.isLast = true
		p.startBatchLocked()
	}
	return p.waitUntilLocked(func() bool { return p.open == nil && len(p.running) == 0 })
}

func (p *Pipeline) waitUntilLocked(condition func() bool) error {
	for p.ctx.Err() == nil {
		if condition() {
			return nil
		}
		restoreActivity := stage.Enter(p.ctx, stage.WaitOutput)
		p.progressed.Wait()
		restoreActivity()
	}
	return context.Cause(p.ctx)
}

func (p *Pipeline) needsExclusiveTransaction() bool {
	changeCount, byteCount := 0, 0
	for _, fragment := range p.fragments {
		changeCount += len(fragment.Changes)
		for index := range fragment.Changes {
			next := &fragment.Changes[index]
			if isSchemaChange(next) {
				return true
			}
			byteCount += len(next.Old) + len(next.New)
		}
	}
	return changeCount > maxTransactionBatches*p.options.Config.BatchSize ||
		byteCount > maxTransactionBatches*int(p.options.Config.BatchBytes)
}

// hasUnmappableChange reports whether the current transaction has other columns in a table than this copy.
func (p *Pipeline) hasUnmappableChange() bool {
	var previous *change.Relation
	for _, fragment := range p.fragments {
		for index := range fragment.Changes {
			relation := fragment.Changes[index].Relation
			if relation == nil || relation == previous {
				continue
			}
			if previous = relation; p.converter.mappings[relation] != nil {
				continue
			}
			if target := p.tableCache.tables[relation.Name]; target != nil && p.options.PartialCopy == nil {
				if _, err := p.converter.getMapping(relation, target); err != nil {
					return true
				}
			}
		}
	}
	return false
}

func isSchemaChange(source *change.Change) bool {
	return source.Operation == change.OperationTruncate || isDDL(source)
}

func isDDL(source *change.Change) bool {
	return source.Marker != nil && source.Marker.Kind.IsSchemaChange()
}

func (p *Pipeline) addToOpenBatch() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitUntilLocked(func() bool { return p.open == nil || !p.isClosedLocked(p.open) }); err != nil {
		return err
	}
	if p.open == nil {
		p.open = newBatch(p.appendedRow.AppliedPosition)
		if len(p.running) > 0 {
			p.open.changes = p.running[len(p.running)-1].changes.newSuccessor()
		}
	}
	for _, fragment := range p.fragments {
		for index := range fragment.Changes {
			if err := p.convertChange(fragment.XID, &fragment.Changes[index], &p.open.changes); err != nil {
				// The open batch holds part of a transaction and must never start.
				p.fail(err)
				return err
			}
		}
	}
	p.advanceAppendedRow(p.open.row.PreviousPosition)
	p.open.hasPassedCheckpoint = p.open.hasPassedCheckpoint || p.open.row.IsCheckpoint
	p.open.row, p.open.isCheckpointOptional = p.appendedRow, control.IsOptionalCheckpoint(p.fragments[len(p.fragments)-1].GetCommitMarker())
	p.startBatchLocked()
	return nil
}

// convertChange adds a row change to destination unless the initial copy supersedes it. It ignores markers.
func (p *Pipeline) convertChange(xid change.XID, source *change.Change, destination *changeSet) error {
	if source.Marker != nil {
		return nil
	}
	mapping := p.converter.mappings[source.Relation]
	if mapping == nil || p.options.PartialCopy != nil {
		target, err := p.findTable(source.Relation.Name)
		if err != nil ||
			p.options.PartialCopy != nil && (target == nil || !p.options.PartialCopy.ShouldApply(xid, target.Table)) {
			return err
		}
		if mapping, err = p.converter.getMapping(source.Relation, target); err != nil {
			return err
		}
	}
	if mapping.keyError != nil && source.Operation != change.OperationInsert {
		return mapping.keyError
	}
	if partial := p.options.PartialCopy; partial != nil {
		destination.defersDeletes = !mapping.table.hasKey() && partial.IsScanning(mapping.table.Table)
	}
	p.converter.convertChange(xid, mapping, source, destination)
	return nil
}

// maxCommitDelay is how much older than an earlier checkpoint's a commit time must be in order to count as false.
const maxCommitDelay = time.Second

// advanceAppendedRow moves appendedRow past the transaction that fragments completes, as part of a target
// transaction that began at previousPosition.
func (p *Pipeline) advanceAppendedRow(previousPosition change.Position) {
	last := p.fragments[len(p.fragments)-1]
	marker := last.GetCommitMarker()
	p.appendedRow = control.PositionRow{
		State: p.options.Start.State, PreviousPosition: previousPosition, AppliedPosition: last.EndPosition(),
		Generation: last.Generation, Epoch: last.Epoch, CommitTime: last.CommitTime,
		IsCheckpoint: marker != nil && marker.Kind.IsCheckpoint() && p.options.PartialCopy == nil,
	}
	if checkpoint := p.checkpointRow; p.appendedRow.IsCheckpoint {
		p.checkpointRow = p.appendedRow
	} else if checkpoint.Epoch == last.Epoch && last.CommitTime.Before(checkpoint.CommitTime.Add(-maxCommitDelay)) {
		// A replication origin has supplied that time. The checkpoint's own would make a resync take it for this commit.
		p.appendedRow.CommitTime = checkpoint.CommitTime.Add(-time.Microsecond)
	}
}

func (p *Pipeline) getInsertMode() insertMode {
	if p.options.PartialCopy != nil {
		return insertReplace
	}
	return insertStrict
}

// startBatchLocked starts the open batch if shouldStartLocked allows it.
func (p *Pipeline) startBatchLocked() {
	if p.open == nil || p.ctx.Err() != nil || !p.shouldStartLocked() {
		return
	}
	p.recordStartLocked(p.open)
	started, earlierBatches := p.open, make([]*predecessor, len(p.running))
	for index, earlier := range p.running {
		earlierBatches[index] = &predecessor{
			tables: earlier.changes.tables, changeCount: len(earlier.changes.changes), probed: earlier.probed, committed: earlier.committed,
		}
	}
	p.open, p.running = nil, append(p.running, started)
	if lastIndex := len(p.idleSessions) - 1; lastIndex >= 0 {
		started.session, p.idleSessions = p.idleSessions[lastIndex], p.idleSessions[:lastIndex]
	}
	started.isConnecting = started.session == nil
	stopReading := p.readAhead.start(&started.changes)
	p.workers.Go(func() {
		_, started.worker = stage.StartWorker(p.ctx, stage.Apply)
		defer started.worker.Stop()
		if err := p.writeBatch(started, earlierBatches); err != nil {
			p.fail(fmt.Errorf("apply positions %d to %d: %w",
				started.row.PreviousPosition+1, started.row.AppliedPosition, err))
		}
		stopReading()
		p.releaseBatch(started)
	})
}

func (p *Pipeline) releaseBatch(finished *batch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isStopped := p.ctx.Err() != nil
	if !isStopped && len(p.running) > 1 && p.running[1].isConnecting {
		p.running[1].spareSession = finished.session
	} else if finished.session != nil {
		p.idleSessions = append(p.idleSessions, finished.session)
	}
	if isStopped {
		return
	}
	p.running, p.isSpeculationSuspended = slices.Delete(p.running, 0, 1), false
	close(finished.committed)
	p.history.recordCommit(finished.commitDuration)
	p.startBatchLocked()
	p.progressed.Broadcast()
}

// suspendSpeculation makes every batch after the oldest roll back, and starts no other until the oldest commits.
func (p *Pipeline) suspendSpeculation() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isSpeculationSuspended = true
	for _, later := range p.running[1:] {
		later.requestRollback()
	}
}
