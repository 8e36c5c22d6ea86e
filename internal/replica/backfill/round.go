package backfill

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/replica/maintenance"
)

const (
	// minRoundFactor is the multiple of its preparation for which a round loads although DDL waits.
	minRoundFactor = 4
	// maxFailureDuration is how long a round repeats failed calls before it ends with their error.
	maxFailureDuration = 30 * time.Second
	// pollInterval bounds the delay with which a round notices a pause or a deadline.
	pollInterval = 50 * time.Millisecond
	// chunksPerMerge bounds the rows of one table in lagproof.copy_chunk.
	chunksPerMerge = 256
	// maxFinishDelay is how long settled tables wait for the last chunks of the others.
	maxFinishDelay = 2 * time.Second
	// bytesPerFreeze is how much of a table loads between two vacuums, which then find its pages in the cache.
	bytesPerFreeze = 128 << 20
)

// round loads the unsettled tables, while the applier follows, until they are finished or the log has DDL. One goroutine
// owns its state. The others change that only through the functions that they send to events.
type round struct {
	*Copier
	ctx    context.Context
	group  *errgroup.Group
	events chan func() error
	gate   *gate
	tables map[change.TableName]*tableLoad
	lanes  []*lane
	transferState

	// arrived are the chunks that wait for a loader.
	arrived []*chunk
	// idleConns are the open connections of the loaders that are not among the loaderCount running ones.
	idleConns   []loaderConn
	loaderCount int
	// awaiting are the tables that wait for their awaitedNumber, and fetching those in tableFetching that do not.
	awaiting, fetching []*tableLoad
	// settled are the tables that the finisher has not received. The first of them was settled at settledTime.
	settled     []*tableState
	settledTime time.Time
	// hasLockFailed is true if a long transaction has kept them from being published at settledTime.
	hasLockFailed bool

	// endTime is zero until something needs the next round, which it gets no earlier than earliestEnd.
	endTime, earliestEnd time.Time
	hasApplierStopped    bool
	hasProgressed        bool
}

// loaderConn has loaded tableCount tables, the last of which is lastTable.
type loaderConn struct {
	conn       *pgx.Conn
	lastTable  *tableLoad
	tableCount int
}

// loadTables runs one round. The applier has reached first, which took preparationDuration.
func (c *Copier) loadTables(ctx context.Context, state copyState, first barrier, preparationDuration time.Duration) (isConsistent bool, _ error) {
	partial, err := c.newPartialCopy(ctx, state, first)
	if err != nil {
		return false, err
	}
	roundCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &round{
		Copier: c, events: make(chan func() error), gate: newGate(first), tables: map[change.TableName]*tableLoad{},
		transferState: newTransferState(c.env.Config.Copy, &c.lastTransferState),
		earliestEnd:   time.Now().Add(min(minRoundFactor*preparationDuration, c.env.Config.Copy.RoundDuration)),
	}
	r.group, r.ctx = errgroup.WithContext(roundCtx)
	r.addTables(state)
	c.ownRelay.supplier.round.Store(r)
	defer c.ownRelay.supplier.round.Store(nil)
	r.group.Go(func() error { return c.collectBarriers(r.ctx, r.gate) })
	r.group.Go(func() error {
		if err := c.applyLogBesideChunks(r.ctx, partial, r.gate); err != nil {
			return err
		}
		return host.SendValue(r.ctx, r.events, func() error {
			r.hasApplierStopped = true
			r.requestEnd(r.earliestEnd)
			return nil
		})
	})
	err = r.handleEvents()
	if c.lastTransferState = (transferState{}); err == nil {
		c.lastTransferState = r.transferState
	}
	cancel()
	_ = r.group.Wait() // handleEvents has returned the first error.
	for _, idle := range r.idleConns {
		postgres.Close(idle.conn)
	}
	if err := cmp.Or(err, r.getTableFailure()); err != nil || !r.isComplete() {
		return false, err
	}
	state, err = c.loadState(ctx, nil)
	return err == nil && !slices.ContainsFunc(slices.Collect(maps.Values(state)), func(table *tableState) bool {
		return !table.isConsistent()
	}), err
}

// isComplete reports whether the round has left nothing for another, unless a key is queued.
func (r *round) isComplete() bool {
	return r.endTime.IsZero() && !r.controls.isPaused() && len(r.settled) == 0 && !r.progress.hasUnsettledTable() && r.finisher.IsIdle()
}

