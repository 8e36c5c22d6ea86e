package gateway_test

import (
	"context"
	"net/url"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	sourceSite = "source"
	targetSite = "target"
	// testTimeout only detects a hang. It must bound one step, never a number of them.
	testTimeout = 2 * time.Minute
)

// fixture is a gateway at targetSite. Unless a test passes its own sites, they are two databases of one server.
type fixture struct {
	*hosttest.Cluster
	t       testing.TB
	server  *pgtest.Server
	env     *host.Environment
	service *gateway.Service
	stop    func()
}

// withPoolSize selects transaction mode.
func withPoolSize(size int) func(*config.Gateway) { return withPool(config.PoolModeTransaction, size) }

func withPool(mode string, size int) func(*config.Gateway) {
	return func(settings *config.Gateway) { settings.PoolMode, settings.PoolSize = mode, size }
}

// forEachMode runs test with the option of each pool mode.
func forEachMode(t *testing.T, poolSize int, test func(*testing.T, func(*config.Gateway))) {
	t.Parallel()
	for _, mode := range []string{config.PoolModeSession, config.PoolModeTransaction} {
		t.Run(mode, func(t *testing.T) { test(t, withPool(mode, poolSize)) })
	}
}

func runInBothModes(t *testing.T, poolSize int, test func(*testing.T, *fixture)) {
	forEachMode(t, poolSize, func(t *testing.T, option func(*config.Gateway)) { test(t, startFixture(t, option)) })
}

// setShortQueueTimeout is for tests that wait for the timeout. It also bounds their logins and other statements, so
// it must exceed a stall of a loaded machine.
func setShortQueueTimeout(settings *config.Gateway) { settings.QueueTimeout = 10 * time.Second }

func startFixture(t *testing.T, options ...func(*config.Gateway)) *fixture {
	t.Parallel()
	server := pgtest.Start(t)
	return startGateway(t, server, server.DSN(), server.CreateDatabase(t), options...)
}

func startGateway(
	t testing.TB, server *pgtest.Server, sourceDSN, targetDSN string, options ...func(*config.Gateway),
) *fixture {
	created := newFixture(t, server, sourceDSN, targetDSN)
	for _, option := range options {
		option(&created.Config.Gateway)
	}
	created.startService()
	return created
}

func newFixture(t testing.TB, server *pgtest.Server, sourceDSN, targetDSN string) *fixture {
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: sourceSite, DSN: sourceDSN}, hosttest.Site{
		Name: targetSite, DSN: targetDSN,
	})
	cluster.Config.Gateway.QueueTimeout = testTimeout
	env := cluster.Environments[targetSite+"-0"]
	env.Node.GatewayAddress, env.Node.ReadAddress = hosttest.ReserveAddress(t), hosttest.ReserveAddress(t)
	return &fixture{Cluster: cluster, t: t, server: server, env: env}
}

func (f *fixture) startService() {
	service, err := gateway.New(f.env)
	require.NoError(f.t, err)
	f.service, f.stop = service, hosttest.Start(f.t, service.Run)
	waitUntil(f.t, func() bool { return service.CheckReady() == nil && !service.GetStatus().Shards[0].IsHeld })
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 10*time.Millisecond)
}

func (f *fixture) waitForStatus(condition func(gateway.ShardStatus) bool) {
	f.t.Helper()
	waitUntil(f.t, func() bool { return condition(f.service.GetStatus().Shards[0]) })
}

func (f *fixture) waitForQueueLength(expected int) {
	f.t.Helper()
	f.waitForStatus(func(status gateway.ShardStatus) bool { return status.WaitingCount == expected })
}

func (f *fixture) waitForActiveCount(expected int) {
	f.t.Helper()
	f.waitForStatus(func(status gateway.ShardStatus) bool { return status.ActiveCount == expected })
}

// waitForWaitEvent waits until a backend of the fixture's server is blocked on event.
func (f *fixture) waitForWaitEvent(event string) {
	f.t.Helper()
	connection := pgtest.Connect(f.t, f.server.DSN())
	waitUntil(f.t, func() bool {
		return queryValue[bool](f.t, connection,
			"SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = $1", event)
	})
}

