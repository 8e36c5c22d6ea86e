package upstream

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// PL/pgSQL resolves the types of a function's variables at its first call on each backend, with the search_path of that
// moment, and no command makes it forget them. A client can change that path after its connection was chosen.

// declaredTypesSQL returns the fields of DeclaredTypes for the arrays of functions, names and columns.
const declaredTypesSQL = `
	SELECT coalesce(sum(hashtext(concat(name, '.', column_name, types))), 0),
		coalesce(min(function_name) FILTER (WHERE cardinality(types) > 1), '')
	FROM unnest($1::text[], $2::text[], $3::text[]) AS declaration (function_name, name, column_name), LATERAL (
		SELECT array_agg(DISTINCT CASE WHEN column_name = '' THEN nspname::text
			ELSE concat(format_type(atttypid, atttypmod), attcollation::regcollation) END)
		FROM pg_type JOIN pg_namespace ON pg_namespace.oid = typnamespace AND nspname NOT LIKE 'pg\_temp\_%'
			AND nspname NOT IN ('lagproof', 'information_schema')
		LEFT JOIN pg_attribute ON attrelid = typrelid AND attname = column_name::name
		WHERE typname = name::name AND (column_name = '' OR attname IS NOT NULL)
			AND NOT EXISTS (SELECT FROM pg_type WHERE typname = name::name AND typnamespace = 'pg_catalog'::regnamespace)
	) AS resolved (types) WHERE types IS NOT NULL`

// DeclaredTypes describes what the declarations of all functions can resolve to.
type DeclaredTypes struct {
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

func (e *FunctionEffects) resolveDeclarations(ctx context.Context, connection *pgx.Conn) error {
	var functionNames, names, columns []string
	for declared, functionName := range e.declarations {
		functionNames, names, columns = append(functionNames, functionName), append(names, declared.Name), append(columns, declared.Column)
	}
	return connection.QueryRow(ctx, declaredTypesSQL, functionNames, names, columns).
		Scan(&e.DeclaredTypes.digest, &e.DeclaredTypes.AmbiguousFunction)
}
