package changelog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func startTwoSites(t *testing.T) *testCluster {
	cluster := newTestCluster(t,
		hosttest.Site{Name: "a", DSN: startDatabase(t, control.StatePrimary).DSN(), HasMirror: true},
		hosttest.Site{Name: "b", DSN: startDatabase(t, control.StateCopying).DSN(), HasMirror: true})
	for _, node := range cluster.Config.Nodes {
		cluster.startStore(node.Name)
	}
	cluster.getHead()
	return cluster
}

func (c *testCluster) updatePosition(site string, state control.State, epoch uint64) {
	pgtest.Exec(c.t, c.Config.Shards[0].Copies[site], `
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
	require.NoError(c.t, NewClient(c.Environments[target+"-0"]).PrepareSlot(c.ctx))
	// This stands for the applier's writes, which precede epoch_start and are not logged.
	pgtest.Exec(c.t, c.Config.Shards[0].Copies[target], "INSERT INTO item VALUES ($1)", -c.rowCount)
}

func (c *testCluster) commitCutover(finalPosition change.Position) {
	c.UpdateTopology(func(state *topology.State) {
		require.NoError(c.t, state.CommitCutover(state.Cutover.Attempt, map[string]change.Position{
			hosttest.ShardName: finalPosition,
		}))
	})
	state, _ := c.Topology.Get()
	c.updatePosition(state.Cutover.SourceSite, control.StateStreaming, state.Epoch)
	c.updatePosition(state.PrimarySite, control.StatePrimary, state.Epoch)
	c.emitMarker(change.MarkerEpochStart, change.EpochStartPayload{
		Epoch: state.Epoch, Generation: 1, FinalPosition: finalPosition,
	})
}

func (c *testCluster) waitForNoSlot(site string) {
	c.t.Helper()
	c.waitUntil("the slot is dropped", func() bool {
		return pgtest.QueryValue[int](c.t, c.Config.Shards[0].Copies[site],
			"SELECT count(*) FROM pg_replication_slots") == 0
	})
}

func TestLogContinuesAcrossCutoverAndBack(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	follower := cluster.startFollower(1, 0)
	for _, target := range []string{"b", "a", "b"} {
		cluster.insertRows(1)
		cluster.prepareCutover(target)
		cluster.commitCutover(cluster.logMarker(change.MarkerFinal))
	}
	cluster.insertRows(1)
	record := follower.requireRowsAfter(0)
	require.Equal(t, []uint64{1, 2, 3, 4}, record.epochs)
	require.EqualValues(t, 4+3*2+1, record.position, "rows, two markers for each cutover, and the barrier")
	cluster.startFollower(1, 0).requireRowsAfter(0)

	cluster.waitForNoSlot("a")
	cluster.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	cluster.waitForNoSlot("b")
}

// The test restores the anchor and the slot that b keeps if its epoch is shorter than anchorInterval, and if its stores
// learn of the next attempt before they drop the slot.
func TestSlotThatOutlivedAnEpochOfItsSiteDoesNotRepeatIt(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	follower := cluster.startFollower(1, 0)
	cluster.prepareCutover("b")
	dsn := cluster.Config.Shards[0].Copies["b"]
	cluster.stores["b-0"].stop()
	cluster.stores["b-0-standby"].stop()
	awaitingAnchor := pgtest.QueryValue[string](t, dsn, "SELECT anchor::text FROM lagproof.log_anchor")
	slotName := cluster.stores["b-0"].slotName
	pgtest.Exec(t, dsn, "SELECT pg_copy_logical_replication_slot($1, 'saved')", slotName)

	cluster.startStore("b-0")
	cluster.commitCutover(cluster.logMarker(change.MarkerFinal))
	cluster.insertRows(1)
	cluster.prepareCutover("a")
	finalPosition := cluster.logMarker(change.MarkerFinal)
	// As in a real cutover, the follower reaches the final position before the commit.
	_, err := follower.record.WaitUntil(cluster.ctx, func(record followerRecord) bool {
		return record.position >= finalPosition
	})
	require.NoError(t, err)
	cluster.stores["b-0"].stop()
	cluster.commitCutover(finalPosition)
	require.NoError(t, capture.DropSlot(cluster.ctx, pgtest.Connect(t, dsn), slotName))
	pgtest.Exec(t, dsn, "SELECT pg_copy_logical_replication_slot('saved', $1)", slotName)
	pgtest.Exec(t, dsn, "UPDATE lagproof.log_anchor SET anchor = $1::text::jsonb", awaitingAnchor)

	cluster.insertRows(1)
	cluster.beginCutover("b")
	cluster.startStore("b-0")
	cluster.prepareSlot("b")
	finalPosition = cluster.logMarker(change.MarkerFinal)
	cluster.stores["b-0"].stop()
	cluster.commitCutover(finalPosition)
	cluster.insertRows(1)
	cluster.startStore("b-0")
	require.Equal(t, []uint64{2, 3, 4}, follower.requireRowsAfter(0).epochs)
	cluster.startFollower(1, 0).requireRowsAfter(0)
}

func TestFollowerWaitsForTheUnreachableStoresOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	cluster.insertRows(5)
	cluster.prepareCutover("b")
	cluster.commitCutover(cluster.logMarker(change.MarkerFinal))
	cluster.stores[firstStore].stop()
	cluster.stores[secondStore].stop()
	cluster.logMarker(change.MarkerBarrier)
	follower := cluster.startFollower(1, 0)
	require.Never(t, func() bool {
		record, _ := follower.record.Get()
		return record.err != nil
	}, time.Second, 50*time.Millisecond)
	cluster.startStore(firstStore)
	cluster.startStore(secondStore)
	follower.requireRowsAfter(0)
}

func TestTargetStoresThatMissedTheCommitContinueTheLog(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	cluster.insertRows(5)
	cluster.prepareCutover("b")
	cluster.stores["b-0"].stop()
	cluster.stores["b-0-standby"].stop()
	cluster.commitCutover(cluster.logMarker(change.MarkerFinal))
	cluster.insertRows(5)
	cluster.startStore("b-0-standby")
	cluster.startFollower(1, 0).requireRowsAfter(0)
}

func TestTransactionsAfterFinalMarkerAreWithheldUntilAbort(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	follower := cluster.startFollower(1, 0)
	for _, withheldRowCount := range []int{0, 20000} {
		cluster.insertRows(1)
		cluster.prepareCutover("b")
		finalPosition := cluster.logMarker(change.MarkerFinal)
		cluster.insertRows(withheldRowCount)
		cluster.stores[firstStore].stop()
		cluster.stores[secondStore].stop()
		cluster.startLeaderAndMirror()
		require.Never(t, func() bool { return cluster.stores[firstStore].GetStatus().Position != finalPosition },
			time.Second, 50*time.Millisecond)

		cluster.emitMarker(change.MarkerAbort, nil)
		follower.requireRowsAfter(0)
		cluster.UpdateTopology(func(state *topology.State) { state.Cutover.Phase = topology.CutoverAborted })
		cluster.waitForNoSlot("b")
	}
}

func TestSlotLostAfterFinalMarkerStartsNoGenerationBeforeTheDecision(t *testing.T) {
	t.Parallel()
	cluster := startTwoSites(t)
	follower := cluster.startFollower(1, 0)
	cluster.prepareCutover("b")
	finalPosition := cluster.logMarker(change.MarkerFinal)
	require.NoError(t, capture.DropSlot(cluster.ctx, pgtest.Connect(t, cluster.getPrimaryDSN()),
		cluster.stores[firstStore].slotName))
	cluster.waitUntil("the store waits for the decision", func() bool {
		return strings.Contains(cluster.stores[firstStore].GetStatus().LastError, "waits for the decision")
	})
	cluster.commitCutover(finalPosition)
	cluster.insertRows(1)
	follower.requireRowsAfter(0)
}

func TestFollowerReadsEachEpochOnlyFromItsOwnSite(t *testing.T) {
	t.Parallel()
	state := topology.State{PrimarySite: "c", EpochStarts: []topology.EpochStart{
		{PreviousSite: "a", FinalPositions: map[string]change.Position{"shard": 10}},
		{PreviousSite: "b", FinalPositions: map[string]change.Position{"shard": 20}},
	}}
	for after, expected := range map[change.Position]string{9: "[c a] 10", 10: "[c b] 20", 20: "[c] 0"} {
		reader := follower{Client: &Client{shard: "shard"}, after: segment.Point{Position: after}}
		require.Equal(t, expected, fmt.Sprint(reader.findOwners(state)))
	}
}
