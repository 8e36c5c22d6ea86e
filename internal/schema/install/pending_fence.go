package install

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
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/tablelock"
	"lagproof.dev/lagproof/internal/topology"
)

// CREATE TRIGGER waits for every writer of its table and queues all later ones, so beside overlapping long transactions
// it stalls the application or never succeeds. Such a table is only published at first, which delays no write, and
// listed in lagproof.pending_fence. See journal/decisions/pending-fences.md.

// FencesEndpoint creates the pending fences, and fails if one remains. The request is the longest that writes may
// queue for one table.
const FencesEndpoint rpc.Endpoint[time.Duration, rpc.Empty] = "/schema/install-fences"

const (
	// fenceIdleFactor limits the share of time that the background attempts take.
	fenceIdleFactor = 4

	// suggestedWritePause is how long an operator is asked to pause the writers of a table whose fence is pending.
	suggestedWritePause = 5 * time.Second
)

// newPublicationStep returns the step that installs all of table but its fence.
func newPublicationStep(table change.TableName, options config.Schema) tablelock.Step {
	statements := fmt.Sprintf("INSERT INTO lagproof.pending_fence VALUES (%s) ON CONFLICT DO NOTHING;\n",
		postgres.QuoteLiteral(table.SQL())) + formatReconciliation(table)
	return tablelock.NewStep(table, tablelock.ShareUpdateExclusive, statements, options).WithVacuumCancellation()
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

// ListUnfencedTables returns the tables whose fence is pending.
func ListUnfencedTables(ctx context.Context, querier postgres.Querier) (names []string, err error) {
	tables, err := loadPendingFences(ctx, querier)
	for _, table := range tables {
		names = append(names, table.String())
	}
	return names, err
}

// installPendingFences returns the steps of the fences that are still pending.
func (i *Installer) installPendingFences(ctx context.Context, attempt tablelock.Attempt) ([]tablelock.Step, error) {
	tables, err := loadPendingFences(ctx, attempt.Connection)
	if err != nil || len(tables) == 0 {
		return nil, err
	}
	steps := make([]tablelock.Step, len(tables))
	for index, table := range tables {
		statements := fmt.Sprintf("DELETE FROM lagproof.pending_fence WHERE relation = %s::regclass;\n",
			postgres.QuoteLiteral(table.SQL())) + formatReconciliation(table)
		if steps[index] = tablelock.NewStep(table, tablelock.ShareRowExclusive, statements, attempt.Options); !attempt.YieldsToVacuum {
			steps[index] = steps[index].WithVacuumCancellation()
		}
	}
	return attempt.RunSteps(ctx, steps)
}

func (i *Installer) requireFences(ctx context.Context, connection *pgx.Conn, maxLockTimeout time.Duration) (rpc.Empty, error) {
	attempt := tablelock.Attempt{Connection: connection, Options: i.environment.Config.Schema}
	attempt.Options.MaxLockTimeout = maxLockTimeout
	steps, err := i.installPendingFences(ctx, attempt)
	if err != nil || len(steps) == 0 {
		return rpc.Empty{}, err
	}
	holders, err := tablelock.DescribeLockHolders(ctx, connection, steps)
	if err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, rpc.Errorf(rpc.CodeRefused, "the fence of %s cannot be created beside long transactions (writers: %s); "+
		"pause them for %s, or run them through a gateway on their own sessions",
		strings.Join(tablelock.ListTables(steps), ", "), holders, suggestedWritePause)
}

// KeepInstallingFences creates each pending fence once its table is free, and keeps the list in the topology current.
// It returns when its next call is due. knownTables are the unfenced tables of the last status, and statusChanged signals the next.
func (i *Installer) KeepInstallingFences(ctx context.Context, knownTables []string, statusChanged <-chan struct{}) error {
	node, store := i.environment.Node, i.environment.Topology
	state, _ := store.Get()
	if !state.IsRunningAt(node.Site) || len(knownTables)+len(state.GetUnfencedTables(node.Site, node.Shard)) == 0 {
		_, err := host.ReceiveValue(ctx, statusChanged)
		return err
	}
	startTime := time.Now()
	ctx, cancel := topology.CancelUnless(ctx, store, func(state topology.State) bool { return state.IsRunningAt(node.Site) })
	defer cancel()
	var tables []string
	err := agent.WithConnection(ctx, i.environment, func(connection *pgx.Conn) (err error) {
		attempt := tablelock.Attempt{Connection: connection, Options: i.environment.Config.Schema, YieldsToVacuum: true}
		// An attempt of a cutover creates them itself, and a lock queue would prolong its pause.
		if !state.IsPreparing(state.Cutover.Attempt) {
			if _, err := i.installPendingFences(ctx, attempt); err != nil {
				return err
			}
		}
		tables, err = ListUnfencedTables(ctx, connection)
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
