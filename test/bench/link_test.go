package bench

import (
	"slices"
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

const linkBytesPerSecond = 20e6

// BenchmarkCappedLink measures how much of a 20 MB/s link the initial copy uses, from start until every
// replica is consistent, and how many bytes leave the source site for each byte of row text.
func BenchmarkCappedLink(b *testing.B) {
	f := newFixture(b, dataSet{rowCount: 6_000_000, payloadSize: narrowPayload})
	sentBytes := f.measureLinkUse(func() {
		f.MustRun("start")
		pollUntil(func() bool {
			return !slices.ContainsFunc(f.GetStatus().Shards[0].Copies, func(status harness.CopyStatus) bool {
				return status.Position == 0
			})
		})
	})
	f.verify()
	f.requireEqualChecksums(f.GetDSN(0, "cloud-c"))
	b.ReportMetric(
		sentBytes/pgtest.QueryValue[float64](b, f.sourceDSN, "SELECT sum(length(account::text))::float8 FROM account"),
		"sent-bytes/row-byte",
	)
}

// BenchmarkLogLink measures how much of a delayed 20 MB/s link the log uses, from the start of a burst of writes that
// exceeds the link's rate until three replicas match.
func BenchmarkLogLink(b *testing.B) {
	f := newVerifiedFixture(b, dataSet{rowCount: 40_000, payloadSize: widePayload})
	f.InjectFault("delay", sourceSite, "30ms")
	f.measureLinkUse(func() {
		f.writeChanges(updatePattern{changeCount: 10, rewritesPayload: true}, scaleCount(60_000))
		f.verify()
	})
	f.requireIdentical()
}

// measureLinkUse caps each link of the source site, and returns the bytes that leave the site during action. It reports
// the use of the busiest link, and all those bytes as a multiple of that link's.
func (f *fixture) measureLinkUse(action func()) (sentBytes float64) {
	f.InjectFault("bandwidth", sourceSite, "20MB")
	earlierLinks := f.GetDevStatus().Links
	seconds := measureFromIdle(action)
	var busiestLinkBytes float64
	for index, link := range f.GetDevStatus().Links {
		if link.From == sourceSite {
			linkBytes := float64(link.ByteCount - earlierLinks[index].ByteCount)
			sentBytes, busiestLinkBytes = sentBytes+linkBytes, max(busiestLinkBytes, linkBytes)
		}
	}
	f.b.ReportMetric(100*busiestLinkBytes/seconds/linkBytesPerSecond, "link-%")
	f.b.ReportMetric(sentBytes/busiestLinkBytes, "copies")
	return sentBytes
}
