package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
)

func TestPgbenchRunsAcrossCutoverAndRollbackWithBalancedReplicas(t *testing.T) {
	t.Parallel()
	pgbenchPath := harness.FindPostgresProgram(t, "pgbench")
	cluster := harness.Start(t, harness.Options{
		ShardCount: 2, InitSQL: "SELECT", Settings: []string{"repair.mode=manual"},
	})
	shards := cluster.GetEndpoints().Shards
	for _, shard := range shards {
		harness.RunProgram(t.Context(), pgbenchPath, "--initialize", "--quiet", shard.Copies["onprem"].DSN).RequireExit(
			t, 0,
		)
		pgtest.Exec(t, shard.Copies["onprem"].DSN, "ALTER TABLE pgbench_history ADD id bigserial PRIMARY KEY")
	}
	var stopFunctions []func()
	for index, protocol := range []string{"prepared", "simple"} {
		stopFunctions = append(stopFunctions, startTPCB(t, pgbenchPath, protocol, shards[index].Gateway))
	}
	cluster.MustRun("start")
	cluster.RequireMatch()

	readerCtx, stopReaders := context.WithCancel(t.Context())
	var readers errgroup.Group
	defer func() {
		stopReaders()
		require.NoError(t, readers.Wait())
	}()
	for _, shard := range shards {
		for _, endpoints := range shard.Copies {
			connection := pgtest.Connect(t, endpoints.DSN)
			readers.Go(func() error { return checkTPCBBalances(readerCtx, connection, endpoints.Node) })
		}
	}
	for _, site := range []string{"cloud-a", "onprem"} {
		cluster.CutOver(site)
		for _, shard := range shards {
			countHistory := func() int {
				return pgtest.QueryValue[int](t, shard.Copies["cloud-c"].DSN, "SELECT count(*) FROM pgbench_history")
			}
			expectedCount := countHistory() + 200
			harness.WaitUntil(t, "the new primary's transactions reach cloud-c", func() bool {
				return countHistory() >= expectedCount
			})
		}
	}
	for _, stop := range stopFunctions {
		stop()
	}
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
}

// startTPCB starts pgbench's own script. The returned function stops it and requires that no transaction failed.
func startTPCB(t *testing.T, pgbenchPath, protocol, dsn string) (stop func()) {
	t.Helper()
	command := exec.CommandContext(t.Context(), pgbenchPath, "--no-vacuum", "--protocol", protocol, "--client",
		"4", "--time", "3600", dsn)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	return func() {
		// SIGALRM is how pgbench learns that --time has passed.
		require.NoError(t, command.Process.Signal(syscall.SIGALRM))
		require.NoError(t, command.Wait(), &output)
		require.Contains(t, output.String(), "number of failed transactions: 0 (0.000%)")
	}
}

// checkTPCBBalances reads snapshots until ctx ends, and fails on one that shows part of a transaction.
func checkTPCBBalances(ctx context.Context, connection *pgx.Conn, node string) error {
	for host.Sleep(ctx, 50*time.Millisecond) == nil {
		var accounts, tellers, branches, history int64
		err := connection.QueryRow(context.WithoutCancel(ctx), `SELECT
			(SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
			(SELECT sum(bbalance) FROM pgbench_branches), (SELECT coalesce(sum(delta), 0) FROM pgbench_history)`,
		).Scan(&accounts, &tellers, &branches, &history)
		if err != nil {
			return fmt.Errorf("%s: %w", node, err)
		}
		if accounts != history || tellers != history || branches != history {
			return fmt.Errorf("%s: balances differ: accounts %d, tellers %d, branches %d, history %d",
				node, accounts, tellers, branches, history)
		}
	}
	return nil
}
