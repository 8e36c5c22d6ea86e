package install

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/tablelock"
)

// SelectionEndpoint returns the changes that bring the primary's excluded tables in line with a selection, and makes them
// on request, one table at a time. It is idempotent.
const SelectionEndpoint rpc.Endpoint[SelectionRequest, []SelectionChange] = "/schema/selection"

// SelectionRequest is the request of SelectionEndpoint.
type SelectionRequest struct {
	catalog.Selection
	ShouldApply bool `json:"should_apply"`
}

// SelectionChange excludes or includes one table.
type SelectionChange struct {
	Table      string `json:"table"`
	IsExcluded bool   `json:"is_excluded"`
	SizeBytes  int64  `json:"size_bytes"`
	// name is empty unless the table exists and can be locked.
	name   change.TableName
	hasKey bool
}

// selectionChangesSQL takes the names that are to be excluded. An entry that the installation has and $1 lacks is included.
const selectionChangesSQL = `
	SELECT qualified_name, installed IS NULL, coalesce(pg_table_size(pg_class.oid), 0), coalesce(nspname, ''), coalesce(relname, ''),
		EXISTS (SELECT FROM pg_index WHERE indrelid = pg_class.oid AND indisprimary AND indimmediate AND relreplident = 'd')
	FROM lagproof.excluded_table AS installed FULL JOIN unnest($1::text[]) AS selected (qualified_name) USING (qualified_name)
	LEFT JOIN pg_class ON pg_class.oid = to_regclass(qualified_name) AND relkind = 'r' LEFT JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE installed IS NULL OR selected IS NULL ORDER BY 2 DESC, 1`

// changeSelectionSQL outlasts the lease that each gateway holds on lagproof's publications for half a second at a time.
const changeSelectionSQL = "SET LOCAL lock_timeout = '2s'; SELECT lagproof.change_selection(%s, %t);\n"

// GetSelection returns the tables that options include and exclude.
func GetSelection(options config.Schema) catalog.Selection {
	return catalog.Selection{Exclude: options.Exclude, Include: options.Include}
}

func (i *Installer) changeSelection(ctx context.Context, connection *pgx.Conn, request SelectionRequest) ([]SelectionChange, error) {
	exclusions, unmatched, err := request.Resolve(ctx, connection)
	if err != nil {
		return nil, err
	} else if len(unmatched) > 0 {
		return nil, rpc.Errorf(rpc.CodeRefused, "schema.exclude or schema.include lists %s, which matches no table", strings.Join(unmatched, ", "))
	}
	rows, _ := connection.Query(ctx, selectionChangesSQL, exclusions)
	changes, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (next SelectionChange, err error) {
		err = row.Scan(&next.Table, &next.IsExcluded, &next.SizeBytes, &next.name.Schema, &next.name.Table, &next.hasKey)
		return next, err
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("compare lagproof.excluded_table with the selection: %w", err)
	case slices.ContainsFunc(changes, func(next SelectionChange) bool { return next.Table == catalog.LargeObjectTable.String() }):
		return nil, rpc.Errorf(rpc.CodeRefused, "the entry %s of schema.exclude cannot change after start", catalog.LargeObjectTable.String())
	case !request.ShouldApply:
		return changes, nil
	}
	i.installMutex.Lock()
	defer i.installMutex.Unlock()
	var steps []tablelock.Step
	for _, next := range changes {
		statement := fmt.Sprintf(changeSelectionSQL, postgres.QuoteLiteral(next.Table), next.IsExcluded)
		if next.name.Table == "" {
			if err := agent.ExecAtomically(ctx, connection, statement); err != nil {
				return nil, fmt.Errorf("change the selection of %s: %w", next.Table, err)
			}
			continue
		}
		lockMode := tablelock.AccessExclusive
		if next.hasKey && !next.IsExcluded {
			lockMode = tablelock.ShareRowExclusive
		}
		steps = append(steps, tablelock.NewStep(next.name, lockMode, statement, i.environment.Config.Schema).WithVacuumCancellation())
	}
	return changes, tablelock.RunSteps(ctx, connection, steps, i.environment.Config.Schema)
}
