package bench

import (
	"sync"
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

var (
	narrowRows = dataSet{rowCount: 2_000_000, payloadSize: narrowPayload}
	tenUniform = updatePattern{changeCount: 10}
)

// BenchmarkDrain measures the time from the end of an outage to a match on three replicas, and then the
// time that a built-in subscription takes to apply the same changes to one.
func BenchmarkDrain(b *testing.B) {
	for _, variant := range []struct {
		name        string
		data        dataSet
		pattern     updatePattern
		changeCount int
		// includesDecoding stops the log stores instead of the links, so that they cannot decode during the outage.
		includesDecoding bool
	}{
		{"uniform", narrowRows, tenUniform, 3_000_000, false},
		{"decoding", narrowRows, tenUniform, 3_000_000, true},
		{"single", narrowRows, updatePattern{changeCount: 1}, 2_000_000, false},
		{"skewed", narrowRows, updatePattern{changeCount: 10, isSkewed: true}, 2_000_000, false},
		{
			"indexes", dataSet{rowCount: 2_000_000, payloadSize: narrowPayload, hasSecondaryIndexes: true}, tenUniform,
			2_000_000, false,
		},
		{
			"wide", dataSet{rowCount: 40_000, payloadSize: widePayload},
			updatePattern{changeCount: 10, rewritesPayload: true}, 40_000, false,
		},
		{
			"large",
			dataSet{rowCount: 8_000_000, payloadSize: narrowPayload, sharedBuffers: "256MB", memoryLimit: 8 * gibibyte},
			tenUniform, 100_000, false,
		},
	} {
		b.Run(variant.name, func(b *testing.B) {
			f := newFixture(b, variant.data)
			f.MustRun("start")
			baseline := f.newSubscription()
			baseline.copyInitialData()
			baseline.disable()
			f.verify()
			if f.data.memoryLimit > 0 {
				// The first autovacuum of each new copy would otherwise compete with the drain for the disk.
				f.vacuumTables(append(f.getReplicaDSNs(), baseline.dsn))
			}
			f.limitMemory()

			changeCount, seconds := f.measureDrain(variant.pattern, scaleCount(variant.changeCount),
				variant.includesDecoding)
			baselineSeconds := measureFromIdle(baseline.drainBacklog)
			f.requireIdentical(baseline.dsn)

			writtenRowCount := pgtest.QueryValue[int](b, f.GetDSN(0, "cloud-c"),
				"SELECT n_tup_ins + n_tup_upd + n_tup_del FROM pg_stat_user_tables WHERE relname = 'account'")
			b.ReportMetric(changeCount/seconds, "verified-changes/s")
			b.ReportMetric(changeCount/baselineSeconds, "builtin-changes/s")
			b.ReportMetric(baselineSeconds/seconds, "x-builtin")
			b.ReportMetric(float64(writtenRowCount-f.data.rowCount)/changeCount, "rows/change")
			f.reportPeakMemory()
		})
	}
}

func (f *fixture) vacuumTables(dsns []string) {
	var group sync.WaitGroup
	for _, dsn := range dsns {
		group.Go(func() {
			pgtest.Exec(f.b, dsn, "VACUUM (ANALYZE)")
			pgtest.Exec(f.b, dsn, "CHECKPOINT")
		})
	}
	group.Wait()
}

// stopDecoding kills the nodes of the source's log stores.
func (f *fixture) stopDecoding() (resumeDecoding func()) {
	injectFault := func(kind string) {
		f.InjectFault(kind, "onprem-0", "--only", "process")
		f.InjectFault(kind, "onprem-0-standby", "--only", "process")
	}
	injectFault("kill")
	return func() { injectFault("start") }
}

func (f *fixture) measureDrain(
	pattern updatePattern, requestedCount int, includesDecoding bool,
) (changeCount, seconds float64) {
	var endOutage func()
	if includesDecoding {
		endOutage = f.stopDecoding()
		changeCount = float64(f.writeChanges(pattern, requestedCount))
	} else {
		startPosition := f.getPosition()
		endOutage = f.startOutage()
		changeCount = float64(f.writeChanges(pattern, requestedCount))
		pollUntil(func() bool { return f.getPosition() >= startPosition+int64(changeCount) })
	}
	return changeCount, measureFromIdle(func() {
		endOutage()
		f.verify()
	})
}

// BenchmarkMemory measures the peak memory of any node for a very long backlog and a very large transaction.
func BenchmarkMemory(b *testing.B) {
	b.Run("backlog", func(b *testing.B) {
		f := newVerifiedFixture(b, dataSet{rowCount: 5_000_000})
		changeCount, seconds := f.measureDrain(updatePattern{changeCount: 100}, scaleCount(72_000_000), false)
		f.requireIdentical()
		b.ReportMetric(changeCount/seconds, "verified-changes/s")
		f.reportPeakMemory()
	})
	b.Run("transaction", func(b *testing.B) {
		f := newVerifiedFixture(b, dataSet{rowCount: 10_000_000, payloadSize: 64})
		pgtest.Exec(b, f.sourceDSN, "UPDATE account SET balance = id")
		b.ReportMetric(measureSeconds(f.verify), "commit-to-match-s")
		f.requireIdentical()
		f.reportPeakMemory()
	})
}
