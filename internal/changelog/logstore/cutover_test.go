package logstore

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/logtest"
)

func startTwoSites(t *testing.T) *testCluster {
	cluster := newTestCluster(t,
		hosttest.Site{Name: "a", DSN: logtest.StartDatabase(t, control.StatePrimary).DSN(), HasMirror: true},
		hosttest.Site{Name: "b", DSN: logtest.StartDatabase(t, control.StateCopying).DSN(), HasMirror: true})
	for _, node := range cluster.Config.Nodes {
		cluster.startStore(node.Name)
	}
	cluster.GetHead()
	return cluster
}

func (c *testCluster) updatePosition(site string, state control.State, epoch uint64) {
	pgtest.Exec(c.T, c.Config.Shards[0].Copies[site], `
		UPDATE lagproof.position SET state = $1, epoch = $2, position = CASE WHEN $1 = 'streaming' THEN applied_position END`,
		state, epoch)
}

func (c *testCluster) prepareCutover(target string) {
	c.beginCutover(target)
	c.prepareSlot(target)
}

func (c *testCluster) beginCutover(target string) {
	c.UpdateTopology(func(state *topology.State) {
		state.Cutover = topology.Cutover{
			Attempt: state.Cutover.Attempt + 1, Phase: topology.CutoverPreparing, SourceSite: state.PrimarySite,
			TargetSite: target,
		}
	})
}

func (c *testCluster) prepareSlot(target string) {
	require.NoError(c.T, changelog.NewClient(c.Environments[target+"-0"]).PrepareSlot(c.Ctx))
	// This stands for the applier's writes, which precede epoch_start and are not logged.
	pgtest.Exec(c.T, c.Config.Shards[0].Copies[target], "INSERT INTO item VALUES ($1)", -c.RowCount)
}

func (c *testCluster) commitCutover(finalPosition change.Position) {
	c.UpdateTopology(func(state *topology.State) {
		require.NoError(c.T, state.CommitCutover(state.Cutover.Attempt, map[string]change.Position{
			hosttest.ShardName: finalPosition,
		}))
	})
	state, _ := c.Topology.Get()
	c.updatePosition(state.Cutover.SourceSite, control.StateStreaming, state.Epoch)
	c.updatePosition(state.PrimarySite, control.StatePrimary, state.Epoch)
	c.EmitMarker(change.MarkerEpochStart, change.EpochStartPayload{
		Epoch: state.Epoch, Generation: 1, FinalPosition: finalPosition,
	})
}

func (c *testCluster) waitForNoSlot(site string) {
	c.T.Helper()
	c.WaitUntil("the slot is dropped", func() bool {
		return pgtest.QueryValue[int](c.T, c.Config.Shards[0].Copies[site],
			"SELECT count(*) FROM pg_replication_slots") == 0
	})
}

func TestLogContinuesAcrossCutoverAndBack(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	follower := cluster.StartFollower(1, 0)
	for _, target := range []string{"b", "a", "b"} {
		cluster.InsertRows(1)
		cluster.prepareCutover(target)
		cluster.commitCutover(cluster.LogMarker(change.MarkerFinal))
	}
	cluster.InsertRows(1)
	record := follower.RequireRowsAfter(0)
	require.Equal(t, []uint64{1, 2, 3, 4}, record.Epochs)
	require.EqualValues(t, 4+3*2+1, record.Position, "rows, two markers for each cutover, and the barrier")
	cluster.StartFollower(1, 0).RequireRowsAfter(0)

	cluster.waitForNoSlot("a")
	cluster.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	cluster.waitForNoSlot("b")
}

