package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

func TestPromotionOutlastsAnyNumberOfCutovers(t *testing.T) {
	state := State{Phase: PhaseRunning, Epoch: 1, PrimarySite: "a", Sites: []string{"a", "b", "c"}, Promotion: &Promotion{}}
	for attempt := uint64(1); attempt <= 3*maxEpochStartCount; attempt++ {
		require.NoError(t, state.BeginCutover(Cutover{
			Attempt: attempt, TargetSite: []string{"c", "b"}[attempt%2], IsPromotion: attempt == 1,
		}))
		require.NoError(t, state.CommitCutover(attempt, nil))
	}
	start, _ := state.FindEpochStart(2)
	require.NotNil(t, start.Promotion)
	require.Equal(t, "a", start.PreviousSite)
	require.Len(t, state.EpochStarts, 1+maxEpochStartCount)
}

func TestCommitNeedsAFinalPositionOfEveryShard(t *testing.T) {
	state := State{Phase: PhaseRunning, Epoch: 1, PrimarySite: "a", Sites: []string{"a", "b"}, Shards: []string{"x", "y"}}
	require.NoError(t, state.BeginCutover(Cutover{Attempt: 1, TargetSite: "b"}))
	require.ErrorContains(t, state.CommitCutover(1, map[string]change.Position{"x": 5}), "shard y")
	require.True(t, state.IsPreparing(1))
	require.NoError(t, state.CommitCutover(1, map[string]change.Position{"x": 5, "y": 7}))
}
