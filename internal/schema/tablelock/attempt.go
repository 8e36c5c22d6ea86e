package tablelock

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
)

// activeWritersSQL returns the locks on the tables in $1 that conflict with SHARE ROW EXCLUSIVE, and their transactions.
// It omits a transaction in a lock queue, which a pause drains, and autovacuum unless $2 is true.
const activeWritersSQL = `
	SELECT name, virtualtransaction
	FROM unnest($1::text[]) AS name JOIN pg_locks ON relation = to_regclass(name) LEFT JOIN pg_stat_activity USING (pid)
	WHERE granted AND mode NOT IN ('AccessShareLock', 'RowShareLock') AND wait_event_type IS DISTINCT FROM 'Lock'
	  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
	  AND ($2 OR backend_type IS DISTINCT FROM 'autovacuum worker')`

// Attempt locks tables only while no long transaction writes to them.
type Attempt struct {
	Connection *pgx.Conn
	Options    config.Schema
	// YieldsToVacuum treats autovacuum as a long transaction instead of ending it.
	YieldsToVacuum bool
}

// RunSteps returns the steps whose table it could not lock. The lock timeout doubles up to schema.max_lock_timeout for
// a table whose writers are all short or queued.
func (a Attempt) RunSteps(ctx context.Context, steps []Step) (remainingSteps []Step, err error) {
	startTime, maxTimeout := time.Now(), max(a.Options.MaxLockTimeout, a.Options.LockTimeout)
	for lockTimeout := a.Options.LockTimeout; len(steps) > 0; lockTimeout = min(2*lockTimeout, maxTimeout) {
		isLocked, err := a.findLongLockedTables(ctx, steps)
		if err != nil {
			return nil, err
		}
		var busySteps []Step
		for _, step := range steps {
			if isLocked[step.Table] {
				remainingSteps = append(remainingSteps, step)
				continue
			}
			attemptTime := time.Now()
			isBusy, err := attemptStep(ctx, a.Connection, step, lockTimeout)
			if isBusy {
				busySteps = append(busySteps, step)
			}
			if err == nil && (isBusy || lockTimeout > a.Options.LockTimeout) {
				err = host.Sleep(ctx, recoveryFactor*min(time.Since(attemptTime), lockTimeout))
			}
			if err != nil {
				return nil, err
			}
		}
		steps = busySteps
		if lockTimeout == maxTimeout || time.Since(startTime) > a.Options.LockRetryTimeout {
			break
		}
	}
	return append(remainingSteps, steps...), nil
}

// findLongLockedTables returns the tables that one transaction holds in two samples without waiting for a lock. The age
// of a transaction would not tell a long one from the head of a row lock's queue.
func (a Attempt) findLongLockedTables(ctx context.Context, steps []Step) (map[string]bool, error) {
	type writer struct{ Table, Transaction string }
	listWriters := func() ([]writer, error) {
		rows, _ := a.Connection.Query(ctx, activeWritersSQL, ListTables(steps), a.YieldsToVacuum)
		writers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[writer])
		if err != nil {
			return nil, fmt.Errorf("list the locks on the tables to fence: %w", err)
		}
		return writers, nil
	}
	earlierWriters, err := listWriters()
	if err != nil || len(earlierWriters) == 0 {
		return nil, err
	}
	if err := host.Sleep(ctx, RetryDelayFactor*a.Options.LockTimeout); err != nil {
		return nil, err
	}
	laterWriters, err := listWriters()
	isLocked := map[string]bool{}
	for _, later := range laterWriters {
		isLocked[later.Table] = isLocked[later.Table] || slices.Contains(earlierWriters, later)
	}
	return isLocked, err
}
