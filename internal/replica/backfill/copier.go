// Package backfill loads an empty target from a primary that keeps accepting writes, in short snapshots.
//
// The copy alternates between loading chunks and applying the log up to a new barrier marker. Its invariants:
//
//   - A transaction is applied only once it is visible on the primary. Every later chunk therefore includes
//     every applied transaction: a loaded row is never behind the log, although it may be ahead.
//     A standby serves a chunk only after it has replayed the WAL that preceded the request.
//   - Applying a change to a row that is ahead is harmless. An insert replaces the row, a delete removes it,
//     and an update assigns every column that it changed, so each column ends with its last logged value,
//     or with the loaded one if the log has none.
//   - The exception is an apply.Move, which takes values from the row of another key. Its key is queued and
//     read again. A table without a key is read in one snapshot and receives only the changes that it lacks.
//   - A chunk is read only if the table's definition is the one that the primary had at the last barrier.
//
// The copy is consistent once every chunk is loaded, the log has passed a later barrier, and the queue is empty.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	minSnapshotPollInterval = time.Millisecond
	maxSnapshotPollInterval = 500 * time.Millisecond
	indexBuildHookTimeout   = 3 * time.Second
)

var errEndReached = errors.New("the log has been applied as far as requested")

// Copier runs the initial copy of one target.
type Copier struct {
	env       *host.Environment
	logClient *changelog.Client
	progress  progressTracker
	controls  *controls
	// indexBuildHook may be nil.
	indexBuildHook func(context.Context) error

	// These fields belong to the current call of Copy.
	conn   *pgx.Conn
	source *chunkSource
	epoch  uint64
	// visible is a snapshot of the primary that includes every applied transaction.
	visible snapshot.Snapshot
	// queueSnapshot is that of partialCopy.
	queueSnapshot *snapshot.Snapshot
}

// NewCopier returns a Copier for the node's own copy.
func NewCopier(env *host.Environment, logClient *changelog.Client) *Copier {
	c := &Copier{env: env, logClient: logClient, controls: newControls(env)}
	c.progress.registerMetrics(env.Metrics)
	return c
}

// SetIndexBuildHook sets the function that starts the first scrub, so that it runs while the deferred indexes
// are built. It creates a replication slot, which it could not do during a build.
func (c *Copier) SetIndexBuildHook(hook func(context.Context) error) { c.indexBuildHook = hook }

// GetProgress describes the running or latest copy of this process. It does not block.
func (c *Copier) GetProgress() Progress {
	return c.progress.getProgress()
}

// Copy starts or resumes the copy; conn must come from apply.Connect. After a nil result, the copy is in
// control.StateStreaming, or in control.StateResyncRequired if the log had a gap, a unique conflict removed a row,
// or the rows have diverged so that a deferred constraint cannot be created.
func (c *Copier) Copy(ctx context.Context, conn *pgx.Conn) error {
	state, _ := c.env.Topology.Get()
	ctx, cancel := topology.CancelUnless(ctx, c.env.Topology, func(current topology.State) bool {
		return current.Epoch == state.Epoch
	})
	defer cancel()
	c.conn, c.epoch, c.source, c.queueSnapshot = conn, state.Epoch, newChunkSource(c.env), nil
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
		if err := c.runIndexBuildHook(ctx); err != nil {
			return err
		}
		err := c.EnterStreaming(ctx, conn, control.StateCopying)
		if !pgerrcode.IsIntegrityConstraintViolation(postgres.GetSQLState(err)) {
			return err
		}
		c.env.Logger.Warn("the copied rows violate a constraint and need a resync", "error", err.Error())
	}
	return apply.ChangeState(ctx, conn, control.StateCopying, control.StateResyncRequired)
}

