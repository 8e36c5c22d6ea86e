package fence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	selectStateSQL = "SELECT mode, epoch, attempt, phase, final_position, generation FROM lagproof.fence"
	// WarmSessionSQL shortens the first transaction of a client's session on a cutover's target. It
	// plans the session's prepared statements and executes none.
	WarmSessionSQL = "SELECT lagproof.warm_session()"
)

// ErrNotInstalled reports a database without a fence.
var ErrNotInstalled = errors.New("table lagproof.fence does not exist")

// ErrTransitionRefused reports a transition that the current State does not allow.
var ErrTransitionRefused = errors.New("the fence refused the transition")

// Database is satisfied by *pgx.Conn and *pgxpool.Pool.
type Database interface {
	postgres.Querier
	BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error)
}

// Transition is one atomic change of the fence, with the marker and position update that its mode requires.
type Transition struct {
	// GetNext is a transition method of State.
	GetNext func(State) (State, bool)
	// LockTimeout bounds the wait for transactions that have written.
	LockTimeout time.Duration
	// RunBefore, if set, runs first in the same transaction, unless the request is a repeated one.
	RunBefore func(ctx context.Context, transaction pgx.Tx) error
}

// Read returns the state of the fence, or ErrNotInstalled.
func Read(ctx context.Context, querier postgres.Querier) (State, error) {
	return queryState(ctx, querier, selectStateSQL)
}

// Apply commits transition synchronously and returns the resulting state. A repeated request also
// commits a write, because the first one may be visible without having reached the standby.
func Apply(ctx context.Context, database Database, transition Transition) (next State, err error) {
	// The idle timeout releases the locks if this process is suspended inside the transaction.
	begin := fmt.Sprintf("BEGIN; SET LOCAL synchronous_commit = on; SET LOCAL idle_in_transaction_session_timeout = "+
		"'5s'; SET LOCAL lock_timeout = %d",
		max(transition.LockTimeout.Milliseconds(), 1))
	setFence := func(transaction pgx.Tx) error {
		current, err := queryState(ctx, transaction, selectStateSQL+" FOR UPDATE")
		if err != nil {
			return err
		}
		var isAccepted bool
		if next, isAccepted = transition.GetNext(current); !isAccepted {
			return fmt.Errorf("%w (%s)", ErrTransitionRefused, current)
		}
		if transition.RunBefore != nil && next != current {
			if err := transition.RunBefore(ctx, transaction); err != nil {
				return err
			}
		}
		if _, err := transaction.Exec(ctx, "SELECT lagproof.set_fence("+formatRow(next)+")"); err != nil {
			return fmt.Errorf("set the fence to %s: %w", next, err)
		}
		return nil
	}
	err = runWithoutShortcut(ctx, database, func() error {
		return pgx.BeginTxFunc(ctx, database, pgx.TxOptions{BeginQuery: begin}, setFence)
	})
	if err == nil && next.Mode == ModeOpen {
		err = PublishEpoch(ctx, database)
	}
	return next, err
}

// OpenTarget is the fast form of Apply for a replica that opens. It takes one round trip, and clients can
// write before the change has reached the disk, because their commits wait for the same WAL. It does
// nothing unless the fence is in state ready.
func OpenTarget(ctx context.Context, querier postgres.Querier, ready, opened State, lockTimeout time.Duration) error {
	_, err := querier.Exec(ctx, fmt.Sprintf(`
		BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = %d;
		SELECT lagproof.set_fence(%s) FROM (SELECT FROM lagproof.fence WHERE fence = %s FOR UPDATE) AS locked;
		COMMIT;
		SELECT lagproof.publish_epoch()`, lockTimeout.Milliseconds(), formatRow(opened), formatRow(ready)))
	if err != nil {
		return fmt.Errorf("set the fence to %s: %w", opened, err)
	}
	return nil
}

func formatRow(state State) string {
	return fmt.Sprintf("ROW(true, %s, %d, %d, %s, %d, %d)::lagproof.fence", postgres.QuoteLiteral(string(state.Mode)),
		state.Epoch, state.Attempt, postgres.QuoteLiteral(string(state.Phase)), state.LogEnd.Position,
		state.LogEnd.Generation)
}

// PublishEpoch completes an opening that was interrupted. Otherwise it writes nothing.
func PublishEpoch(ctx context.Context, querier postgres.Querier) error {
	if _, err := querier.Exec(ctx, "SELECT lagproof.publish_epoch()"); err != nil {
		return fmt.Errorf("make the open fence accept its epoch: %w", err)
	}
	return nil
}

// WarmUp makes a session compile the functions and load the catalog entries that a change of mode
// needs, including those of event triggers. It changes nothing and blocks no writer.
func WarmUp(ctx context.Context, session postgres.Querier) error {
	_, err := session.Exec(ctx, `
		BEGIN;
		SELECT lagproof.set_fence(ROW(true, mode, epoch, attempt, '', 0, 0)), lagproof.emit_marker('warm-up', 'barrier', ''),
			lagproof.define_fence_mode(mode)
		FROM (SELECT * FROM lagproof.fence FOR UPDATE) AS locked;
		SELECT lagproof.publish_epoch(), lagproof.convert_to_microseconds(now()), fence = fence FROM lagproof.fence;
		SELECT lagproof.start_widened_sequences(), lagproof.resume_sequences()
		WHERE NOT EXISTS (TABLE lagproof.stopped_sequence);
		SELECT lagproof.disable_shortcut();
		SELECT lagproof.require_no_shortcut(), (SELECT count(*) FROM lagproof.list_shortcut_writers());
		UPDATE lagproof.position SET epoch = epoch WHERE false;
		ALTER SEQUENCE IF EXISTS lagproof.nonexistent RESTART;
		ROLLBACK;
		SELECT count(pg_sequence_last_value(seqrelid)), count(to_regclass(seqrelid::regclass::text)), count(pg_sequence_parameters(seqrelid))
		FROM lagproof.list_sequences_to_stop(true)`)
	if err != nil {
		return fmt.Errorf("warm up the fence functions: %w", err)
	}
	return nil
}

// GetFinalMarkerToken returns the token of the marker that closing the fence for attempt emits.
func GetFinalMarkerToken(attempt uint64) string {
	return fmt.Sprintf("cutover-%d-final", attempt)
}

func queryState(ctx context.Context, querier postgres.Querier, sql string) (state State, err error) {
	err = querier.QueryRow(ctx, sql).Scan(&state.Mode, &state.Epoch, &state.Attempt, &state.Phase,
		&state.LogEnd.Position, &state.LogEnd.Generation)
	if code := postgres.GetSQLState(err); code == pgerrcode.UndefinedTable || code == pgerrcode.InvalidSchemaName {
		return state, ErrNotInstalled
	}
	if err != nil {
		return state, fmt.Errorf("read lagproof.fence: %w", err)
	}
	return state, nil
}
