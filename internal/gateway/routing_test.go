package gateway_test

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// failingConn fails at the query that tests for a standby. pgx then dials RemoteAddr in the background to cancel it.
type failingConn struct {
	*net.TCPConn
	hasFailed       atomic.Bool
	beforeCancelled func()
}

func (c *failingConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("pg_is_in_recovery")) {
		c.hasFailed.Store(true)
		_ = c.Close()
	}
	return c.TCPConn.Write(data)
}

func (c *failingConn) RemoteAddr() net.Addr {
	if c.hasFailed.Load() {
		c.beforeCancelled()
	}
	return c.TCPConn.RemoteAddr()
}

func requireServer(t *testing.T, expected *pgtest.Server, client *pgx.Conn) {
	t.Helper()
	require.Equal(t, expected.Config().Port, queryValue[int](t, client, "SELECT inet_server_port()"))
}

func promoteStandby(t testing.TB, standby *pgtest.Server) {
	require.NoError(t, standby.AlterSystem(t.Context(), "synchronous_standby_names", ""))
	require.NoError(t, standby.Promote(t.Context()))
}

// requireRefusal runs a statement until the gateway reports cause, and returns the statement's pending result.
func (f *fixture) requireRefusal(client recoveringClient, cause string) <-chan error {
	f.t.Helper()
	result := client.startSQL("SELECT 1")
	f.waitForStatus(func(status gateway.ShardStatus) bool {
		return len(result) > 0 || strings.Contains(status.LastError, cause)
	})
	require.Empty(f.t, result)
	return result
}

func TestLinkFailureDuringTheCheckOfAStandbyDoesNotRouteClientsToIt(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.StartStandby(t)
	f := newFixture(t, server, standby.GetFailoverDSN(server), server.DSN())
	primaryDialed, cancelDialed := make(chan struct{}), make(chan struct{})
	reportPrimary, reportCancel :=
		sync.OnceFunc(func() { close(primaryDialed) }), sync.OnceFunc(func() { close(cancelDialed) })
	var standbyDialCount atomic.Int64
	dial := f.env.Dial
	f.env.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		switch {
		case err != nil:
		case address == server.Address():
			reportPrimary()
			<-cancelDialed
		case standbyDialCount.Add(1) == 1:
			connection = &failingConn{TCPConn: connection.(*net.TCPConn), beforeCancelled: func() { <-primaryDialed }}
		default:
			reportCancel()
		}
		return connection, err
	}
	f.startService()
	client := f.connectClient()
	executeSQL(t, client, "CREATE TABLE item (id int)")
	requireServer(t, server, client)
}

func TestAddressThatLeadsToAnotherServerThanTheMonitorsIsNotUsed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.StartStandby(t)
	f := newFixture(t, server, server.DSN(), server.DSN())
	var isRedirected atomic.Bool
	dial := f.env.Dial
	f.env.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isRedirected.CompareAndSwap(true, false) {
			address = standby.Address()
		}
		return dial(ctx, network, address)
	}
	f.startService()
	isRedirected.Store(true)
	requireServer(t, server, f.connectClient())
	require.False(t, isRedirected.Load())
}

func TestGatewayLeavesADeposedPrimaryThatStillRunsAndNeverReturns(t *testing.T) {
	forEachMode(t, 4, checkGatewayLeavesADeposedPrimaryThatStillRunsAndNeverReturns)
}

func checkGatewayLeavesADeposedPrimaryThatStillRunsAndNeverReturns(t *testing.T, mode func(*config.Gateway)) {
	f, standby := startFixtureWithStandby(t, mode)
	client := f.connectRecoveringClient()
	promoteStandby(t, standby)
	require.NoError(t, f.server.AlterSystem(t.Context(), "synchronous_standby_names", ""))
	f.waitForNoServerConnections()
	client.requireServer(standby)

	started := startGateway(t, f.server, f.getCopyDSN(sourceSite), f.server.DSN())
	waitUntil(t, func() bool {
		var port int
		return started.connectClient().QueryRow(t.Context(), "SELECT inet_server_port()").Scan(&port) == nil &&
			port == standby.Config().Port
	})

	var result <-chan error
	standby.RunWhileStopped(t, func() {
		f.waitForNoServerConnections()
		result = f.requireRefusal(client, "is a deposed primary")
	})
	require.NoError(t, <-result)
	client.requireServer(standby)
}

