package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const backlogRequestCount = 400

type testPool = Pool[string, *testConnection]

func newLargePool() *testPool { return New[string, *testConnection](10 * backlogRequestCount) }

// queueBacklog sends a paused pool one request in each millisecond.
func queueBacklog(pool *testPool) *testPool {
	for range backlogRequestCount {
		enqueueRequest(pool, "a")
	}
	return pool
}

func releasePermits(pool *testPool, count int) {
	for range count {
		pool.ReleasePermit()
	}
}

func TestSlowStartGrantsThePermitsThatTheArrivalRateNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := queueBacklog(newLargePool())
		pool.SetPaused(false)
		require.Equal(t, minSlowStartLimit, pool.GetStatistics().ActiveCount)
		_, isGranted := pool.TryAcquire("a")
		require.False(t, isGranted, "a new request overtook the backlog")

		// Transactions of 40 ms need 40 permits at 1,000 a second.
		time.Sleep(40 * time.Millisecond)
		releasePermits(pool, probeReleaseCount)
		time.Sleep(200 * time.Millisecond)
		require.InDelta(t, minSlowStartLimit+40, pool.GetStatistics().ActiveCount, 5)

		// The other transactions stay open, which must not block the rest for good.
		time.Sleep(slowStartDuration)
		require.Zero(t, pool.GetStatistics().WaitingCount)
		for range 2 * backlogRequestCount {
			_, isGranted = pool.TryAcquire("a")
			require.True(t, isGranted)
		}
	})
}

func TestSlowStartOfAnInheritedBacklogThatArrivesAfterTheResumption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newLargePool()
		pool.InheritBacklog(queueBacklog(newLargePool()))
		pool.SetPaused(false)
		for range backlogRequestCount {
			pool.Enqueue("a", &Request[*testConnection]{})
		}
		require.Equal(t, minSlowStartLimit, pool.GetStatistics().ActiveCount)
		time.Sleep(backlogRequestCount * time.Millisecond)
		require.Zero(t, pool.GetStatistics().WaitingCount)
	})
}

func TestSlowStartGrantsASlowlyArrivedBacklogWithinOneSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newLargePool()
		for range backlogRequestCount {
			enqueueRequest(pool, "a")
			time.Sleep(100 * time.Millisecond)
		}
		pool.SetPaused(false)
		time.Sleep(time.Second)
		require.Equal(t, backlogRequestCount, pool.GetStatistics().ActiveCount)
	})
}

func TestSlowStartKeepsThePermitsOfBeforeThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const activeCount = 150
		pool := newLargePool()
		pool.SetPaused(false)
		for range activeCount {
			enqueueRequest(pool, "a")
		}
		pool.SetPaused(true)
		releasePermits(pool, activeCount)
		queueBacklog(pool).SetPaused(false)
		time.Sleep(dispatchInterval)
		releasePermits(pool, probeReleaseCount)
		time.Sleep(150 * time.Millisecond)
		require.InDelta(t, activeCount, pool.GetStatistics().ActiveCount, 8)
		pool.Close()
	})
}
