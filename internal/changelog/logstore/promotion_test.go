package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/logtest"
)

func TestFollowerReceivesNothingThatAPromotionDiscarded(t *testing.T) {
	t.Parallel()
	cluster := startSingleStore(t, logtest.StartDatabase(t, control.StatePrimary).DSN())
	cluster.InsertRows(2)
	finalPosition := cluster.LogMarker(change.MarkerCheckpoint)
	cluster.InsertRows(3)
	cluster.LogMarker(change.MarkerCheckpoint)
	nextGeneration, start := changelog.SurvivingLog{}.PlanGeneration([]segment.Point{{Generation: 1, Position: finalPosition}})
	cluster.UpdateTopology(func(state *topology.State) {
		state.EpochStarts = append(state.EpochStarts, topology.EpochStart{
			PreviousSite: "a", FinalPositions: map[string]change.Position{hosttest.ShardName: finalPosition},
			Promotion: &topology.Promotion{Shards: map[string]topology.ShardPromotion{hosttest.ShardName: {
				Generation: 1, FinalPosition: finalPosition, NextGeneration: nextGeneration, StartPosition: start,
			}}},
		})
	})
	record, err := cluster.StartFollower(1, 0).Record.WaitUntil(cluster.Ctx, func(record logtest.FollowerRecord) bool {
		return record.Err != nil || record.Position > finalPosition
	})
	require.NoError(t, err)
	require.Equal(t, []int{1, 2}, record.Ids)
	require.ErrorContains(t, record.Err, "a promotion discarded")
}