// The test restores the anchor and the slot that b keeps if its epoch is shorter than anchorInterval, and if its stores
// learn of the next attempt before they drop the slot.
func TestSlotThatOutlivedAnEpochOfItsSiteDoesNotRepeatIt(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	follower := cluster.StartFollower(1, 0)
	cluster.prepareCutover("b")
	dsn := cluster.Config.Shards[0].Copies["b"]
	cluster.stores["b-0"].stop()
	cluster.stores["b-0-standby"].stop()
	awaitingAnchor := pgtest.QueryValue[string](t, dsn, "SELECT anchor::text FROM lagproof.log_anchor")
	slotName := cluster.stores["b-0"].slotName
	pgtest.Exec(t, dsn, "SELECT pg_copy_logical_replication_slot($1, 'saved')", slotName)

	cluster.startStore("b-0")
	cluster.commitCutover(cluster.LogMarker(change.MarkerFinal))
	cluster.InsertRows(1)
	cluster.prepareCutover("a")
	finalPosition := cluster.LogMarker(change.MarkerFinal)
	// As in a real cutover, the follower reaches the final position before the commit.
	_, err := follower.Record.WaitUntil(cluster.Ctx, func(record logtest.FollowerRecord) bool {
		return record.Position >= finalPosition
	})
	require.NoError(t, err)
	cluster.stores["b-0"].stop()
	cluster.commitCutover(finalPosition)
	require.NoError(t, capture.DropSlot(cluster.Ctx, pgtest.Connect(t, dsn), slotName))
	pgtest.Exec(t, dsn, "SELECT pg_copy_logical_replication_slot('saved', $1)", slotName)
	pgtest.Exec(t, dsn, "UPDATE lagproof.log_anchor SET anchor = $1::text::jsonb", awaitingAnchor)

	cluster.InsertRows(1)
	cluster.beginCutover("b")
	cluster.startStore("b-0")
	cluster.prepareSlot("b")
	finalPosition = cluster.LogMarker(change.MarkerFinal)
	cluster.stores["b-0"].stop()
	cluster.commitCutover(finalPosition)
	cluster.InsertRows(1)
	cluster.startStore("b-0")
	require.Equal(t, []uint64{2, 3, 4}, follower.RequireRowsAfter(0).Epochs)
	cluster.StartFollower(1, 0).RequireRowsAfter(0)
}

func TestFollowerWaitsForTheUnreachableStoresOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	cluster.InsertRows(5)
	cluster.prepareCutover("b")
	cluster.commitCutover(cluster.LogMarker(change.MarkerFinal))
	cluster.stores[logtest.FirstStore].stop()
	cluster.stores[logtest.SecondStore].stop()
	cluster.LogMarker(change.MarkerBarrier)
	follower := cluster.StartFollower(1, 0)
	require.Never(t, func() bool {
		record, _ := follower.Record.Get()
		return record.Err != nil
	}, time.Second, 50*time.Millisecond)
	cluster.startStore(logtest.FirstStore)
	cluster.startStore(logtest.SecondStore)
	follower.RequireRowsAfter(0)
}

func TestTargetStoresThatMissedTheCommitContinueTheLog(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	cluster.InsertRows(5)
	cluster.prepareCutover("b")
	cluster.stores["b-0"].stop()
	cluster.stores["b-0-standby"].stop()
	cluster.commitCutover(cluster.LogMarker(change.MarkerFinal))
	cluster.InsertRows(5)
	cluster.startStore("b-0-standby")
	cluster.StartFollower(1, 0).RequireRowsAfter(0)
}

func TestTransactionsAfterFinalMarkerAreWithheldUntilAbort(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	follower := cluster.StartFollower(1, 0)
	for _, withheldRowCount := range []int{0, 20000} {
		cluster.InsertRows(1)
		cluster.prepareCutover("b")
		finalPosition := cluster.LogMarker(change.MarkerFinal)
		cluster.InsertRows(withheldRowCount)
		cluster.stores[logtest.FirstStore].stop()
		cluster.stores[logtest.SecondStore].stop()
		cluster.startLeaderAndMirror()
		require.Never(t, func() bool { return cluster.stores[logtest.FirstStore].GetStatus().Position != finalPosition },
			time.Second, 50*time.Millisecond)

		cluster.EmitMarker(change.MarkerAbort, nil)
		follower.RequireRowsAfter(0)
		cluster.UpdateTopology(func(state *topology.State) { state.Cutover.Phase = topology.CutoverAborted })
		cluster.waitForNoSlot("b")
	}
}

func TestSlotLostAfterFinalMarkerStartsNoGenerationBeforeTheDecision(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	follower := cluster.StartFollower(1, 0)
	cluster.prepareCutover("b")
	finalPosition := cluster.LogMarker(change.MarkerFinal)
	require.NoError(t, capture.DropSlot(cluster.Ctx, pgtest.Connect(t, cluster.GetPrimaryDSN()),
		cluster.stores[logtest.FirstStore].slotName))
	cluster.WaitUntil("the store waits for the decision", func() bool {
		return strings.Contains(cluster.stores[logtest.FirstStore].GetStatus().LastError, "waits for the decision")
	})
	cluster.commitCutover(finalPosition)
	cluster.InsertRows(1)
	follower.RequireRowsAfter(0)
}
