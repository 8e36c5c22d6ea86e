package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

func TestRemovedReplicaIsUnfencedOnlyIfUnverifiedIsAllowed(t *testing.T) {
	state := topology.State{Phase: topology.PhaseRunning, PrimarySite: "primary", Sites: []string{"primary", "replica"}}
	current := &session{config: &config.Config{SourceSite: "finished"}}
	options := uninstallOptions{unfencesReplicas: true, unfencesOldPrimary: true}
	for site, expectedOutcome := range map[string]uninstallOutcome{
		"replica": outcomeUnfenced, "finished": outcomeUnfenced, "removed": outcomeLeftFenced,
	} {
		outcome, _ := options.chooseOutcome(current, state, site)
		require.Equal(t, expectedOutcome, outcome, site)
	}
	options.allowsUnverified = true
	outcome, flag := options.chooseOutcome(current, state, "removed")
	require.Equal(t, outcomeUnfenced, outcome)
	require.Equal(t, "--unfence-replicas --allow-unverified", flag)
}

func TestRemovedOldPrimaryIsUnfencedOnlyIfUnverifiedIsAllowed(t *testing.T) {
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "old"}, hosttest.Site{Name: "new"})
	cluster.UpdateTopology(func(state *topology.State) { state.Phase, state.PrimarySite = topology.PhaseRunning, "new" })
	cluster.Config.Nodes[1].Roles = append(cluster.Config.Nodes[1].Roles, config.RoleCoordinator)
	coordinator.StatusEndpoint.Handle(cluster.Environments["new-0"].Server,
		func(context.Context, rpc.Empty) (coordinator.Status, error) {
			return coordinator.Status{IsLeader: true, Voters: []string{"new-0"}}, nil
		})
	operator := cutover.Operator{
		Config: cluster.Config, Client: cluster.Environments["new-0"].Client, Topology: cluster.Topology,
	}
	_, err := operator.RemoveSite(t.Context(), "old")
	require.NoError(t, err)
	state, _ := cluster.Topology.Get()

	current := &session{config: cluster.Config}
	options := uninstallOptions{unfencesOldPrimary: true}
	outcome, flag := options.chooseOutcome(current, state, "old")
	require.Equal(t, outcomeLeftFenced, outcome)
	require.Equal(t, "--unfence-old-primary --allow-unverified", flag)

	// The site returns, and finish then retires it.
	finished := state.Clone()
	finished.AddSite("old")
	finished.RemoveSite("old")
	outcome, _ = options.chooseOutcome(current, finished, "old")
	require.Equal(t, outcomeUnfenced, outcome)

	options.allowsUnverified = true
	outcome, _ = options.chooseOutcome(current, state, "old")
	require.Equal(t, outcomeUnfenced, outcome)
}

func TestLostSiteIsUnfencedOnlyIfUnverifiedIsAllowed(t *testing.T) {
	state := topology.State{Phase: topology.PhaseStopped, LostSites: []string{"old"}}
	options := uninstallOptions{unfencesReplicas: true}
	require.NoError(t, options.checkLostSites(state))
	options.unfencesOldPrimary = true
	require.ErrorContains(t, options.checkLostSites(state), "--allow-unverified")
	options.allowsUnverified = true
	require.NoError(t, options.checkLostSites(state))
}
