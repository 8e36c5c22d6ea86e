package bench

import (
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// BenchmarkSourceThroughput saturates the source's processors with one-row updates from clients without an epoch, whose
// commits wait for the synchronous standby. It measures their rate alone, with only the fence, and with the fence and
// decoding.
func BenchmarkSourceThroughput(b *testing.B) {
	f := newFixture(b, dataSet{rowCount: 500_000, payloadSize: narrowPayload})
	f.SeparateMachines(false)
	f.requireSynchronousStandby()
	// Most clients are waiting for the standby at any moment.
	f.clientCount = 96
	measureRate := func() float64 {
		result := f.startPgbench(b.Context(), updatePattern{changeCount: 1}, "on", "--time=6")().RequireExit(b, 0)
		return extractNumber(b, transactionRatePattern, result.Stdout)
	}
	// The first write of a page logs all of it.
	pgtest.Exec(b, f.sourceDSN, "UPDATE account SET updated_at = now() WHERE id % 16 = 0")
	measureRate()

	// The phases are symmetric in time, so that a steady drift of the machine's speed cancels.
	aloneRate := measureRate()
	f.migrate()
	streamingRate := measureRate()
	f.verify()
	resumeDecoding := f.stopDecoding()
	fencedRate := measureRate() + measureRate()
	resumeDecoding()
	f.verify()
	streamingRate += measureRate()
	f.requireIdentical()
	f.MustRun("uninstall")
	aloneRate += measureRate()

	b.ReportMetric(aloneRate/2, "alone-commits/s")
	b.ReportMetric(100*(1-fencedRate/aloneRate), "fence-loss-%")
	b.ReportMetric(100*(1-streamingRate/aloneRate), "total-loss-%")
}
