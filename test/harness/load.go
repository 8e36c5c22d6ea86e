package harness

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/dev/workload"
)

const loadConnectionsPerShard = 4

// Load is a running freight load through the source site's gateway.
type Load struct {
	cluster           *Cluster
	cancel            context.CancelFunc
	done              chan struct{}
	acknowledgedCount atomic.Int64
	latencyMutex      sync.Mutex
	latencies         []time.Duration

	// These fields may be read once done is closed.
	acknowledgedByShard map[string][]int64
	summary             workload.Summary
	err                 error
}

// StartLoad starts a skewed load of transactionsPerSecond, and returns after its first commit.
func (c *Cluster) StartLoad(transactionsPerSecond float64) *Load {
	c.t.Helper()
	return c.StartShapedLoad(transactionsPerSecond, loadConnectionsPerShard, 1)
}

// StartShapedLoad is StartLoad with a chosen number of connections and size of transaction.
func (c *Cluster) StartShapedLoad(transactionsPerSecond float64, connectionsPerShard, scansPerTransaction int) *Load {
	c.t.Helper()
	options := workload.Options{Rate: transactionsPerSecond, ScansPerTransaction: scansPerTransaction}
	return c.startLoad(options, connectionsPerShard)
}

// StartExchangingLoad is StartLoad with larger transactions, some of which exchange the unique values of two rows.
func (c *Cluster) StartExchangingLoad(transactionsPerSecond float64) *Load {
	c.t.Helper()
	options := workload.Options{Rate: transactionsPerSecond, ScansPerTransaction: 4, ExchangeFraction: 0.02}
	return c.startLoad(options, 2*loadConnectionsPerShard)
}

func (c *Cluster) startLoad(options workload.Options, connectionsPerShard int) *Load {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	load := &Load{cluster: c, cancel: cancel, done: make(chan struct{}), acknowledgedByShard: map[string][]int64{}}
	options.Seed, options.Skew, options.Observe = 1, workload.DefaultSkew, load.addRecord
	for _, shard := range c.GetEndpoints().Shards {
		options.Targets = append(options.Targets, workload.Target{Shard: shard.Name, DSN: shard.Gateway})
		options.ConnectionCount += connectionsPerShard
	}
	go func() {
		defer close(load.done)
		load.summary, load.err = workload.Run(ctx, options)
	}()
	load.WaitForCommits(1)
	return load
}

func (l *Load) addRecord(record workload.Record) {
	if record.Outcome == workload.OutcomeAcknowledged {
		l.acknowledgedByShard[record.Shard] = append(l.acknowledgedByShard[record.Shard], record.RequestID)
		l.latencyMutex.Lock()
		l.latencies = append(l.latencies, record.FinishedAt.Sub(record.ScheduledAt))
		l.latencyMutex.Unlock()
		l.acknowledgedCount.Add(1)
	}
}

// MeasureLatencies returns the latency, from its scheduled time, of each transaction that ends while action runs.
func (l *Load) MeasureLatencies(action func()) []time.Duration {
	l.takeLatencies()
	action()
	return l.takeLatencies()
}

func (l *Load) takeLatencies() (latencies []time.Duration) {
	l.latencyMutex.Lock()
	defer l.latencyMutex.Unlock()
	latencies, l.latencies = l.latencies, nil
	return latencies
}

// WaitForCommits waits until commitCount further transactions have been acknowledged.
func (l *Load) WaitForCommits(commitCount int64) {
	t := l.cluster.t
	t.Helper()
	expectedCount := l.acknowledgedCount.Load() + commitCount
	WaitUntil(t, "the load commits", func() bool {
		select {
		case <-l.done:
			t.Fatalf("the load has ended: %v", l.err)
		default:
		}
		return l.acknowledgedCount.Load() >= expectedCount
	})
}

// Stop ends the load, if it is running, and returns its summary.
func (l *Load) Stop() workload.Summary {
	l.cluster.t.Helper()
	l.cancel()
	<-l.done
	require.NoError(l.cluster.t, l.err)
	return l.summary
}

// StopAndVerify stops the load, then requires a match, identical copies and every acknowledged write.
func (l *Load) StopAndVerify() workload.Summary {
	l.cluster.t.Helper()
	summary := l.Stop()
	l.cluster.RequireMatch()
	l.cluster.RequireIdenticalCopies()
	l.RequireAcknowledgedWrites(Sites...)
	return summary
}

// RequireAcknowledgedWrites requires that each of sites holds every transaction acknowledged before Stop.
func (l *Load) RequireAcknowledgedWrites(sites ...string) {
	t := l.cluster.t
	t.Helper()
	require.NotEmpty(t, sites)
	l.Stop()
	for _, shard := range l.cluster.GetEndpoints().Shards {
		for _, site := range sites {
			missing := pgtest.QueryValue[[]int64](t, shard.Copies[site].DSN,
				"SELECT array(SELECT unnest($1::bigint[]) EXCEPT SELECT request_id FROM scan_event)",
				l.acknowledgedByShard[shard.Name])
			require.Empty(t, missing, "acknowledged requests that %s lacks at %s", shard.Name, site)
		}
	}
}

// GetPercentile returns the smallest of samples that is at least as large as percentile percent of them.
func GetPercentile[T cmp.Ordered](samples []T, percentile float64) T {
	return slices.Sorted(slices.Values(samples))[max(int(math.Ceil(float64(len(samples))*percentile/100))-1, 0)]
}
