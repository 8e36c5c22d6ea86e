package catalog

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// arrayCastPattern matches the casts at the end of an array constructor's element, or after its closing bracket.
var arrayCastPattern = regexp.MustCompile(`(?:::[\w ."]+)+(,)|(?:::[\w ."]+)*(\])(?:::[\w ."]+\[\])*`)

// LoadGenerationExpressions returns, by OID, a text of the generation expressions of each of tables that
// has one. It is equal on copies with the same definition. The call waits for a session that holds an
// ACCESS EXCLUSIVE lock on such a table, which is why a Fingerprint lacks the text.
func LoadGenerationExpressions(
	ctx context.Context, querier postgres.Querier, tables []*Table,
) (map[uint32]string, error) {
	rows, _ := querier.Query(ctx, `
		SELECT adrelid, regexp_replace(format('%I AS %s;', attname, pg_get_expr(adbin, adrelid, true)), `+
		unquoteKeywordsArguments+`)
		FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
		WHERE adrelid = ANY ($1) AND attgenerated <> '' ORDER BY attname`, getOIDs(tables))
	var oid uint32
	var expression string
	expressions := map[uint32]string{}
	_, err := pgx.ForEachRow(rows, []any{&oid, &expression}, func() error {
		// A dump and restore moves the implicit cast of an array constructor, as in an IN list, to its elements.
		if strings.Contains(expression, "ARRAY[") {
			expression = arrayCastPattern.ReplaceAllString(expression, "$1$2")
		}
		expressions[oid] += expression
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read generation expressions: %w", err)
	}
	return expressions, nil
}
