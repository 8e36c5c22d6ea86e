package walscan_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

// BenchmarkScanGap reads one-row transactions, each of which inserts into a table with two indexes.
func BenchmarkScanGap(b *testing.B) {
	const transactionCount = 300_000
	dsn := pgtest.Start(b, pgtest.WithSetting("wal_keep_size", "1GB")).DSN()
	pgtest.Exec(b, dsn, "CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, note text)")
	start := change.LSN(pgtest.QueryValue[uint64](b, dsn, "SELECT pg_current_wal_insert_lsn() - '0/0'"))
	_, err := pgtest.Connect(b, dsn).Exec(b.Context(), fmt.Sprintf(`DO $$ BEGIN
		FOR id IN 1..%d LOOP INSERT INTO item VALUES (id, -id, repeat('x', 200)); COMMIT; END LOOP; END $$`, transactionCount))
	require.NoError(b, err)
	server, err := walscan.Open(b.Context(), postgres.Database{DSN: dsn})
	require.NoError(b, err)
	b.SetBytes(int64(server.GetEnd() - start))
	for b.Loop() {
		_, err := server.ScanGap(b.Context(), walscan.Horizon{WALStart: start}, start, server.GetEnd(), func(walscan.Commit) {})
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N)*transactionCount/b.Elapsed().Seconds(), "transactions/s")
}