func (f *fixture) getRoleDSN(role, password, query string) string {
	dsn := url.URL{
		Scheme: "postgres", User: url.UserPassword(role, password), Host: f.env.Node.GatewayAddress,
		Path: hosttest.ShardName, RawQuery: query,
	}
	return dsn.String()
}

func (f *fixture) getDSN(query string) string {
	return f.getRoleDSN(pgserver.Superuser, f.server.Config().Password, query)
}

func (f *fixture) getCopyDSN(site string) string { return f.Config.Shards[0].Copies[site] }

func (f *fixture) connectClient() *pgx.Conn { return pgtest.Connect(f.t, f.getDSN("")) }

func (f *fixture) executeAtBothSites(sql string) {
	pgtest.Exec(f.t, f.getCopyDSN(sourceSite), sql)
	pgtest.Exec(f.t, f.getCopyDSN(targetSite), sql)
}

// beginAttempt performs the cutover driver's calls up to the drained hold.
func (f *fixture) beginAttempt(site string, timeout time.Duration) error {
	if err := f.prepareAttempt(site); err != nil {
		return err
	}
	return f.holdAttempt(timeout)
}

func (f *fixture) prepareAttempt(site string) error {
	var attempt uint64
	f.UpdateTopology(func(state *topology.State) {
		attempt = state.Cutover.Attempt + 1
		state.Cutover = topology.Cutover{
			Attempt: attempt, Phase: topology.CutoverPreparing, SourceSite: state.PrimarySite, TargetSite: site,
		}
	})
	_, err := gateway.PrepareEndpoint.Call(f.t.Context(), f.env.Client, f.env.Node, gateway.PrepareRequest{
		Attempt: attempt, TargetSite: site,
	})
	return err
}

func (f *fixture) holdAttempt(timeout time.Duration) error {
	state, _ := f.Topology.Get()
	_, err := gateway.HoldEndpoint.Call(f.t.Context(), f.env.Client, f.env.Node, gateway.HoldRequest{
		Attempt: state.Cutover.Attempt, Timeout: timeout,
	})
	if err == nil {
		_, err = gateway.MoveChannelsEndpoint.Call(f.t.Context(), f.env.Client, f.env.Node, rpc.Empty{})
	}
	if err == nil {
		_, err = gateway.ReplayStatesEndpoint.Call(f.t.Context(), f.env.Client, f.env.Node, rpc.Empty{})
	}
	return err
}

func (f *fixture) decideAttempt(phase topology.CutoverPhase) {
	var epoch uint64
	f.UpdateTopology(func(state *topology.State) {
		state.Cutover.Phase = phase
		if phase == topology.CutoverCommitted {
			state.PrimarySite = state.Cutover.TargetSite
			state.Epoch++
		}
		epoch = state.Epoch
	})
	f.waitForStatus(func(status gateway.ShardStatus) bool { return status.Epoch == epoch })
}

func (f *fixture) cutOver(site string) {
	f.t.Helper()
	require.NoError(f.t, f.beginAttempt(site, testTimeout))
	f.decideAttempt(topology.CutoverCommitted)
}

func executeSQL(t testing.TB, connection *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	require.NoError(t, trySQL(connection, sql, arguments...), sql)
}

func trySQL(connection *pgx.Conn, sql string, arguments ...any) error {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	_, err := connection.Exec(ctx, sql, arguments...)
	return err
}

func startSQL(connection *pgx.Conn, sql string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- trySQL(connection, sql) }()
	return result
}

func queryValue[T any](t testing.TB, connection *pgx.Conn, sql string, arguments ...any) (value T) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, connection.QueryRow(ctx, sql, arguments...).Scan(&value), sql)
	return value
}

func getSetting(t testing.TB, connection *pgx.Conn, name string) string {
	t.Helper()
	return queryValue[string](t, connection, "SELECT coalesce(current_setting($1, true), '')", name)
}

func requireSQLState(t testing.TB, expected string, err error) {
	t.Helper()
	require.Equal(t, expected, postgres.GetSQLState(err), "error: %v", err)
}
