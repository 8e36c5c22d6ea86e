package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func startFixtureWithStandby(t *testing.T, options ...func(*config.Gateway)) (*fixture, *pgtest.Server) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE TABLE item (id int)")
	standby := server.StartStandby(t)
	return startGateway(t, server, server.GetFailoverDSN(standby), server.DSN(), options...), standby
}

func (f *fixture) waitForNoServerConnections() {
	f.t.Helper()
	f.waitForStatus(func(status gateway.ShardStatus) bool { return len(status.ServerProcessIDs) == 0 })
}

// recoveringClient outlasts the loss of a server. Its session must survive in transaction mode. In session mode,
// where that loss ends an idle session, it logs in for each statement.
type recoveringClient struct {
	fixture *fixture
	session *pgx.Conn
}

func (f *fixture) connectRecoveringClient() recoveringClient {
	return recoveringClient{f, f.connectClient()}
}

func (c recoveringClient) startSQL(sql string) <-chan error {
	if c.fixture.Config.Gateway.PoolMode == config.PoolModeTransaction {
		return startSQL(c.session, sql)
	}
	result := make(chan error, 1)
	go func() {
		connection, err := pgx.Connect(c.fixture.t.Context(), c.fixture.getDSN(""))
		if err == nil {
			// The gateway monitors a server only while it has a connection, so this one stays open.
			context.AfterFunc(c.fixture.t.Context(), func() { _ = connection.PgConn().Conn().Close() })
			err = trySQL(connection, sql)
		}
		result <- err
	}()
	return result
}

func (c recoveringClient) requireServer(expected *pgtest.Server) {
	c.fixture.t.Helper()
	sql := fmt.Sprintf("DO 'BEGIN ASSERT inet_server_port() = %d; END'", expected.Config().Port)
	require.NoError(c.fixture.t, <-c.startSQL(sql))
}

func TestIdlePooledSessionsSurviveAFailoverAndOpenTransactionsFail(t *testing.T) {
	f, standby := startFixtureWithStandby(t, withPoolSize(4))
	idle, open := f.connectClient(), f.connectClient()
	executeSQL(t, idle, "SET work_mem = '5MB'")
	executeSQL(t, idle, "INSERT INTO item VALUES ($1)", 1)
	executeSQL(t, open, "BEGIN; INSERT INTO item VALUES (10)")

	f.server.FailOver(t, standby)
	f.waitForNoServerConnections()
	executeSQL(t, idle, "INSERT INTO item VALUES ($1)", 2)
	require.Error(t, trySQL(open, "COMMIT"))
	require.Equal(t, 3, queryValue[int](t, idle, "SELECT sum(id) FROM item"))
	require.Equal(t, "5MB", getSetting(t, idle, "work_mem"))
}

func TestFailoverEndsSessionsThatHaveTheirOwnConnection(t *testing.T) {
	f, standby := startFixtureWithStandby(t)
	idle := f.connectClient()
	f.server.FailOver(t, standby)
	_, err := idle.WaitForNotification(t.Context())
	require.Error(t, err)
	requireServer(t, standby, f.connectClient())
}

func TestGatewayLeavesAnUnresponsivePrimaryForThePromotedStandby(t *testing.T) {
	forEachMode(t, 4, checkGatewayLeavesAnUnresponsivePrimaryForThePromotedStandby)
}

func checkGatewayLeavesAnUnresponsivePrimaryForThePromotedStandby(t *testing.T, mode func(*config.Gateway)) {
	f, standby := startFixtureWithStandby(t, mode)
	blocked, idle := f.connectClient(), f.connectRecoveringClient()
	f.server.Pause()
	defer f.server.Resume()
	result := startSQL(blocked, "SELECT 1")
	f.waitForActiveCount(1)
	promoteStandby(t, standby)
	requireSQLState(t, pgerrcode.ConnectionFailure, <-result)
	require.NoError(t, <-idle.startSQL("INSERT INTO item VALUES (1)"))
}

