package tablelock

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

const (
	// RetryDelayFactor is the least delay after a failed attempt on a busy table, in units of schema.lock_timeout.
	RetryDelayFactor = 9
	// recoveryFactor is the least delay after an attempt, in units of the stall that it caused.
	recoveryFactor = 3
)

// lockHoldersSQL describes the sessions that hold a lock on the tables in $1 which conflicts with SHARE ROW EXCLUSIVE.
const lockHoldersSQL = `
	SELECT coalesce(string_agg(DISTINCT CASE
		WHEN pid IS NULL THEN 'a prepared transaction'
		WHEN query ~ '^autovacuum: .*wraparound' THEN format('autovacuum worker %s, which prevents wraparound and must finish', pid)
		WHEN query ~ '^autovacuum: ' THEN format('autovacuum worker %s, which yields only after deadlock_timeout', pid)
		ELSE 'backend ' || pid END, ', '), 'none now')
	FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
	WHERE granted AND mode <> 'AccessShareLock' AND relation IN (SELECT to_regclass(name) FROM unnest($1::text[]) AS name)
	  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

// hasLongTransactionSQL reports whether a transaction that is prepared, or older than $2 seconds, holds a lock on
// table $1. Readers count only if $3 is true. A transaction in a lock queue does not, because a pause drains the queue.
const hasLongTransactionSQL = `
	SELECT EXISTS (
		SELECT FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
		WHERE granted AND relation = to_regclass($1) AND ($3 OR mode NOT IN ('AccessShareLock', 'RowShareLock'))
		  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		  AND (pid IS NULL OR backend_type <> 'autovacuum worker' AND wait_event_type IS DISTINCT FROM 'Lock'
		       AND xact_start < now() - make_interval(secs => $2)))`

// RunSteps runs each step in its own transaction, and returns to those whose table was busy.
func RunSteps(ctx context.Context, connection *pgx.Conn, steps []Step, options config.Schema) error {
	var busySteps []Step
	for _, step := range steps {
		isBusy, err := attemptStep(ctx, connection, step, options.LockTimeout)
		if err != nil {
			return err
		} else if isBusy {
			busySteps = append(busySteps, step)
		}
	}
	return retrySteps(ctx, connection, busySteps, options)
}

// retrySteps doubles the lock timeout after each failure, because the writers that queue for a hot row all
// hold the table's lock and commit one at a time. It keeps the shortest timeout for a table that a long
// transaction holds, since a longer stall of the application would gain nothing.
func retrySteps(ctx context.Context, connection *pgx.Conn, steps []Step, options config.Schema) error {
	grownTimeout, maxTimeout := options.LockTimeout, max(options.MaxLockTimeout, options.LockTimeout)
	progressTime, delay := time.Now(), RetryDelayFactor*options.LockTimeout
	for len(steps) > 0 {
		if time.Since(progressTime) > options.LockRetryTimeout {
			return describeBusyTables(ctx, connection, steps, options)
		}
		if err := host.Sleep(ctx, delay); err != nil {
			return err
		}
		step, lockTimeout := steps[0], options.LockTimeout
		var hasLongTransaction bool
		row := connection.QueryRow(ctx, hasLongTransactionSQL, step.Table, maxTimeout.Seconds(),
			step.Lock == AccessExclusive)
		if err := row.Scan(&hasLongTransaction); err != nil {
			return fmt.Errorf("list the locks on %s: %w", step.Table, err)
		}
		if !hasLongTransaction {
			lockTimeout = min(2*grownTimeout, maxTimeout)
		}
		startTime := time.Now()
		isBusy, err := attemptStep(ctx, connection, step, lockTimeout)
		if err != nil {
			return err
		}
		steps, delay = steps[1:], recoveryFactor*min(time.Since(startTime), lockTimeout)
		if isBusy {
			steps, grownTimeout = append(steps, step), max(grownTimeout, lockTimeout)
			delay = max(delay, RetryDelayFactor*options.LockTimeout)
		} else {
			progressTime = time.Now()
		}
	}
	return nil
}

func attemptStep(
	ctx context.Context, connection *pgx.Conn, step Step, lockTimeout time.Duration,
) (isBusy bool, err error) {
	err = agent.ExecAtomically(ctx, connection, step.formatSQL(lockTimeout))
	switch sqlState := postgres.GetSQLState(err); {
	case sqlState == pgerrcode.LockNotAvailable, sqlState == pgerrcode.DeadlockDetected:
		return true, nil
	case sqlState == pgerrcode.UndefinedTable:
		// The application dropped or renamed the table.
	case err != nil:
		return false, fmt.Errorf("alter table %s: %w", step.Table, err)
	}
	return false, nil
}

// ListTables returns the table of each step.
func ListTables(steps []Step) []string {
	names := make([]string, len(steps))
	for index, step := range steps {
		names[index] = step.Table
	}
	return names
}

// DescribeLockHolders names the sessions that hold a conflicting lock on a table of steps.
func DescribeLockHolders(ctx context.Context, connection *pgx.Conn, steps []Step) (holders string, err error) {
	names := ListTables(steps)
	if err := connection.QueryRow(ctx, lockHoldersSQL, names).Scan(&holders); err != nil {
		return "", fmt.Errorf("list the locks on %s: %w", strings.Join(names, ", "), err)
	}
	return holders, nil
}

func describeBusyTables(ctx context.Context, connection *pgx.Conn, steps []Step, options config.Schema) error {
	holders, err := DescribeLockHolders(ctx, connection, steps)
	if err != nil {
		return err
	}
	return rpc.Errorf(rpc.CodeRefused, "could not lock %s within schema.max_lock_timeout (%s) in any "+
		"attempt during %s "+
		"(writers: %s): end the long transactions that pg_locks shows on these tables, or raise "+
		"schema.max_lock_timeout, and run the command again",
		strings.Join(ListTables(steps), ", "), options.MaxLockTimeout, options.LockRetryTimeout, holders)
}
