package schema

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// retryDelayFactor is the least delay after a failed attempt on a busy table, in units of schema.lock_timeout.
	retryDelayFactor = 9
	// recoveryFactor is the least delay after an attempt, in units of the stall that it caused.
	recoveryFactor = 3

	shareUpdateExclusive = "SHARE UPDATE EXCLUSIVE"
	shareRowExclusive    = "SHARE ROW EXCLUSIVE"
	accessExclusive      = "ACCESS EXCLUSIVE"
)

// vacuumLockTimeoutSQL outlasts deadlock_timeout, unless that exceeds the number of milliseconds that it takes.
const vacuumLockTimeoutSQL = `SELECT set_config('lock_timeout',
    (least(1000 * extract(epoch FROM current_setting('deadlock_timeout')::interval), %d)::bigint + 2000)::text, true);
`

// tableLockSQL follows vacuumLockTimeoutSQL. It takes the table, the timeout and mode of its lock, and the timeout of
// any later lock.
const tableLockSQL = `LOCK TABLE ONLY %[2]s IN SHARE UPDATE EXCLUSIVE MODE;
SET LOCAL lock_timeout = '%[3]dms';
LOCK TABLE ONLY %[2]s IN %[4]s MODE;
SET LOCAL lock_timeout = '%[5]dms';
`

// cancelVacuumSQL takes a table's name as a literal. An autovacuum that prevents wraparound yields to no lock request, and
// can run for hours. The next one skips the pages that it has frozen. It is spared if less than half of the IDs remain.
const cancelVacuumSQL = `BEGIN
    PERFORM pg_cancel_backend(pid) FROM pg_class JOIN pg_locks ON relation = oid JOIN pg_stat_activity USING (pid)
    WHERE oid = to_regclass(%s) AND datname = current_database() AND granted AND backend_type = 'autovacuum worker'
      AND query ~ 'wraparound.$' AND greatest(age(relfrozenxid), mxid_age(relminmxid)) < 2 ^ 30;
EXCEPTION WHEN insufficient_privilege THEN
END`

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

// newTableStep returns a step that locks table in lockMode and then runs statements.
//
// PostgreSQL cancels autovacuum only for a session that has waited for deadlock_timeout. That wait
// is spent on SHARE UPDATE EXCLUSIVE, behind which no read or write queues. lockMode must be the strongest
// mode that statements need, because an upgrade could deadlock with a transaction that reads and then writes.
func newTableStep(table change.TableName, lockMode, statements string, options config.Schema) Step {
	formatSQL := func(lockTimeout time.Duration) string {
		return fmt.Sprintf(vacuumLockTimeoutSQL+tableLockSQL, options.LockRetryTimeout.Milliseconds(), table.SQL(),
			max(lockTimeout.Milliseconds(), 1), lockMode, max(options.LockTimeout.Milliseconds(), 1)) + statements
	}
	return Step{Table: table.String(), Lock: lockMode, SQL: formatSQL(options.LockTimeout), formatSQL: formatSQL, tableName: table}
}

// withVacuumCancellation returns a table's step that first runs cancelVacuumSQL.
func (s Step) withVacuumCancellation() Step {
	block := fmt.Sprintf(cancelVacuumSQL, postgres.QuoteLiteral(s.tableName.SQL()))
	prefix, formatSQL := "DO "+postgres.QuoteLiteral(block)+";\n", s.formatSQL
	s.SQL, s.formatSQL = prefix+s.SQL, func(lockTimeout time.Duration) string { return prefix + formatSQL(lockTimeout) }
	return s
}

// runTableSteps runs each step in its own transaction, and returns to those whose table was busy.
func runTableSteps(ctx context.Context, connection *pgx.Conn, steps []Step, options config.Schema) error {
	var busySteps []Step
	for _, step := range steps {
		isBusy, err := attemptTableStep(ctx, connection, step, options.LockTimeout)
		if err != nil {
			return err
		} else if isBusy {
			busySteps = append(busySteps, step)
		}
	}
	return retryTableSteps(ctx, connection, busySteps, options)
}

// retryTableSteps doubles the lock timeout after each failure, because the writers that queue for a hot row all
// hold the table's lock and commit one at a time. It keeps the shortest timeout for a table that a long
// transaction holds, since a longer stall of the application would gain nothing.
func retryTableSteps(ctx context.Context, connection *pgx.Conn, steps []Step, options config.Schema) error {
	grownTimeout, maxTimeout := options.LockTimeout, max(options.MaxLockTimeout, options.LockTimeout)
	progressTime, delay := time.Now(), retryDelayFactor*options.LockTimeout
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
			step.Lock == accessExclusive)
		if err := row.Scan(&hasLongTransaction); err != nil {
			return fmt.Errorf("list the locks on %s: %w", step.Table, err)
		}
		if !hasLongTransaction {
			lockTimeout = min(2*grownTimeout, maxTimeout)
		}
		startTime := time.Now()
		isBusy, err := attemptTableStep(ctx, connection, step, lockTimeout)
		if err != nil {
			return err
		}
		steps, delay = steps[1:], recoveryFactor*min(time.Since(startTime), lockTimeout)
		if isBusy {
			steps, grownTimeout = append(steps, step), max(grownTimeout, lockTimeout)
			delay = max(delay, retryDelayFactor*options.LockTimeout)
		} else {
			progressTime = time.Now()
		}
	}
	return nil
}

func attemptTableStep(
	ctx context.Context, connection *pgx.Conn, step Step, lockTimeout time.Duration,
) (isBusy bool, err error) {
	err = execAtomically(ctx, connection, step.formatSQL(lockTimeout))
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

func listStepTables(steps []Step) []string {
	names := make([]string, len(steps))
	for index, step := range steps {
		names[index] = step.Table
	}
	return names
}

func describeLockHolders(ctx context.Context, connection *pgx.Conn, steps []Step) (holders string, err error) {
	names := listStepTables(steps)
	if err := connection.QueryRow(ctx, lockHoldersSQL, names).Scan(&holders); err != nil {
		return "", fmt.Errorf("list the locks on %s: %w", strings.Join(names, ", "), err)
	}
	return holders, nil
}

func describeBusyTables(ctx context.Context, connection *pgx.Conn, steps []Step, options config.Schema) error {
	holders, err := describeLockHolders(ctx, connection, steps)
	if err != nil {
		return err
	}
	return rpc.Errorf(rpc.CodeRefused, "could not lock %s within schema.max_lock_timeout (%s) in any "+
		"attempt during %s "+
		"(writers: %s): end the long transactions that pg_locks shows on these tables, or raise "+
		"schema.max_lock_timeout, and run the command again",
		strings.Join(listStepTables(steps), ", "), options.MaxLockTimeout, options.LockRetryTimeout, holders)
}
