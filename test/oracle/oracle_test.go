package oracle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/oracle"
)

const schemaSQL = `CREATE TABLE item (a text, b text); CREATE SEQUENCE counter;
	INSERT INTO item VALUES ('x', NULL), ('y', 'z'), ('y', 'z')`

func TestEachKindOfDifferenceIsFound(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	expected := server.CreateDatabase(t)
	pgtest.Exec(t, expected, schemaSQL)
	for _, change := range []string{
		"UPDATE item SET b = '' WHERE b IS NULL",
		"UPDATE item SET a = b, b = a WHERE a = 'y'",
		"INSERT INTO item VALUES ('y', 'z')",
		"DELETE FROM item WHERE a = 'x'",
		"ALTER TABLE item ALTER b TYPE varchar",
		"CREATE TABLE other ()",
		"DROP TABLE item",
	} {
		actual := server.CreateDatabase(t)
		pgtest.Exec(t, actual, schemaSQL)
		require.NoError(t, oracle.CompareTables(t.Context(), expected, actual))
		pgtest.Exec(t, actual, change)
		require.ErrorIs(t, oracle.CompareTables(t.Context(), expected, actual), oracle.ErrDifferent, change)
		require.NoError(t, oracle.CompareTables(t.Context(), expected, actual, "public.item", "public.other"))

		require.NoError(t, oracle.CompareSequences(t.Context(), expected, actual))
		pgtest.Exec(t, actual, "SELECT nextval('counter')")
		require.ErrorIs(t, oracle.CompareSequences(t.Context(), expected, actual), oracle.ErrDifferent)
	}
}
