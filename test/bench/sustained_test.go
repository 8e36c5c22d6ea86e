package bench

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

// offeredChangeRate exceeds the goal of 120,000 changes/s by more than the variation of an open-loop load.
const offeredChangeRate = 125_000

// BenchmarkSustained writes offeredChangeRate with synchronous commits. The source shares its disk and
// processors with five other servers, so it may not commit that rate in small transactions.
func BenchmarkSustained(b *testing.B) {
	for _, variant := range []struct{ changeCount, clientCount int }{{10, 128}, {50, 48}} {
		b.Run(fmt.Sprint("rows=", variant.changeCount), func(b *testing.B) {
			f := newVerifiedFixture(b, narrowRows)
			f.clientCount = variant.clientCount
			latencies := f.runUnderLoad(updatePattern{
				changeCount: variant.changeCount,
			}, offeredChangeRate/float64(variant.changeCount), func() {
				f.reportLag(30 * time.Second)
				// A hasher that could not keep up would by now delay the match.
				b.ReportMetric(measureSeconds(f.verify), "verify-s")
			})
			f.requireIdentical()
			b.ReportMetric(harness.GetPercentile(latencies, 99), "commit-p99-ms")
		})
	}
}

// BenchmarkCatchUp measures the rate at which the backlog of an outage is applied and verified on three replicas
// while the source keeps writing offeredChangeRate.
func BenchmarkCatchUp(b *testing.B) {
	const outageDuration = 40 * time.Second
	pattern := updatePattern{changeCount: 50}
	f := newVerifiedFixture(b, narrowRows)
	f.clientCount = 48
	f.runUnderLoad(pattern, offeredChangeRate/float64(pattern.changeCount), func() {
		startPosition := f.getPosition()
		endOutage := f.startOutage()
		time.Sleep(outageDuration)
		endPosition := f.getPosition()
		seconds := measureSeconds(func() {
			endOutage()
			f.verify()
		})
		b.ReportMetric(float64(f.getPosition()-endPosition)/seconds, "written-changes/s")
		b.ReportMetric(float64(endPosition-startPosition)/seconds, "verified-changes/s")
	})
	f.requireIdentical()
}

// reportLag reports the rate of changes and the replicas' lag during duration.
func (f *fixture) reportLag(duration time.Duration) {
	startPosition, startTime := f.getPosition(), time.Now()
	lags := f.sampleLags(duration)
	f.b.ReportMetric(float64(f.getPosition()-startPosition)/time.Since(startTime).Seconds(), "changes/s")
	f.b.ReportMetric(harness.GetPercentile(lags, 50), "lag-p50-s")
	f.b.ReportMetric(harness.GetPercentile(lags, 99), "lag-p99-s")
	f.b.ReportMetric(slices.Max(lags), "lag-max-s")
}

// sampleLags samples the age of each replica's last applied commit for duration. All servers share one clock.
func (f *fixture) sampleLags(duration time.Duration) (lags []float64) {
	var replicas []*pgx.Conn
	for _, dsn := range f.getReplicaDSNs() {
		replica := pgtest.Connect(f.b, dsn)
		defer postgres.Close(replica)
		replicas = append(replicas, replica)
	}
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(pollInterval) {
		var lag float64
		require.NoError(f.b, replicas[len(lags)%len(replicas)].QueryRow(f.b.Context(),
			"SELECT extract(epoch FROM clock_timestamp() - commit_time)::float8 FROM lagproof.position").Scan(&lag))
		lags = append(lags, lag)
	}
	return lags
}