func TestDeposedPrimaryThatAnswersFirstDoesNotHideASlowSuccessor(t *testing.T) {
	forEachMode(t, 4, checkDeposedPrimaryThatAnswersFirstDoesNotHideASlowSuccessor)
}

func checkDeposedPrimaryThatAnswersFirstDoesNotHideASlowSuccessor(t *testing.T, mode func(*config.Gateway)) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.StartStandby(t)
	f := newFixture(t, server, server.GetFailoverDSN(standby), server.DSN())
	var isSlow atomic.Bool
	dial := f.env.Dial
	f.env.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isSlow.Load() && address == standby.Address() {
			// This exceeds the time for which the choice of a primary waits for the other hosts.
			time.Sleep(700 * time.Millisecond)
		}
		return dial(ctx, network, address)
	}
	mode(&f.Config.Gateway)
	f.startService()
	client := f.connectRecoveringClient()
	promoteStandby(t, standby)
	require.NoError(t, server.AlterSystem(t.Context(), "synchronous_standby_names", ""))
	f.waitForNoServerConnections()
	client.requireServer(standby)

	standby.RunWhileStopped(t, func() {
		f.waitForNoServerConnections()
		isSlow.Store(true)
	})
	client.requireServer(standby)
}

func TestRunningMigrationAdmitsOnlyTheCopyWithItsIdentityAndEpoch(t *testing.T) {
	forEachMode(t, 4, checkRunningMigrationAdmitsOnlyTheCopyWithItsIdentityAndEpoch)
}

func checkRunningMigrationAdmitsOnlyTheCopyWithItsIdentityAndEpoch(t *testing.T, mode func(*config.Gateway)) {
	t.Parallel()
	server := pgtest.Start(t)
	f := newFixture(t, server, server.DSN(), server.DSN())
	restoreEmptyDatabase := server.SaveDisk(t)
	f.installFence(sourceSite, control.StatePrimary)
	f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	mode(&f.Config.Gateway)
	f.startService()
	client := f.connectRecoveringClient()

	for cause, sql := range map[string][2]string{
		"at site source of migration 0": {"UPDATE lagproof.identity SET copy = replace(copy, 'migration ', " +
			"'migration 0')",
			"UPDATE lagproof.identity SET copy = replace(copy, 'migration 0', 'migration ')"},
		`mode "replica"`: {"UPDATE lagproof.fence SET mode = 'replica'", "UPDATE lagproof.fence SET mode = 'open'"},
	} {
		server.RunWhileStopped(t, f.waitForNoServerConnections)
		pgtest.Exec(t, server.DSN(), sql[0])
		server.Restart(t)
		result := client.startSQL("SELECT 1")
		f.waitForStatus(func(status gateway.ShardStatus) bool {
			return len(result) > 0 || status.IsHeld || strings.Contains(status.LastError, cause)
		})
		require.Empty(t, result, cause)
		pgtest.Exec(t, server.DSN(), sql[1])
		require.NoError(t, <-result)
	}

	restoreEmptyDatabase()
	f.waitForNoServerConnections()
	result := f.requireRefusal(client, `lagproof.identity is ""`)
	f.installFence(sourceSite, control.StatePrimary)
	require.NoError(t, <-result)
}

// BenchmarkFailoverFromASilentPrimary measures the time from the promotion to the first write of each client.
func BenchmarkFailoverFromASilentPrimary(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		server := pgtest.Start(b)
		pgtest.Exec(b, server.DSN(), "CREATE TABLE item (id int)")
		standby := server.StartStandby(b)
		f := startGateway(b, server, server.GetFailoverDSN(standby), server.DSN(), withPoolSize(32))
		var clients []*pgx.Conn
		for range 64 {
			clients = append(clients, f.connectClient())
		}
		server.Pause()
		var writers sync.WaitGroup
		for _, client := range clients {
			// A statement that reached the silent server ends its session.
			writers.Go(func() { _ = trySQL(client, "INSERT INTO item VALUES (1)") })
		}
		time.Sleep(2 * time.Second)
		promoteStandby(b, standby)
		b.StartTimer()
		writers.Wait()
		b.StopTimer()
		require.Greater(b, pgtest.QueryValue[int](b, standby.DSN(), "SELECT count(*) FROM item"), len(clients)/2)
		server.Resume()
		b.StartTimer()
	}
}
