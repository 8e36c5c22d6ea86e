package upstream

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// PL/pgSQL resolves the types of a function's variables at its first call on each backend, with the search_path of that
// moment, and no command makes it forget them. A client can change that path after its connection was chosen.

const (
	// namedTypesSQL selects the types that have one of the names in $1.
	namedTypesSQL = ` FROM pg_type JOIN pg_namespace ON pg_namespace.oid = typnamespace AND typname = ANY ($1::text[]::name[])
		AND nspname NOT LIKE 'pg\_temp\_%' AND nspname NOT IN ('lagproof', 'information_schema')`
	// declaredTypesVersionSQL changes with those types, and with the columns of those that are also named in $2.
	declaredTypesVersionSQL = `SELECT concat(count(*), ':', sum(pg_type.xmin::text::bigint + pg_namespace.xmin::text::bigint), ':',
		sum(CASE WHEN typname = ANY ($2::text[]::name[]) THEN
			(SELECT sum(xmin::text::bigint) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0) END))` + namedTypesSQL
	// declaredTypesSQL returns the fields of DeclaredTypes for the arrays of names, columns, IsRelation and functions.
	declaredTypesSQL = `
		WITH named AS MATERIALIZED (SELECT typname, typrelid, nspname` + namedTypesSQL + `),
		candidate (name, column_name, is_relation, definition) AS MATERIALIZED (
			SELECT typname, ''::name, typrelid <> 0, nspname::text FROM named
			UNION ALL SELECT typname, attname, true, concat(format_type(atttypid, atttypmod), attcollation::regcollation) FROM (
				SELECT DISTINCT typname, attname, atttypid, atttypmod, attcollation
				FROM named JOIN pg_attribute ON attrelid = typrelid AND attnum > 0
				WHERE typname IN (SELECT name::name FROM unnest($1::text[], $2::text[]) AS used (name, column_name) WHERE column_name <> '')
			) AS attribute)
		SELECT coalesce(sum(hashtext(concat(name, '.', column_name, types))), 0),
			coalesce(min(function_name) FILTER (WHERE cardinality(types) > 1), '')
		FROM (
			SELECT name, column_name, function_name, array_agg(DISTINCT definition) AS types
			FROM unnest($1::text[]::name[], $2::text[]::name[], $3::bool[], $4::text[])
				AS declaration (name, column_name, needs_relation, function_name)
			JOIN candidate USING (name, column_name)
			WHERE (is_relation OR NOT needs_relation) AND NOT EXISTS (SELECT FROM pg_type
				WHERE typname = name AND typnamespace = 'pg_catalog'::regnamespace AND (typrelid <> 0 OR NOT needs_relation))
			GROUP BY name, column_name, needs_relation, function_name
		) AS resolved`
)

// DeclaredTypes describes what the declarations of all functions can resolve to.
type DeclaredTypes struct {
	// IsKnown is false if the other fields could not be read.
	IsKnown bool
	// digest changes with the result for any search_path.
	digest int64
	// AmbiguousFunction names a function whose result depends on the search_path, or is empty.
	AmbiguousFunction string
}

func (e *FunctionEffects) addDeclarations(functionName, body string) {
	for _, declared := range sqlscan.ListDeclaredTypes([]byte(body)) {
		e.declarations[declared] = max(e.declarations[declared], functionName)
	}
}

// resolveDeclarations updates e.DeclaredTypes if the catalog has changed. After an error they are unknown.
func (c *Copy) resolveDeclarations(ctx context.Context, e *FunctionEffects) error {
	resolved, version := DeclaredTypes{IsKnown: true}, ""
	if len(e.declarations) == 0 {
		e.DeclaredTypes = resolved
		return nil
	}
	var names, columns, columnOwners, functionNames []string
	var isRelation []bool
	for declared, functionName := range e.declarations {
		names, columns = append(names, declared.Name), append(columns, declared.Column)
		isRelation, functionNames = append(isRelation, declared.IsRelation), append(functionNames, functionName)
		if declared.Column != "" {
			columnOwners = append(columnOwners, declared.Name)
		}
	}
	err := c.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, declaredTypesVersionSQL, names, columnOwners).Scan(&version)
	})
	if err == nil && version == e.declaredTypesVersion {
		return nil
	}
	e.DeclaredTypes, e.declaredTypesVersion = DeclaredTypes{}, ""
	if err == nil {
		// The fence lease and the logins need the monitor connection.
		err = c.runOnNewConnection(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			return connection.QueryRow(ctx, declaredTypesSQL, names, columns, isRelation, functionNames).
				Scan(&resolved.digest, &resolved.AmbiguousFunction)
		})
	}
	if err == nil {
		e.DeclaredTypes, e.declaredTypesVersion = resolved, version
	}
	return err
}
