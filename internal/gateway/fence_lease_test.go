package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// requireNoResult requires that sql fails with expectedState before the client has received any of its results.
func requireNoResult(t *testing.T, expectedState string, client *pgx.Conn, sql string) {
	t.Helper()
	results, err := client.PgConn().Exec(t.Context(), sql).ReadAll()
	requireSQLState(t, expectedState, err)
	require.Empty(t, results)
}

func TestSessionsStopOnlyWhileTheFenceCannotBeChecked(t *testing.T) {
	forEachMode(t, 4, func(t *testing.T, mode func(*config.Gateway)) {
		t.Parallel()
		server := pgtest.Start(t)
		pgtest.Exec(t, server.DSN(), "CREATE ROLE lagproof LOGIN SUPERUSER PASSWORD 'first'")
		f := startGateway(t, server, server.GetRoleDSN("lagproof", "first"), server.DSN(), mode, setShortQueueTimeout)
		f.installFence(sourceSite, control.StatePrimary)
		inTransaction, idle := f.connectClient(), f.connectClient()
		executeSQL(t, inTransaction, "BEGIN")

		pgtest.Exec(t, server.DSN(), "ALTER ROLE lagproof PASSWORD 'second'")
		time.Sleep(fence.LeaseDuration)
		executeSQL(t, inTransaction, "TABLE item")
		executeSQL(t, idle, "TABLE item")

		pgtest.Exec(t, server.DSN(),
			"SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'lagproof'")
		time.Sleep(fence.LeaseDuration)
		requireNoResult(t, pgerrcode.ConnectionFailure, inTransaction, "TABLE item")
		requireNoResult(t, pgerrcode.CannotConnectNow, idle, "TABLE item")

		pgtest.Exec(t, server.DSN(), "ALTER ROLE lagproof PASSWORD 'first'")
		executeSQL(t, idle, "TABLE item")
	})
}

func TestResponseWaitsUntilTheFenceCanBeCheckedAgain(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE ROLE lagproof LOGIN SUPERUSER PASSWORD 'first'")
	f := startGateway(t, server, server.GetRoleDSN("lagproof", "first"), server.DSN())
	f.installFence(sourceSite, control.StatePrimary)
	client := f.connectClient()
	executeSQL(t, client, "BEGIN")

	pgtest.Exec(t, server.DSN(), "ALTER ROLE lagproof NOLOGIN")
	pgtest.Exec(t, server.DSN(),
		"SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'lagproof'")
	time.Sleep(fence.LeaseDuration)
	result := startSQL(client, "TABLE item")
	time.Sleep(fence.LeaseDuration / 2)
	require.Empty(t, result)
	pgtest.Exec(t, server.DSN(), "ALTER ROLE lagproof LOGIN")
	require.NoError(t, <-result)
}

func TestWritePositionDoesNotWaitForTheStandbyOnTheMonitorConnection(t *testing.T) {
	const backendsSQL = "SELECT ARRAY(SELECT pid FROM pg_stat_activity WHERE application_name = 'lagproof gateway'"
	f, standby := startFixtureWithStandby(t)
	pgtest.Exec(t, f.server.DSN(), "DROP TABLE item")
	f.installFence(sourceSite, control.StatePrimary)
	f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	client := f.connectClient()
	monitorIDs := pgtest.QueryValue[[]int](t, f.server.DSN(), backendsSQL+")")
	require.NotEmpty(t, monitorIDs)
	standby.RunWhileStopped(t, func() {
		result := startSQL(client, "SHOW lagproof.write_position")
		var waitingIDs []int
		waitUntil(t, func() bool {
			waitingIDs = pgtest.QueryValue[[]int](t, f.server.DSN(), backendsSQL+" AND wait_event = 'SyncRep')")
			return len(waitingIDs) > 0
		})
		require.NotContains(t, monitorIDs, waitingIDs[0])
		require.Error(t, <-result)
	})
}

func TestSkippedGatewayReturnsNoRowAfterTheSourceHasVoted(t *testing.T) {
	runInBothModes(t, 4, func(t *testing.T, f *fixture) {
		agent := f.installFence(sourceSite, control.StatePrimary)
		inTransaction, idle := f.connectClient(), f.connectClient()
		require.NoError(t, fence.AnnounceAttempt(t.Context(), agent, 1))
		time.Sleep(fence.LeaseDuration)
		executeSQL(t, idle, "INSERT INTO item VALUES (1)")
		executeSQL(t, inTransaction, "BEGIN; TABLE item")

		executeSQL(t, agent, "UPDATE lagproof.fence SET mode = 'closed', attempt = 1, phase = 'voted'")
		requireNoResult(t, pgerrcode.ConnectionFailure, inTransaction, "TABLE item")
		result := startSQL(idle, "SELECT 1")
		f.waitForQueueLength(1)
		f.UpdateTopology(func(state *topology.State) { state.PrimarySite, state.Epoch = targetSite, 2 })
		require.NoError(t, <-result)
	})
}

// The fence's row stays open for as long as a transaction that has written does.
func TestGatewayStopsReadingARevokedEpoch(t *testing.T) {
	f := startFixture(t)
	agent := f.installFence(sourceSite, control.StatePrimary)
	client := f.connectClient()
	executeSQL(t, client, "BEGIN; INSERT INTO item VALUES (1)")
	require.NoError(t, fence.RevokeEpoch(t.Context(), agent, 2, false))
	time.Sleep(fence.LeaseDuration)
	requireNoResult(t, pgerrcode.ConnectionFailure, client, "COMMIT")
	f.waitForStatus(func(status gateway.ShardStatus) bool { return status.IsHeld })
}

// lagproof's role may not terminate the client here. The gateway's periodic check alone would leave it a lease.
func TestRevocationEndsTheLeaseOfASessionThatItCannotTerminate(t *testing.T) {
	t.Parallel()
	const idleCountSQL = `SELECT count(*) FROM pg_stat_activity WHERE usename = 'lagproof' AND query = ''`
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE ROLE lagproof LOGIN PASSWORD 'first' IN ROLE pg_read_all_data")
	f := startGateway(t, server, server.GetRoleDSN("lagproof", "first"), server.DSN(), setShortQueueTimeout)
	client := f.connectClient()
	executeSQL(t, client, "BEGIN; SELECT 1")
	waitUntil(t, func() bool { return pgtest.QueryValue[int](t, server.DSN(), idleCountSQL) == 1 })
	pgtest.Exec(t, server.DSN(), "ALTER ROLE lagproof NOLOGIN")
	pgtest.Exec(t, server.DSN(), "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'lagproof'")
	f.waitForStatus(func(status gateway.ShardStatus) bool { return status.LastError != "" })
	requireNoResult(t, pgerrcode.ConnectionFailure, client, "SELECT 1")
}
