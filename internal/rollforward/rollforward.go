// Package rollforward handles a primary that lacks transactions which the change log holds, as after
// the restoration of an old disk or a failover to an asynchronous standby.
//
// A primary counts as such unless it proves that it holds the last logged transaction. The package
// fences it, finds the last logged transaction that the primary holds (the fork), and
// applies the rest of the log. If the primary accepted writes after the fork, or the fork is unknown,
// either history would overwrite acknowledged writes of the other, so the primary stays fenced. So does one that was
// restored to a recovery target.
//
// The fork is known from the slot (a disk snapshot), from a new timeline (point-in-time recovery or a promotion), or in the
// first run of a base backup if lagproof's role may call pg_stat_file. A backup of release fe3df62 or earlier records no
// confirmed run, so only its statistics can exclude a write; see statisticsDelay.
//
// The log holds no sequences, roles or settings, so they come from the replicas' samples and from the nodes' copies of the
// roles. A rename is repeated only if the backup has the role as it was last replicated and the names are unambiguous. A
// change in the last seconds before the backup, and again later, looks like one that the operator made after the restore.
// The primary stays fenced in both doubtful cases.
package rollforward

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/reconcile"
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
	// phaseDiverged records Request.HasDivergedFollower.
	phaseDiverged fence.Phase = "diverged"
	// The operator sets these two.
	phaseRollForwardAccepted fence.Phase = "roll_forward_accepted"
	phaseLossAccepted        fence.Phase = "loss_accepted"
)

// ErrDiverged reports a primary that cannot be rolled forward without an operator's decision.
var ErrDiverged = errors.New("the primary lacks logged transactions and cannot be rolled forward")

var errLogIncomplete = fmt.Errorf("%w: no reachable log store holds all of them", ErrDiverged)

// Handler is the recovery.Handler of a log store.
type Handler struct{ env *host.Environment }

// New registers the endpoints through which the log store of env retains the primary's roles.
func New(env *host.Environment) *Handler {
	registerAccessEndpoints(env.Server)
	return &Handler{env: env}
}

// attempt is one call of a Handler.
type attempt struct {
	recovery.Request
	env        *host.Environment
	connection *pgx.Conn
}

// ProveContinuity implements recovery.Handler.
func (h *Handler) ProveContinuity(ctx context.Context, request recovery.Request) error {
	return h.runAttempt(ctx, request, func(r *attempt) error { return r.proveContinuity(ctx, false) })
}

// Recover implements recovery.Handler.
func (h *Handler) Recover(ctx context.Context, request recovery.Request) error {
	return h.runAttempt(ctx, request, func(r *attempt) error {
		state, err := fence.Read(ctx, r.connection)
		if err != nil {
			return err
		}
		if !recovery.IsInProgress(state, r.Anchor.Point) {
			if err := r.proveContinuity(ctx, true); !errors.Is(err, capture.ErrContinuity) {
				return err
			}
		}
		if state, err = r.holdFence(ctx); err != nil {
			return err
		}
		if err := access.RecordRestored(ctx, r.connection); err != nil {
			return err
		}
		return r.recoverPrimary(ctx, state)
	})
}

func (h *Handler) runAttempt(ctx context.Context, request recovery.Request, run func(*attempt) error) error {
	connection, err := postgres.Connect(ctx, h.env.GetDatabase(), component)
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	return run(&attempt{Request: request, env: h.env, connection: connection})
}

