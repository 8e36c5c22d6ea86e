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
