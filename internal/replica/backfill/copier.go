// Package backfill loads an empty target from a primary that keeps accepting writes, in short snapshots.
//
// It reads each table as ranges of ctids, and applies the log at the same time. Its invariants:
//
//   - A chunk includes every transaction that the applier admits before the chunk commits; see gate. It inserts only
//     absent keys. A stored row is therefore never behind the log, although it may be ahead.
//   - Applying a change to a row that is ahead is harmless. An insert replaces the row, a delete removes it,
//     and an update assigns every column that it changed, so each column ends with its last logged value,
//     or with the loaded one if the log has none.
//   - Only an update can move a row out of the ranges that remain. If it finds no row, its key is recorded, and is read
//     after the last range unless the row has arrived by then.
//   - An apply.Move takes values from the row of another key, so its key is queued and read again. A table without a
//     key is read in one snapshot and receives only the changes that it lacks; its deletes wait for the last range. If that
//     snapshot is lost, a large table continues in another, and a resync corrects it.
//   - A chunk is read only if the table's definition is the one that the primary had at the start of the round. DDL and
//     TRUNCATE end a round, and are replayed while no chunk is in flight.
//
// journal/decisions/bulk-copy-pipeline.md has the argument.
//
// Tables with the most secondary indexes load first, so that their builds overlap the other loads. One with a BRIN or
// clustered index loads on one connection, in physical order. The primary serves each chunk that it also hashes, because
// its digests must describe its own rows; a standby may serve the others.
//
// The target that needs a chunk first reads it and relays it. A slower target skips chunks, so that it delays no other,
// and later fetches their rows from a faster one while the primary lists only the keys. It needs the primary for a table
// without a key, or with one whose equal values can differ as text. Shards share a saturated link in proportion to their
// remaining bytes, so that the largest does not finish alone.
package backfill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/replica/maintenance"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/dump"
	"lagproof.dev/lagproof/internal/schema/postdata"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	minSnapshotPollInterval = time.Millisecond
	maxSnapshotPollInterval = 500 * time.Millisecond
)

// Copier runs the initial copy of one target.
type Copier struct {
	env       *host.Environment
	logClient *changelog.Client
	progress  progressTracker
	controls  *controls
	ownRelay  *relay
	// readBackHook may be nil.
	readBackHook func(context.Context) error

	// These fields belong to the current call of Copy.
	conn     *pgx.Conn
	donor    config.Node
	relay    *relayClient
	finisher *maintenance.Queue
	readBack *readBack
	epoch    uint64
	// slotGuard outlasts a round, which DDL can end every few seconds.
	slotGuard slotGuard
	// lastTransferState is that of the previous round, so that DDL does not reset the windows.
	lastTransferState transferState
	// queueSnapshot is that of partialCopy.
	queueSnapshot *snapshot.Snapshot
}

// NewCopier returns a Copier for the node's own copy, and registers the endpoints of its relay.
func NewCopier(env *host.Environment, logClient *changelog.Client) *Copier {
	c := &Copier{env: env, logClient: logClient, controls: newControls(env), ownRelay: newRelay(env)}
	c.progress.registerMetrics(env.Metrics)
	return c
}

// SetReadBackHook sets the function that starts the copy's hasher, or makes a running one read the publications again.
func (c *Copier) SetReadBackHook(hook func(context.Context) error) { c.readBackHook = hook }

// GetProgress describes the running or latest copy of this process. It does not block.
func (c *Copier) GetProgress() Progress {
	return c.progress.getProgress()
}

