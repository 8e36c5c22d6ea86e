package bench

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/dev/workload"
)

var adoptionLinkRate = flag.String("adoption-link", "100MB", "the `bytes` a second of the link in Adoption")

// BenchmarkAdoption measures the time to the first match, and the bytes on a capped link, of one target that is
// either empty or a base backup in which 1% of the rows are stale.
func BenchmarkAdoption(b *testing.B) {
	for name, data := range map[string]dataSet{
		"narrow": {rowCount: 8_000_000, payloadSize: narrowPayload, hasSecondaryIndexes: true},
		"wide":   {rowCount: 200_000, payloadSize: widePayload},
	} {
		b.Run(name+"/copy", func(b *testing.B) { newSingleTargetFixture(b, data).reportFirstMatch("start") })
		b.Run(name+"/adopt", func(b *testing.B) {
			f := newSingleTargetFixture(b, data)
			f.InjectFault("restore-backup", "cloud-b-0", sourceSite)
			pgtest.Exec(b, f.sourceDSN, "UPDATE account SET payload = reverse(payload) WHERE hashint8(id) % 100 = 0")
			f.reportFirstMatch("start", "--adopt")
			b.ReportMetric(measureSeconds(func() { f.hashRows(f.sourceDSN, f.GetDSN(0, "cloud-b")) }), "read-limit-s")
		})
	}
}

// hashRows is the least that an adoption must do. It reads the rows of each of dsns as text, on as many connections as
// the scrub has, and hashes them.
func (f *fixture) hashRows(dsns ...string) {
	const copySQL = "COPY (SELECT * FROM account WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)') TO STDOUT"
	workerCount := config.NewDefault().Scrub.Workers
	var group errgroup.Group
	for _, dsn := range dsns {
		pageCount := pgtest.QueryValue[int](f.b, dsn, "SELECT pg_relation_size('account') / 8192")
		for index := range workerCount {
			conn := pgtest.Connect(f.b, dsn).PgConn()
			sql := fmt.Sprintf(copySQL, index*pageCount/workerCount, (index+1)*pageCount/workerCount)
			group.Go(func() error {
				_, err := conn.CopyTo(f.b.Context(), sha256.New(), sql)
				return err
			})
		}
	}
	require.NoError(f.b, group.Wait())
}

// BenchmarkStaleSeedUnderLoad measures the adoption of a seed that has missed writes to a large share of the freight
// tables, while about 2,300 changes a second continue over a round trip of 60 ms.
func BenchmarkStaleSeedUnderLoad(b *testing.B) {
	for _, stalePercent := range []int{10, 50} {
		b.Run(fmt.Sprint(stalePercent, "%"), func(b *testing.B) {
			skipOnSeparateHosts(b)
			variables := fmt.Sprintf("\\set shipments %d\n\\set documents %d\n\\set partitions 4\n",
				scaleCount(1_000_000), scaleCount(20_000))
			f := startFixture(b, dataSet{}, variables+workload.FreightSchema).keepSingleTarget()
			f.RestoreStaleSeed("cloud-b", stalePercent)
			load := f.StartExchangingLoad(250)
			f.MustRun("start", "--adopt")
			b.ReportMetric(measureSeconds(f.verify), "first-match-s")
			load.Stop()
			f.verify()
			f.requireEqualChecksums(f.GetDSN(0, "cloud-b"))
		})
	}
}

func skipOnSeparateHosts(b *testing.B) {
	if usesSeparateHosts() {
		b.Skip("the benchmark needs the seed and the link counters of a local cluster")
	}
}

func newSingleTargetFixture(b *testing.B, data dataSet) *fixture {
	skipOnSeparateHosts(b)
	return newFixture(b, data).keepSingleTarget()
}

func (f *fixture) keepSingleTarget() *fixture {
	f.MustRun("region", "remove", "cloud-a")
	f.MustRun("region", "remove", "cloud-c")
	f.InjectFault("bandwidth", sourceSite, *adoptionLinkRate)
	f.InjectFault("delay", sourceSite, "30ms")
	return f
}

func (f *fixture) reportFirstMatch(startArguments ...string) {
	initialBytes := f.countLinkBytes()
	seconds := measureFromIdle(func() {
		f.b.ReportMetric(measureSeconds(func() { f.MustRun(startArguments...) }), "start-end-s")
		f.verify()
	})
	linkBytes := f.countLinkBytes() - initialBytes
	f.requireEqualChecksums(f.GetDSN(0, "cloud-b"))
	rowBytes := pgtest.QueryValue[float64](f.b, f.sourceDSN, "SELECT sum(length(account::text))::float8 FROM account")
	f.b.ReportMetric(seconds, "first-match-s")
	f.b.ReportMetric(rowBytes/1e6, "row-MB")
	f.b.ReportMetric(100*linkBytes/rowBytes, "link-%-of-rows")
}

// countLinkBytes sums both directions of every link.
func (f *fixture) countLinkBytes() (byteCount float64) {
	for _, link := range f.GetDevStatus().Links {
		byteCount += float64(link.ByteCount)
	}
	return byteCount
}
