package servermonitor_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/observe/servermonitor"
	"lagproof.dev/lagproof/internal/schema/control"
)

const testTimeout = 60 * time.Second

// startMonitor also returns the name of the copy's log slot.
func startMonitor(t *testing.T, dsn string) (*servermonitor.Service, string) {
	t.Helper()
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "a", DSN: dsn})
	environment := cluster.Environments[cluster.Config.Nodes[0].Name]
	monitor, err := servermonitor.New(environment)
	require.NoError(t, err)
	hosttest.Start(t, monitor.Run)
	return monitor, control.GetSlotName(control.SlotLog, environment.GetOwnCopyIdentity())
}

func waitForStatus(t *testing.T, monitor *servermonitor.Service, check func(*assert.CollectT, servermonitor.Status)) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) { check(collect, monitor.GetStatus()) },
		testTimeout, 20*time.Millisecond)
}

func TestEachDefaultThatSkipsTheStandbyIsNamed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("synchronous_commit", "local"))
	monitor, _ := startMonitor(t, server.DSN())
	pgtest.Exec(t, server.DSN(), `
		CREATE ROLE terminal LOGIN; ALTER ROLE terminal SET synchronous_commit = 'FALSE';
		CREATE ROLE overridden LOGIN; ALTER ROLE overridden SET synchronous_commit = off;
		ALTER ROLE overridden IN DATABASE postgres SET synchronous_commit = on;
		CREATE ROLE elsewhere LOGIN; ALTER ROLE elsewhere IN DATABASE template1 SET synchronous_commit = off`)
	waitForStatus(t, monitor, func(t *assert.CollectT, status servermonitor.Status) {
		require.Equal(t, []string{"role terminal has synchronous_commit = false"}, status.AsynchronousCommits)
		require.True(t, status.IsWeakened())
		require.Empty(t, status.ListConditions())
	})

	pgtest.Exec(t, server.DSN(), "DROP ROLE terminal")
	pgtest.Exec(t, server.DSN(), "ALTER SYSTEM SET synchronous_standby_names = '*'")
	pgtest.Exec(t, server.DSN(), "SELECT pg_reload_conf()")
	waitForStatus(t, monitor, func(t *assert.CollectT, status servermonitor.Status) {
		require.Equal(t, []string{"the server has synchronous_commit = local"}, status.AsynchronousCommits)
		require.Len(t, status.ListConditions(), 1)
	})
}

func TestSlotAtRiskNamesTheBlockingBackend(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("max_slot_wal_keep_size", "96MB"))
	monitor, slotName := startMonitor(t, server.DSN())
	otherDSN := server.CreateDatabase(t)
	pgtest.Exec(t, server.DSN(), "SELECT pg_create_logical_replication_slot($1, 'pgoutput')", slotName)
	waitForStatus(t, monitor, func(t *assert.CollectT, status servermonitor.Status) { require.NotNil(t, status.Slot) })
	require.Empty(t, monitor.GetStatus().ListWarnings())

	blocker := pgtest.Connect(t, otherDSN)
	_, err := blocker.Exec(t.Context(), "BEGIN; CREATE TABLE pending ()")
	require.NoError(t, err)
	pgtest.Exec(t, server.DSN(), "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 40 << 20))")
	waitForStatus(t, monitor, func(t *assert.CollectT, status servermonitor.Status) {
		require.Regexp(t,
			fmt.Sprintf(`after another \d+ MiB of WAL \(about \w+\).*backend %d, database`, blocker.PgConn().PID()),
			strings.Join(status.ListWarnings(), "\n"))
		require.Greater(t, *status.Slot.RemainingBytes, float64(32<<20))
	})

	// The size stays too small after that transaction has ended.
	pgtest.Exec(t, server.DSN(), "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 40 << 20))")
	waitForStatus(t, monitor, func(t *assert.CollectT, status servermonitor.Status) {
		require.Greater(t, status.Slot.RequiredBytes, float64(79<<20))
	})
	_, err = blocker.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	pgtest.Exec(t, server.DSN(), "SELECT pg_drop_replication_slot($1)", slotName)
	pgtest.Exec(t, server.DSN(), "ALTER SYSTEM SET max_slot_wal_keep_size = '64MB'")
	pgtest.Exec(t, server.DSN(), "SELECT pg_reload_conf(), pg_create_logical_replication_slot($1, 'pgoutput')", slotName)
	waitForStatus(t, monitor, func(t *assert.CollectT, status servermonitor.Status) {
		require.Regexp(t, `^max_slot_wal_keep_size is 64 MiB, but a write transaction has lasted \w+.*raise it to \d+ MiB[^\n]*$`,
			strings.Join(status.ListWarnings(), "\n"))
	})
}

func TestUnsynchronizedSlotOfAStandbyIsDropped(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.WithVersion(18), pgtest.WithSetting("sync_replication_slots", "on"))
	standby := primary.StartStandby(t)
	_, slotName := startMonitor(t, primary.GetFailoverDSN(standby))
	for _, dsn := range []string{primary.DSN(), standby.DSN()} {
		pgtest.Exec(
			t, dsn,
			"SELECT pg_create_physical_replication_slot(name) FROM unnest(ARRAY[$1, 'unrelated']::name[]) AS name",
			slotName,
		)
	}
	const countSQL = "SELECT count(*) FROM pg_replication_slots WHERE slot_name IN ($1, 'unrelated')"
	require.Eventually(t, func() bool { return pgtest.QueryValue[int](t, standby.DSN(), countSQL, slotName) == 1 },
		testTimeout, 100*time.Millisecond)
	require.Equal(t, 2, pgtest.QueryValue[int](t, primary.DSN(), countSQL, slotName))
}