// runIndexBuildHook skips the hook unless the server may keep as much WAL as the tables are large, because a slot
// retains all the WAL of an index build until that commits. The copy continues if the hook takes too long.
func (c *Copier) runIndexBuildHook(ctx context.Context) error {
	var maxWALSize int64
	err := c.conn.QueryRow(ctx, `
		SELECT min(pg_size_bytes(setting || unit)) FROM pg_settings
		WHERE name IN ('max_wal_size', 'max_slot_wal_keep_size') AND setting <> '-1'`).Scan(&maxWALSize)
	if err != nil || c.indexBuildHook == nil || c.GetProgress().TotalBytes > maxWALSize {
		return err
	}
	hookCtx, cancel := context.WithTimeout(ctx, indexBuildHookTimeout)
	defer cancel()
	_ = c.indexBuildHook(hookCtx)
	return ctx.Err()
}

func (c *Copier) copyUntilConsistent(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.source.renewLease(ctx)
	_, err := control.ReadPosition(ctx, c.conn)
	if errors.Is(err, control.ErrNotInstalled) {
		err = c.restoreSchema(ctx)
	}
	for isConsistent := false; err == nil && !isConsistent; {
		isConsistent, err = c.runRound(ctx)
	}
	return err
}

func findDonor(env *host.Environment) config.Node {
	state, _ := env.Topology.Get()
	donor, _ := env.Config.FindAgent(env.Node.Shard, state.PrimarySite)
	return donor
}

// EnterStreaming declares the rows of the copy, which is in currentState, consistent. If they are so for
// the first time, it first builds the deferred indexes, whose unique constraints could not hold earlier.
func (c *Copier) EnterStreaming(ctx context.Context, conn *pgx.Conn, currentState control.State) error {
	c.progress.setPhase(PhaseIndexes)
	if err := schema.Finish(ctx, c.env); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(
			ctx, "DROP TABLE IF EXISTS lagproof.copy_state, lagproof.copy_chunk, lagproof.copy_queue",
		)
		if err != nil {
			return err
		}
		return apply.ChangeState(ctx, transaction, currentState, control.StateStreaming)
	})
}

