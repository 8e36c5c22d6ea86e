package logstore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

func TestRetentionFollowsTheSlowestCopyUpToTheCap(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: logtest.StartDatabase(t, control.StatePrimary).DSN()},
		hosttest.Site{Name: "b"})
	cluster.Config.Log.MaxSize = 1 << 20
	cluster.startStore(logtest.FirstStore)
	cluster.GetHead()
	store, replica := cluster.stores[logtest.FirstStore], changelog.NewClient(cluster.Environments["b-0"])
	hosttest.Start(t, cluster.Client.Run)
	hosttest.Start(t, replica.Run)
	writeSegments := func(count int) (end change.Position) {
		for range count {
			cluster.InsertRows(1000)
			end = cluster.LogMarker(change.MarkerBarrier)
		}
		cluster.Client.Acknowledge(changelog.ConsumerHasher, end)
		return end
	}

	replicaPosition := writeSegments(3)
	replica.Acknowledge(changelog.ConsumerApplier, replicaPosition)
	writeSegments(8)
	cluster.WaitUntil("a segment is deleted", func() bool { return store.GetStatus().OldestPosition > 0 })
	require.Positive(t, store.GetStatus().RetentionSecondsLeft)
	cluster.StartFollower(1, replicaPosition).RequireRowsAfter(3000)

	writeSegments(10)
	cluster.WaitUntil("the log is within its cap", func() bool { return store.GetStatus().SizeBytes <= 1<<20 })
	resync := cluster.StartFollower(1, replicaPosition).RequireResync()
	require.Equal(
		t,
		changelog.ResyncError{
			Generation: 1, Position: store.GetStatus().OldestPosition,
			Reason: "no log store holds position 3004 of generation 1",
		},
		*resync,
	)
}

// The hasher of the primary cannot acknowledge anything while the log fills its disk.
func TestRestartedStoreDeletesWhatTheHasherHadAcknowledged(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: logtest.StartDatabase(t, control.StatePrimary).DSN()},
		hosttest.Site{Name: "b"})
	cluster.Config.Log.MaxSize = 1 << 20
	cluster.startStore(logtest.FirstStore)
	cluster.GetHead()
	var end change.Position
	for range 10 {
		cluster.InsertRows(1000)
		end = cluster.LogMarker(change.MarkerBarrier)
	}
	acknowledge := func(site string, consumer protocol.Consumer) {
		_, err := cluster.stores[logtest.FirstStore].retention.handleAcknowledgement(cluster.Ctx,
			protocol.Acknowledgement{Site: site, Positions: map[protocol.Consumer]change.Position{consumer: end}})
		require.NoError(t, err)
	}
	acknowledge("a", changelog.ConsumerHasher)
	cluster.WaitUntil("the acknowledgement is saved", func() bool {
		_, err := os.Stat(cluster.stores[logtest.FirstStore].getAcknowledgementsPath())
		return err == nil
	})
	cluster.stopStores()
	cluster.startStore(logtest.FirstStore)
	require.Zero(t, cluster.stores[logtest.FirstStore].GetStatus().OldestPosition)
	acknowledge("b", changelog.ConsumerApplier)
	cluster.WaitUntil("a segment is deleted", func() bool {
		return cluster.stores[logtest.FirstStore].GetStatus().OldestPosition > 0
	})
}
