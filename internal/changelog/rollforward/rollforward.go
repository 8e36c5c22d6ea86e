// Package rollforward handles a primary that lacks transactions which the change log holds, as after
// the restoration of an old disk or a failover to an asynchronous standby.
//
// A primary counts as such unless it proves that it holds the last logged transaction. The package
// fences it, finds the last logged transaction that the primary holds (the fork), and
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
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	component        = "roll forward"
	fenceLockTimeout = 2 * time.Second

	// minSequenceMargin is the least number of values that each sequence skips if the primary lacked rows.
	minSequenceMargin = 1_000_000

	// These are the phases of fence.ModeRecovering. The fence's LogEnd is the furthest point that the primary must
	// reach, so that a store which knows less does not reopen it. In phaseRollingForward,
	// lagproof.position holds the progress, so that any log store can resume.
	phaseBehindLog      fence.Phase = "behind_log"
	phaseRollingForward fence.Phase = "rolling_forward"
	// phaseDiverged records Options.HasDivergedFollower.
	phaseDiverged fence.Phase = "diverged"
	// phaseLossAccepted is set by the operator.
	phaseLossAccepted fence.Phase = "loss_accepted"
)

// ErrDiverged reports a primary that cannot be rolled forward without an operator's decision.
var ErrDiverged = errors.New("the primary lacks logged transactions and cannot be rolled forward")

var errLogIncomplete = fmt.Errorf("%w: no reachable log store holds all of them", ErrDiverged)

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
	// ReportWait shows why the recovery has not yet finished.
	ReportWait func(reason error)
	// EpochStartPosition precedes the epoch_start marker of the primary's epoch.
	EpochStartPosition change.Position
	// End is the last known point of the log.
	End segment.Point
	// HasDivergedFollower is set if a replica or store holds transactions that the current log contradicts.
	HasDivergedFollower bool
	// ReadLog passes the fragments between position after and End to handle. It returns
	// segment.ErrNotStored if no store holds one of them.
	ReadLog func(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error
	// ReadSequenceHistory returns the latest samples of the primary's sequences that a replica has.
	ReadSequenceHistory func(ctx context.Context) fence.SequenceHistory
	// ReadReceivedAccess returns the latest roles and database properties that a replica has received from the primary.
	ReadReceivedAccess func(ctx context.Context) schema.ReceivedAccess
	// ReadReceivedClustering returns the clustered indexes of the replicas.
	ReadReceivedClustering func(ctx context.Context) []schema.ReceivedClustering
}

type recovery struct {
	Options
	connection *pgx.Conn
}

// IsInProgress reports whether the fence is held, and the anchor is not the start of the generation that follows Run.
func IsInProgress(state fence.State, anchor segment.Point) bool {
	isRecovered := anchor.Generation > max(state.LogEnd.Generation, 1) && anchor.Cursor.XID == 0
	return state.Mode == fence.ModeRecovering && !isRecovered
}

// ProveContinuity returns capture.ErrContinuity unless the primary provably holds the log through End.
func ProveContinuity(ctx context.Context, options Options) error {
	return runRecovery(ctx, options, func(r *recovery) error { return r.proveContinuity(ctx, false) })
}

// Run returns nil once the primary holds every logged transaction, or the operator has accepted their
// loss. The primary may then still be fenced: the caller starts a generation after the fence's LogEnd,
// and calls ReopenFence.
func Run(ctx context.Context, options Options) error {
	return runRecovery(ctx, options, func(r *recovery) error {
		state, err := fence.Read(ctx, r.connection)
		if err != nil {
			return err
		}
		if !IsInProgress(state, r.Anchor.Point) {
			if err := r.proveContinuity(ctx, true); !errors.Is(err, capture.ErrContinuity) {
				return err
			}
		}
		if state, err = r.holdFence(ctx); err != nil {
			return err
		}
		if err := schema.RecordRestoredAccess(ctx, r.connection); err != nil {
			return err
		}
		return r.recoverPrimary(ctx, state)
	})
}

