package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/reconcile"
)

// barrierInterval is the step in which the applier advances while chunks load.
const barrierInterval = 500 * time.Millisecond

var errEndReached = errors.New("the log has been applied as far as requested")

// partialCopy implements apply.PartialCopy.
type partialCopy struct {
	tables copyState
	// start is lagproof.position before the applier starts.
	start control.PositionRow
	// barrier is the one under which the applier admits transactions.
	barrier barrier
	// defersDeletes is true beside chunks. Otherwise the snapshot of a table without a key has ended, and DDL may follow.
	defersDeletes bool
	// queueSnapshot is the snapshot in which the queued keys with is_read were read, or nil if that is unknown.
	queueSnapshot *snapshot.Snapshot
}

// newPartialCopy needs a stopped applier.
func (c *Copier) newPartialCopy(ctx context.Context, tables copyState, first barrier) (*partialCopy, error) {
	start, err := control.ReadPosition(ctx, c.conn)
	return &partialCopy{tables: tables, start: start, barrier: first, queueSnapshot: c.queueSnapshot}, err
}

// ShouldApply skips a table without loaded rows, whose chunks will include the transaction. Changes to a
// table without a key are not idempotent, so it receives exactly those that its only snapshot lacks.
func (p *partialCopy) ShouldApply(xid change.XID, definition *catalog.Table) bool {
	table := p.tables[definition.OID]
	switch {
	case table == nil || table.getPhase() == tableEmpty:
		return false
	case table.getPhase() == tableSettled || table.hasKey():
		return true
	}
	return !table.snapshot.IsVisible(xid)
}

// IsScanning implements apply.PartialCopy.
func (p *partialCopy) IsScanning(definition *catalog.Table) bool {
	table := p.tables[definition.OID]
	if table == nil || table.getPhase() > tableScanned {
		return false
	}
	return table.hasKey() || table.getPhase() < tableScanned && p.defersDeletes
}

// RecordUpdates saves those of keys that have no row.
func (p *partialCopy) RecordUpdates(ctx context.Context, conn *pgx.Conn, table *catalog.Table, keys []change.Tuple) error {
	absentKeys, err := findAbsentKeys(ctx, conn, table, keys)
	if err != nil || len(absentKeys) == 0 {
		return err
	}
	return insertMissingKeys(ctx, conn, table, absentKeys)
}

// DeferDeletes is right because the inserts and deletes of a multiset commute.
func (p *partialCopy) DeferDeletes(ctx context.Context, conn *pgx.Conn, table *catalog.Table, rows []change.Tuple) error {
	return insertMissingKeys(ctx, conn, table, rows)
}

// RecordMoves queues the new key of each move whose previous row may have been missing or ahead of the log. A row
// that was read again is neither, for a move that its snapshot lacks: every change that it shows precedes that move.
func (p *partialCopy) RecordMoves(ctx context.Context, conn *pgx.Conn, moves []apply.Move) error {
	var queries pgx.Batch
	for _, move := range moves {
		followsRead := p.queueSnapshot != nil && !p.queueSnapshot.IsVisible(move.XID)
		queries.Queue(`
			WITH previous AS (
				DELETE FROM lagproof.copy_queue WHERE table_oid = $1 AND sha256(row_key) = sha256($2) RETURNING is_read)
			INSERT INTO lagproof.copy_queue (table_oid, row_key) SELECT $1, $3
			WHERE NOT $4 OR EXISTS (SELECT FROM previous WHERE NOT (is_read AND $5))
			ON CONFLICT (table_oid, sha256(row_key)) DO UPDATE SET is_read = false`,
			move.Table.OID, []byte(move.PreviousKey), []byte(move.Key),
			p.tables[move.Table.OID].getPhase() == tableSettled, followsRead)
	}
	if err := conn.SendBatch(ctx, &queries).Close(); err != nil {
		return fmt.Errorf("write lagproof.copy_queue: %w", err)
	}
	return nil
}

// RecordCreatedTables adds the tables that lagproof.execute_on_partial_copy has recorded as exact.
func (p *partialCopy) RecordCreatedTables(ctx context.Context, conn *pgx.Conn) error {
	var oid uint32
	rows, _ := conn.Query(ctx, "SELECT table_oid FROM lagproof.copy_chunk WHERE table_signature = 'created'")
	_, err := pgx.ForEachRow(rows, []any{&oid}, func() error {
		p.tables[oid] = &tableState{}
		p.tables[oid].setPhase(tableSettled)
		return nil
	})
	if err != nil {
		return fmt.Errorf("read lagproof.copy_chunk: %w", err)
	}
	return nil
}

// ExcludeLoads conflicts with the lock that a chunk takes first.
func (p *partialCopy) ExcludeLoads(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "LOCK TABLE lagproof.copy_chunk IN SHARE MODE")
	return err
}