// restoreSchema creates the empty tables together with a start position at which every transaction is visible.
func (c *Copier) restoreSchema(ctx context.Context) error {
	c.progress.setPhase(PhaseWaiting)
	start, err := barrierEndpoint.Call(ctx, c.env.Client, c.source.donor, rpc.Empty{})
	if err != nil {
		return err
	}
	c.logClient.Acknowledge(changelog.ConsumerApplier, start.Position)
	// Every transaction up to start has a lower ID than the marker of a later barrier.
	later, err := barrierEndpoint.Call(ctx, c.env.Client, c.source.donor, rpc.Empty{})
	if err != nil {
		return err
	}
	c.visible = later.Snapshot
	if err := c.waitForSnapshot(ctx, func() bool { return c.visible.XMin >= later.Snapshot.XMax }); err != nil {
		return err
	}
	c.progress.setPhase(PhaseSchema)
	_, err = schema.Restore(ctx, c.env, func(ctx context.Context, transaction pgx.Tx) error {
		if _, err := transaction.Exec(ctx, createStateSQL); err != nil {
			return fmt.Errorf("create the state of the initial copy: %w", err)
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
	if err := c.controls.waitUntilResumed(ctx); err != nil {
		return false, err
	}
	c.progress.setPhase(PhaseLog)
	target, err := barrierEndpoint.Call(ctx, c.env.Client, c.source.donor, rpc.Empty{})
	if err != nil {
		return false, err
	}
	c.visible = target.Snapshot
	err = c.applyLogToBarrier(ctx, target.Position)
	if gap, isGap := errors.AsType[*changelog.ResyncError](err); isGap {
		return false, c.SkipGap(ctx, c.conn, control.StateCopying, gap)
	}
	if err != nil {
		return false, err
	}

	state, err := c.loadState(ctx)
	if err != nil {
		return false, err
	}
	if err := state.consolidateTables(ctx, c.conn); err != nil {
		return false, err
	}
	if state, err = c.loadState(ctx); err != nil {
		return false, err
	}
	tables := pairTables(state, target.Tables)
	c.progress.beginRound(tables)
	tables = slices.DeleteFunc(tables, func(table *tableLoad) bool { return table.isConsistent() })
	if len(tables) == 0 {
		return true, nil
	}
	unsettled := slices.DeleteFunc(slices.Clone(tables), (*tableLoad).isConsolidated)
	if len(unsettled) == 0 {
		return false, c.loadQueuedKeys(ctx, tables[0])
	}
	return false, c.loadTables(ctx, unsettled)
}

// loadQueuedKeys takes a snapshot first and then applies the log up to it, so that the queue holds the keys that the
// rows have in that snapshot, however often they move.
func (c *Copier) loadQueuedKeys(ctx context.Context, table *tableLoad) error {
	c.source.endSchedule()
	return c.runInExportedSnapshot(ctx, table, func(exported exportedSnapshot) error {
		err := c.applyLog(ctx, func(_ context.Context, pipeline *apply.Pipeline, fragment *change.Transaction) error {
			if !exported.Snapshot.IsVisible(fragment.XID) {
				return errEndReached
			}
			return pipeline.Append(fragment)
		})
		if err != nil {
			return err
		}
		c.queueSnapshot = &exported.Snapshot
		return c.loadTables(ctx, []*tableLoad{table})
	})
}

func (c *Copier) applyLogToBarrier(ctx context.Context, barrierPosition change.Position) error {
	return c.applyLog(ctx, func(ctx context.Context, pipeline *apply.Pipeline, fragment *change.Transaction) error {
		// The primary applied the transactions of earlier epochs before it became the primary.
		isVisible := func() bool { return fragment.Epoch < c.epoch || c.visible.IsVisible(fragment.XID) }
		if err := c.waitForSnapshot(ctx, isVisible); err != nil {
			return err
		}
		err := pipeline.Append(fragment)
		if err != nil || fragment.EndPosition() < barrierPosition || fragment.HasMore {
			return err
		}
		return errEndReached
	})
}

// applyLog passes the log to appendFragment until that returns errEndReached, between two transactions.
func (c *Copier) applyLog(
	ctx context.Context, appendFragment func(context.Context, *apply.Pipeline, *change.Transaction) error,
) error {
	state, err := c.loadState(ctx)
	if err != nil {
		return err
	}
	start, err := control.ReadPosition(ctx, c.conn)
	if err != nil {
		return err
	}
	c.logClient.Acknowledge(changelog.ConsumerApplier, start.AppliedPosition)
	options := apply.Options{
		Database: c.env.GetDatabase(), Config: c.env.Config.Apply, Start: start,
		PartialCopy: partialCopy{copyState: state, queueSnapshot: c.queueSnapshot},
		OnCommit: func(commit apply.Commit) {
			c.logClient.Acknowledge(changelog.ConsumerApplier, commit.Row.AppliedPosition)
		},
	}
	err = apply.Run(ctx, options, func(ctx context.Context, pipeline *apply.Pipeline) error {
		return c.logClient.Follow(ctx, start.AppliedPosition, start.Generation, func(fragments []*change.Transaction) error {
			for _, fragment := range fragments {
				if err := appendFragment(ctx, pipeline, fragment); errors.Is(err, errEndReached) {
					return cmp.Or(pipeline.Drain(), err)
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	})
	if errors.Is(err, errEndReached) {
		return nil
	}
	return cmp.Or(err, io.ErrUnexpectedEOF)
}

// waitForSnapshot replaces c.visible with newer snapshots until isSufficient returns true.
func (c *Copier) waitForSnapshot(ctx context.Context, isSufficient func() bool) (err error) {
	backoff := host.Backoff{Min: minSnapshotPollInterval, Max: maxSnapshotPollInterval}
	for !isSufficient() {
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
		if c.visible, err = snapshotEndpoint.Call(ctx, c.env.Client, c.source.donor, rpc.Empty{}); err != nil {
			return err
		}
	}
	return nil
}
