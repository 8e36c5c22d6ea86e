// Package tablelock runs statements that lock the application's tables, one table at a time and with short lock timeouts.
package tablelock

import (
	"fmt"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// The lock modes of a Step.
const (
	ShareUpdateExclusive = "SHARE UPDATE EXCLUSIVE"
	ShareRowExclusive    = "SHARE ROW EXCLUSIVE"
	AccessExclusive      = "ACCESS EXCLUSIVE"
)

// Step is one transaction of an installation or a removal.
type Step struct {
	Description string `json:"description"`
	// Table is the application's table that the step locks, if any, and Lock the strongest lock mode.
	Table   string `json:"table,omitempty"`
	Lock    string `json:"lock,omitempty"`
	SQL     string `json:"sql"`
	UndoSQL string `json:"undo_sql"`
	// formatSQL returns SQL with another timeout for the lock on Table.
	formatSQL func(lockTimeout time.Duration) string
	tableName change.TableName
}

// FormatScript returns the step as commented SQL.
func (s Step) FormatScript() string {
	lock := "none on the application's tables"
	if s.Table != "" {
		lock = s.Lock + " on " + s.Table + ", retried after a lock timeout"
	}
	comment := fmt.Sprintf("%s\nLock: %s\nUndo: %s", s.Description, lock, strings.TrimSpace(s.UndoSQL))
	return "-- " + strings.NewReplacer("\n", "\n-- ", "\r", "\n-- ").Replace(comment) + "\nBEGIN;\n" + s.SQL +
		"COMMIT;\n"
}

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

// NewStep returns a step that locks table in lockMode and then runs statements.
//
// PostgreSQL cancels autovacuum only for a session that has waited for deadlock_timeout. That wait
// is spent on SHARE UPDATE EXCLUSIVE, behind which no read or write queues. lockMode must be the strongest
// mode that statements need, because an upgrade could deadlock with a transaction that reads and then writes.
func NewStep(table change.TableName, lockMode, statements string, options config.Schema) Step {
	formatSQL := func(lockTimeout time.Duration) string {
		return fmt.Sprintf(vacuumLockTimeoutSQL+tableLockSQL, options.LockRetryTimeout.Milliseconds(), table.SQL(),
			max(lockTimeout.Milliseconds(), 1), lockMode, max(options.LockTimeout.Milliseconds(), 1)) + statements
	}
	return Step{Table: table.String(), Lock: lockMode, SQL: formatSQL(options.LockTimeout), formatSQL: formatSQL, tableName: table}
}

// WithVacuumCancellation returns a table's step that first runs cancelVacuumSQL.
func (s Step) WithVacuumCancellation() Step {
	block := fmt.Sprintf(cancelVacuumSQL, postgres.QuoteLiteral(s.tableName.SQL()))
	prefix, formatSQL := "DO "+postgres.QuoteLiteral(block)+";\n", s.formatSQL
	s.SQL, s.formatSQL = prefix+s.SQL, func(lockTimeout time.Duration) string { return prefix + formatSQL(lockTimeout) }
	return s
}

// GetTableName returns the table that the step locks.
func (s Step) GetTableName() change.TableName { return s.tableName }