// admitFragment moves to later barriers until one admits fragment.
func (p *partialCopy) admitFragment(
	ctx context.Context, fragment *change.Transaction, epoch uint64, getNextBarrier func(context.Context) (barrier, error),
) (err error) {
	for err == nil && !p.barrier.admitsFragment(fragment, epoch) {
		restore := stage.Enter(ctx, stage.WaitInput)
		p.barrier, err = getNextBarrier(ctx)
		restore()
	}
	return err
}

// applyLogToBarrier applies the log, with its DDL, while no chunk is in flight. It returns the last barrier that it
// needed, which is later than end if a transaction before end was not yet visible.
func (c *Copier) applyLogToBarrier(ctx context.Context, end barrier) (barrier, error) {
	tables, err := c.loadState(ctx, nil)
	if err != nil {
		return end, err
	}
	for _, table := range tables {
		if !table.hasKey() && table.hasMissingKeys && table.storedSignature == table.signature {
			if err := c.applyDeferredDeletes(ctx, table); err != nil {
				return end, err
			}
		}
	}
	partial, err := c.newPartialCopy(ctx, tables, end)
	if err != nil {
		return end, err
	}
	backoff := host.Backoff{Min: minSnapshotPollInterval, Max: maxSnapshotPollInterval}
	getNextBarrier := func(ctx context.Context) (barrier, error) {
		if err := backoff.Sleep(ctx); err != nil {
			return barrier{}, err
		}
		return barrierEndpoint.Call(ctx, c.env.Client, c.donor, barrierRequest{})
	}
	err = c.applyLog(ctx, partial, nil, func(ctx context.Context, pipeline *apply.Pipeline, fragment *change.Transaction) error {
		if err := partial.admitFragment(ctx, fragment, c.epoch, getNextBarrier); err != nil {
			return err
		}
		err := pipeline.Append(fragment)
		if err != nil || fragment.EndPosition() < end.Position || fragment.HasMore {
			return err
		}
		return errEndReached
	})
	return partial.barrier, err
}

// applyLogBesideChunks applies the log as far as limits permits. It returns nil before DDL, TRUNCATE or a gap.
func (c *Copier) applyLogBesideChunks(ctx context.Context, partial *partialCopy, limits *gate) error {
	partial.defersDeletes = true
	err := c.applyLog(ctx, partial, limits.recordCommit,
		func(ctx context.Context, pipeline *apply.Pipeline, fragment *change.Transaction) error {
			if apply.HasSchemaChange(fragment) {
				return errEndReached
			}
			if err := partial.admitFragment(ctx, fragment, c.epoch, limits.waitForNextBarrier); err != nil {
				return err
			}
			return pipeline.Append(fragment)
		})
	if _, isGap := errors.AsType[*changelog.ResyncError](err); isGap {
		return nil
	}
	return err
}

// collectBarriers supplies limits with barriers until ctx ends, or the donor has failed for maxFailureDuration.
func (c *Copier) collectBarriers(ctx context.Context, limits *gate) error {
	for lastSuccessTime := time.Now(); ; {
		select {
		case <-time.After(barrierInterval):
		case <-limits.demand:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := limits.addBarrier(func() (barrier, error) {
			return barrierEndpoint.Call(ctx, c.env.Client, c.donor, barrierRequest{})
		})
		if err == nil {
			lastSuccessTime = time.Now()
		} else if !isLinkFailure(err) && time.Since(lastSuccessTime) > maxFailureDuration {
			return err
		}
	}
}

// applyLog passes the log to appendFragment until that returns errEndReached. A transaction of which it has appended
// only some fragments is then rolled back. onCommit may be nil.
func (c *Copier) applyLog(
	ctx context.Context, partial *partialCopy, onCommit func(change.Position),
	appendFragment func(context.Context, *apply.Pipeline, *change.Transaction) error,
) error {
	ctx, worker := stage.StartWorker(ctx, stage.Apply)
	defer worker.Stop()
	start := partial.start
	options := apply.Options{
		Database: c.env.GetStageDatabase(stage.Apply), Config: c.env.Config.Apply, Start: start, PartialCopy: partial,
	}
	c.logClient.Acknowledge(changelog.ConsumerApplier, start.AppliedPosition)
	options.DropReleasedIndex = func(ctx context.Context, conn *pgx.Conn, index change.TableName) (bool, error) {
		return reconcile.DropReleasedIndex(ctx, c.env, conn, index)
	}
	options.OnCommit = func(commit apply.Commit) {
		c.logClient.Acknowledge(changelog.ConsumerApplier, commit.Row.AppliedPosition)
		if onCommit != nil {
			onCommit(commit.Row.AppliedPosition)
		}
	}
	err := apply.Run(ctx, options, func(ctx context.Context, pipeline *apply.Pipeline) error {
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
