package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// CREATE TRIGGER waits for every writer of its table and queues all later ones, so beside overlapping long transactions
// it stalls the application or never succeeds. Such a table is only published at first, which delays no write, and
// listed in lagproof.pending_fence. See journal/decisions/pending-fences.md.

// InstallFencesEndpoint creates the pending fences, and fails if one remains. The request is the longest that writes may
// queue for one table.
const InstallFencesEndpoint rpc.Endpoint[time.Duration, rpc.Empty] = "/schema/install-fences"

const (
	// fenceIdleFactor limits the share of time that the background attempts take.
	fenceIdleFactor = 4

	// activeWritersSQL returns the locks on the tables in $1 that conflict with SHARE ROW EXCLUSIVE, and their transactions.
	// It omits a transaction in a lock queue, which a pause drains, and autovacuum unless $2 is true.
	activeWritersSQL = `
		SELECT name, virtualtransaction
		FROM unnest($1::text[]) AS name JOIN pg_locks ON relation = to_regclass(name) LEFT JOIN pg_stat_activity USING (pid)
		WHERE granted AND mode NOT IN ('AccessShareLock', 'RowShareLock') AND wait_event_type IS DISTINCT FROM 'Lock'
		  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		  AND ($2 OR backend_type IS DISTINCT FROM 'autovacuum worker')`
)

// fenceAttempt locks tables only while no long transaction writes to them.
type fenceAttempt struct {
	connection *pgx.Conn
	options    config.Schema
	// yieldsToVacuum treats autovacuum as a long transaction instead of ending it.
	yieldsToVacuum bool
}

// runSteps returns the steps whose table it could not lock. The lock timeout doubles up to schema.max_lock_timeout for
// a table whose writers are all short or queued.
func (a fenceAttempt) runSteps(ctx context.Context, steps []Step) (remainingSteps []Step, err error) {
	startTime, maxTimeout := time.Now(), max(a.options.MaxLockTimeout, a.options.LockTimeout)
	for lockTimeout := a.options.LockTimeout; len(steps) > 0; lockTimeout = min(2*lockTimeout, maxTimeout) {
		isHeld, err := a.findLongHeldTables(ctx, steps)
		if err != nil {
			return nil, err
		}
		var busySteps []Step
		for _, step := range steps {
			if isHeld[step.Table] {
				remainingSteps = append(remainingSteps, step)
				continue
			}
			attemptTime := time.Now()
			isBusy, err := attemptTableStep(ctx, a.connection, step, lockTimeout)
			if isBusy {
				busySteps = append(busySteps, step)
			}
			if err == nil && (isBusy || lockTimeout > a.options.LockTimeout) {
				err = host.Sleep(ctx, recoveryFactor*min(time.Since(attemptTime), lockTimeout))
			}
			if err != nil {
				return nil, err
			}
		}
		steps = busySteps
		if lockTimeout == maxTimeout || time.Since(startTime) > a.options.LockRetryTimeout {
			break
		}
	}
	return append(remainingSteps, steps...), nil
}

// findLongHeldTables returns the tables that one transaction holds in two samples without waiting for a lock. The age
// of a transaction would not tell a long one from the head of a row lock's queue.
func (a fenceAttempt) findLongHeldTables(ctx context.Context, steps []Step) (map[string]bool, error) {
	type writer struct{ Table, Transaction string }
	listWriters := func() ([]writer, error) {
		rows, _ := a.connection.Query(ctx, activeWritersSQL, listStepTables(steps), a.yieldsToVacuum)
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
	if err := host.Sleep(ctx, retryDelayFactor*a.options.LockTimeout); err != nil {
		return nil, err
	}
	laterWriters, err := listWriters()
	isHeld := map[string]bool{}
	for _, later := range laterWriters {
		isHeld[later.Table] = isHeld[later.Table] || slices.Contains(earlierWriters, later)
	}
	return isHeld, err
}

// newPublicationStep returns the step that installs all of table but its fence.
func newPublicationStep(table change.TableName, options config.Schema) Step {
	statements := fmt.Sprintf("INSERT INTO lagproof.pending_fence VALUES (%s) ON CONFLICT DO NOTHING;\n",
		postgres.QuoteLiteral(table.SQL())) + formatReconciliation(table)
	return newTableStep(table, shareUpdateExclusive, statements, options).withVacuumCancellation()
}

func loadPendingFences(ctx context.Context, querier postgres.Querier) ([]change.TableName, error) {
	rows, _ := querier.Query(ctx, `SELECT nspname, relname FROM lagproof.pending_fence
		JOIN pg_class ON pg_class.oid = relation JOIN pg_namespace ON pg_namespace.oid = relnamespace ORDER BY 1, 2`)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[change.TableName])
	if err != nil {
		return nil, fmt.Errorf("read lagproof.pending_fence: %w", err)
	}
	return tables, nil
}

