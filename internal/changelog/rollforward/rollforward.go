// Package rollforward handles a primary that lacks transactions which the change log holds, as after
// the restoration of an old disk or a failover to an asynchronous standby.
//
// It fences the primary, finds the last logged transaction that the primary holds (the fork), and
// applies the rest of the log. If the primary accepted writes after the fork, or the fork is unknown,
// either history would overwrite acknowledged writes of the other, so the primary stays fenced.
package rollforward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	component        = "roll forward"
	fenceLockTimeout = 2 * time.Second

	// These are the phases of fence.ModeRecovering. In phaseRollingForward,
	// lagproof.position holds the progress, so that any log store can resume.
	phaseBehindLog      fence.Phase = "behind_log"
	phaseRollingForward fence.Phase = "rolling_forward"
	// phaseLossAccepted is set by the operator.
	phaseLossAccepted fence.Phase = "loss_accepted"
)

// ErrDiverged reports a primary that cannot be rolled forward without an operator's decision.
var ErrDiverged = errors.New("the primary lacks logged transactions and cannot be rolled forward")

// Anchor is a point of the log that was stored in the primary, which therefore holds it.
type Anchor struct {
	segment.Point
	// These fields describe the server when it stored the anchor.
	ServerStartTime time.Time `json:"server_start_time"`
	WriteTime       time.Time `json:"write_time"`
	Timeline        int32     `json:"timeline"`
}

// Options describes a primary whose slot cannot continue the log.
type Options struct {
	Database       postgres.Database
	Slot           string
	SpoolDirectory string
	Config         *config.Config
	Logger         *slog.Logger
	Anchor         Anchor
	// End is the last known point of the log.
	End segment.Point
	// HasDivergedFollower is set if a replica or store holds transactions that the current log contradicts.
	HasDivergedFollower bool
	// ReadLog passes the fragments between position after and End to handle. It returns
	// segment.ErrNotStored if no store holds one of them.
	ReadLog func(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error
}

type recovery struct {
	Options
	connection *pgx.Conn
}

// Run returns nil once the primary holds every logged transaction, or the operator has accepted their
// loss. The primary may then still be fenced: the caller starts a generation and calls ReopenFence.
func Run(ctx context.Context, options Options) error {
	connection, err := postgres.Connect(ctx, options.Database, component)
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	r := &recovery{Options: options, connection: connection}
	found, err := r.collectEvidence(ctx)
	if err != nil || !found.mayBeBehind {
		return err
	}
	state, err := fence.Read(ctx, connection)
	if err != nil {
		return err
	}
	if state.Phase != phaseLossAccepted {
		if err = r.recoverPrimary(ctx, found); !errors.Is(err, ErrDiverged) {
			return err
		}
		if options.Config.Log.OnDivergedPrimary == config.DivergedPrimaryFence {
			return fmt.Errorf(
				"%w; it stays fenced. To accept their loss and resync the replicas, "+
					"run UPDATE lagproof.fence SET phase = '%s' on it",
				err, phaseLossAccepted,
			)
		}
	}
	r.Logger.Error("logged transactions that the primary lacks are abandoned; "+
		"the resync moves their rows to each replica's quarantine",
		"last_position", r.End.Position)
	return nil
}

func (r *recovery) recoverPrimary(ctx context.Context, found evidence) error {
	state, err := r.enterPhase(ctx, phaseBehindLog, nil)
	if err != nil {
		return err
	}
	if state.Phase == phaseBehindLog {
		fork, err := r.findFork(ctx, found)
		if err != nil || fork == r.End.Position {
			return err
		}
		r.Logger.Warn("the primary lacks logged transactions; rolling it forward",
			"after_position", fork, "last_position", r.End.Position)
		_, err = r.enterPhase(ctx, phaseRollingForward, func(ctx context.Context, transaction pgx.Tx) error {
			return apply.SkipToPosition(ctx, transaction, control.StatePrimary, r.End.Generation, fork)
		})
		if err != nil {
			return err
		}
	}
	return r.applyLog(ctx)
}

// enterPhase fences the primary, and never returns to an earlier phase.
func (r *recovery) enterPhase(
	ctx context.Context, phase fence.Phase, runBefore func(context.Context, pgx.Tx) error,
) (fence.State, error) {
	return fence.Apply(ctx, r.connection, fence.Transition{LockTimeout: fenceLockTimeout, RunBefore: runBefore, GetNext: func(state fence.State) (fence.State, bool) {
		if state.Mode == fence.ModeOpen || state.Phase == phaseBehindLog {
			state.Mode, state.Phase = fence.ModeRecovering, phase
		}
		return state, state.Mode == fence.ModeRecovering
	}})
}

func (r *recovery) applyLog(ctx context.Context) error {
	row, err := control.ReadPosition(ctx, r.connection)
	if err != nil {
		return err
	}
	err = apply.Run(ctx, apply.Options{
		Database: r.Database, Config: r.Config.Apply, Start: row,
	}, func(ctx context.Context, pipeline *apply.Pipeline) error {
		if err := r.readLog(ctx, row.AppliedPosition, pipeline.Append); err != nil {
			return err
		}
		return pipeline.Drain()
	})
	if err == nil {
		_, err = r.connection.Exec(ctx, "SELECT lagproof.advance_sequences()")
	}
	return err
}

func (r *recovery) readLog(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error {
	err := r.ReadLog(ctx, after, handle)
	if errors.Is(err, segment.ErrNotStored) {
		return fmt.Errorf("%w: no reachable log store holds all of them", ErrDiverged)
	}
	return err
}

// ReopenFence opens the fence if Run closed it.
func ReopenFence(ctx context.Context, database postgres.Database) error {
	connection, err := postgres.Connect(ctx, database, component)
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	if state, err := fence.Read(ctx, connection); err != nil || state.Mode != fence.ModeRecovering {
		return err
	}
	_, err = fence.Apply(ctx, connection, fence.Transition{LockTimeout: fenceLockTimeout, GetNext: func(state fence.State) (fence.State, bool) {
		return fence.State{
			Mode: fence.ModeOpen, Epoch: state.Epoch, Attempt: state.Attempt,
		}, state.Mode == fence.ModeRecovering
	}})
	return err
}
