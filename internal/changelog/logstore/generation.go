package logstore

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/gapfill"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// maxSlotCreationDelay is how long the creation of a slot can delay the writes of a primary that has just started.
const maxSlotCreationDelay = 2 * time.Second

var errSlotCreationBlocked = errors.New(
	"creating the slot waits for open or prepared write transactions; see pg_stat_activity and pg_prepared_xacts",
)

// getCaptureDatabase waits longer for a connection, because an overloaded server accepts one slowly, above all after a failover.
// The lease ends the attempt if the server stops responding.
func (l *leader) getCaptureDatabase() postgres.Database {
	database := l.env.GetStageDatabase(stage.Capture)
	database.MinConnectTimeout = time.Minute
	return database
}

// restartLog replaces the slot. On a primary it begins a generation; elsewhere it prepares for epoch_start.
func (l *leader) restartLog(ctx context.Context, database databaseState, end segment.Point, cause error) error {
	startTime, wasPrimary := time.Now(), database.row.State == control.StatePrimary
	if wasPrimary {
		end = l.includeFollowers(database, end)
		if err := l.recoverPrimary(ctx, database, end); err != nil {
			return err
		}
	}
	blockage := time.AfterFunc(queryTimeout, func() {
		l.state.Update(func(state *storeState) { state.lastError = errSlotCreationBlocked })
	})
	defer blockage.Stop()
	err := l.lease.useConnection(ctx, noTimeout, func(ctx context.Context, querier postgres.Querier) error {
		return capture.DropSlot(ctx, querier, l.slotName)
	})
	if err != nil {
		return err
	}
	var fill *gapfill.Fill
	var fillError error
	if wasPrimary {
		slot, err := capture.StartSlotExport(ctx, l.getCaptureDatabase(), l.slotName)
		if err != nil {
			return err
		}
		defer slot.Close()
		var group errgroup.Group
		group.Go(func() error {
			defer func() { <-slot.Done; blockage.Stop() }()
			return l.confirmStartAfterSlot(ctx, slot)
		})
		if fill, fillError = l.planFill(ctx, database, end, slot); fill != nil {
			defer fill.Close()
		}
		if err := group.Wait(); err != nil {
			return err
		} else if fill == nil {
			slot.Close() // Its snapshot could delay a transaction for which capture.CreateSlot waits.
		}
	}
	var next anchor
	err = l.lease.useConnection(ctx, noTimeout, func(ctx context.Context, querier postgres.Querier) (err error) {
		if fill != nil {
			next.Cursor = fill.Cursor
		} else if next.Cursor, err = capture.CreateSlot(ctx, querier, l.slotName); err != nil {
			return err
		}
		if err := recovery.ResetLoggedLSN(ctx, querier); err != nil {
			return err
		}
		// If the copy has become primary meanwhile, its epoch_start marker may precede the slot.
		database.row, err = control.ReadPosition(ctx, querier)
		return err
	})
	if err != nil {
		return err
	}
	if database.row.State != control.StatePrimary {
		known, _ := l.env.Topology.Get()
		next.Attempt = max(known.Cutover.Attempt, database.anchor.Attempt, 1)
		return l.lease.writeAnchor(ctx, next)
	}

	applied := segment.Point{Generation: database.row.Generation, Position: database.row.AppliedPosition}
	var abandoned segment.Point // Only a store that is now unreachable may know this point.
	if database.fence.Mode == fence.ModeRecovering {
		abandoned.Generation, abandoned.Position = database.fence.LogEnd.Generation, database.fence.LogEnd.Position
	}
	next.Generation, next.Position = protocol.PlanGeneration(applied, database.anchor.Point, end, l.getState().diverged, abandoned)
	next.Epoch = database.getEpoch()
	start := next.Point
	if fill != nil {
		// The anchor reserves the positions of the fill, so no store assigns them again. If it fails, they stay a gap.
		next.Position += change.Position(fill.ChangeCount)
	}
	if err := l.lease.writeAnchor(ctx, next); err != nil {
		return err
	}
	planDuration := time.Since(startTime)
	if fill != nil {
		fillError = l.appendFill(ctx, fill, start)
	}
	if fill != nil && fillError == nil {
		l.env.Logger.Warn("starting a new log generation with the rows that changed in the gap",
			"generation", next.Generation, "position", start.Position, "change_count", fill.ChangeCount, "cause", cause.Error(),
			"slot_and_wal_duration", planDuration.String(), "read_duration", (time.Since(startTime) - planDuration).String())
	} else if next.Generation > 1 {
		l.env.Logger.Warn("starting a new log generation; every copy must resync",
			"generation", next.Generation, "position", next.Position, "cause", cause.Error(), "fill_error", fillError)
	}
	return nil
}

// confirmStartAfterSlot lets the writes of a primary that has just started wait for slot, because open transactions would delay it.
func (l *leader) confirmStartAfterSlot(ctx context.Context, slot *capture.ExportedSlot) error {
	select {
	case <-slot.Done:
	case <-time.After(maxSlotCreationDelay):
	}
	return l.confirmStart(ctx)
}

// planFill returns the transaction that leads from the end of the log to the start of slot.
func (l *leader) planFill(
	ctx context.Context, database databaseState, end segment.Point, slot *capture.ExportedSlot,
) (*gapfill.Fill, error) {
	base := protocol.SelectLater(end, database.anchor.Point)
	if base.Epoch != database.getEpoch() || base.Cursor.XID == 0 || base.IsFinal || database.fence.Mode == fence.ModeRecovering {
		return nil, errors.New("the log does not end with a transaction of this open primary")
	} else if err := l.checkDivergence(base.Generation); err != nil {
		return nil, err
	}
	return gapfill.Plan(ctx, gapfill.Request{
		Database: l.getCaptureDatabase(), Exclusions: l.env.Config.Schema.Exclude,
		Base: base, WALStart: database.anchor.WALStart, Slot: slot,
	})
}

// appendFill stores fill after start. The next pipeline serves it.
func (l *leader) appendFill(ctx context.Context, fill *gapfill.Fill, start segment.Point) (err error) {
	writer := blockWriter{store: l.Service}
	defer writer.close(&err)
	group, groupCtx := errgroup.WithContext(ctx)
	blocks := make(chan chan segment.Block, writeQueueSize)
	group.Go(func() error {
		defer close(blocks)
		return fill.ReadFragments(groupCtx, start, func(fragment *change.Transaction) error {
			if !fragment.HasMore {
				if err := l.waitUntilAnchorIsReplicated(ctx); err != nil {
					return err
				}
			}
			result := make(chan segment.Block, 1)
			go func() {
				var builder segment.Builder
				builder.AddFragment(fragment)
				result <- builder.BuildBlock()
			}()
			return host.SendValue(groupCtx, blocks, result)
		})
	})
	group.Go(func() error {
		for result := range blocks {
			if err := writer.appendBlock(<-result); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (l *leader) waitUntilAnchorIsReplicated(ctx context.Context) error {
	var recordEndLSN change.LSN
	err := l.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) (err error) {
		_, recordEndLSN, err = recovery.RecordLoggedLSN(ctx, querier)
		return err
	})
	if err != nil {
		return err
	}
	return l.waitForStandby(ctx, recordEndLSN)
}