func (r *round) addTables(state copyState) {
	var tables []*tableLoad
	for _, table := range state {
		if table.getPhase() == tableSettled {
			continue
		}
		load := newTableLoad(table, r.newReadRequest(table), r.env.Config.Copy)
		r.tables[table.definition.Name], tables = load, append(tables, load)
		if table.source.Version == "" {
			r.failTable(load, rpc.Errorf(rpc.CodeRefused,
				"table %s of this copy did not exist on the primary at the last barrier", table.definition.Name))
		} else if table.getPhase() == tableScanned {
			table.setPhase(tableFetching)
			r.fetching = append(r.fetching, load)
		}
	}
	r.lanes = assignLanes(tables, r.env.Config.Copy, r.proposalWindow.size)
}

// start runs work on another goroutine, and then its result on the round's.
func (r *round) start(work func() (complete func() error)) {
	r.group.Go(func() error { return host.SendValue(r.ctx, r.events, work()) })
}

func (r *round) handleEvents() error {
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	for isFirst, previousNumber := true, 0; ; isFirst = false {
		passedNumber, passed := r.gate.passedNumber.Get()
		if passedNumber > previousNumber && r.gate.getNextNumber()-passedNumber < int(maintenance.MaxBlockingLag/barrierInterval) {
			r.finisher.RecordCaughtUp()
		}
		previousNumber = passedNumber
		finished := r.finisher.GetChanged()
		// Even a round that ends at once loads one window.
		isEnding := r.controls.isPaused() || !isFirst && r.isEndDue()
		if err := r.advanceTables(passedNumber); err != nil {
			return err
		}
		r.readBack.pollFeed()
		isSlotFull, err := r.slotGuard.mustPause(r.ctx, r.conn, r.finisher.IsBlockingApplier())
		if err != nil {
			return err
		}
		r.finisher.SetSlotFull(isSlotFull)
		if err := r.startLoaders(isEnding, isSlotFull); err != nil {
			return err
		}
		hasUnclaimedRange := r.startTransfers(isEnding)
		if err := r.finishSettledTables(hasUnclaimedRange); err != nil {
			return err
		}
		if !hasUnclaimedRange && r.isIdle() {
			if isEnding || len(r.fetching) == 0 && (r.hasApplierStopped || len(r.awaiting) == 0 && r.finisher.IsIdle()) {
				return nil
			}
		}
		select {
		case handle := <-r.events:
			if err := handle(); err != nil {
				return err
			}
		case <-passed:
		case <-finished:
		case <-poll.C:
		case <-r.ctx.Done():
			return context.Cause(r.ctx)
		}
	}
}

// isEndDue is false during a blocking build, behind which the next round's applier could wait while nothing loads.
func (r *round) isEndDue() bool {
	return !r.endTime.IsZero() && time.Now().After(r.endTime) &&
		!(r.finisher.IsBlockingApplier() && slices.ContainsFunc(r.lanes, func(next *lane) bool { return len(next.tables) > 0 }))
}

func (r *round) isIdle() bool {
	return r.chunkCount == 0 && r.loaderCount == 0 && !r.isClaiming && !r.isExporting
}

func (r *round) requestEnd(endTime time.Time) {
	if r.endTime.IsZero() || endTime.Before(r.endTime) {
		r.endTime = endTime
	}
}

// failTable records an error that the donor returned, so that one table does not hold up the others. A refusal follows
// DDL or a rewrite, which the next round takes into account.
func (r *round) failTable(table *tableLoad, err error) {
	table.failure = cmp.Or(table.failure, err)
	if rpc.GetCode(err) == rpc.CodeRefused {
		r.requestEnd(r.earliestEnd)
	} else {
		r.requestEnd(time.Now().Add(r.env.Config.Copy.RoundDuration))
	}
	table.endExportIfUnused()
}

// getTableFailure omits the refusals of a round that has loaded rows, after which the next one need not wait.
func (r *round) getTableFailure() error {
	for _, table := range r.tables {
		if table.failure != nil && (!r.hasProgressed || rpc.GetCode(table.failure) != rpc.CodeRefused) {
			return table.failure
		}
	}
	return nil
}

