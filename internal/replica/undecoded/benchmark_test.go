package undecoded

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// BenchmarkProof measures the part of a pause that follows 100 changes. It also reports the duration of the first copy.
func BenchmarkProof(b *testing.B) {
	const createObjectsSQL = "SET ROLE clerk; SELECT count(lo_from_bytea(n, convert_to(repeat(md5(n::text), %d), 'UTF8'))) FROM generate_series(1, %d) AS n"
	const changeObjectsSQL = "SELECT lo_put(n, 0, convert_to(random()::text, 'UTF8')) FROM generate_series(1, 100) AS n"
	for _, count := range []int{1000, 1000000} {
		benchmarkProof(b, fmt.Sprint("objects/", count), pairOptions{dataSQL: fmt.Sprintf(createObjectsSQL, 5, count)}, changeObjectsSQL)
		benchmarkProof(b, fmt.Sprint("rows/", count), pairOptions{
			schemaSQL: "CREATE UNLOGGED TABLE cache (id int PRIMARY KEY, token text)",
			dataSQL:   fmt.Sprintf("INSERT INTO cache SELECT n, md5(n::text) FROM generate_series(1, %d) AS n", count),
		}, "UPDATE cache SET token = random()::text WHERE id <= 100")
	}
	benchmarkProof(b, "objects_without_wal/100000", pairOptions{dataSQL: fmt.Sprintf(createObjectsSQL, 5, 100000), usesMigrator: true}, changeObjectsSQL)
	benchmarkProof(b, "documents_without_wal/1000", pairOptions{dataSQL: fmt.Sprintf(createObjectsSQL, 8192, 1000), usesMigrator: true}, changeObjectsSQL)
}

func benchmarkProof(b *testing.B, name string, options pairOptions, changeSQL string) {
	b.Run(name, func(b *testing.B) {
		pair := startPair(b, options)
		startTime := time.Now()
		require.Eventually(b, func() bool {
			collections := pair.replica.service.GetStatus().Collections
			return len(collections) > 0 && collections[0].IsFollowed
		}, time.Hour, 10*time.Millisecond)
		copyDuration := time.Since(startTime)
		for b.Loop() {
			b.StopTimer()
			// Each service ends its current round first.
			resumePrimary, resumeReplica := pair.primary.pause(), pair.replica.pause()
			pgtest.Exec(b, pair.primary.DSN(), changeSQL)
			resumePrimary()
			resumeReplica()
			b.StartTimer()
			require.NoError(b, pair.runAttempt(func() {}))
		}
		b.ReportMetric(copyDuration.Seconds(), "copy-s")
		require.NoError(b, pair.compareCopies())
	})
}
