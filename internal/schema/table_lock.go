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

// retryDelayFactor is the delay between two attempts on a busy table, in units of schema.lock_timeout.
const retryDelayFactor = 9

// vacuumLockTimeoutSQL outlasts deadlock_timeout, unless that exceeds the number of milliseconds that it takes.
const vacuumLockTimeoutSQL = `SELECT set_config('lock_timeout', (least(setting::bigint, %d) + 2000)::text, true)
FROM pg_settings WHERE name = 'deadlock_timeout';
`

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

// newTableStep returns a step that runs statements, which lock table, under a short lock timeout.
//
// PostgreSQL cancels autovacuum only for a session that has waited for deadlock_timeout. That wait
// is spent on SHARE UPDATE EXCLUSIVE, behind which no read or write queues.
func newTableStep(table change.TableName, statements string, options config.Schema) Step {
	return Step{
		Table: table.String(),
		SQL: fmt.Sprintf(vacuumLockTimeoutSQL+"LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE;\nSET LOCAL lock_timeout = '%dms';\n%s",
			options.LockRetryTimeout.Milliseconds(), table.SQL(), max(options.LockTimeout.Milliseconds(), 1), statements),
	}
}

// runTableSteps runs each step in its own transaction, and returns to those whose table was busy.
func runTableSteps(ctx context.Context, connection *pgx.Conn, steps []Step, options config.Schema) error {
	steps, err := attemptTableSteps(ctx, connection, steps)
	deadline := time.Now().Add(options.LockRetryTimeout)
	for err == nil && len(steps) > 0 {
		if time.Now().After(deadline) {
			return describeBusyTables(ctx, connection, steps, options)
		}
		if err = host.Sleep(ctx, retryDelayFactor*options.LockTimeout); err == nil {
			steps, err = attemptTableSteps(ctx, connection, steps)
		}
	}
	return err
}

func attemptTableSteps(ctx context.Context, connection *pgx.Conn, steps []Step) (busySteps []Step, err error) {
	for _, step := range steps {
		err := execAtomically(ctx, connection, step.SQL)
		switch sqlState := postgres.GetSQLState(err); {
		case sqlState == pgerrcode.LockNotAvailable, sqlState == pgerrcode.DeadlockDetected:
			busySteps = append(busySteps, step)
		case sqlState == pgerrcode.UndefinedTable:
			// The application dropped or renamed the table.
		case err != nil:
			return nil, fmt.Errorf("alter table %s: %w", step.Table, err)
		}
	}
	return busySteps, nil
}

func describeBusyTables(ctx context.Context, connection *pgx.Conn, steps []Step, options config.Schema) error {
	names := make([]string, len(steps))
	for index, step := range steps {
		names[index] = step.Table
	}
	var holders string
	if err := connection.QueryRow(ctx, lockHoldersSQL, names).Scan(&holders); err != nil {
		return fmt.Errorf("list the locks on %s: %w", strings.Join(names, ", "), err)
	}
	return rpc.Errorf(rpc.CodeRefused, "could not lock %s within schema.lock_timeout (%s) in any attempt during %s (writers: %s): "+
		"end the long transactions that pg_locks shows on these tables, or raise schema.lock_timeout, and run the command again",
		strings.Join(names, ", "), options.LockTimeout, options.LockRetryTimeout, holders)
}
