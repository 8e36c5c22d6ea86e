package bench

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// BenchmarkSourceLatency measures the source's commit latency at 70% of its capacity during each kind of
// background work, alone before and after, and with only a built-in subscription to one replica.
// The source's agent and log stores have their own machine or share the source's.
func BenchmarkSourceLatency(b *testing.B) {
	if usesSeparateHosts() {
		// Each commit depends on three machines, so stalls are more frequent and a percentile needs more samples.
		measureSourceLatency(newFixture(b, narrowRows), 30*time.Second)
		return
	}
	for _, name := range []string{"separate", "shared"} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, narrowRows)
			f.SeparateMachines(name == "shared")
			measureSourceLatency(f, 8*time.Second)
		})
	}
}

func measureSourceLatency(f *fixture, phaseDuration time.Duration) {
	b := f.b
	pattern := updatePattern{changeCount: 1}
	// The first write of a page logs all of it, which would slow only the first phases.
	pgtest.Exec(b, f.sourceDSN, "UPDATE account SET updated_at = now() WHERE id % 16 = 0")
	syscall.Sync()
	result := f.startPgbench(b.Context(), pattern, "on", fmt.Sprint("--time=", phaseDuration.Seconds()))().RequireExit(
		b, 0,
	)
	rate := 0.7 * extractNumber(b, transactionRatePattern, result.Stdout)
	b.ReportMetric(rate, "commits/s")
	reportPhase := func(name string, action func()) (seconds float64) {
		syscall.Sync()
		latencies := f.runUnderLoad(pattern, rate, func() { seconds = measureSeconds(action) })
		b.ReportMetric(harness.GetPercentile(latencies, 50), name+"-p50-ms")
		b.ReportMetric(harness.GetPercentile(latencies, 90), name+"-p90-ms")
		b.ReportMetric(harness.GetPercentile(latencies, 99), name+"-p99-ms")
		b.ReportMetric(harness.GetPercentile(latencies, 100), name+"-max-ms")
		return seconds
	}
	sleep := func() { time.Sleep(phaseDuration) }

	reportPhase("before", sleep)
	b.ReportMetric(reportPhase("copy", f.migrate), "copy-s")
	reportPhase("streaming", sleep)
	endOutage := f.startOutage()
	reportPhase("capture", sleep)
	reportPhase("drain", func() {
		endOutage()
		f.verify()
	})
	b.ReportMetric(reportPhase("scrub", func() { f.MustRun("scrub", "--timeout", commandTimeout) }), "scrub-s")
	f.requireIdentical()
	f.MustRun("uninstall")
	reportPhase("after", sleep)

	baseline := f.newSubscription()
	b.ReportMetric(reportPhase("builtin-copy", baseline.copyInitialData), "builtin-copy-s")
	reportPhase("builtin-streaming", sleep)
	// drainBacklog waits for the row with id 0.
	pgtest.Exec(b, f.sourceDSN, "INSERT INTO account VALUES (0, 0, 1, now(), '')")
	baseline.drainBacklog()
	f.requireEqualChecksums(baseline.dsn)
	pgtest.Exec(b, baseline.dsn, "DROP SUBSCRIPTION baseline")
}
