package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

// Three sessions always have a transaction open that has written to the table.
func TestCutoverCreatesTheFenceThatStartLeftPending(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{InitSQL: "CREATE TABLE invoice (id bigserial PRIMARY KEY)"})
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers errgroup.Group
	for index := range 3 {
		connection := pgtest.Connect(t, cluster.GetGatewayDSN(0))
		sql := fmt.Sprintf("INSERT INTO invoice DEFAULT VALUES; SELECT pg_sleep(2.5 + %d * 0.7)", index)
		writers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = connection.Exec(t.Context(), sql)
			}
			return err
		})
	}
	harness.WaitUntil(t, "the writers have begun", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "onprem"), "SELECT count(*) > 0 FROM invoice")
	})
	cluster.MustRun("start")
	cluster.WaitForMatch()
	harness.WaitUntil(t, "status names the table", func() bool {
		return strings.Contains(cluster.Run("status").Stdout, "table public.invoice has no fence yet")
	})
	harness.WaitUntil(t, "promote names the table", func() bool {
		return strings.Contains(cluster.Run("promote", "--to", "cloud-a").Stdout, "table public.invoice has no fence, so")
	})

	cluster.MustRun("cutover", "--to", "cloud-a", "--timeout", harness.Timeout.String())
	stopWriters()
	require.NoError(t, writers.Wait())
	_, err := pgtest.Connect(t, cluster.GetDSN(0, "onprem")).Exec(t.Context(), "INSERT INTO invoice VALUES (0)")
	require.Equal(t, pgerrcode.ReadOnlySQLTransaction, postgres.GetSQLState(err))
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
}
