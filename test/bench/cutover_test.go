package bench

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/harness"
)

// manyTablesSQL adds 1,000 tables with a sequence each, of which every second one was never used.
const manyTablesSQL = `
	SELECT format('CREATE TABLE extra_%s (id serial PRIMARY KEY)', number) FROM generate_series(1, 1000) AS number \gexec
	SELECT format('INSERT INTO extra_%s DEFAULT VALUES', number) FROM generate_series(1, 1000, 2) AS number \gexec
`

// BenchmarkCutover measures the longest latency of any transaction through the source site's gateway, in
// each of six cutovers. The load is an open loop, so the latency includes the backlog after the pause.
// The baseline is the longest latency in the two seconds before a cutover.
func BenchmarkCutover(b *testing.B) {
	for _, variant := range []struct {
		name                                     string
		options                                  harness.Options
		rate                                     float64
		connectionsPerShard, scansPerTransaction int
		oneWayDelay                              string
	}{
		{"local", harness.Options{}, 2000, 32, 1, ""},
		{"tables", harness.Options{InitSQL: workload.FreightSchema + manyTablesSQL}, 2000, 32, 1, ""},
		// The shards and load of one database host of the scale test.
		{
			"remote",
			harness.Options{ShardCount: 3, Settings: []string{"gateway.pool_mode=transaction", "gateway.pool_size=64"}},
			630, 140, 4, "15ms",
		},
	} {
		b.Run(variant.name, func(b *testing.B) {
			cluster := harness.StartVerified(b, variant.options)
			if variant.oneWayDelay != "" {
				cluster.DelayAllLinks(variant.oneWayDelay)
			}
			load := cluster.StartShapedLoad(variant.rate, variant.connectionsPerShard, variant.scansPerTransaction)
			waitOneSecond := func() { load.WaitForCommits(int64(variant.rate)) }
			waitOneSecond()
			var stalls, baselines []float64
			for _, site := range slices.Repeat([]string{"cloud-a", sourceSite}, 3) {
				var timings string
				baseline := slices.Max(load.MeasureLatencies(func() { waitOneSecond(); waitOneSecond() }))
				stall := slices.Max(load.MeasureLatencies(func() {
					timings = cluster.MeasureCutover(site)
					waitOneSecond()
				}))
				stalls, baselines = append(stalls, 1000*stall.Seconds()), append(baselines, 1000*baseline.Seconds())
				fmt.Printf("to %s: longest latency %d ms, and %d ms before; %s\n",
					site, stall.Milliseconds(), baseline.Milliseconds(), timings)
			}
			summary := load.StopAndVerify()
			require.Zero(b, summary.RefusedCount+summary.UnknownCount, summary.FirstError)
			b.ReportMetric(slices.Max(baselines), "baseline-max-ms")
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(harness.GetPercentile(stalls, 50), "stall-p50-ms")
			b.ReportMetric(slices.Max(stalls), "stall-max-ms")
		})
	}
}