// startLoaders gives the free loaders to the chunks in the order of their arrival, and then to missing keys.
func (r *round) startLoaders(isEnding, isSlotFull bool) error {
	hasLoader := func(table *tableLoad) bool {
		return !isSlotFull && r.loaderCount < r.env.Config.Copy.Workers && table.lane.loaderCount < table.lane.loaderLimit
	}
	r.arrived = slices.DeleteFunc(r.arrived, func(next *chunk) bool {
		if !hasLoader(next.table) || next.table.lane.isOrdered && slices.ContainsFunc(next.table.chunks, func(other *chunk) bool {
			return other.Range.Start < next.Range.Start && !other.startTime.IsZero()
		}) {
			return false
		}
		r.startLoader(next.table, func(ctx context.Context, conn *pgx.Conn) error { return loadChunk(ctx, conn, next) },
			func(err error) error { return r.completeChunk(next, err) })
		return true
	})
	for index := 0; index < len(r.fetching) && !isEnding; {
		table := r.fetching[index]
		if !hasLoader(table) {
			index++
		} else if hasStarted, err := r.startFetch(table); err != nil {
			return err
		} else if !hasStarted {
			r.fetching = slices.Delete(r.fetching, index, index+1)
			r.awaitLogAfterFetches(table)
		}
	}
	return nil
}

// startLoader runs load on a loader's connection, and then complete on the round's goroutine.
func (r *round) startLoader(table *tableLoad, load func(context.Context, *pgx.Conn) error, complete func(error) error) {
	var used loaderConn
	if last := len(r.idleConns) - 1; last >= 0 {
		used, r.idleConns = r.idleConns[last], r.idleConns[:last]
	}
	if used.lastTable != table {
		used.lastTable, used.tableCount = table, used.tableCount+1
	}
	conn := used.conn
	r.loaderCount, table.lane.loaderCount = r.loaderCount+1, table.lane.loaderCount+1
	r.group.Go(func() error {
		var err error
		ctx, worker := stage.StartWorker(r.ctx, stage.Load)
		defer worker.Stop()
		worker.Set(stage.WaitDatabase)
		if used.tableCount > maintenance.MaxTablesPerConnection {
			postgres.Close(conn)
			conn, used.tableCount = nil, 1
		}
		if conn == nil {
			if conn, err = apply.Connect(ctx, r.env.GetStageDatabase(stage.Load), "copy"); err != nil {
				return err
			}
			_, err = conn.Exec(ctx, loaderSettingsSQL, dialect.Adapter)
		}
		if err == nil {
			err = load(ctx, conn)
		}
		sendErr := host.SendValue(ctx, r.events, func() error {
			used.conn = conn
			r.idleConns = append(r.idleConns, used)
			r.loaderCount, table.lane.loaderCount = r.loaderCount-1, table.lane.loaderCount-1
			return complete(err)
		})
		if sendErr != nil {
			postgres.Close(conn)
		}
		return sendErr
	})
}

// completeChunk keeps the pin after an error, because the commit may still happen.
func (r *round) completeChunk(loaded *chunk, err error) error {
	if err != nil {
		return err
	}
	table, previousBytes := loaded.table, loaded.table.estimateLoadedBytes()
	// A range beyond the end can arrive after the last one that the table needs.
	if table.getPhase() < tableScanned {
		if table.getPhase() == tableEmpty {
			table.snapshot = loaded.response.header.Snapshot
		}
		table.addLoadedRange(loaded.Range, loaded.response.header.TableEnd, loaded.rowCount)
	}
	r.progress.addChunk(loaded, previousBytes)
	r.reportLoadedChunk(loaded)
	r.hasProgressed = true
	table.lane.window.recordLatency(loaded.ExpectedBytes, time.Since(loaded.startTime), 2*r.getTargetLatency())
	r.removeChunk(loaded)
	if table.unfrozenBytes += loaded.response.byteCount; table.unfrozenBytes > bytesPerFreeze {
		table.unfrozenBytes = 0
		r.finisher.FreezeLoadedRows(table.definition.OID)
	}
	if table.unmergedCount++; table.unmergedCount < chunksPerMerge {
		return nil
	}
	table.unmergedCount = 0
	if _, err := r.conn.Exec(r.ctx, mergeChunksSQL, table.definition.OID); err != nil {
		return fmt.Errorf("merge the rows of lagproof.copy_chunk: %w", err)
	}
	return nil
}

// awaitLog makes table wait until the log has passed the snapshots of its reads.
func (r *round) awaitLog(table *tableLoad) {
	table.awaitedNumber, r.awaiting = r.gate.getNextNumber(), append(r.awaiting, table)
	if r.chunkCount == 0 || table.source.SizeBytes > minResponseLimit {
		r.gate.demandBarrier()
	}
}

