package changelog

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestRetentionFollowsTheSlowestCopyUpToTheCap(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: startDatabase(t, control.StatePrimary).DSN()},
		hosttest.Site{Name: "b"})
	cluster.Config.Log.MaxSize = 1 << 20
	cluster.startStore(firstStore)
	cluster.getHead()
	store, replica := cluster.stores[firstStore], NewClient(cluster.Environments["b-0"])
	hosttest.Start(t, cluster.client.Run)
	hosttest.Start(t, replica.Run)
	writeSegments := func(count int) (end change.Position) {
		for range count {
			cluster.insertRows(1000)
			end = cluster.logMarker(change.MarkerBarrier)
		}
		cluster.client.Acknowledge(ConsumerHasher, end)
		return end
	}

	replicaPosition := writeSegments(3)
	replica.Acknowledge(ConsumerApplier, replicaPosition)
	writeSegments(8)
	cluster.waitUntil("a segment is deleted", func() bool { return store.GetStatus().OldestPosition > 0 })
	require.Positive(t, store.GetStatus().RetentionSecondsLeft)
	cluster.startFollower(1, replicaPosition).requireRowsAfter(3000)

	writeSegments(10)
	cluster.waitUntil("the log is within its cap", func() bool { return store.GetStatus().SizeBytes <= 1<<20 })
	resync := cluster.startFollower(1, replicaPosition).requireResync()
	require.Equal(
		t,
		ResyncError{
			Generation: 1, Position: store.GetStatus().OldestPosition,
			Reason: "no log store holds position 3004 of generation 1",
		},
		*resync,
	)
}

// The hasher of the primary cannot acknowledge anything while the log fills its disk.
func TestRestartedStoreDeletesWhatTheHasherHadAcknowledged(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: startDatabase(t, control.StatePrimary).DSN()},
		hosttest.Site{Name: "b"})
	cluster.Config.Log.MaxSize = 1 << 20
	cluster.startStore(firstStore)
	cluster.getHead()
	var end change.Position
	for range 10 {
		cluster.insertRows(1000)
		end = cluster.logMarker(change.MarkerBarrier)
	}
	acknowledge := func(site string, consumer Consumer) {
		_, err := cluster.stores[firstStore].retention.handleAcknowledgement(cluster.ctx,
			acknowledgement{Site: site, Positions: map[Consumer]change.Position{consumer: end}})
		require.NoError(t, err)
	}
	acknowledge("a", ConsumerHasher)
	cluster.waitUntil("the acknowledgement is saved", func() bool {
		_, err := os.Stat(cluster.stores[firstStore].getAcknowledgementsPath())
		return err == nil
	})
	cluster.stopStores()
	cluster.startStore(firstStore)
	require.Zero(t, cluster.stores[firstStore].GetStatus().OldestPosition)
	acknowledge("b", ConsumerApplier)
	cluster.waitUntil("a segment is deleted", func() bool {
		return cluster.stores[firstStore].GetStatus().OldestPosition > 0
	})
}