func listUnfencedTables(ctx context.Context, querier postgres.Querier) (names []string, err error) {
	tables, err := loadPendingFences(ctx, querier)
	for _, table := range tables {
		names = append(names, table.String())
	}
	return names, err
}

// installPendingFences returns the steps of the fences that are still pending.
func (s *Service) installPendingFences(ctx context.Context, attempt fenceAttempt) ([]Step, error) {
	tables, err := loadPendingFences(ctx, attempt.connection)
	if err != nil || len(tables) == 0 {
		return nil, err
	}
	steps := make([]Step, len(tables))
	for index, table := range tables {
		statements := fmt.Sprintf("DELETE FROM lagproof.pending_fence WHERE relation = %s::regclass;\n",
			postgres.QuoteLiteral(table.SQL())) + formatReconciliation(table)
		if steps[index] = newTableStep(table, shareRowExclusive, statements, attempt.options); !attempt.yieldsToVacuum {
			steps[index] = steps[index].withVacuumCancellation()
		}
	}
	return attempt.runSteps(ctx, steps)
}

func (s *Service) requireFences(ctx context.Context, connection *pgx.Conn, maxLockTimeout time.Duration) (rpc.Empty, error) {
	attempt := fenceAttempt{connection: connection, options: s.environment.Config.Schema}
	attempt.options.MaxLockTimeout = maxLockTimeout
	steps, err := s.installPendingFences(ctx, attempt)
	if err != nil || len(steps) == 0 {
		return rpc.Empty{}, err
	}
	holders, err := describeLockHolders(ctx, connection, steps)
	if err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, rpc.Errorf(rpc.CodeRefused, "the fence of %s cannot be created beside long transactions (writers: %s); "+
		"pause them for %s, or run them through a gateway on their own sessions",
		strings.Join(listStepTables(steps), ", "), holders, refreshInterval)
}

// keepInstallingFences creates each pending fence once its table is free, and keeps the list in the topology current.
// It returns when its next call is due.
func (s *Service) keepInstallingFences(ctx context.Context) error {
	node, store := s.environment.Node, s.environment.Topology
	state, _ := store.Get()
	status, statusChanged := s.status.Get()
	if !state.IsRunningAt(node.Site) || len(status.UnfencedTables)+len(state.GetUnfencedTables(node.Site, node.Shard)) == 0 {
		_, err := host.ReceiveValue(ctx, statusChanged)
		return err
	}
	startTime := time.Now()
	ctx, cancel := topology.CancelUnless(ctx, store, func(state topology.State) bool { return state.IsRunningAt(node.Site) })
	defer cancel()
	var tables []string
	err := withConnection(ctx, s.environment, func(connection *pgx.Conn) (err error) {
		attempt := fenceAttempt{connection: connection, options: s.environment.Config.Schema, yieldsToVacuum: true}
		// An attempt of a cutover creates them itself, and a lock queue would prolong its pause.
		if !state.IsPreparing(state.Cutover.Attempt) {
			if _, err := s.installPendingFences(ctx, attempt); err != nil {
				return err
			}
		}
		tables, err = listUnfencedTables(ctx, connection)
		return err
	})
	if err == nil && !slices.Equal(tables, state.GetUnfencedTables(node.Site, node.Shard)) {
		_, err = store.Update(ctx, func(state *topology.State) error {
			state.SetUnfencedTables(node.Site, node.Shard, tables)
			return nil
		})
	}
	if err == nil {
		err = host.Sleep(ctx, max(fenceIdleFactor*time.Since(startTime), time.Second))
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
