package scrub

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// newTestScheduler returns a scheduler with a pass interval of 2 hours, on storage that changed 10 hours before now.
func newTestScheduler(now time.Time) *scheduler {
	env := &host.Environment{Config: config.NewDefault(), Topology: topology.NewMemoryStore(topology.State{})}
	env.Config.Scrub.Interval, env.Config.Scrub.MaxAge = 2*time.Hour, 24*time.Hour
	service := &Service{env: env}
	service.server.Update(func(server *serverStorage) {
		server.Identity, server.ValidFrom = "server", now.Add(-10*time.Hour)
	})
	return &scheduler{
		service: service, rates: newRates(service), running: map[job]context.CancelFunc{}, failures: map[job]failure{},
	}
}

func newScrubbedTable(id digestindex.TableID, scrubbedAt time.Time) digestindex.Table {
	var table digestindex.Table
	table.ID, table.IsBuilt, table.ScrubbedAt = id, true, scrubbedAt
	table.Pass.Stage, table.Pass.StartedAt = digestindex.StageEnded, scrubbedAt
	return table
}

func TestStateOfATableSelectsItsJobs(t *testing.T) {
	now := time.Now()
	recent, beforeStorageChange :=
		newScrubbedTable(1, now.Add(-time.Minute)), newScrubbedTable(1, now.Add(-11*time.Hour))
	queued, unbuilt, unreadable := recent, newScrubbedTable(1, time.Time{}), beforeStorageChange
	queued.QueuedCount = 1
	unbuilt.IsBuilt, unbuilt.QueuedCount = false, 1
	unreadable.Pass.StartedAt, unreadable.Pass.UnreadablePageCount = now.Add(-3*time.Hour), 1

	for name, testCase := range map[string]struct {
		table    digestindex.Table
		expected []jobKind
	}{
		"recent pass":                       {recent, nil},
		"pass older than the interval":      {newScrubbedTable(1, now.Add(-3*time.Hour)), []jobKind{jobBackground}},
		"pass before a change of storage":   {beforeStorageChange, []jobKind{jobForeground}},
		"queued keys":                       {queued, []jobKind{jobQueue}},
		"queued keys before the first pass": {unbuilt, []jobKind{jobForeground}},
		"unreadable page on this storage":   {unreadable, []jobKind{jobBackground}},
	} {
		var actual []jobKind
		for _, jobs := range newTestScheduler(now).listJobsLocked([]digestindex.Table{testCase.table}) {
			for _, listed := range jobs {
				actual = append(actual, listed.kind)
			}
		}
		require.Equal(t, testCase.expected, actual, name)
	}
}

func TestTableWithTheOldestPassIsScrubbedFirst(t *testing.T) {
	now := time.Now()
	jobs := newTestScheduler(now).listJobsLocked([]digestindex.Table{
		newScrubbedTable(1, now.Add(-4*time.Hour)), newScrubbedTable(2, now.Add(-5*time.Hour)),
		newScrubbedTable(3, now.Add(-3*time.Hour)),
	})
	require.Equal(t, []job{{2, jobBackground}, {1, jobBackground}, {3, jobBackground}}, jobs[jobBackground])
}

func TestTableHasAtMostOnePassAndOneQueueJob(t *testing.T) {
	tested := newTestScheduler(time.Now())
	tested.running[job{1, jobBackground}] = nil
	require.False(t, tested.canStartLocked(job{1, jobForeground}))
	require.True(t, tested.canStartLocked(job{1, jobQueue}))
	require.True(t, tested.canStartLocked(job{2, jobForeground}))

	tested.failures[job{2, jobForeground}] = failure{retryTime: time.Now().Add(time.Hour)}
	require.False(t, tested.canStartLocked(job{2, jobForeground}))
}

func TestErrorOfAPassEndsOnceItsRetryAdvances(t *testing.T) {
	tested, table := newTestScheduler(time.Now()), newScrubbedTable(1, time.Now())
	table.Pass.Stage, table.Pass.SizeBytes, table.Pass.PageCount = digestindex.StageReading, 1000, 10
	table.Pass.PendingPages = []digestindex.PageRange{{Start: 4, End: 10}}
	tested.failures[job{1, jobForeground}] = failure{message: "connection reset", readBytes: 400}
	require.Equal(t, "connection reset", tested.getErrorLocked(table))
	table.Pass.PendingPages[0].Start++
	require.Empty(t, tested.getErrorLocked(table))
}

func TestPassIntervalGrowsWithItsCostUpToAThirdOfMaxAge(t *testing.T) {
	tested := newTestScheduler(time.Now())
	require.Equal(t, 2*time.Hour, tested.getPassInterval(time.Minute))
	require.Equal(t, 4*time.Hour, tested.getPassInterval(time.Hour))
	require.Equal(t, 8*time.Hour, tested.getPassInterval(10*time.Hour))
	tested.tableCount.Store(3 * tablesPerInterval)
	require.Equal(t, 6*time.Hour, tested.getPassInterval(time.Minute))

	tested.service.env.Config.Scrub.Rate = 1 << 20
	require.Equal(t, 2*time.Hour, tested.getPassInterval(time.Hour), "a configured rate limits the cost instead")
}

func TestContinuousScrubOfABusyServerSparesItsSharedBuffers(t *testing.T) {
	tested := newTestScheduler(time.Now())
	tested.service.env.Config.Scrub.MaxAge = 7 * 24 * time.Hour
	tested.service.server.Update(func(server *serverStorage) { server.sharedBuffersSize = 60e9 })
	for totalBytes, expectedRate := range map[int64]int64{50e9: 0, 1e12: 100e6, 40e12: 198_412_698} {
		tested.service.status.Update(func(status *Status) { status.TotalBytes = totalBytes })
		require.Equal(t, expectedRate, tested.getBufferRate(true), totalBytes)
		require.Zero(t, tested.getBufferRate(false), totalBytes)
	}
	tested.service.addresses = []string{"leader:5432", "standby:5432"}
	tested.service.status.Update(func(status *Status) { status.TotalBytes = 40e12 })
	require.EqualValues(t, 396_825_396, tested.getBufferRate(true))
}

func TestContinuousScrubDoesNotFollowAFirstPassAtOnce(t *testing.T) {
	now := time.Now()
	early := newScrubbedTable(1, now.Add(-3*time.Hour))
	slow, unfinished := early, early
	slow.ID, slow.Pass.EndedAt = 2, now
	unfinished.ID, unfinished.IsBuilt, unfinished.Pass.Stage = 2, false, digestindex.StageReading
	isDue := func(isFollowingLoad bool, tables ...digestindex.Table) bool {
		tested := newTestScheduler(now)
		tested.measureRoundLocked(tables, isFollowingLoad)
		return tested.isDueLocked(tables[0])
	}
	require.True(t, isDue(false, early))
	require.False(t, isDue(true, early))
	require.False(t, isDue(false, slow))
	require.False(t, isDue(false, early, slow))
	require.False(t, isDue(false, early, unfinished))
}