func (r *attempt) recoverPrimary(ctx context.Context, state fence.State) error {
	if err := r.resolveAwaitingAnchor(ctx, state); err != nil {
		return err
	}
	lackedRows, err := true, ErrDiverged
	if state.Phase != phaseLossAccepted {
		lackedRows, err = r.rollForward(ctx, state)
		if errors.Is(err, ErrDiverged) && r.env.Config.Log.OnDivergedPrimary == config.DivergedPrimaryFence {
			return fmt.Errorf(
				"%w; it stays fenced. To accept their loss and resync the replicas, "+
					"run UPDATE lagproof.fence SET phase = '%s' on it",
				err, phaseLossAccepted,
			)
		}
	}
	if errors.Is(err, ErrDiverged) {
		err = r.abandonMissingChanges(ctx)
	}
	if err != nil {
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
	history := r.readSequenceHistory(ctx)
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

// abandonMissingChanges saves each logged change unless the primary provably holds it. A replica has only the last
// version of a row, and may not have applied the whole log.
func (r *attempt) abandonMissingChanges(ctx context.Context) error {
	row, err := control.ReadPosition(ctx, r.connection)
	if err != nil {
		return err
	}
	// An interrupted roll-forward has advanced the row.
	lastStoredPosition := max(r.Anchor.Position, row.AppliedPosition)
	if fork, err := r.findFork(ctx); err == nil {
		lastStoredPosition = max(lastStoredPosition, fork)
	} else if !errors.Is(err, ErrDiverged) {
		return err
	}
	r.env.Logger.Error("logged transactions that the primary lacks are abandoned; see lagproof lost-changes --abandoned",
		"after_position", lastStoredPosition, "last_position", r.End.Position)
	return r.SaveAbandoned(ctx, lastStoredPosition)
}

// requireRollForwardPermission refuses to undo a restore to a recovery target, which an operator may have chosen to
// escape a later transaction.
func (r *attempt) requireRollForwardPermission(ctx context.Context, state fence.State) error {
	var timeline int32
	err := r.connection.QueryRow(ctx, "SELECT "+postgres.TimelineSQL).Scan(&timeline)
	if err != nil || state.Phase == phaseRollForwardAccepted {
		return err
	}
	target, err := recovery.ReadRecoveryTarget(ctx, r.env.GetDatabase(), r.Anchor.Timeline, timeline)
	if err != nil || target == "" {
		return err
	}
	return fmt.Errorf("the primary was restored to a recovery target (%s), and stays fenced until you choose. "+
		"To roll it forward to the end of the log, run UPDATE lagproof.fence SET phase = '%s' on it. "+
		"To keep the restore, run UPDATE lagproof.fence SET phase = '%s' on it; then undo on the replicas any DDL that "+
		"lagproof lost-changes --abandoned lists, and run lagproof repair --from %s if status shows a mismatch",
		target, phaseRollForwardAccepted, phaseLossAccepted, r.env.Node.Site)
}

// restoreAccess repeats the changes of roles and database settings, which the log does not have.
func (r *attempt) restoreAccess(ctx context.Context, state fence.State) error {
	err := access.Restore(ctx, r.connection, r.readReceivedAccess(ctx))
	switch {
	case !errors.Is(err, access.ErrNotRestored):
		return err
	case state.Phase != phaseLossAccepted && r.env.Config.Log.OnDivergedPrimary == config.DivergedPrimaryFence:
		return fmt.Errorf("%w; it stays fenced until you repeat them on it. To accept their loss, "+
			"run UPDATE lagproof.fence SET phase = '%s' on it", err, phaseLossAccepted)
	}
	r.env.Logger.Error("the primary keeps roles or database settings of its backup", "error", err.Error())
	return nil
}

func (r *attempt) rollForward(ctx context.Context, state fence.State) (lackedRows bool, err error) {
	row, err := control.ReadPosition(ctx, r.connection)
	switch {
	case err != nil:
		return true, err
	case state.Phase == phaseDiverged:
		return true, fmt.Errorf("%w: the log has continued without them", ErrDiverged)
	case r.End.Position < state.LogEnd.Position:
		return true, errLogIncomplete
	// A repetition of the operator's statement overwrites phaseRollingForward.
	case state.Phase == phaseRollingForward, state.Phase == phaseRollForwardAccepted && row.AppliedPosition > r.Anchor.Position:
		return true, r.applyLog(ctx)
	}
	preparedWriters, err := r.waitForWriters(ctx)
	if err != nil {
		return true, err
	}
	fork, err := r.findFork(ctx)
	if err == nil {
		err = r.requireRollForwardPermission(ctx, state)
	}
	if err != nil || fork == r.End.Position {
		return err != nil, err
	}
	if err := r.rollBackLoggedWriters(ctx, preparedWriters, fork); err != nil {
		return true, err
	}
	r.env.Logger.Warn("the primary lacks logged transactions; rolling it forward",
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
	return true, reconcile.RestoreClustering(ctx, r.connection, r.readReceivedClustering(ctx), fork, r.End.Position)
}

// holdFence refuses new writes. Unlike another change of mode, it does not wait for the transactions that have
// written, because a prepared one may never end.
func (r *attempt) holdFence(ctx context.Context) (fence.State, error) {
	var isNewRecovery bool
	return fence.Apply(ctx, r.connection, fence.Transition{
		LockTimeout: fenceLockTimeout,
		GetNext: func(state fence.State) (fence.State, bool) {
			if state.Mode != fence.ModeOpen && state.Mode != fence.ModeRecovering {
				return state, false
			}
			if isNewRecovery = !recovery.IsInProgress(state, r.Anchor.Point); isNewRecovery {
				state.Mode, state.Phase, state.LogEnd = fence.ModeRecovering, phaseBehindLog, fence.LogEnd{}
			}
			if r.HasDivergedFollower && (state.Phase == phaseBehindLog || state.Phase == phaseRollForwardAccepted) {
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

func (r *attempt) applyLog(ctx context.Context) error {
	row, err := control.ReadPosition(ctx, r.connection)
	if err != nil {
		return err
	}
	err = apply.Run(ctx, apply.Options{
		Database: r.env.GetDatabase(), Config: r.env.Config.Apply, Start: row, DropReleasedIndex: reconcile.DropAndRecordIndex,
	}, func(ctx context.Context, pipeline *apply.Pipeline) error {
		if err := r.readLog(ctx, row.AppliedPosition, pipeline.Append); err != nil {
			return err
		}
		return pipeline.Drain()
	})
	if err != nil {
		return err
	}
	return reconcile.ForgetDroppedIndexes(ctx, r.connection)
}

func (r *attempt) readLog(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error {
	err := r.ReadLog(ctx, after, handle)
	if errors.Is(err, segment.ErrNotStored) {
		return errLogIncomplete
	}
	return err
}
