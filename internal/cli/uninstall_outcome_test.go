package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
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

func TestLostSiteIsUnfencedOnlyIfUnverifiedIsAllowed(t *testing.T) {
	state := topology.State{Phase: topology.PhaseStopped, LostSites: []string{"old"}}
	options := uninstallOptions{unfencesReplicas: true}
	require.NoError(t, options.checkLostSites(state))
	options.unfencesOldPrimary = true
	require.ErrorContains(t, options.checkLostSites(state), "--allow-unverified")
	options.allowsUnverified = true
	require.NoError(t, options.checkLostSites(state))
}
