package snapshot_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// The rows have only a NULL, so that each page holds as many as PostgreSQL allows.
func TestRangesOnVersion13CoverFullPagesWithoutAScan(t *testing.T) {
	t.Parallel()
	const rowsPerPage, pageCount = 291, 20
	dsn := pgtest.Start(t, pgtest.WithVersion(13)).DSN()
	connection, err := postgres.Connect(t.Context(), postgres.Database{DSN: dsn}, "test")
	require.NoError(t, err)
	defer postgres.Close(connection)
	pgtest.Exec(t, dsn, `CREATE TABLE "odd's" (value int)`)
	tables, err := catalog.LoadTables(t.Context(), connection, nil)
	require.NoError(t, err)
	pgtest.Exec(t, dsn, fmt.Sprintf(`INSERT INTO "odd's" SELECT NULL FROM generate_series(1, %d)`, rowsPerPage*pageCount))

	bounds := []snapshot.TupleID{0, 7, 3 * snapshot.TupleIDsPerPage, 10*snapshot.TupleIDsPerPage - 1, snapshot.EndOfTable}
	require.NoError(t, snapshot.Read(t.Context(), connection, tables[0], func(reader *snapshot.Reader) error {
		const scanCountSQL = "SELECT pg_stat_get_xact_numscans($1)"
		var copiedCount, verifiedCount, earlierScanCount, scanCount int
		require.NoError(t, connection.QueryRow(t.Context(), scanCountSQL, tables[0].OID).Scan(&earlierScanCount))
		for index, start := range bounds[:len(bounds)-1] {
			tuples := snapshot.Range{Start: start, End: bounds[index+1]}
			require.NoError(t, reader.ReadRange(t.Context(), tuples, func([]change.Value) error { copiedCount++; return nil }))
			require.NoError(t, reader.ReadTuples(t.Context(), tuples, func([]change.Value) error { verifiedCount++; return nil }))
		}
		require.Equal(t, rowsPerPage*pageCount, copiedCount)
		require.Equal(t, rowsPerPage*pageCount, verifiedCount)
		require.NoError(t, connection.QueryRow(t.Context(), scanCountSQL, tables[0].OID).Scan(&scanCount))
		require.Equal(t, earlierScanCount, scanCount)
		return nil
	}))
}
