package dump

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

// extensionTablesQuery lists the tables of extensions that store rows, with the columns that the copy and the verdicts need.
var extensionTablesQuery = `
	SELECT extname, nspname, relname, ARRAY(
		SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), CASE WHEN attgenerated <> '' THEN 'generated' END) FROM pg_attribute
		WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) || ARRAY(
		SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = pg_class.oid AND contype = 'p')
	FROM pg_depend JOIN pg_extension ON pg_extension.oid = refobjid JOIN pg_class ON pg_class.oid = objid
	JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE deptype = 'e' AND classid = 'pg_class'::regclass AND relkind = 'r' AND relpersistence = 'p' AND ` + catalog.UserSchemaCondition

type extensionTable struct {
	Extension string           `json:"extension"`
	Name      change.TableName `json:"name"`
	Parts     []string         `json:"parts"`
}

func listExtensionTables(ctx context.Context, querier postgres.Querier) ([]extensionTable, error) {
	rows, _ := querier.Query(ctx, extensionTablesQuery)
	tables, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (table extensionTable, err error) {
		err = row.Scan(&table.Extension, &table.Name.Schema, &table.Name.Table, &table.Parts)
		return table, err
	})
	if err != nil {
		return nil, fmt.Errorf("list the tables of extensions: %w", err)
	}
	return tables, nil
}

// excludeOwnExtensionTables applies selection to the tables that only this copy's version of an extension has. The
// primary's exclusions cannot name those.
func excludeOwnExtensionTables(ctx context.Context, querier postgres.Querier, selection catalog.Selection, source dump) error {
	exclusions, _, err := selection.Resolve(ctx, querier)
	if err != nil || len(exclusions) == 0 {
		return err
	}
	tables, err := listExtensionTables(ctx, querier)
	if err != nil {
		return err
	}
	var names []string
	for _, table := range tables {
		if findTable(source.ExtensionTables, table.Name) < 0 && catalog.IsExcluded(exclusions, table.Name) {
			names = append(names, table.Name.String())
		}
	}
	_, err = querier.Exec(ctx, "INSERT INTO lagproof.excluded_table SELECT unnest($1::text[]) ON CONFLICT DO NOTHING", names)
	return err
}

func findTable(tables []extensionTable, name change.TableName) int {
	return slices.IndexFunc(tables, func(table extensionTable) bool { return table.Name == name })
}

// compareExtensionTables returns an error for each extension with a table that could not be copied or would never match.
func compareExtensionTables(source, target []extensionTable) (findings []preflight.Finding) {
	problemsByExtension := map[string][]string{}
	addProblem := func(table extensionTable, problem string) {
		problemsByExtension[table.Extension] = append(problemsByExtension[table.Extension], table.Name.String()+" "+problem)
	}
	for _, expected := range source {
		index := findTable(target, expected.Name)
		if index < 0 {
			addProblem(expected, "exists only on the source")
		} else if missing, added := subtractParts(expected.Parts, target[index].Parts),
			subtractParts(target[index].Parts, expected.Parts); missing+added != "" {
			addProblem(expected, fmt.Sprintf("has [%s] here and [%s] on the source", added, missing))
		}
	}
	for _, actual := range target {
		if findTable(source, actual.Name) < 0 {
			addProblem(actual, "exists only here")
		}
	}
	for _, extension := range slices.Sorted(maps.Keys(problemsByExtension)) {
		findings = append(findings, preflight.Finding{
			Severity: preflight.SeverityError, Object: "extension " + extension,
			Problem: "has other tables here than on the source: " + strings.Join(slices.Sorted(slices.Values(problemsByExtension[extension])), "; "),
			Remedy: "Use one version on both servers, or list extension:" + extension + " in schema.exclude, " +
				"and configure the extension on the target as docs/extensions.md describes.",
		})
	}
	return findings
}

func subtractParts(parts, removed []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(parts), func(part string) bool { return slices.Contains(removed, part) }), ", ")
}