func TestPromotionEndsTheStatementsOfASilentLostSite(t *testing.T) {
	forEachMode(t, 4, func(t *testing.T, mode func(*config.Gateway)) {
		t.Parallel()
		source, target := pgtest.Start(t), pgtest.Start(t)
		f := startGateway(t, source, source.DSN(), target.DSN(), mode)
		blocked := f.connectClient()
		source.Pause()
		defer source.Resume()
		result := startSQL(blocked, "SELECT 1")
		f.waitForActiveCount(1)
		f.UpdateTopology(func(state *topology.State) {
			state.PrimarySite, state.Epoch, state.LostSites = targetSite, state.Epoch+1, []string{sourceSite}
		})
		requireSQLState(t, pgerrcode.ConnectionFailure, <-result)
		requireServer(t, target, pgtest.Connect(t, f.getRoleDSN(pgserver.Superuser, target.Config().Password, "")))
	})
}

func TestPromotionEndsTheUnansweredStatementsOfTheLostSite(t *testing.T) {
	runInBothModes(t, 4, func(t *testing.T, f *fixture) {
		result := startSQL(f.connectClient(), "SELECT pg_sleep(3600)")
		f.waitForWaitEvent("PgSleep")
		f.UpdateTopology(func(state *topology.State) {
			state.PrimarySite, state.Epoch, state.LostSites = targetSite, state.Epoch+1, []string{sourceSite}
		})
		requireSQLState(t, pgerrcode.ConnectionFailure, <-result)
		executeSQL(t, f.connectClient(), "SELECT 1")
	})
}

func TestRestartedPrimaryServesNothingBeforeASynchronousCommit(t *testing.T) {
	forEachMode(t, 4, checkRestartedPrimaryServesNothingBeforeASynchronousCommit)
}

func checkRestartedPrimaryServesNothingBeforeASynchronousCommit(t *testing.T, mode func(*config.Gateway)) {
	f, standby := startFixtureWithStandby(t, mode)
	client := f.connectRecoveringClient()
	var result <-chan error
	standby.RunWhileStopped(t, func() {
		f.server.Crash(t)
		f.waitForNoServerConnections()
		result = client.startSQL("TABLE item")
		f.waitForWaitEvent("SyncRep")
		require.Empty(t, result)
	})
	require.NoError(t, <-result)
}

func TestUnconfirmedPrimaryServesNoClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1), setShortQueueTimeout)
	executeSQL(t, f.installFence(sourceSite, control.StatePrimary), "INSERT INTO lagproof.log_anchor (anchor) VALUES ('{}')")
	client := f.connectClient()
	f.server.Restart(t)
	f.waitForNoServerConnections()
	requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(client, "TABLE item"))
	pgtest.Exec(t, f.server.DSN(), "SELECT lagproof.confirm_start()")
	executeSQL(t, client, "TABLE item")
}

func TestQueueTimeoutFailsTheStatementAndDisconnectRollsBack(t *testing.T) {
	f := startFixture(t, withPoolSize(1), setShortQueueTimeout)
	blocker, client := f.connectClient(), f.connectClient()
	executeSQL(t, blocker, "CREATE TABLE item (id int)")
	executeSQL(t, blocker, "BEGIN; INSERT INTO item VALUES (1)")
	requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(client, "INSERT INTO item VALUES ($1)", 2))
	require.NoError(t, blocker.PgConn().Conn().Close())
	f.waitForActiveCount(0)
	require.Zero(t, queryValue[int](t, client, "SELECT count(*) FROM item"))
}

