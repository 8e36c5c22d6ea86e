package cutover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

func TestPrimaryRestoredToBeforeItsCutoverHasABlockerWithARemedy(t *testing.T) {
	t.Parallel()
	status := Status{Fence: fence.State{Mode: fence.ModeReplica}}
	blockers := status.ListBlockers(config.Cutover{}, topology.State{Epoch: 2, PrimarySite: "b"}, "b")
	require.Len(t, blockers, 1)
	require.Contains(t, blockers[0], "restored from a backup that precedes its cutover")
	require.Contains(t, blockers[0], "lagproof promote")
}

func TestForcedDecisionThatTheCoordinatorContradictsIsNamedAsAConflict(t *testing.T) {
	t.Parallel()
	committed := topology.State{
		Epoch: 2, PrimarySite: "b", Cutover: topology.Cutover{Attempt: 3, Phase: topology.CutoverCommitted},
		EpochStarts: []topology.EpochStart{{Epoch: 2, Attempt: 3, Site: "b"}},
	}
	aborted := topology.State{
		Epoch: 1, PrimarySite: "a", Cutover: topology.Cutover{Attempt: 3, Phase: topology.CutoverAborted},
	}
	for site, modes := range map[string][2]fence.Mode{
		"a": {fence.ModeOpen, fence.ModeReplica}, "b": {fence.ModeReplica, fence.ModeOpen},
	} {
		forcedAbort := Status{Fence: fence.State{Mode: modes[0], Epoch: 1, Attempt: 3, Phase: fence.PhaseForced}}
		forcedCommit := Status{Fence: fence.State{Mode: modes[1], Epoch: 2, Attempt: 3, Phase: fence.PhaseCommitted}}
		require.Contains(t, forcedAbort.ListBlockers(config.Cutover{}, committed, site)[0], "conflicts with")
		require.Contains(t, forcedCommit.ListBlockers(config.Cutover{}, aborted, site)[0], "conflicts with")
		require.Empty(t, forcedAbort.ListBlockers(config.Cutover{}, aborted, site))
		require.Empty(t, forcedCommit.ListBlockers(config.Cutover{}, committed, site))
	}
}