// Copy starts or resumes the copy; conn must come from apply.Connect. After a nil result, the copy is in
// control.StateStreaming, or in control.StateResyncRequired if the log had a gap, a table without a key lost its snapshot, a unique conflict removed a row,
// or the rows have diverged so that a deferred constraint cannot be created.
func (c *Copier) Copy(ctx context.Context, conn *pgx.Conn) error {
	state, _ := c.env.Topology.Get()
	ctx, cancel := topology.CancelUnless(ctx, c.env.Topology, func(current topology.State) bool {
		return current.Epoch == state.Epoch
	})
	defer cancel()
	c.conn, c.epoch, c.donor, c.queueSnapshot = conn, state.Epoch, findDonor(c.env), nil
	c.relay, c.finisher, c.readBack = newRelayClient(c.env, c.ownRelay, state.Epoch), maintenance.NewQueue(c.env), c.newReadBack(ctx)
	if err := c.copyUntilConsistent(ctx); err != nil {
		return err
	}
	// A row that was ahead of the log can conflict with a logged row in a unique index that could not be deferred.
	// The applier has then removed it, and its later updates have found no row.
	var lacksRows bool
	if err := conn.QueryRow(ctx,
		"SELECT has_gap OR EXISTS (SELECT FROM lagproof.quarantine WHERE reason = $1) FROM lagproof.copy_state",
		apply.ReasonUniqueConflict).Scan(&lacksRows); err != nil {
		return fmt.Errorf("read lagproof.copy_state: %w", err)
	}
	if !lacksRows {
		err := c.EnterStreaming(ctx, conn, control.StateCopying, c.finisher.ListAnalyzedTables()...)
		if !pgerrcode.IsIntegrityConstraintViolation(postgres.GetSQLState(err)) {
			return err
		}
		c.env.Logger.Warn("the copied rows violate a constraint and need a resync", "error", err.Error())
	}
	return apply.ChangeState(ctx, conn, control.StateCopying, control.StateResyncRequired)
}

func (c *Copier) copyUntilConsistent(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.relay.renewMembership(ctx)
	_, err := control.ReadPosition(ctx, c.conn)
	if errors.Is(err, control.ErrNotInstalled) {
		err = c.restoreSchema(ctx)
	} else if err == nil {
		err = createState(ctx, c.conn)
	}
	if err != nil {
		return err
	}
	finisherCtx, stopFinisher := context.WithCancel(ctx)
	finisherResult := make(chan error, 1)
	go func() {
		finisherResult <- c.finisher.Run(finisherCtx)
		if finisherCtx.Err() == nil {
			cancel()
		}
	}()
	for isConsistent := false; err == nil && !isConsistent; {
		isConsistent, err = c.runRound(ctx)
		// A return would cancel builds that have run for hours and need no link.
		if err != nil && ctx.Err() == nil && !c.conn.IsClosed() && c.finisher.IsBuilding() {
			c.env.Logger.Warn("the initial copy repeats a round while it builds indexes", "error", err.Error())
			err = host.Sleep(ctx, maxRetryDelay)
		}
	}
	stopFinisher()
	if finisherErr := <-finisherResult; !errors.Is(finisherErr, context.Canceled) {
		return finisherErr
	}
	return err
}

func findDonor(env *host.Environment) config.Node {
	state, _ := env.Topology.Get()
	donor, _ := env.Config.FindAgent(env.Node.Shard, state.PrimarySite)
	return donor
}

// EnterStreaming declares the rows of the copy, which is in currentState, consistent. If they are so for
// the first time, it first runs postdata.Finish with analyzedOIDs.
func (c *Copier) EnterStreaming(ctx context.Context, conn *pgx.Conn, currentState control.State, analyzedOIDs ...uint32) error {
	c.progress.setPhase(PhaseIndexes)
	c.env.Logger.Info("the rows are consistent")
	if err := postdata.Finish(ctx, c.env, analyzedOIDs...); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(
			ctx, "DROP TABLE IF EXISTS lagproof.copy_state, lagproof.copy_chunk, lagproof.copy_missing, lagproof.copy_queue",
		)
		if err != nil {
			return err
		}
		return apply.ChangeState(ctx, transaction, currentState, control.StateStreaming)
	})
}

func createState(ctx context.Context, querier postgres.Querier) error {
	if _, err := querier.Exec(ctx, createStateSQL); err != nil {
		return fmt.Errorf("create the state of the initial copy: %w", err)
	}
	return nil
}

