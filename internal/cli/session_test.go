package cli

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

type storeWithoutQuorum struct{ topology.Store }

func (storeWithoutQuorum) Read(context.Context) (topology.State, error) {
	return topology.State{}, errors.New("no quorum")
}

func TestVerifyWithoutAQuorumRefusesAConfigurationThatLacksAShard(t *testing.T) {
	t.Parallel()
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "source"})
	agent := cluster.Environments["source-0"]
	verify.StatusEndpoint.Handle(agent.Server, func(context.Context, rpc.Empty) (verify.Status, error) {
		return verify.Status{IsActive: true}, nil
	})
	verify.VerifyEndpoint.Handle(agent.Server, func(context.Context, rpc.Empty) (verdict.Decision, error) {
		return verdict.Decision{Verdict: verdict.Match}, nil
	})
	host.KnownTopologyEndpoint.Handle(agent.Server, func(context.Context, rpc.Empty) (topology.State, error) {
		known, _ := cluster.Topology.Get()
		return known, nil
	})
	runVerify := func(shardNames ...string) ([]rpc.Result[verdict.Decision], error) {
		cluster.UpdateTopology(func(state *topology.State) { state.Phase, state.Shards = topology.PhaseRunning, shardNames })
		store := storeWithoutQuorum{topology.NewMemoryStore(topology.State{})}
		operator := &session{config: cluster.Config, client: agent.Client, topology: store}
		return callPrimaries(t.Context(), operator, cluster.Config.Shards, verify.VerifyEndpoint, rpc.Empty{})
	}
	results, err := runVerify(hosttest.ShardName)
	require.NoError(t, err)
	require.Equal(t, verdict.Match, results[0].Response.Verdict)
	_, err = runVerify(hosttest.ShardName, "shard1")
	require.ErrorContains(t, err, "lacks shard shard1")
}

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
