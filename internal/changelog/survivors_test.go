package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func TestPromotionFollowsTheGenerationsOfTheIsolatedPrimary(t *testing.T) {
	t.Parallel()
	isolated := segment.Point{Generation: 1, Position: 500}
	generation, start := SurvivingLog{}.PlanGeneration([]segment.Point{isolated})
	for range 40 {
		isolated.Generation, isolated.Position = planGeneration(isolated)
		require.Greater(t, generation, isolated.Generation)
		require.Greater(t, start, isolated.Position)
	}
}

func TestFollowerReceivesNothingThatAPromotionDiscarded(t *testing.T) {
	t.Parallel()
	cluster := startSingleStore(t, startDatabase(t, control.StatePrimary).DSN())
	cluster.insertRows(2)
	finalPosition := cluster.logMarker(change.MarkerCheckpoint)
	cluster.insertRows(3)
	cluster.logMarker(change.MarkerCheckpoint)
	cluster.UpdateTopology(func(state *topology.State) {
		state.EpochStarts = append(state.EpochStarts, topology.EpochStart{
			PreviousSite: "a", FinalPositions: map[string]change.Position{hosttest.ShardName: finalPosition},
			Promotion: &topology.Promotion{Shards: map[string]topology.ShardPromotion{hosttest.ShardName: {
				Generation: 1, FinalPosition: finalPosition, NextGeneration: 52, StartPosition: 2 * promotionStride,
			}}},
		})
	})
	record, err := cluster.startFollower(1, 0).record.WaitUntil(cluster.ctx, func(record followerRecord) bool {
		return record.err != nil || record.position > finalPosition
	})
	require.NoError(t, err)
	require.Equal(t, []int{1, 2}, record.ids)
	require.ErrorContains(t, record.err, "a promotion discarded")
}