// restoreSchema creates the empty tables together with a start position at which every transaction is visible.
func (c *Copier) restoreSchema(ctx context.Context) error {
	c.progress.setPhase(PhaseWaiting)
	start, err := barrierEndpoint.Call(ctx, c.env.Client, c.donor, barrierRequest{AnnouncesReads: true})
	if err != nil {
		return err
	}
	c.logClient.Acknowledge(changelog.ConsumerApplier, start.Position)
	if err := c.waitForLoggedCommits(ctx, start.Snapshot); err != nil {
		return err
	}
	c.progress.setPhase(PhaseSchema)
	c.env.Logger.Info("the initial copy restores the schema")
	_, err = dump.Restore(ctx, c.env, func(ctx context.Context, transaction pgx.Tx) error {
		if err := createState(ctx, transaction); err != nil {
			return err
		}
		return control.SwapPosition(ctx, transaction, control.StateCopying,
			control.PositionRow{
				State: control.StateCopying, AppliedPosition: start.Position, Generation: start.Generation,
				Epoch: c.epoch,
			})
	})
	return err
}

// runRound applies the log up to a new barrier and then, unless that made the copy consistent, loads more rows.
func (c *Copier) runRound(ctx context.Context) (isConsistent bool, err error) {
	if c.controls.isPaused() {
		c.progress.setPhase(PhasePaused)
	}
	if err := c.env.WaitUntilResumed(ctx); err != nil {
		return false, err
	}
	c.progress.setPhase(PhaseLog)
	if c.progress.hasUnsettledTable() {
		c.relay.beginPreparation()
	}
	startTime := time.Now()
	first, err := barrierEndpoint.Call(ctx, c.env.Client, c.donor, barrierRequest{
		DescribesTables: true, AnnouncesReads: c.progress.hasUnsettledTable(),
	})
	if err != nil {
		return false, err
	}
	last, err := c.applyLogToBarrier(ctx, first)
	if gap, isGap := errors.AsType[*changelog.ResyncError](err); isGap {
		return false, c.SkipGap(ctx, c.conn, control.StateCopying, gap)
	}
	if err != nil {
		return false, err
	}

	state, err := c.loadState(ctx, first.Tables)
	if err != nil {
		return false, err
	}
	if err := state.consolidateTables(ctx, c.conn); err != nil {
		return false, err
	}
	if state, err = c.loadState(ctx, first.Tables); err != nil {
		return false, err
	}
	c.queueSnapshot, c.readBack.state = nil, state
	c.progress.beginRound(state)
	return c.continueRound(ctx, state, last, time.Since(startTime))
}

// continueRound does the next work that state needs. The applier has reached last, which took preparationDuration.
func (c *Copier) continueRound(
	ctx context.Context, state copyState, last barrier, preparationDuration time.Duration,
) (isConsistent bool, err error) {
	var settled []*tableState
	var queued *tableState
	for oid, table := range state {
		if table.getPhase() != tableSettled {
			c.finisher.ForgetTable(oid)
		} else if settled = append(settled, table); !table.isConsistent() {
			queued = table
		}
	}
	isLoaded := len(settled) == len(state)
	if preparationDuration < maintenance.MaxBlockingLag {
		c.finisher.RecordCaughtUp()
	}
	if err := c.finishTables(ctx, settled, isLoaded); err != nil {
		return false, err
	}
	if !isLoaded {
		err = c.relay.waitForMembers(ctx, last.Position)
	}
	c.relay.endPreparation()
	switch {
	case err != nil:
		return false, err
	case !isLoaded || queued == nil && !c.finisher.IsIdle():
		return c.loadTables(ctx, state, last, preparationDuration)
	case queued == nil || preparationDuration > maxQueueLag:
		return queued == nil, nil
	default:
		return false, c.reloadQueuedKeys(ctx, state, queued, last)
	}
}

// finishTables passes settled tables to the hasher and the finisher. isLoaded is true if every table is settled.
func (c *Copier) finishTables(ctx context.Context, settled []*tableState, isLoaded bool) error {
	if isLoaded {
		c.progress.setPhase(PhaseIndexes)
	}
	if err := c.readBack.advance(ctx, c.finisher.IsBuilding()); err != nil {
		return err
	}
	signatures := map[uint32]string{}
	for _, table := range settled {
		signatures[table.definition.OID] = table.signature
	}
	return c.finisher.AddExactTables(ctx, c.conn, signatures)
}
