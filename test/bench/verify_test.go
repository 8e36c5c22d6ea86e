package bench

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// BenchmarkVerify times the verify command and a full-scan checksum of one copy, under 10,000 changes/s.
// It alternates verify with its lower bound, the time from the start of a commit until every replica shows it.
func BenchmarkVerify(b *testing.B) {
	const sampleCount = 60
	for _, millionRows := range []int{5, 50} {
		b.Run(fmt.Sprintf("%dM", millionRows), func(b *testing.B) {
			f := newVerifiedFixture(b, dataSet{rowCount: millionRows * 1_000_000})
			replicateWrite := f.newReplicationProbe()
			measurePhase := func(name string) (medianSeconds float64) {
				var verifySamples, replicationSamples []float64
				for range sampleCount {
					verifySamples = append(verifySamples, measureSeconds(f.verify))
					time.Sleep(3 * pollInterval)
					replicationSamples = append(replicationSamples, measureSeconds(replicateWrite))
					time.Sleep(3 * pollInterval)
				}
				for _, percentile := range []float64{0, 50, 90, 100} {
					b.ReportMetric(1000*harness.GetPercentile(verifySamples, percentile),
						fmt.Sprintf("%s-p%.0f-ms", name, percentile))
				}
				b.ReportMetric(1000*harness.GetPercentile(replicationSamples, 50), name+"-replication-p50-ms")
				return harness.GetPercentile(verifySamples, 50)
			}

			// The write-back of the initial copy would delay every commit on the shared disk.
			syscall.Sync()
			measurePhase("idle")
			var verifySeconds, checksumSeconds float64
			latencies := f.runUnderLoad(tenUniform, 1000, func() {
				verifySeconds = measurePhase("verify")
				checksumSeconds = measureSeconds(func() { f.computeChecksum(f.sourceDSN) })
			})
			f.verify()
			f.requireEqualChecksums(f.getReplicaDSNs()...)
			b.ReportMetric(harness.GetPercentile(latencies, 50), "commit-p50-ms")
			b.ReportMetric(checksumSeconds, "checksum-s")
			b.ReportMetric(checksumSeconds/verifySeconds, "x-checksum")
			f.reportPeakMemory()
		})
	}
}

// newReplicationProbe returns a function that updates a row, with a marker so that the log does not wait
// for more changes, and returns once every replica has the update.
func (f *fixture) newReplicationProbe() func() {
	var conns []*pgx.Conn
	for _, site := range harness.Sites {
		conns = append(conns, pgtest.Connect(f.b, f.GetDSN(0, site)))
	}
	return func() {
		var expectedValue, value int
		require.NoError(f.b, conns[0].QueryRow(f.b.Context(), `
			WITH updated AS (UPDATE account SET owner_id = abs(owner_id) + 1 WHERE id = 1 RETURNING owner_id)
			SELECT owner_id FROM updated, lagproof.emit_marker(owner_id::text, 'checkpoint', '')`).Scan(&expectedValue))
		for _, replica := range conns[1:] {
			for ; ; time.Sleep(time.Millisecond) {
				require.NoError(
					f.b, replica.QueryRow(f.b.Context(), "SELECT owner_id FROM account WHERE id = 1").Scan(&value),
				)
				if value == expectedValue {
					break
				}
			}
		}
	}
}
