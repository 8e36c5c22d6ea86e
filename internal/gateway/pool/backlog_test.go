package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const backlogRequestCount = 400

// newPoolWithBacklog returns a paused pool that has received one request in each millisecond.
func newPoolWithBacklog() *Pool[string, *testConnection] {
	pool := New[string, *testConnection](10 * backlogRequestCount)
	for range backlogRequestCount {
		enqueueRequest(pool, "a")
	}
	return pool
}

func TestBacklogIsGrantedSomewhatFasterThanItArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPoolWithBacklog()
		pool.SetPaused(false)
		require.Equal(t, unpacedPermitCount, pool.GetStatistics().ActiveCount)
		_, isGranted := pool.TryAcquire("a")
		require.False(t, isGranted, "a new request overtook the backlog")

		// No permit is returned, as when every transaction stays open.
		time.Sleep(100 * time.Millisecond)
		require.InDelta(t, unpacedPermitCount+150, pool.GetStatistics().ActiveCount, 5)
		time.Sleep(150 * time.Millisecond)
		require.Zero(t, pool.GetStatistics().WaitingCount)

		time.Sleep(maxPacingDuration)
		for range backlogRequestCount {
			_, isGranted = pool.TryAcquire("a")
			require.True(t, isGranted)
		}
	})
}

func TestInheritedBacklogIsPacedAlthoughItArrivesAfterTheResumption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New[string, *testConnection](10 * backlogRequestCount)
		pool.InheritBacklog(newPoolWithBacklog())
		pool.SetPaused(false)
		for range backlogRequestCount {
			pool.Enqueue("a", &Request[*testConnection]{})
		}
		require.Equal(t, unpacedPermitCount, pool.GetStatistics().ActiveCount)
		time.Sleep(backlogRequestCount * time.Millisecond)
		require.Zero(t, pool.GetStatistics().WaitingCount)
	})
}

func TestSlowlyArrivedBacklogIsGrantedWithinMaxDrainDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New[string, *testConnection](10 * backlogRequestCount)
		for range backlogRequestCount {
			enqueueRequest(pool, "a")
			time.Sleep(100 * time.Millisecond)
		}
		pool.SetPaused(false)
		time.Sleep(maxDrainDuration)
		require.Equal(t, backlogRequestCount, pool.GetStatistics().ActiveCount)
	})
}
