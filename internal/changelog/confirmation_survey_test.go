package changelog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

const missingAnswerText = "refuses writes until nodes [b-0] answer"

// restartPrimarySite restarts the primary and its only store. The agent b-0 serves the endpoints that register adds,
// and its topology once waitForLink returns.
func restartPrimarySite(t *testing.T, waitForLink func(context.Context) error, register func(*host.Environment)) *testCluster {
	primary := startDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN(), hosttest.Site{Name: "b"})
	cluster.insertRows(1)
	cluster.logMarker(change.MarkerCheckpoint)
	return restartWithFirstStore(t, cluster, primary, waitForLink, register)
}

// restartWithFirstStore is restartPrimarySite for a running cluster. Any second store stays down.
func restartWithFirstStore(
	t *testing.T, cluster *testCluster, primary *pgtest.Server, waitForLink func(context.Context) error, register func(*host.Environment),
) *testCluster {
	cluster.stopStores()
	primary.Restart(t)

	node, _ := cluster.Config.FindNode("b-0")
	env, err := host.NewEnvironment(cluster.Config, node, cluster.Environments[node.Name].Logger)
	require.NoError(t, err)
	known, _ := cluster.Topology.Get()
	host.KnownTopologyEndpoint.Handle(env.Server, func(ctx context.Context, _ rpc.Empty) (topology.State, error) {
		return known, waitForLink(ctx)
	})
	register(env)
	listener := hosttest.Listen(t, node.Address)
	hosttest.Start(t, func(ctx context.Context) error { return env.Server.Serve(ctx, listener) })
	cluster.startStore(firstStore)
	return cluster
}

func registerRetainedLog(env *host.Environment) { NewClient(env).RegisterRetainedLog() }

func (c *testCluster) waitForCapture() {
	c.t.Helper()
	c.waitUntil("the store extends the log", func() bool { return c.stores[firstStore].getState().isExtending })
	c.insertRows(1)
	c.logMarker(change.MarkerCheckpoint)
}

func TestConfirmationWaitsForASlowReplica(t *testing.T) {
	t.Parallel()
	restartPrimarySite(t, func(ctx context.Context) error {
		return host.Sleep(ctx, requiredAnswerTimeout+time.Second)
	}, registerRetainedLog).waitForCapture()
}

func TestWaitForASilentReplicaEndsOnOperatorAction(t *testing.T) {
	t.Parallel()
	for name, intervene := range map[string]func(*testCluster){
		"manual confirmation": func(c *testCluster) { pgtest.Exec(c.t, c.getPrimaryDSN(), confirmSQL) },
		"removed site": func(c *testCluster) {
			c.UpdateTopology(func(state *topology.State) { state.Sites = []string{"a"} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := restartPrimarySite(t, func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			}, registerRetainedLog)
			cluster.waitForStoreError(firstStore, missingAnswerText)
			cluster.requireNoWrite()
			intervene(cluster)
			cluster.waitForCapture()
		})
	}
}

func TestConfirmationAcceptsALegacyAgentOnlyWithinTheLog(t *testing.T) {
	t.Parallel()
	type object = map[string]any
	var replica atomic.Value
	var requestCount atomic.Int64
	replica.Store(object{})
	primary := startDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	cluster := startMirroredSiteWithSilentReplica(t, primary.DSN())
	cluster.logEvents()
	restartWithFirstStore(t, cluster, primary, func(context.Context) error { return nil }, func(env *host.Environment) {
		rpc.Endpoint[rpc.Empty, object]("/status").Handle(env.Server, func(context.Context, rpc.Empty) (object, error) {
			requestCount.Add(1)
			return object{"agent": object{"replica": replica.Load()}}, nil
		})
	})
	cluster.waitForStoreError(firstStore, missingAnswerText)
	end := cluster.stores[firstStore].log.GetTail().Position
	requireRefusal := func(status object) {
		replica.Store(status)
		// A confirmation needs two surveys, so a third one follows a refusal.
		expectedCount := requestCount.Load() + 3
		cluster.waitUntil("the store has repeated its survey", func() bool { return requestCount.Load() >= expectedCount })
		cluster.requireNoWrite()
	}
	// The whole site may have been restored, and the agent may hold transactions that it has not applied.
	requireRefusal(object{"state": "streaming", "epoch": 1, "applied_position": end})
	requireRefusal(object{})
	cluster.stores[firstStore].state.Update(func(state *storeState) { state.followedEpoch = 1 })
	requireRefusal(object{"state": "streaming", "epoch": 1, "applied_position": end + 1})
	requireRefusal(object{"state": "streaming", "epoch": 2, "applied_position": end})
	requireRefusal(object{"state": "primary", "epoch": 1, "applied_position": end})
	replica.Store(object{"state": "streaming", "epoch": 1, "applied_position": end})
	cluster.waitForCapture()
}
