package replica_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
)

var (
	connectionsFlag = flag.Int("apply.connections", config.NewDefault().Apply.Connections, "the setting for benchmarks")
	batchSizeFlag   = flag.Int("apply.batch_size", config.NewDefault().Apply.BatchSize, "the setting for benchmarks")
	workersFlag     = flag.Int("copy.workers", config.NewDefault().Copy.Workers, "the setting for benchmarks")
)

const (
	narrowTableSQL = `
		CREATE TABLE item AS SELECT n::bigint AS id, n % 50000 AS account, 0 AS revision, now() AS updated_at, n / 100.0 AS amount,
			md5(n::text) || repeat('.', 130) AS body FROM generate_series(1, 2000000) AS n;
		ALTER TABLE item ADD PRIMARY KEY (id); CREATE INDEX ON item (account); ANALYZE item`
	wideTableSQL = `
		CREATE TABLE item (id bigint PRIMARY KEY, revision int, updated_at timestamptz, body bytea);
		INSERT INTO item SELECT n, 0, now(), substr(noise, n * 19001 % 3000000 + 1, 19000)
		FROM generate_series(1, 25000) AS n, (SELECT string_agg(sha256(int4send(n)), '') FROM generate_series(1, 100000) AS n) AS generated (noise);
		ANALYZE item`
)

func newBenchmarkCluster(b *testing.B, targetCount int, schemaSQL string) *testCluster {
	require.Equal(b, 1, b.N, "run this benchmark with -benchtime 1x")
	b.StopTimer()
	cluster := newTestCluster(b, targetCount, schemaSQL, pgtest.WithSetting("fsync", "on"),
		pgtest.WithSetting("full_page_writes", "on"),
		pgtest.WithSetting("shared_buffers", "1GB"), pgtest.WithSetting("max_wal_size", "4GB"))
	cluster.Config.Apply.Connections, cluster.Config.Apply.BatchSize, cluster.Config.Copy.Workers =
		*connectionsFlag, *batchSizeFlag, *workersFlag
	return cluster
}

// requireEqualChecksums replaces the row-by-row comparison, which would take far longer than the benchmark.
func (c *testCluster) requireEqualChecksums() {
	const query = "SELECT (count(*), sum(hash_record_extended(item, 0)))::text FROM item"
	expected := pgtest.QueryValue[string](c.t, c.source.DSN(), query)
	for _, target := range c.targets {
		require.Equal(c.t, expected, pgtest.QueryValue[string](c.t, target.DSN(), query))
	}
}

// BenchmarkDrain times one applier on a backlog that is already in the log.
func BenchmarkDrain(b *testing.B) {
	for _, workload := range []struct {
		name, schemaSQL, assignment, key string
		updateCount                      int
	}{
		{"uniform", narrowTableSQL, "updated_at = now()", "2000000 * random()", 1_200_000},
		{"skewed", narrowTableSQL, "updated_at = now()", "2000000 ^ random()", 1_200_000},
		{"wide", wideTableSQL, "body = overlay(body PLACING int4send(revision) FROM 1)", "25000 * random()", 24_000},
	} {
		b.Run(workload.name, func(b *testing.B) {
			cluster := newBenchmarkCluster(b, 1, workload.schemaSQL)
			cluster.startMigration()
			cluster.waitForCheckpoint(control.StateStreaming)
			cluster.setPaused(true)
			const writerCount, updatesPerTransaction = 8, 10
			var writers errgroup.Group
			for range writerCount {
				conn := pgtest.Connect(b, cluster.source.DSN()+"&synchronous_commit=off")
				writers.Go(func() error {
					_, err := conn.Exec(b.Context(), fmt.Sprintf(`
						DO $$ DECLARE chosen bigint; BEGIN FOR i IN 1..%d LOOP
							FOR chosen IN SELECT ceil(%s) FROM generate_series(1, %d) ORDER BY 1 LOOP
								UPDATE item SET revision = revision + 1, %s WHERE id = chosen;
							END LOOP;
							COMMIT;
						END LOOP; END $$`, workload.updateCount/writerCount/updatesPerTransaction, workload.key,
						updatesPerTransaction, workload.assignment))
					return err
				})
			}
			require.NoError(b, writers.Wait())
			cluster.emitMarker(control.NewMarker(change.MarkerBarrier, nil))

			b.StartTimer()
			cluster.setPaused(false)
			cluster.waitForCheckpoint(control.StateStreaming)
			b.StopTimer()
			b.ReportMetric(float64(workload.updateCount)/b.Elapsed().Seconds(), "changes/s")
			b.ReportMetric(
				float64(cluster.targets[0].service.GetStatus().RowCounts.Written)/float64(workload.updateCount),
				"rows/change",
			)
			cluster.requireEqualChecksums()
		})
	}
}

// BenchmarkCopy times the way from empty targets to streaming ones.
func BenchmarkCopy(b *testing.B) {
	for _, workload := range []struct {
		name, schemaSQL string
		targetCount     int
	}{{"narrow", narrowTableSQL, 1}, {"wide", wideTableSQL, 1}, {"three_targets", narrowTableSQL, 3}} {
		b.Run(workload.name, func(b *testing.B) {
			cluster := newBenchmarkCluster(b, workload.targetCount, workload.schemaSQL)
			b.SetBytes(pgtest.QueryValue[int64](b, cluster.source.DSN(), "SELECT pg_table_size('item')"))
			b.StartTimer()
			cluster.startMigration()
			phaseDurations, previousElapsed := map[backfill.Phase]time.Duration{}, b.Elapsed()
			cluster.targets[0].waitForStatus(b, func(status replica.Status) bool {
				if status.Copy != nil {
					phaseDurations[status.Copy.Phase] += b.Elapsed() - previousElapsed
				}
				previousElapsed = b.Elapsed()
				return status.State == control.StateStreaming
			})
			cluster.waitForCheckpoint(control.StateStreaming)
			b.StopTimer()
			for phase, duration := range phaseDurations {
				b.ReportMetric(duration.Seconds(), "s/"+string(phase))
			}
			cluster.requireEqualChecksums()
		})
	}
}
