package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// checkExclusions refuses a misspelled entry, and a list that has changed since the installation.
func checkExclusions(ctx context.Context, querier postgres.Querier, options Options, facts Facts) ([]Finding, error) {
	if facts.IsInstalled {
		return FindChangedExclusions(ctx, querier, options.Schema.Exclude)
	}
	rows, _ := querier.Query(ctx, `
		SELECT nspname, relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE relkind IN ('r', 'f') AND (`+catalog.UserSchemaCondition+` OR pg_class.oid = 'pg_largeobject'::regclass)`)
	names, err := pgx.CollectRows(rows, pgx.RowToStructByPos[change.TableName])
	var findings []Finding
	for _, entry := range options.Schema.Exclude {
		if !slices.ContainsFunc(names, func(name change.TableName) bool { return name.String() == entry }) {
			findings = append(findings, newError("schema.exclude",
				fmt.Sprintf("lists %s, which is not a table that stores rows", entry),
				"Write the name with its schema, as check prints it. List each partition of a partitioned table."))
		}
	}
	return findings, err
}

// FindChangedExclusions returns a finding for each entry in which exclusions differ from those of the installation.
func FindChangedExclusions(ctx context.Context, querier postgres.Querier, exclusions []string) ([]Finding, error) {
	return queryFindings(ctx, querier, nil, `
		SELECT 'error', '', 'schema.exclude', format('has changed since start in the entry %s', qualified_name),
			'Restore the list, or run uninstall and start again.'
		FROM lagproof.excluded_table AS installed FULL JOIN unnest($1::text[]) AS configured (qualified_name) USING (qualified_name)
		WHERE installed IS NULL OR configured IS NULL`, exclusions)
}
