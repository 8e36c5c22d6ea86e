package bench

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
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

// reportLag samples the age of each replica's last applied commit for duration. All servers share one clock.
func (f *fixture) reportLag(duration time.Duration) {
	var replicas []*pgx.Conn
	for _, site := range harness.Sites[1:] {
		replicas = append(replicas, pgtest.Connect(f.b, f.GetDSN(0, site)))
	}
	var lags []float64
	startPosition, startTime := f.getPosition(), time.Now()
	for ; time.Since(startTime) < duration; time.Sleep(pollInterval) {
		var lag float64
		replica := replicas[len(lags)%len(replicas)]
		require.NoError(
			f.b,
			replica.QueryRow(f.b.Context(),
				"SELECT extract(epoch FROM clock_timestamp() - commit_time)::float8 FROM lagproof.position").Scan(&lag),
		)
		lags = append(lags, lag)
	}
	f.b.ReportMetric(float64(f.getPosition()-startPosition)/time.Since(startTime).Seconds(), "changes/s")
	f.b.ReportMetric(harness.GetPercentile(lags, 50), "lag-p50-s")
	f.b.ReportMetric(harness.GetPercentile(lags, 99), "lag-p99-s")
	f.b.ReportMetric(slices.Max(lags), "lag-max-s")
}
