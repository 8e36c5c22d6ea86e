package catalog_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

func TestFingerprintCoversEveryFunctionThatAGeneratedColumnReaches(t *testing.T) {
	t.Parallel()
	dsn, connection := createDatabase(t, pgtest.Start(t), `
		CREATE TYPE cents AS (amount int);
		CREATE FUNCTION by_dependency(n int) RETURNS int IMMUTABLE RETURN n;
		CREATE FUNCTION by_name(n int, factor int DEFAULT 1) RETURNS int IMMUTABLE RETURN public.by_dependency(n) * factor;
		CREATE FUNCTION by_operator(a int, b int) RETURNS int IMMUTABLE RETURN a + b;
		CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = by_operator);
		CREATE FUNCTION by_cast(value cents) RETURNS int IMMUTABLE RETURN (value).amount;
		CREATE CAST (cents AS int) WITH FUNCTION by_cast AS IMPLICIT;
		CREATE FUNCTION compute_total(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
			AS 'BEGIN RETURN public.BY_NAME(n) OPERATOR(public.###) ROW(n)::public.cents; END';
		CREATE TABLE item (n int, total int GENERATED ALWAYS AS (compute_total(n)) STORED)`)
	loadFingerprint := func() catalog.Fingerprint {
		fingerprints, err := catalog.LoadFingerprints(t.Context(), connection, nil)
		require.NoError(t, err)
		return fingerprints[0]
	}

	previous := loadFingerprint()
	pgtest.Exec(t, dsn, "CREATE FUNCTION unrelated() RETURNS int RETURN 1; CREATE EXTENSION citext")
	require.Equal(t, previous, loadFingerprint())
	for _, statement := range []string{
		"CREATE OR REPLACE FUNCTION by_dependency(n int) RETURNS int IMMUTABLE RETURN n + 1",
		"CREATE OR REPLACE FUNCTION by_name(n int, factor int DEFAULT 2) RETURNS int IMMUTABLE RETURN " +
			"public.by_dependency(n) * factor",
		"CREATE OR REPLACE FUNCTION by_operator(a int, b int) RETURNS int IMMUTABLE RETURN a - b",
		"CREATE OR REPLACE FUNCTION by_cast(value cents) RETURNS int IMMUTABLE RETURN -(value).amount",
		"ALTER FUNCTION by_dependency STRICT",
		"ALTER FUNCTION by_dependency SET TimeZone = 'Asia/Tokyo'",
	} {
		pgtest.Exec(t, dsn, statement)
		current := loadFingerprint()
		require.NotEqual(t, previous.SchemaDigest, current.SchemaDigest, statement)
		previous = current
	}

	pgtest.Exec(
		t, dsn,
		"ALTER FUNCTION by_operator STRICT; ALTER FUNCTION by_operator CALLED ON NULL INPUT SET search_path = public",
	)
	restored := loadFingerprint()
	require.Equal(t, previous.SchemaDigest, restored.SchemaDigest)
	require.NotEqual(t, previous.AttributeHash, restored.AttributeHash)
}

func TestGenerationExpressionsSurviveDumpAndRestore(t *testing.T) {
	t.Parallel()
	dsn, connection := createDatabase(t, pgtest.Start(t), "")
	// describeExpression returns the text of an expression, and the SQL that pg_dump would write for it.
	describeExpression := func(expression string) (text, dumpedSQL string) {
		pgtest.Exec(
			t, dsn,
			"DROP TABLE IF EXISTS item; CREATE TABLE item (n numeric, code varchar(9), "+
				"flag boolean GENERATED ALWAYS AS ("+expression+") STORED)",
		)
		tables, err := catalog.LoadTables(t.Context(), connection, nil)
		require.NoError(t, err)
		expressions, err := catalog.LoadGenerationExpressions(t.Context(), connection, tables)
		require.NoError(t, err)
		require.NoError(
			t,
			connection.QueryRow(t.Context(), "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef",
				pgx.QueryExecModeExec).Scan(&dumpedSQL),
		)
		return expressions[tables[0].OID], dumpedSQL
	}

	distinctTexts := map[string]bool{}
	for _, expression := range []string{
		"code IN ('a', 'b')", "code IN ('a', 'c')", "code NOT IN ('a', 'b')", "n = ANY (ARRAY[1, 2])",
		"n = ANY (ARRAY[-1, 2])",
		"n BETWEEN 1 AND 2 AND code > 'a'", "(n + 1) * 2 > 0", "n + 1 * 2 > 0", "n::int > 0", "n > 0",
		"ARRAY[code, 'a']::text[] && '{b}'",
	} {
		text, dumpedSQL := describeExpression(expression)
		restoredText, _ := describeExpression(dumpedSQL)
		require.Equal(t, text, restoredText)
		require.NotContains(t, distinctTexts, text)
		distinctTexts[text] = true
	}
}
