package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
	"lagproof.dev/lagproof/test/patroni"
)

// waitForServerCondition tolerates a server that is starting or failing over.
func waitForServerCondition(t *testing.T, dsn, condition string) {
	t.Helper()
	pool, err := pgxpool.New(t.Context(), dsn)
	require.NoError(t, err)
	defer pool.Close()
	harness.WaitUntil(t, condition, func() (isMet bool) {
		return pool.QueryRow(t.Context(), "SELECT "+condition).Scan(&isMet) == nil && isMet
	})
}

func TestPatroniFailoverWithPermanentSlotNeedsNoResync(t *testing.T) {
	t.Parallel()
	source, target := patroni.Start(t), pgtest.Start(t).DSN()
	const hasSynchronousStandby = "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync') AND " +
		"current_setting('synchronous_standby_names') ^@ 'member'"
	waitForServerCondition(t, source.DSN, hasSynchronousStandby)
	pgtest.Exec(t, source.DSN, "CREATE TABLE invoice (id bigserial PRIMARY KEY)")
	directory := newOperatorDirectory(t)
	directory.startCommand("run", "--source", source.DSN, "--target", target, "--set", "repair.mode=manual")
	directory.waitForMatch()
	source.AddPermanentSlot(t, pgtest.QueryValue[string](t, source.DSN,
		"SELECT slot_name FROM pg_replication_slots WHERE slot_name ^@ 'lagproof_log_' AND NOT temporary"))
	waitForServerCondition(t, selectStandby(t, source.DSN),
		"EXISTS (SELECT FROM pg_replication_slots WHERE plugin = 'pgoutput')")

	pool, err := pgxpool.New(t.Context(), source.DSN)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	var acknowledgedIDs []int64
	stopWrites := hosttest.Start(t, func(ctx context.Context) error {
		for host.Sleep(ctx, 2*time.Millisecond) == nil {
			var id int64
			if pool.QueryRow(ctx, "INSERT INTO invoice DEFAULT VALUES RETURNING id").Scan(&id) == nil {
				acknowledgedIDs = append(acknowledgedIDs, id)
			}
		}
		return nil
	})
	waitForServerCondition(t, source.DSN, hasSynchronousStandby+" AND (SELECT count(*) > 1000 FROM invoice)")
	harness.WaitUntil(t, "Patroni has recorded the standby that it restarted to copy the slot", func() bool {
		return source.CanFailOver(t)
	})

	crashedPort := pgtest.QueryValue[string](t, source.DSN, "SHOW port")
	source.CrashPrimary(t)
	waitForServerCondition(t, source.DSN, "inet_server_port() <> "+crashedPort+" AND "+hasSynchronousStandby)
	waitForReplication(t, target)
	stopWrites()
	directory.waitForMatch()
	require.NoError(t, oracle.CompareTables(t.Context(), source.DSN, target))
	require.Equal(t, len(acknowledgedIDs),
		pgtest.QueryValue[int](t, target, "SELECT count(*) FROM invoice WHERE id = ANY ($1)", acknowledgedIDs))
	requireGeneration(t, target, 1)
}
