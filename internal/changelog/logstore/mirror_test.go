package logstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

func (c *testCluster) getLogDirectory(name string) string {
	return filepath.Join(c.stores[name].env.Node.DataDirectory, "log")
}

func (c *testCluster) waitForCompleteLog(name string) {
	c.T.Helper()
	expected := segment.Range{Generation: 1, Through: c.LogMarker(change.MarkerBarrier)}
	c.WaitUntil("the store holds the whole log", func() bool {
		ranges := c.stores[name].log.GetRanges()
		return len(ranges) == 1 && ranges[0] == expected
	})
}

func TestPositionsCountRowsAndMarkersOnly(t *testing.T) {
	t.Parallel()
	cluster := startMirroredSite(t, logtest.StartDatabase(t, control.StatePrimary).DSN())
	require.Equal(t, changelog.Head{Generation: 1, Epoch: 1}, cluster.GetHead())
	cluster.InsertRows(20000)
	cluster.updatePosition("a", control.StatePrimary, 1)
	token := cluster.EmitMarker(change.MarkerCheckpoint, nil)
	require.EqualValues(t, 20002, cluster.LogMarker(change.MarkerBarrier))
	cluster.StartFollower(1, 12345).RequireRowsAfter(12345)

	cluster.stores[logtest.FirstStore].stop()
	cluster.stores[logtest.SecondStore].stop()
	cluster.startStore(logtest.SecondStore)
	position, err := cluster.Client.WaitForMarker(cluster.Ctx, token)
	require.NoError(t, err)
	require.EqualValues(t, 20001, position)
}

func TestTakeoversUnderLoadAssignEachPositionOnce(t *testing.T) {
	t.Parallel()
	cluster := startMirroredSite(t, logtest.StartDatabase(t, control.StatePrimary).DSN())
	follower := cluster.StartFollower(1, 0)
	leaderName, mirrorName := logtest.FirstStore, logtest.SecondStore
	for round := range 6 {
		cluster.InsertRows(3)
		cluster.InsertRows(15000)
		time.Sleep(time.Duration(round) * 20 * time.Millisecond)
		cluster.stores[leaderName].stop()
		if round%2 == 1 {
			require.NoError(t, os.RemoveAll(cluster.getLogDirectory(leaderName)))
		}
		cluster.InsertRows(5)
		follower.RequireRowsAfter(0)
		cluster.startStore(leaderName)
		cluster.waitForCompleteLog(leaderName)
		leaderName, mirrorName = mirrorName, leaderName
		cluster.waitForMirror(leaderName)
	}
	cluster.StartFollower(1, 0).RequireRowsAfter(0)
}

// takeOverWithStaleMirror leaves rows 11 to 20 only on firstStore, which is stopped.
func takeOverWithStaleMirror(cluster *testCluster) {
	current := cluster.StartFollower(1, 0)
	cluster.InsertRows(10)
	current.RequireRowsAfter(0)
	cluster.stores[logtest.SecondStore].stop()
	cluster.InsertRows(10)
	current.RequireRowsAfter(0)
	require.True(cluster.T, cluster.stores[logtest.FirstStore].GetStatus().IsMirrorStale)
	cluster.waitForConfirmation(logtest.FirstStore)

	cluster.stores[logtest.FirstStore].stop()
	cluster.startStore(logtest.SecondStore)
	cluster.InsertRows(10)
	current.RequireRowsAfter(0)
}

func TestLaggingFollowerWaitsForTheOnlyStoreThatHoldsItsChanges(t *testing.T) {
	t.Parallel()
	cluster := startMirroredSite(t, logtest.StartDatabase(t, control.StatePrimary).DSN())
	takeOverWithStaleMirror(cluster)
	lagging := cluster.StartFollower(1, 0)
	_, err := lagging.Record.WaitUntil(cluster.Ctx, func(record logtest.FollowerRecord) bool { return len(record.Ids) == 10 })
	require.NoError(t, err)
	cluster.startStore(logtest.FirstStore)
	lagging.RequireRowsAfter(0)
	cluster.waitForCompleteLog(logtest.SecondStore)
}

