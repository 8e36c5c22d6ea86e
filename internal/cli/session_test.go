package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
)

func TestCommandsRefuseAConfigurationThatLacksAShard(t *testing.T) {
	t.Parallel()
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "source"})
	cluster.UpdateTopology(func(state *topology.State) {
		state.Phase, state.Shards = topology.PhaseRunning, []string{hosttest.ShardName}
	})
	operator := &session{config: cluster.Config, topology: cluster.Topology}
	_, err := operator.readState(t.Context())
	require.NoError(t, err)

	cluster.UpdateTopology(func(state *topology.State) { state.Shards = append(state.Shards, "shard1") })
	_, err = operator.readState(t.Context())
	require.ErrorContains(t, err, "lacks shard shard1")
	_, err = callPrimaries(t.Context(), operator, nil, verify.VerifyEndpoint, rpc.Empty{})
	require.ErrorContains(t, err, "lacks shard shard1")
}