func runRecovery(ctx context.Context, options Options, run func(*recovery) error) error {
	connection, err := postgres.Connect(ctx, options.Database, component)
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	return run(&recovery{Options: options, connection: connection})
}

func (r *recovery) recoverPrimary(ctx context.Context, state fence.State) error {
	if err := r.resolveAwaitingAnchor(ctx, state); err != nil {
		return err
	}
	lackedRows, err := true, ErrDiverged
	if state.Phase != phaseLossAccepted {
		lackedRows, err = r.rollForward(ctx, state)
		if errors.Is(err, ErrDiverged) && r.Config.Log.OnDivergedPrimary == config.DivergedPrimaryFence {
			return fmt.Errorf(
				"%w; it stays fenced. To accept their loss and resync the replicas, "+
					"run UPDATE lagproof.fence SET phase = '%s' on it",
				err, phaseLossAccepted,
			)
		}
	}
	if errors.Is(err, ErrDiverged) {
		r.Logger.Error("logged transactions that the primary lacks are abandoned; "+
			"the resync moves their rows to each replica's quarantine",
			"last_position", state.LogEnd.Position)
	} else if err != nil {
		return err
	}
	if err := r.restoreAccess(ctx, state); err != nil {
		return err
	}
	var margin int64
	if lackedRows {
		// Each missing change can have taken a value. Positions of different generations count no changes.
		margin = minSequenceMargin
		if r.End.Generation == r.Anchor.Generation && r.End.Position > r.Anchor.Position {
			margin += int64(r.End.Position - r.Anchor.Position)
		}
	}
	history := r.ReadSequenceHistory(ctx)
	err = pgx.BeginFunc(ctx, r.connection, func(transaction pgx.Tx) error {
		// setval would leave the values that sessions have cached. The fence resumes these sequences when it opens.
		if _, err := transaction.Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = %d;
			SELECT lagproof.stop_sequences(ARRAY(SELECT seqrelid FROM pg_sequence WHERE seqcache > 1), false) WHERE %t`,
			fenceLockTimeout.Milliseconds(), lackedRows),
		); err != nil {
			return fmt.Errorf("discard the cached values of the sequences: %w", err)
		}
		_, err := fence.AdvanceSequences(ctx, transaction, history, margin)
		return err
	})
	if !lackedRows {
		return err
	}
	// A transaction can have taken a value that the sequences have now skipped, or have blocked that change until the next attempt.
	return errors.Join(err, r.endStaleTransactions(ctx))
}

// restoreAccess repeats the changes of roles and database settings, which the log does not have.
func (r *recovery) restoreAccess(ctx context.Context, state fence.State) error {
	err := schema.RestoreAccess(ctx, r.connection, r.ReadReceivedAccess(ctx))
	switch {
	case !errors.Is(err, schema.ErrAccessNotRestored):
		return err
	case state.Phase != phaseLossAccepted && r.Config.Log.OnDivergedPrimary == config.DivergedPrimaryFence:
		return fmt.Errorf("%w; it stays fenced until you repeat them on it. To accept their loss, "+
			"run UPDATE lagproof.fence SET phase = '%s' on it", err, phaseLossAccepted)
	}
	r.Logger.Error("the primary keeps roles or database settings of its backup", "error", err.Error())
	return nil
}

func (r *recovery) rollForward(ctx context.Context, state fence.State) (lackedRows bool, err error) {
	switch {
	case state.Phase == phaseDiverged:
		return true, fmt.Errorf("%w: the log has continued without them", ErrDiverged)
	case r.End.Position < state.LogEnd.Position:
		return true, errLogIncomplete
	case state.Phase == phaseRollingForward:
		return true, r.applyLog(ctx)
	}
	preparedWriters, err := r.waitForWriters(ctx)
	if err != nil {
		return true, err
	}
	fork, err := r.findFork(ctx)
	if err != nil || fork == r.End.Position {
		return err != nil, err
	}
	if err := r.rollBackLoggedWriters(ctx, preparedWriters, fork); err != nil {
		return true, err
	}
	r.Logger.Warn("the primary lacks logged transactions; rolling it forward",
		"after_position", fork, "last_position", r.End.Position)
	_, err = fence.Apply(ctx, r.connection, fence.Transition{
		LockTimeout: fenceLockTimeout,
		GetNext: func(current fence.State) (fence.State, bool) {
			isUnchanged := current == state
			current.Phase = phaseRollingForward
			return current, isUnchanged
		},
		RunBefore: func(ctx context.Context, transaction pgx.Tx) error {
			return apply.SkipToPosition(ctx, transaction, control.StatePrimary, r.End.Generation, fork)
		},
	})
	if err == nil {
		err = r.applyLog(ctx)
	}
	if err != nil {
		return true, err
	}
	return true, schema.RestoreClustering(ctx, r.connection, r.ReadReceivedClustering(ctx), fork, r.End.Position)
}

// holdFence refuses new writes. Unlike another change of mode, it does not wait for the transactions that have
// written, because a prepared one may never end.
func (r *recovery) holdFence(ctx context.Context) (fence.State, error) {
	var isNewRecovery bool
	return fence.Apply(ctx, r.connection, fence.Transition{
		LockTimeout: fenceLockTimeout,
		GetNext: func(state fence.State) (fence.State, bool) {
			if state.Mode != fence.ModeOpen && state.Mode != fence.ModeRecovering {
				return state, false
			}
			if isNewRecovery = !IsInProgress(state, r.Anchor.Point); isNewRecovery {
				state.Mode, state.Phase, state.LogEnd = fence.ModeRecovering, phaseBehindLog, fence.LogEnd{}
			}
			if r.HasDivergedFollower && state.Phase == phaseBehindLog {
				state.Phase = phaseDiverged
			}
			state.LogEnd.Position = max(state.LogEnd.Position, r.End.Position)
			state.LogEnd.Generation = max(state.LogEnd.Generation, r.End.Generation, r.Anchor.Generation, 1)
			return state, true
		},
		RunBefore: func(ctx context.Context, transaction pgx.Tx) (err error) {
			if isNewRecovery {
				_, err = transaction.Exec(ctx, `
					UPDATE lagproof.fence SET mode = 'held';
					SELECT setval('lagproof.accepted_epoch', 0), setval(to_regclass('lagproof.held_timeline'), `+postgres.TimelineSQL+`),
						setval(to_regclass('lagproof.restore_id'), (date_part('epoch', clock_timestamp()) * 1e6)::int8)`)
			}
			return err
		},
	})
}

func (r *recovery) applyLog(ctx context.Context) error {
	row, err := control.ReadPosition(ctx, r.connection)
	if err != nil {
		return err
	}
	err = apply.Run(ctx, apply.Options{
		Database: r.Database, Config: r.Config.Apply, Start: row, DropReleasedIndex: schema.DropAndRecordIndex,
	}, func(ctx context.Context, pipeline *apply.Pipeline) error {
		if err := r.readLog(ctx, row.AppliedPosition, pipeline.Append); err != nil {
			return err
		}
		return pipeline.Drain()
	})
	if err != nil {
		return err
	}
	return schema.ForgetDroppedIndexes(ctx, r.connection)
}

func (r *recovery) readLog(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error {
	err := r.ReadLog(ctx, after, handle)
	if errors.Is(err, segment.ErrNotStored) {
		return errLogIncomplete
	}
	return err
}

// ReopenFence opens the fence if Run closed it, and anchor starts the generation that follows.
func ReopenFence(ctx context.Context, database postgres.Database, anchor segment.Point) error {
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
		}, state.Mode == fence.ModeRecovering && !IsInProgress(state, anchor)
	}})
	return err
}