func TestLaggingFollowerResyncsAfterMissingStoreTimeout(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, hosttest.Site{
		Name: "a", DSN: logtest.StartDatabase(t, control.StatePrimary).DSN(), HasMirror: true,
	})
	cluster.Config.Log.MissingStoreTimeout = 200 * time.Millisecond
	cluster.startLeaderAndMirror()
	takeOverWithStaleMirror(cluster)
	resync := cluster.StartFollower(1, 0).RequireResync()
	require.EqualValues(t, 1, resync.Generation)
	cluster.StartFollower(resync.Generation, resync.Position).RequireRowsAfter(20)
}

func TestOnlyStoreContinuesTheLogWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: logtest.StartDatabase(t, control.StatePrimary).DSN()})
	cluster.startStore(logtest.FirstStore)
	follower := cluster.StartFollower(1, cluster.GetHead().Position)
	cluster.InsertRows(10)
	follower.RequireRowsAfter(0)
	cluster.waitForConfirmation(logtest.FirstStore)
	cluster.InsertRows(10)
	follower.RequireRowsAfter(0)

	cluster.stores[logtest.FirstStore].stop()
	require.NoError(t, os.RemoveAll(cluster.getLogDirectory(logtest.FirstStore)))
	cluster.InsertRows(10)
	cluster.startStore(logtest.FirstStore)
	follower.RequireRowsAfter(0)
}

func TestCorruptSegmentIsServedAndRefilledFromTheMirror(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.segment", "*.active"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, hosttest.Site{
				Name: "a", DSN: logtest.StartDatabase(t, control.StatePrimary).DSN(), HasMirror: true,
			})
			cluster.Config.Log.MaxSize = 1 << 20
			cluster.startLeaderAndMirror()
			for _, rowCount := range []int{2000, 2000, 100} {
				cluster.InsertRows(rowCount)
				cluster.waitForCompleteLog(logtest.SecondStore)
			}
			paths, err := filepath.Glob(filepath.Join(cluster.getLogDirectory(logtest.FirstStore), pattern))
			require.NoError(t, err)
			content, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			require.NoError(t, os.WriteFile(paths[0], content, 0o600))

			request := protocol.FollowRequest{After: segment.Point{Generation: 1}}
			err = cluster.stores[logtest.FirstStore].handleFollow(cluster.Ctx, request, func([]byte) error { return nil })
			require.ErrorIs(t, err, segment.ErrCorrupt)
			// A mirror that has not yet heard of the leader's head must delay the follower, not make it resync.
			cluster.stores[logtest.SecondStore].state.Update(func(state *storeState) { state.head.Position = 0 })
			follower := cluster.StartFollower(1, 0)
			_, err = follower.Record.WaitUntil(cluster.Ctx, func(record logtest.FollowerRecord) bool {
				return len(record.Ids) == cluster.RowCount || record.Err != nil
			})
			require.NoError(t, err)
			follower.RequireRowsAfter(0)
			cluster.waitForCompleteLog(logtest.FirstStore)
			cluster.stores[logtest.SecondStore].stop()
			cluster.StartFollower(1, 0).RequireRowsAfter(0)
		})
	}
}

func TestLeaderThatCannotWriteYieldsToTheMirror(t *testing.T) {
	t.Parallel()
	cluster := startMirroredSite(t, logtest.StartDatabase(t, control.StatePrimary).DSN())
	directory := cluster.getLogDirectory(logtest.FirstStore)
	require.NoError(t, os.Remove(directory))
	cluster.InsertRows(10)
	cluster.StartFollower(1, 0).RequireRowsAfter(0)
	require.Equal(t, changelog.RoleLeader, cluster.stores[logtest.SecondStore].GetStatus().Role)
	cluster.WaitUntil("the status shows the error", func() bool {
		return cluster.stores[logtest.FirstStore].GetStatus().LastError != ""
	})

	require.NoError(t, os.Mkdir(directory, 0o700))
	cluster.waitForCompleteLog(logtest.FirstStore)
	cluster.WaitUntil("the error is cleared", func() bool {
		return cluster.stores[logtest.FirstStore].GetStatus().LastError == ""
	})
}