// awaitLogAfterFetches needs no further barrier if every recorded key had arrived with its page.
func (r *round) awaitLogAfterFetches(table *tableLoad) {
	switch {
	case table.fetchCount > 0 || table.failure != nil || slices.Contains(r.fetching, table):
	case table.hasUnawaitedFetch.Swap(false):
		r.awaitLog(table)
	default:
		r.awaiting = slices.Insert(r.awaiting, 0, table)
	}
}

// startFetch returns false if table has no further missing keys.
func (r *round) startFetch(table *tableLoad) (hasStarted bool, err error) {
	if table.failure != nil {
		return false, nil
	}
	ids, err := listMissingKeyIDs(r.ctx, r.conn, table.tableState, table.lastMissingID)
	if err != nil || len(ids) == 0 {
		return false, err
	}
	table.lastMissingID, table.fetchCount = ids[len(ids)-1], table.fetchCount+1
	fetch := func(ctx context.Context, conn *pgx.Conn) error {
		return r.fetchMissingRows(ctx, conn, r.gate, table, ids)
	}
	r.startLoader(table, fetch, func(err error) error {
		if table.fetchCount--; rpc.GetCode(err) != "" {
			r.failTable(table, err)
			return nil
		}
		r.hasProgressed = r.hasProgressed || err == nil
		r.awaitLogAfterFetches(table)
		return err
	})
	return true, nil
}

// advanceTables moves the tables whose reads the log has passed to their next phase.
func (r *round) advanceTables(passedNumber int) error {
	count := slices.IndexFunc(r.awaiting, func(table *tableLoad) bool { return table.awaitedNumber > passedNumber })
	if count < 0 {
		count = len(r.awaiting)
	}
	if count == 0 {
		return nil
	}
	passed := r.awaiting[:count]
	r.awaiting = r.awaiting[count:]
	var scannedOIDs, incompleteOIDs, settledOIDs []uint32
	for _, table := range passed {
		if table.getPhase() == tableScanned {
			scannedOIDs = append(scannedOIDs, table.definition.OID)
			table.setPhase(tableFetching)
		}
	}
	err := r.conn.QueryRow(r.ctx, `SELECT ARRAY(
		SELECT scanned FROM unnest($1::oid[]) AS scanned WHERE EXISTS (SELECT FROM lagproof.copy_missing WHERE table_oid = scanned))`,
		scannedOIDs).Scan(&incompleteOIDs)
	if err != nil {
		return fmt.Errorf("read lagproof.copy_missing: %w", err)
	}
	var settled []*tableState
	for _, table := range passed {
		switch isIncomplete := slices.Contains(incompleteOIDs, table.definition.OID); {
		case isIncomplete && table.hasKey():
			r.fetching = append(r.fetching, table)
		case isIncomplete:
			// The next round applies its deferred deletes.
			r.requestEnd(r.earliestEnd)
		default:
			settled, settledOIDs = append(settled, table.tableState), append(settledOIDs, table.definition.OID)
		}
	}
	if _, err := r.conn.Exec(r.ctx, collapseChunksSQL, settledOIDs, true, ""); err != nil {
		return fmt.Errorf("write lagproof.copy_chunk: %w", err)
	}
	for _, table := range settled {
		table.setPhase(tableSettled)
	}
	r.progress.addCompletedTables(len(settled))
	r.logSettledTables(settled)
	if len(r.settled) == 0 {
		r.settledTime = time.Now()
	}
	r.settled = append(r.settled, settled...)
	return nil
}

func (r *round) logSettledTables(tables []*tableState) {
	for _, table := range tables {
		if table.source.SizeBytes >= maintenance.MinLoggedBytes {
			r.env.Logger.Info("loaded a table", "table", table.definition.Name.String(), "row_count", table.rowCount)
		}
	}
}

// finishSettledTables delays the builds if the load is about to end and the hasher has no slot, which could not be created
// before they have ended.
func (r *round) finishSettledTables(hasUnclaimedRange bool) error {
	isLoaded := !r.progress.hasUnsettledTable()
	awaitsLoad := !isLoaded && !hasUnclaimedRange && !r.readBack.isFeedRequested
	if len(r.settled) == 0 || (awaitsLoad || r.hasLockFailed) && time.Since(r.settledTime) < maxFinishDelay {
		return nil
	}
	err := r.finishTables(r.ctx, r.settled, isLoaded)
	if r.hasLockFailed = isLockFailure(err); r.hasLockFailed {
		r.settledTime = time.Now()
		return nil
	}
	r.settled = nil
	return err
}
