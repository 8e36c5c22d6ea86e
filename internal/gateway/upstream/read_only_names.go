package upstream

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// readOnlyNamesSQL returns the keywords and the names of functions, without the name of any volatile function that may write and
// has no readable body. The second column is true if the bodies of that name decide.
const readOnlyNamesSQL = `SELECT name, bool_or(is_volatile) FROM (
		SELECT word, false, false FROM pg_get_keywords()
		UNION ALL SELECT proname, provolatile = 'v' AND NOT (pg_proc.oid < 16384 AND proname ~ ('^(random.*|gen_random_uuid|uuidv.|'
			'clock_timestamp|timeofday|currval|lastval|set_config|pg_sleep.*|pg_.*advisory_.*|pg_.*_size|pg_is_in_recovery)$')),
			pg_proc.oid >= 16384 AND lanname IN ('sql', 'plpgsql') AND pronamespace IS DISTINCT FROM to_regnamespace('lagproof')
		FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
	) AS word (name, is_volatile, has_body) GROUP BY name HAVING bool_and(has_body OR NOT is_volatile)`

// findReadOnlyNames returns the argument of sqlscan.FindEffects. bodies holds the text of each user-defined function.
func findReadOnlyNames(ctx context.Context, connection *pgx.Conn, bodies map[sqlscan.Reference][]string) (map[string]bool, error) {
	names := map[string]bool{}
	var name string
	var dependsOnBody bool
	var undecidedNames []string
	rows, _ := connection.Query(ctx, readOnlyNamesSQL)
	_, err := pgx.ForEachRow(rows, []any{&name, &dependsOnBody}, func() error {
		if names[name] = !dependsOnBody; dependsOnBody {
			undecidedNames = append(undecidedNames, name)
		}
		return nil
	})
	mayWrite := func(body string) bool { return sqlscan.MayBodyWrite([]byte(body), names) }
	for previousCount := 0; previousCount != len(undecidedNames); {
		previousCount = len(undecidedNames)
		undecidedNames = slices.DeleteFunc(undecidedNames, func(name string) bool {
			// A function without a body was created after the read of the bodies.
			texts := bodies[sqlscan.Reference{Kind: sqlscan.Call, Name: name}]
			names[name] = len(texts) > 0 && !slices.ContainsFunc(texts, mayWrite)
			return names[name]
		})
	}
	return names, err
}
