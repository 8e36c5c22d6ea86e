package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// connectAgent returns a connection that the fence of site exempts.
func (f *fixture) connectAgent(site string) *pgx.Conn {
	agent, err := postgres.Connect(f.t.Context(), postgres.Database{DSN: f.getCopyDSN(site)}, "test")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { postgres.Close(agent) })
	return agent
}

// installFence installs the control tables and the fence at site, and returns a connection that the fence exempts.
func (f *fixture) installFence(site string, state control.State) *pgx.Conn {
	ctx, agent := f.t.Context(), f.connectAgent(site)
	require.NoError(f.t, control.Install(ctx, agent, state))
	require.NoError(f.t, fence.Install(ctx, agent, fence.Options{IsPrimary: state == control.StatePrimary}))
	executeSQL(f.t, agent, control.BuildIdentitySQL(f.env.GetCopyIdentity(hosttest.ShardName, site)))
	executeSQL(f.t, agent, "CREATE TABLE public.item (id int); SELECT lagproof.fence_table('public.item')")
	return agent
}

func TestHoldWaitsForOpenTransactionsAndQueuesNewOnes(t *testing.T) {
	runInBothModes(t, 4, func(t *testing.T, f *fixture) {
		open := f.connectClient()
		executeSQL(t, open, "BEGIN")
		drained := make(chan error, 1)
		go func() { drained <- f.beginAttempt(targetSite, testTimeout) }()
		f.waitForStatus(func(status gateway.ShardStatus) bool { return status.IsHeld })

		held := f.connectClient()
		_, err := held.Prepare(t.Context(), "epoch", "SHOW lagproof.epoch")
		require.NoError(t, err, "login and preparation are not held")
		result := startSQL(held, "SELECT 1")
		f.waitForQueueLength(1)
		require.Empty(t, drained)
		executeSQL(t, open, "COMMIT")
		require.NoError(t, <-drained)
		require.Empty(t, result)

		f.decideAttempt(topology.CutoverCommitted)
		require.NoError(t, <-result)
		require.Equal(t, "2", queryValue[string](t, held, "epoch"))
		require.Equal(t, "test1", queryValue[string](t, open, "SELECT current_database()"))
	})
}

func TestHoldEndsOnAbortOrExpiryAndIgnoresDecidedAttempts(t *testing.T) {
	f := startFixture(t)
	open, client := f.connectClient(), f.connectClient()
	executeSQL(t, open, "BEGIN")
	err := f.beginAttempt(targetSite, 50*time.Millisecond)
	require.Equal(t, rpc.CodeRefused, rpc.GetCode(err))
	require.ErrorContains(t, err, queryValue[string](t, open, "SELECT pg_backend_pid()::text"))
	require.Equal(t, "1", getSetting(t, client, "lagproof.epoch"), "an undecided hold expires")
	_, err = gateway.PrepareEndpoint.Call(t.Context(), f.env.Client, f.env.Node, gateway.PrepareRequest{
		Attempt: 2, TargetSite: targetSite, MaxPause: time.Millisecond,
	})
	require.ErrorContains(t, err, "have been open for more than 1ms")
	executeSQL(t, open, "COMMIT")

	require.NoError(t, f.beginAttempt(targetSite, time.Hour))
	f.decideAttempt(topology.CutoverAborted)
	require.Equal(t, "1", getSetting(t, client, "lagproof.epoch"))

	f.UpdateTopology(func(state *topology.State) { state.Cutover.Attempt = 3 })
	_, err = gateway.HoldEndpoint.Call(t.Context(), f.env.Client, f.env.Node, gateway.HoldRequest{
		Attempt: 3, Timeout: time.Hour,
	})
	require.NoError(t, err)
	executeSQL(t, client, "SELECT 1")
}

func TestGatewayThatMissedTheHoldPausesBehindAClosedFence(t *testing.T) {
	runInBothModes(t, 4, func(t *testing.T, f *fixture) {
		agent := f.installFence(sourceSite, control.StatePrimary)
		client := f.connectClient()
		executeSQL(t, client, "INSERT INTO item VALUES (1)")
		executeSQL(t, client, "BEGIN")
		_, err := fence.Apply(t.Context(), agent, fence.Transition{
			LockTimeout: testTimeout, GetNext: func(state fence.State) (fence.State, bool) { return state.Close(1, 1) },
		})
		require.NoError(t, err)
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(client, "INSERT INTO item VALUES (2)"))
		executeSQL(t, client, "ROLLBACK")

		f.waitForStatus(func(status gateway.ShardStatus) bool { return status.IsHeld })
		result := startSQL(client, "SELECT 1")
		f.waitForQueueLength(1)
		f.UpdateTopology(func(state *topology.State) { state.PrimarySite, state.Epoch = targetSite, 2 })
		require.NoError(t, <-result)
	})
}

func TestHoldDrainsAPipelineThatIsNeverEmpty(t *testing.T) {
	runInBothModes(t, 4, func(t *testing.T, f *fixture) {
		pipeline := f.connectClient().PgConn().StartPipeline(context.Background())
		sendQuery := func() error {
			pipeline.SendQueryParams("SELECT current_setting('lagproof.epoch'), pg_sleep(0.002)", nil, nil, nil, nil)
			return pipeline.Sync()
		}
		for range 8 {
			require.NoError(t, sendQuery())
		}
		switched := make(chan struct{})
		go func() {
			defer close(switched)
			f.cutOver(targetSite)
		}()
		for epoch := ""; epoch != "2"; {
			require.NoError(t, sendQuery())
			rows, err := pipeline.GetResults()
			require.NoError(t, err)
			epoch = string(rows.(*pgconn.ResultReader).Read().Rows[0][0])
			_, err = pipeline.GetResults()
			require.NoError(t, err)
		}
		<-switched
		require.NoError(t, pipeline.Close())
	})
}

