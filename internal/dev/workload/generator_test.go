package workload_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/dev/workload"
)

func startFreightServer(t *testing.T) *pgtest.Server {
	t.Helper()
	server := pgtest.Start(t)
	require.NoError(t, server.RunScript(t.Context(), "postgres", "freight.sql",
		"shard=0", "shipments=2000", "documents=20"))
	return server
}

// runTransactions runs a load until it has finished at least transactionCount transactions.
func runTransactions(
	t *testing.T, dsn string, options workload.Options, transactionCount int,
) (workload.Summary, []workload.Record) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var records []workload.Record
	options.Targets = []workload.Target{{Shard: "shard0", DSN: dsn}}
	options.Observe = func(record workload.Record) {
		if records = append(records, record); len(records) == transactionCount {
			cancel()
		}
	}
	summary, err := workload.Run(ctx, options)
	require.NoError(t, err)
	return summary, records
}

func TestLoadIsSkewedRepeatableAndRecorded(t *testing.T) {
	t.Parallel()
	var histories []string
	for _, run := range []workload.Options{
		{Seed: 1, ConnectionCount: 1}, {Seed: 1, ConnectionCount: 8}, {Seed: 2, ConnectionCount: 8},
	} {
		dsn := startFreightServer(t).DSN()
		run.Skew, run.ScansPerTransaction = workload.DefaultSkew, 3
		summary, records := runTransactions(t, dsn, run, 500)
		require.Empty(t, summary.FirstError)
		require.Len(t, records, int(summary.AcknowledgedCount))
		require.Equal(t, 3*len(records), pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM scan_event"))
		require.Equal(t, 3*len(records), pgtest.QueryValue[int](t, dsn, "SELECT sum(scan_count)::int FROM shipment"))
		require.Greater(
			t, pgtest.QueryValue[float64](t, dsn, "SELECT avg((shipment_id <= 100)::int) FROM scan_event"), 0.4,
		)
		histories = append(histories, pgtest.QueryValue[string](t, dsn, `
			SELECT string_agg(shipment_id || status, ',' ORDER BY request_id, id) FROM scan_event
			WHERE request_id < (SELECT min(request_id) + 100 FROM scan_event)`))
	}
	require.Equal(t, histories[0], histories[1])
	require.NotEqual(t, histories[0], histories[2])
}

func TestLatencyIncludesTheWaitForAConnection(t *testing.T) {
	t.Parallel()
	dsn := startFreightServer(t).DSN()
	pgtest.Exec(t, dsn, "ALTER TABLE scan_event ADD CHECK (pg_sleep(0.02) IS NOT NULL)")
	summary, _ := runTransactions(t, dsn, workload.Options{Rate: 1000, ConnectionCount: 1, ScansPerTransaction: 1}, 20)
	require.Greater(t, summary.Latency.Max, 20*19.0, "each transaction adds 19 ms of backlog")
	require.Greater(t, summary.UnsentCount, int64(300))
}

func TestRolledBackTransactionIsRefused(t *testing.T) {
	t.Parallel()
	dsn := startFreightServer(t).DSN()
	pgtest.Exec(t, dsn, "ALTER TABLE scan_event ADD CHECK (request_id % 2 = 0)")
	summary, _ := runTransactions(t, dsn, workload.Options{ConnectionCount: 1, ScansPerTransaction: 1}, 20)
	require.EqualValues(t, 10, summary.RefusedCount)
	require.EqualValues(t, 10, summary.AcknowledgedCount)
	require.Contains(t, summary.FirstError, "check constraint")
}
