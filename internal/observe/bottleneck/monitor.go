// Package bottleneck names the stage and the cause that limit a copy, from the recent time of each node's stages.
package bottleneck

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

const (
	snapshotInterval = time.Second
	// usageSnapshotCount makes the window of Report.Usage as long as the default of cutover.max_lag, so that the cause
	// of such a lag fills it.
	usageSnapshotCount = 5
	// speedSnapshotCount gives the window of Report.ReplaySpeed. On an idle primary, commit times advance once a second.
	speedSnapshotCount = 10
	// minMeanCount is the smallest Usage.MeanCount in a Report.
	minMeanCount = 0.005
)

// Report describes the last seconds of one node's stages.
type Report struct {
	Usage       []Usage                         `json:"usage,omitempty"`
	LockHolders map[stage.Name]stage.LockHolder `json:"lock_holders,omitempty"`
	// RunQueueLength is the mean number of the node's threads that wait for a processor. It is 0 except on Linux.
	RunQueueLength float64 `json:"run_queue_length,omitempty"`
	// ReplaySpeed is the seconds of the primary's commits that a replica applies in one second. It is nil while unknown.
	ReplaySpeed *float64 `json:"replay_speed,omitempty"`
}

// Usage is the recent time of one account.
type Usage struct {
	stage.Account
	// MeanCount is the mean number of goroutines or backends.
	MeanCount float64 `json:"mean_count"`
}

type snapshot struct {
	time, commitTime time.Time
	runQueueDuration time.Duration
	totals           map[stage.Account]time.Duration
}

// Monitor keeps the recent totals of a node's stages.
type Monitor struct {
	recorder      *stage.Recorder
	getCommitTime func() time.Time

	mutex sync.Mutex
	// snapshots has the oldest first.
	snapshots []snapshot
}

// NewMonitor returns a Monitor. getCommitTime returns the primary's commit time at the position of the node's replica,
// or the zero value.
func NewMonitor(recorder *stage.Recorder, getCommitTime func() time.Time) *Monitor {
	return &Monitor{recorder: recorder, getCommitTime: getCommitTime}
}

// Run returns when ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	for host.Sleep(ctx, snapshotInterval) == nil {
		next := m.takeSnapshot()
		next.runQueueDuration = readRunQueueDuration()
		m.mutex.Lock()
		m.snapshots = append(m.snapshots[max(0, len(m.snapshots)+1-speedSnapshotCount):], next)
		m.mutex.Unlock()
	}
	return nil
}

func (m *Monitor) takeSnapshot() snapshot {
	return snapshot{time: time.Now(), commitTime: m.getCommitTime(), totals: m.recorder.GetTotals()}
}

// readRunQueueDuration returns the time for which the threads of this process have waited for a processor.
func readRunQueueDuration() (total time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		// A thread that has ended counts as 0.
		statistics, _ := thread.Schedstat()
		total += time.Duration(statistics.WaitingNanoseconds)
	}
	return total
}

// GetReport returns the zero value during the first seconds.
func (m *Monitor) GetReport() (report Report) {
	m.mutex.Lock()
	snapshots := m.snapshots
	m.mutex.Unlock()
	if len(snapshots) < 2 {
		return report
	}
	current, earlier := m.takeSnapshot(), snapshots[max(0, len(snapshots)-usageSnapshotCount)]
	for account, total := range current.totals {
		meanCount := (total - earlier.totals[account]).Seconds() / current.time.Sub(earlier.time).Seconds()
		if meanCount >= minMeanCount {
			report.Usage = append(report.Usage, Usage{account, meanCount})
		}
	}
	slices.SortFunc(report.Usage, func(a, b Usage) int {
		return cmp.Or(cmp.Compare(a.Stage, b.Stage), cmp.Compare(b.MeanCount, a.MeanCount))
	})
	last := snapshots[len(snapshots)-1]
	report.RunQueueLength = max(0, last.runQueueDuration-earlier.runQueueDuration).Seconds() /
		last.time.Sub(earlier.time).Seconds()
	report.LockHolders = m.recorder.GetLockHolders()
	index := slices.IndexFunc(snapshots, func(candidate snapshot) bool { return !candidate.commitTime.IsZero() })
	if index >= 0 && len(snapshots)-index >= usageSnapshotCount && !current.commitTime.IsZero() {
		first := snapshots[index]
		report.ReplaySpeed = new(max(0, current.commitTime.Sub(first.commitTime).Seconds()) /
			current.time.Sub(first.time).Seconds())
	}
	return report
}