func TestPreparedTransactionsFinishDuringAHold(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("max_prepared_transactions", "2"))
	f := startGateway(t, server, server.DSN(), server.DSN())
	client := f.connectClient()
	executeSQL(t, client, "BEGIN; PREPARE TRANSACTION 'a'; BEGIN; PREPARE TRANSACTION 'b'")
	require.NoError(t, f.beginAttempt(targetSite, time.Hour))
	executeSQL(t, client, "COMMIT PREPARED 'a'")
	require.NoError(t, client.PgConn().ExecParams(t.Context(), "ROLLBACK PREPARED 'b'", nil, nil, nil, nil).Read().Err)
}

func TestTargetConnectionsPlanTheClientsStatementsWithoutExecutingThem(t *testing.T) {
	const insertSQL = "INSERT INTO item VALUES ($1::int + nextval('counter'))"
	f := startFixture(t)
	f.installFence(sourceSite, control.StatePrimary)
	f.installFence(targetSite, control.StateCopying)
	f.executeAtBothSites("CREATE SEQUENCE counter")
	client := f.connectClient()
	executeSQL(t, client, insertSQL, 1)
	require.NoError(t, f.beginAttempt(targetSite, testTimeout))
	_, err := fence.Apply(t.Context(), f.connectAgent(targetSite), fence.Transition{
		RunBefore: func(ctx context.Context, transaction pgx.Tx) error {
			_, err := transaction.Exec(ctx, "UPDATE lagproof.position SET state = 'resync_required'")
			return err
		},
		GetNext: func(fence.State) (fence.State, bool) {
			return fence.State{Mode: fence.ModeOpen, Epoch: 2, Attempt: 1}, true
		},
	})
	require.NoError(t, err)
	f.decideAttempt(topology.CutoverCommitted)
	require.Equal(
		t, 1,
		queryValue[int](t, client, "SELECT generic_plans FROM pg_prepared_statements WHERE statement = $1", insertSQL),
	)
	require.False(t, queryValue[bool](t, client, "SELECT is_called FROM counter"))
}

func TestNewPrimaryReceivesTheWholePoolAlthoughNoTransactionEnds(t *testing.T) {
	const poolSize = 12
	f := startFixture(t, withPoolSize(poolSize))
	require.NoError(t, f.beginAttempt(targetSite, time.Hour))
	var results []<-chan error
	for range poolSize {
		results = append(results, startSQL(f.connectClient(), "BEGIN"))
	}
	f.waitForQueueLength(poolSize)
	f.decideAttempt(topology.CutoverCommitted)
	for _, result := range results {
		require.NoError(t, <-result)
	}
	releases, err := gateway.MeasureReleaseEndpoint.Call(t.Context(), f.env.Client, f.env.Node, 1)
	require.NoError(t, err)
	require.Len(t, releases, 1)
	require.Positive(t, releases[0].Pause)
}

func TestHeldTransactionsKeepTheirOrderOnTheNewPrimary(t *testing.T) {
	const clientCount = 20
	f := startFixture(t, withPoolSize(1))
	agent := f.installFence(targetSite, control.StatePrimary)
	require.NoError(t, f.beginAttempt(targetSite, time.Hour))
	var results []<-chan error
	var expectedIDs []int
	for id := range clientCount {
		results = append(results, startSQL(f.connectClient(), fmt.Sprintf("INSERT INTO item VALUES (%d)", id)))
		expectedIDs = append(expectedIDs, id)
		f.waitForQueueLength(id + 1)
	}
	f.decideAttempt(topology.CutoverCommitted)
	f.waitForQueueLength(clientCount)
	executeSQL(
		t, agent, "UPDATE lagproof.fence SET epoch = 2, attempt = 1; SELECT setval('lagproof.accepted_epoch', 2)",
	)
	for _, result := range results {
		require.NoError(t, <-result)
	}
	require.Equal(t, expectedIDs, queryValue[[]int](t, agent, "SELECT array_agg(id ORDER BY ctid) FROM public.item"))
}

// The gateway has missed the cutover, and the old primary returns from a backup with an open fence.
func TestGatewayThatMissedTheCutoverDoesNotRouteToARestoredPrimary(t *testing.T) {
	f := startFixture(t)
	f.installFence(sourceSite, control.StatePrimary)
	client := f.connectClient()
	executeSQL(t, client, "INSERT INTO item VALUES (1)")
	latest, _ := f.Topology.Get()
	latest.Revision, latest.Epoch, latest.PrimarySite = latest.Revision+2, 2, targetSite
	host.KnownTopologyEndpoint.Handle(f.Environments[sourceSite+"-0"].Server,
		func(context.Context, rpc.Empty) (topology.State, error) { return latest, nil })
	pgtest.Exec(
		t, f.server.DSN(),
		"SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid "+
			"<> pg_backend_pid()",
	)
	require.Equal(
		t, "test1 2",
		queryValue[string](t, f.connectClient(),
			"SELECT current_database() || ' ' || current_setting('lagproof.epoch')"),
	)
}
