package logstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/topologybackup"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/logtest"
)

const missingAnswerText = "refuses writes until nodes [b-0] answer"

// restartPrimarySite restarts the primary and its only store. The agent b-0 serves the endpoints that register adds,
// and its topology once waitForLink returns.
func restartPrimarySite(t *testing.T, waitForLink func(context.Context) error, register func(*host.Environment)) *testCluster {
	primary := logtest.StartDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN(), hosttest.Site{Name: "b"})
	cluster.InsertRows(1)
	cluster.LogMarker(change.MarkerCheckpoint)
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
	cluster.startStore(logtest.FirstStore)
	return cluster
}

func registerRetainedLog(env *host.Environment) {
	changelog.NewClient(env).RegisterRetainedLog()
	registerEmptyReport(env)
}

func registerEmptyReport(env *host.Environment) {
	topologybackup.ReportEndpoint.Handle(env.Server, func(context.Context, topology.State) (topologybackup.Report, error) {
		return topologybackup.Report{}, nil
	})
}

func (c *testCluster) waitForCapture() {
	c.T.Helper()
	c.WaitUntil("the store extends the log", func() bool { return c.stores[logtest.FirstStore].getState().isExtending })
	c.InsertRows(1)
	c.LogMarker(change.MarkerCheckpoint)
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
		"manual confirmation": func(c *testCluster) { pgtest.Exec(c.T, c.GetPrimaryDSN(), confirmSQL) },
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
			cluster.waitForStoreError(logtest.FirstStore, missingAnswerText)
			cluster.requireNoWrite()
			intervene(cluster)
			cluster.waitForCapture()
		})
	}
}

func TestAgentThatLacksAnEndpointConfirmsNothing(t *testing.T) {
	t.Parallel()
	for name, register := range map[string]func(*host.Environment){
		"no retained log": registerEmptyReport,
		"no report":       func(env *host.Environment) { changelog.NewClient(env).RegisterRetainedLog() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := restartPrimarySite(t, func(context.Context) error { return nil }, register)
			cluster.waitForStoreError(logtest.FirstStore, missingAnswerText)
			cluster.requireNoWrite()
		})
	}
}
