package changelog

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func (c *testCluster) getLogDirectory(name string) string {
	return filepath.Join(c.stores[name].env.Node.DataDirectory, "log")
}

func (c *testCluster) waitForCompleteLog(name string) {
	c.t.Helper()
	expected := segment.Range{Generation: 1, Through: c.logMarker(change.MarkerBarrier)}
	c.waitUntil("the store holds the whole log", func() bool {
		ranges := c.stores[name].log.GetRanges()
		return len(ranges) == 1 && ranges[0] == expected
	})
}

func TestPositionsCountRowsAndMarkersOnly(t *testing.T) {
	t.Parallel()
	cluster := startMirroredSite(t, startDatabase(t, control.StatePrimary).DSN())
	require.Equal(t, Head{Generation: 1, Epoch: 1}, cluster.getHead())
	cluster.insertRows(20000)
	cluster.updatePosition("a", control.StatePrimary, 1)
	token := cluster.emitMarker(change.MarkerCheckpoint, nil)
	require.EqualValues(t, 20002, cluster.logMarker(change.MarkerBarrier))
	cluster.startFollower(1, 12345).requireRowsAfter(12345)

	cluster.stores[firstStore].stop()
	cluster.stores[secondStore].stop()
	cluster.startStore(secondStore)
	position, err := cluster.client.WaitForMarker(cluster.ctx, token)
	require.NoError(t, err)
	require.EqualValues(t, 20001, position)
}

func TestTakeoversUnderLoadAssignEachPositionOnce(t *testing.T) {
	t.Parallel()
	cluster := startMirroredSite(t, startDatabase(t, control.StatePrimary).DSN())
	follower := cluster.startFollower(1, 0)
	leaderName, mirrorName := firstStore, secondStore
	for round := range 6 {
		cluster.insertRows(3)
		cluster.insertRows(15000)
		time.Sleep(time.Duration(round) * 20 * time.Millisecond)
		cluster.stores[leaderName].stop()
		if round%2 == 1 {
			require.NoError(t, os.RemoveAll(cluster.getLogDirectory(leaderName)))
		}
		cluster.insertRows(5)
		follower.requireRowsAfter(0)
		cluster.startStore(leaderName)
		cluster.waitForCompleteLog(leaderName)
		leaderName, mirrorName = mirrorName, leaderName
		cluster.waitForMirror(leaderName)
	}
	cluster.startFollower(1, 0).requireRowsAfter(0)
}

// takeOverWithStaleMirror leaves rows 11 to 20 only on firstStore, which is stopped.
func takeOverWithStaleMirror(cluster *testCluster) {
	current := cluster.startFollower(1, 0)
	cluster.insertRows(10)
	current.requireRowsAfter(0)
	cluster.stores[secondStore].stop()
	cluster.insertRows(10)
	current.requireRowsAfter(0)
	require.True(cluster.t, cluster.stores[firstStore].GetStatus().IsMirrorStale)
	cluster.waitForConfirmation(firstStore)

	cluster.stores[firstStore].stop()
	cluster.startStore(secondStore)
	cluster.insertRows(10)
	current.requireRowsAfter(0)
}

func TestLaggingFollowerWaitsForTheOnlyStoreThatHoldsItsChanges(t *testing.T) {
	t.Parallel()
	cluster := startMirroredSite(t, startDatabase(t, control.StatePrimary).DSN())
	takeOverWithStaleMirror(cluster)
	lagging := cluster.startFollower(1, 0)
	_, err := lagging.record.WaitUntil(cluster.ctx, func(record followerRecord) bool { return len(record.ids) == 10 })
	require.NoError(t, err)
	cluster.startStore(firstStore)
	lagging.requireRowsAfter(0)
	cluster.waitForCompleteLog(secondStore)
}

func TestLaggingFollowerResyncsAfterMissingStoreTimeout(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, hosttest.Site{
		Name: "a", DSN: startDatabase(t, control.StatePrimary).DSN(), HasMirror: true,
	})
	cluster.Config.Log.MissingStoreTimeout = 200 * time.Millisecond
	cluster.startLeaderAndMirror()
	takeOverWithStaleMirror(cluster)
	resync := cluster.startFollower(1, 0).requireResync()
	require.EqualValues(t, 1, resync.Generation)
	cluster.startFollower(resync.Generation, resync.Position).requireRowsAfter(20)
}

func TestOnlyStoreContinuesTheLogWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: startDatabase(t, control.StatePrimary).DSN()})
	cluster.startStore(firstStore)
	follower := cluster.startFollower(1, cluster.getHead().Position)
	cluster.insertRows(10)
	follower.requireRowsAfter(0)
	cluster.waitForConfirmation(firstStore)
	cluster.insertRows(10)
	follower.requireRowsAfter(0)

	cluster.stores[firstStore].stop()
	require.NoError(t, os.RemoveAll(cluster.getLogDirectory(firstStore)))
	cluster.insertRows(10)
	cluster.startStore(firstStore)
	follower.requireRowsAfter(0)
}

func TestCorruptSegmentIsServedAndRefilledFromTheMirror(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.segment", "*.active"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, hosttest.Site{
				Name: "a", DSN: startDatabase(t, control.StatePrimary).DSN(), HasMirror: true,
			})
			cluster.Config.Log.MaxSize = 1 << 20
			cluster.startLeaderAndMirror()
			for _, rowCount := range []int{2000, 2000, 100} {
				cluster.insertRows(rowCount)
				cluster.waitForCompleteLog(secondStore)
			}
			paths, err := filepath.Glob(filepath.Join(cluster.getLogDirectory(firstStore), pattern))
			require.NoError(t, err)
			content, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			require.NoError(t, os.WriteFile(paths[0], content, 0o600))

			request := followRequest{After: segment.Point{Generation: 1}}
			err = cluster.stores[firstStore].handleFollow(cluster.ctx, request, func([]byte) error { return nil })
			require.ErrorIs(t, err, segment.ErrCorrupt)
			// A mirror that has not yet heard of the leader's head must delay the follower, not make it resync.
			cluster.stores[secondStore].state.Update(func(state *storeState) { state.head.Position = 0 })
			follower := cluster.startFollower(1, 0)
			_, err = follower.record.WaitUntil(cluster.ctx, func(record followerRecord) bool {
				return len(record.ids) == cluster.rowCount || record.err != nil
			})
			require.NoError(t, err)
			follower.requireRowsAfter(0)
			cluster.waitForCompleteLog(firstStore)
			cluster.stores[secondStore].stop()
			cluster.startFollower(1, 0).requireRowsAfter(0)
		})
	}
}

func TestLeaderThatCannotWriteYieldsToTheMirror(t *testing.T) {
	t.Parallel()
	cluster := startMirroredSite(t, startDatabase(t, control.StatePrimary).DSN())
	directory := cluster.getLogDirectory(firstStore)
	require.NoError(t, os.Remove(directory))
	cluster.insertRows(10)
	cluster.startFollower(1, 0).requireRowsAfter(0)
	require.Equal(t, RoleLeader, cluster.stores[secondStore].GetStatus().Role)
	cluster.waitUntil("the status shows the error", func() bool {
		return cluster.stores[firstStore].GetStatus().LastError != ""
	})

	require.NoError(t, os.Mkdir(directory, 0o700))
	cluster.waitForCompleteLog(firstStore)
	cluster.waitUntil("the error is cleared", func() bool {
		return cluster.stores[firstStore].GetStatus().LastError == ""
	})
}
