package logstore

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/topologybackup"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/logtest"
)

func TestStartIsNotConfirmedWhileAnotherFenceHasALaterEpoch(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN(), hosttest.Site{Name: "b"})
	cluster.stopStores()
	primary.Restart(t)
	node, _ := cluster.Config.FindNode("b-0")
	env, err := host.NewEnvironment(cluster.Config, node, cluster.Environments[node.Name].Logger)
	require.NoError(t, err)
	var isDatabaseUp atomic.Bool
	topologybackup.ReportEndpoint.Handle(env.Server, func(context.Context, topology.State) (topologybackup.Report, error) {
		if !isDatabaseUp.Load() {
			return topologybackup.Report{IsCacheOnly: true}, nil
		}
		return topologybackup.Report{Fence: fence.State{Mode: fence.ModeOpen, Epoch: 2}}, nil
	})
	changelog.NewClient(env).RegisterRetainedLog()
	host.KnownTopologyEndpoint.Handle(env.Server, func(context.Context, rpc.Empty) (topology.State, error) {
		return topology.State{}, nil
	})
	listener := hosttest.Listen(t, node.Address)
	hosttest.Start(t, func(ctx context.Context) error { return env.Server.Serve(ctx, listener) })
	cluster.startStore(logtest.FirstStore)
	cluster.waitForStoreError(logtest.FirstStore, "have read their databases")
	isDatabaseUp.Store(true)
	cluster.waitForStoreError(logtest.FirstStore, "the fence at site b has epoch 2")
	cluster.requireNoWrite()
}
