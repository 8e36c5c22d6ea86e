package logstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/reconcile"
	"lagproof.dev/lagproof/test/logtest"
)

func TestRollForwardAdoptsTheClusteredIndexOfAReplica(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	cluster := startSingleStore(t, primary.DSN(), hosttest.Site{Name: "b"})
	restoreDisk := primary.SaveDisk(t)
	pgtest.Exec(t, primary.DSN(), "CLUSTER item USING item_pkey")
	cluster.logEvents()
	end := cluster.stores[logtest.FirstStore].log.GetTail().Position

	node, _ := cluster.Config.FindNode("b-0")
	env, err := host.NewEnvironment(cluster.Config, node, cluster.Environments["b-0"].Logger)
	require.NoError(t, err)
	reconcile.ReceivedClusteringEndpoint.Handle(env.Server, func(context.Context, rpc.Empty) (reconcile.ReceivedClustering, error) {
		return reconcile.ReceivedClustering{IndexNames: []string{"public.item_pkey"}, AppliedPosition: end, SynchronizedPosition: end}, nil
	})
	listener := hosttest.Listen(t, node.Address)
	hosttest.Start(t, func(ctx context.Context) error { return env.Server.Serve(ctx, listener) })

	restoreDisk()
	cluster.requireRolledForward(100)
	require.True(t, pgtest.QueryValue[bool](t, primary.DSN(),
		"SELECT indisclustered FROM pg_index WHERE indexrelid = 'item_pkey'::regclass"))
}