func TestShutdownLetsOpenTransactionsFinish(t *testing.T) {
	f := startFixture(t, func(settings *config.Gateway) { settings.DrainTimeout = time.Hour })
	idle, open := f.connectClient(), f.connectClient()
	executeSQL(t, open, "BEGIN; CREATE TABLE item (id int)")
	go f.stop()
	_, err := idle.WaitForNotification(t.Context())
	requireSQLState(t, pgerrcode.AdminShutdown, err)
	require.Error(t, f.service.CheckReady())
	_, err = pgx.Connect(context.Background(), f.getDSN(""))
	require.Error(t, err)

	executeSQL(t, open, "COMMIT")
	f.stop()
	pgtest.Exec(t, f.server.DSN(), "TABLE item")
}

func TestShutdownEndsTransactionsAfterTheDrainTimeout(t *testing.T) {
	f := startFixture(t, func(settings *config.Gateway) { settings.DrainTimeout = time.Millisecond })
	open := f.connectClient()
	executeSQL(t, open, "BEGIN")
	f.stop()
	_, err := open.WaitForNotification(t.Context())
	requireSQLState(t, pgerrcode.AdminShutdown, err)
}

func TestRowsOfAPrimaryWithoutItsStandbyAreNotReturned(t *testing.T) {
	f, standby := startFixtureWithStandby(t, setShortQueueTimeout)
	local := startGateway(t, f.server, f.server.DSN(), f.server.DSN(), setShortQueueTimeout)
	local.UpdateTopology(func(state *topology.State) { state.PrimarySite, state.Epoch = targetSite, 2 })
	local.waitForStatus(func(status gateway.ShardStatus) bool { return status.Epoch == 2 && !status.IsHeld })
	clients := map[string]*pgx.Conn{"primary": f.connectClient(), "read": pgtest.Connect(t, local.getReadDSN(""))}
	// The standby may have been promoted, or may lack the commits of a primary that has restarted.
	standby.RunWhileStopped(t, func() {
		waitUntil(t, func() bool {
			return pgtest.QueryValue[int](t, f.server.DSN(), "SELECT count(*) FROM pg_stat_replication") == 0
		})
		results := map[string]<-chan error{}
		for name, client := range clients {
			results[name] = startSQL(client, "BEGIN; TABLE item")
		}
		for name, result := range results {
			t.Run(name, func(t *testing.T) { requireSQLState(t, pgerrcode.TransactionResolutionUnknown, <-result) })
		}
	})
}

func TestIdleGatewayLeavesADeposedPrimary(t *testing.T) {
	f, standby := startFixtureWithStandby(t)
	postgres.Close(f.connectClient())
	f.waitForNoServerConnections()
	promoteStandby(t, standby)
	// Only a probe that begins after the promotion can observe it. If the gateway then uses its monitor connection,
	// that moves to the standby, and the probes move to the old server.
	const probeSQL = `SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'lagproof gateway'
		AND query LIKE '%pg_control_system()%' AND query_start > $1::text::timestamptz`
	standbyObserver, oldObserver := pgtest.Connect(t, standby.DSN()), pgtest.Connect(t, f.server.DSN())
	for range 2 {
		startTime := queryValue[string](t, standbyObserver, "SELECT now()::text")
		waitUntil(t, func() bool {
			return queryValue[bool](t, standbyObserver, probeSQL, startTime) ||
				queryValue[bool](t, oldObserver, probeSQL, startTime)
		})
	}
	requireServer(t, standby, f.connectClient())
}

func TestSessionThatAwaitsASilentServerEnds(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE ROLE lagproof LOGIN SUPERUSER PASSWORD 'first'")
	f := startGateway(t, server, server.GetRoleDSN("lagproof", "first"), server.DSN(), setShortQueueTimeout)
	result := startSQL(f.connectClient(), "SELECT pg_sleep(3600)")
	f.waitForWaitEvent("PgSleep")
	pgtest.Exec(t, server.DSN(), "ALTER ROLE lagproof NOLOGIN")
	pgtest.Exec(t, server.DSN(), "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'lagproof'")
	requireSQLState(t, pgerrcode.ConnectionFailure, <-result)
}
