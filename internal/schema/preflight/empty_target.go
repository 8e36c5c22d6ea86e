package preflight

import (
	"context"
	_ "embed"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed sql/target.sql
var targetSQL string

// configurationTablesSQL lists the tables in which an extension keeps the application's data, each with a query for
// whether it has any. That is a row which pg_dump would dump and the extension's script has not inserted.
const configurationTablesSQL = `
	SELECT table_oid::regclass::text, extname::text, format(
		'SELECT EXISTS (SELECT FROM (SELECT xmin FROM %s %s) AS dumped WHERE dumped.xmin <> %L)',
		table_oid::regclass, row_condition, pg_extension.xmin)
	FROM pg_extension, unnest(extconfig, extcondition) AS configuration (table_oid, row_condition)
	JOIN pg_class ON pg_class.oid = table_oid
	WHERE relkind = 'r' AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(table_oid, 'SELECT')
		AND NOT row_security_active(table_oid)`

// findApplicationData returns an error finding for the objects and rows that make a database unfit for the initial copy.
func findApplicationData(ctx context.Context, querier postgres.Querier) ([]Finding, error) {
	findings, err := queryFindings(ctx, querier, nil, targetSQL)
	if err != nil {
		return nil, err
	}
	rows, _ := querier.Query(ctx, configurationTablesSQL)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Name, Extension, HasRowsSQL string }])
	if err != nil {
		return nil, fmt.Errorf("list the configuration tables of extensions: %w", err)
	}
	for _, table := range tables {
		var hasRows bool
		if err := querier.QueryRow(ctx, table.HasRowsSQL).Scan(&hasRows); err != nil {
			return nil, fmt.Errorf("look for rows in table %s: %w", table.Name, err)
		}
		if hasRows {
			findings = append(findings, newError("table "+table.Name,
				fmt.Sprintf("of extension %s is not empty, and the copy would replace its rows", table.Extension),
				"Use an empty database, or delete the rows."))
		}
	}
	return findings, nil
}

// IsEmpty reports whether the database has none of the application's objects and rows.
func IsEmpty(ctx context.Context, querier postgres.Querier) (bool, error) {
	findings, err := findApplicationData(ctx, querier)
	return len(findings) == 0, err
}

// RequireEmpty returns an error that names what the database holds, unless IsEmpty is true.
func RequireEmpty(ctx context.Context, querier postgres.Querier) error {
	findings, err := findApplicationData(ctx, querier)
	if err != nil || len(findings) == 0 {
		return err
	}
	return fmt.Errorf("%s %s; correct the connection string of this copy, or empty its database",
		findings[0].Object, findings[0].Problem)
}
