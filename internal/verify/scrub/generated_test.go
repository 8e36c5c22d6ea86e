package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

func TestGeneratedValuesOfAReplacedTableAreUnavailable(t *testing.T) {
	t.Parallel()
	const createSQL = "CREATE TABLE item (id integer PRIMARY KEY, total integer GENERATED ALWAYS AS (id * 2) STORED)"
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, createSQL)
	conn := pgtest.Connect(t, dsn)
	table, err := catalog.LoadTable(t.Context(), conn, change.TableName{Schema: "public", Table: "item"})
	require.NoError(t, err)
	request := generateRequest{ColumnNames: []string{"id"}, Rows: []change.Tuple{change.AppendTuple(nil, change.NewText("21"))}}
	digests, err := hashGeneratedValues(t.Context(), conn, table, request)
	require.NoError(t, err)
	require.Equal(t, []rowhash.Digest{rowhash.HashBytes([]byte("(42)"))}, digests)

	for _, statement := range []string{"ALTER TABLE item DROP total", "DROP TABLE item; " + createSQL} {
		pgtest.Exec(t, dsn, statement)
		_, err = hashGeneratedValues(t.Context(), conn, table, request)
		require.ErrorIs(t, err, errCatalogIsStale, statement)
	}
}
