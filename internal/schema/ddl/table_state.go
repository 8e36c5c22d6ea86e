package ddl

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed sql/table_states.sql
var tableStatesSQL string

// TableState says what a table or partitioned table lacks for the migration.
// The SQL function lagproof.reconcile_table supplies it.
type TableState struct {
	OID  uint32
	Name change.TableName
	// HasFence concerns the table's own trigger, and UnfencedAncestorOIDs those of the tables that it inherits from.
	HasFence             bool
	UnfencedAncestorOIDs []uint32
	NeedsPublication     bool
	// IdentityClause is the table's REPLICA IDENTITY clause, and RequiredIdentityClause the one that
	// must replace it, or empty.
	IdentityClause         string
	RequiredIdentityClause string
	// Problem is empty, or holds the reason why the table cannot be replicated and the remedy.
	Problem []string
}

// IsInstalled reports whether the table lacks nothing but the fences of pendingOIDs.
func (s TableState) IsInstalled(pendingOIDs []uint32) bool {
	isMissing := func(oid uint32) bool { return !slices.Contains(pendingOIDs, oid) }
	return (s.HasFence || !isMissing(s.OID)) && !slices.ContainsFunc(s.UnfencedAncestorOIDs, isMissing) &&
		!s.NeedsPublication && s.RequiredIdentityClause == ""
}

// LoadTableStates returns the state of each migrated table, in name order. It needs no installed object.
func LoadTableStates(ctx context.Context, querier postgres.Querier, exclusions []string) ([]TableState, error) {
	rows, _ := querier.Query(ctx, catalog.WithUserTables(tableStatesSQL)+"ORDER BY nspname, relname", dialect.Adapter)
	states, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (state TableState, err error) {
		var requiredIdentityClause *string
		err = row.Scan(&state.OID, &state.Name.Schema, &state.Name.Table, &state.HasFence, &state.NeedsPublication,
			&state.IdentityClause, &requiredIdentityClause, nil, nil, &state.Problem, &state.UnfencedAncestorOIDs)
		if requiredIdentityClause != nil {
			state.RequiredIdentityClause = *requiredIdentityClause
		}
		return state, err
	})
	if err != nil {
		return nil, fmt.Errorf("read table states: %w", err)
	}
	return catalog.RemoveExcluded(ctx, querier, exclusions, states, func(state TableState) change.TableName { return state.Name })
}

// buildTableStatesFunction returns the definition of the SQL function that corresponds to LoadTableStates.
func buildTableStatesFunction() string {
	return `-- Returns an identifier in the form that schema.exclude uses.
CREATE OR REPLACE FUNCTION lagproof.format_identifier(identifier name)
RETURNS text LANGUAGE sql IMMUTABLE AS $function$
    SELECT CASE WHEN identifier ~ '^[a-z_][a-z0-9_]*$' THEN identifier::text ELSE quote_ident(identifier) END
$function$;

CREATE OR REPLACE FUNCTION lagproof.list_table_states()
RETURNS TABLE (
    table_oid oid, schema_name name, table_name name, is_fenced boolean, needs_publication boolean, identity_clause text,
    required_identity_clause text, has_usable_primary_key boolean, needs_generated_columns boolean, problem text[],
    unfenced_ancestor_oids oid[])
LANGUAGE sql STABLE AS $function$
` + catalog.WithUserTables(tableStatesSQL) +
		`WHERE lagproof.format_identifier(nspname) || '.' || lagproof.format_identifier(relname)
    NOT IN (SELECT qualified_name FROM lagproof.excluded_table)
$function$;
`
}
