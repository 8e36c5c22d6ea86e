package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

func TestForcedAbortOverridesOnlyItsOwnAttempt(t *testing.T) {
	forced := fence.State{Mode: fence.ModeOpen, Epoch: 1, Attempt: 4, Phase: fence.PhaseForced}
	resolveMode := func(committedAttempts ...uint64) fence.Mode {
		known := topology.State{Epoch: 1, Cutover: topology.Cutover{Attempt: 4, Phase: topology.CutoverAborted}}
		for _, attempt := range committedAttempts {
			known.Epoch++
			known.Cutover = topology.Cutover{Attempt: attempt, Phase: topology.CutoverCommitted}
			known.EpochStarts = append(known.EpochStarts, topology.EpochStart{Epoch: known.Epoch, Attempt: attempt})
		}
		next, _ := forced.Resolve(known, "source")
		return next.Mode
	}
	require.Equal(t, fence.ModeOpen, resolveMode())
	require.Equal(t, fence.ModeOpen, resolveMode(4))
	require.Equal(t, fence.ModeReplica, resolveMode(5))
	require.Equal(t, fence.ModeReplica, resolveMode(4, 5))
}
