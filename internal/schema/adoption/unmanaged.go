package adoption

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

// seedTablesQuery omits the tables of extensions from is_readable, because their scripts insert rows on every copy.
const seedTablesQuery = `
	SELECT nspname, relname, relpersistence = 'u', coalesce(problem, '{}'),
		relkind = 'r' AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(pg_class.oid, 'SELECT')
			AND NOT row_security_active(pg_class.oid)
			AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_class.tableoid AND objid = pg_class.oid AND deptype = 'e')
			AS is_readable
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
	LEFT JOIN (SELECT table_oid, problem FROM lagproof.list_table_states()) AS state ON table_oid = pg_class.oid
	WHERE relkind IN ('r', 'p') AND ` + catalog.UserSchemaCondition + ` ORDER BY 1, 2`

type seedTable struct {
	change.TableName
	IsUnlogged bool
	// Problem is empty, or holds a problem and its remedy.
	Problem    []string
	IsReadable bool
}

// findUnmanagedTables returns an error finding for each table of a seed that would get no fence, or whose rows nothing
// would correct. No replayed statement removes these.
func findUnmanagedTables(
	ctx context.Context, transaction pgx.Tx, primary reference, exclusions []string,
) (findings []preflight.Finding, err error) {
	rows, _ := transaction.Query(ctx, seedTablesQuery)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[seedTable])
	if err != nil {
		return nil, fmt.Errorf("list the tables of the seed: %w", err)
	}
	for _, table := range tables {
		finding := preflight.Finding{Severity: preflight.SeverityError, Object: "table " + table.String()}
		_, isMigrated := primary.Tables[table.TableName]
		switch {
		case isMigrated && table.IsUnlogged:
			finding.Problem, finding.Remedy = "is unlogged on this copy", "Run ALTER TABLE ... SET LOGGED there."
		case isMigrated && len(table.Problem) > 0:
			finding.Problem, finding.Remedy = table.Problem[0], table.Problem[1]
		case table.IsReadable && catalog.IsExcluded(exclusions, table.TableName):
			var hasRows bool
			query := "SELECT EXISTS (SELECT FROM ONLY " + pgx.Identifier{table.Schema, table.Table}.Sanitize() + ")"
			if err := transaction.QueryRow(ctx, query).Scan(&hasRows); err != nil {
				return nil, fmt.Errorf("read excluded table %s: %w", table.TableName, err)
			} else if hasRows {
				finding.Problem = "is in schema.exclude and has rows on this copy, which would be stale after a cutover"
				finding.Remedy = "This seed may hold the only copy of those rows, because lagproof does not migrate them. " +
					"Save them first, and then empty the table on this copy."
			}
		}
		if finding.Problem != "" {
			findings = append(findings, finding)
		}
	}
	return findings, nil
}
