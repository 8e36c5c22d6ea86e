package e2e

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

func TestDeviatedReplicaServesNoReadsUntilItIsCorrected(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: `CREATE TABLE invoice (id int PRIMARY KEY, amount int); INSERT INTO invoice VALUES (1, 1);
			CREATE TABLE payment (id int PRIMARY KEY)`,
		Settings: []string{"repair.mode=manual", "gateway.read_timeout=100ms", "gateway.max_staleness=1h"},
	})
	replica := cluster.GetDSN(0, "cloud-b")
	readEndpoint := cluster.GetEndpoints().Shards[0].Copies["cloud-b"].ReadGateway
	const hasPositionSQL = "SELECT position IS NOT NULL FROM lagproof.position"
	readPayments := func() error {
		connection, err := pgx.Connect(t.Context(), readEndpoint)
		if err == nil {
			defer postgres.Close(connection)
			_, err = connection.Exec(t.Context(), "TABLE payment")
		}
		return err
	}
	requireWithheldReads := func(paymentCount int) {
		harness.WaitUntil(t, "the transaction to arrive", func() bool {
			return pgtest.QueryValue[int](t, replica, "SELECT count(*) FROM payment") == paymentCount
		})
		require.False(t, pgtest.QueryValue[bool](t, replica, hasPositionSQL))
		require.ErrorContains(t, readPayments(), "the copy at site cloud-b ")
	}
	waitForReads := func() {
		harness.WaitUntil(t, "the position to return", func() bool {
			return pgtest.QueryValue[bool](t, replica, hasPositionSQL)
		})
		harness.WaitUntil(t, "the read endpoint to answer", func() bool { return readPayments() == nil })
	}

	cluster.WriteBypassingFence(0, "cloud-b", "DELETE FROM invoice")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "UPDATE invoice SET amount = 2; INSERT INTO payment VALUES (1)")
	requireWithheldReads(1)
	require.Equal(t, []string{"invoice"},
		pgtest.QueryValue[[]string](t, replica, "SELECT array_agg(table_name) FROM lagproof.deviation"))
	harness.WaitUntil(t, "status to name the deviation", func() bool {
		return strings.Contains(cluster.Run("status").Stdout, "invoice has deviated")
	})
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	cluster.MustRun("repair")
	waitForReads()

	cluster.WriteBypassingFence(0, "cloud-b", "CREATE VIEW invoice_amount AS SELECT 1")
	pgtest.Exec(t, cluster.GetGatewayDSN(0),
		"CREATE UNIQUE INDEX invoice_amount ON invoice (amount); INSERT INTO payment VALUES (2)")
	requireWithheldReads(2)
	cluster.WriteBypassingFence(0, "cloud-b", "DROP VIEW invoice_amount")
	require.Zero(t, pgtest.QueryValue[int](t, replica, "SELECT lagproof.retry_failed_ddl()"))
	waitForReads()
	cluster.RequireIdenticalCopies()
}
