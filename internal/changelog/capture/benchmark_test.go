package capture

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	benchmarkSlot = "lagproof_benchmark"
	writerCount   = 4
	// earlyPeriod is the start of a backlog, in which the chain grows.
	earlyPeriod = 3 * time.Second
)

var (
	errBacklogRead = errors.New("the whole backlog has been read")
	writeDuration  = flag.Duration("write-duration", 20*time.Second, "how long the benchmarks write")
	serverVersion  = flag.Int("server-version", 15, "major version of PostgreSQL in the benchmarks")
	writeRate      = flag.Int("write-rate", 120_000, "one-row transactions a second in the benchmarks")
)

// benchmarkLoad is a stream of one-row transactions, and what runs beside it.
type benchmarkLoad struct {
	name string
	// With hasLongTransactions, two transactions of 6 s are always open.
	hasLongTransactions, hasRestartPoints bool
}

func startBenchmarkSource(b *testing.B) testSource {
	source := startSource(b, pgtest.WithVersion(*serverVersion),
		pgtest.WithSetting("max_slot_wal_keep_size", "-1"), pgtest.WithSetting("shared_buffers", "256MB"))
	pgtest.Exec(b, source.dsn, fmt.Sprintf(
		"INSERT INTO item SELECT n, repeat('x', 100) FROM generate_series(0, %d) n", writerCount*10_000))
	require.NoError(b, DropSlot(b.Context(), pgtest.Connect(b, source.dsn), testSlot))
	var err error
	source.start, err = CreateSlot(b.Context(), pgtest.Connect(b, source.dsn), testSlot)
	require.NoError(b, err)
	return source
}

func getTransactionCount() int {
	return int(writeDuration.Seconds()*float64(*writeRate)) / writerCount * writerCount
}

// write commits getTransactionCount transactions.
func (l benchmarkLoad) write(b *testing.B, dsn string) {
	repeat := func(delay time.Duration, sql string) (stop func()) {
		connection := pgtest.Connect(b, dsn)
		return hosttest.Start(b, func(ctx context.Context) (err error) {
			for err = host.Sleep(ctx, delay); err == nil && ctx.Err() == nil; {
				_, err = connection.Exec(b.Context(), sql)
			}
			return err
		})
	}
	if l.hasLongTransactions {
		const longSQL = "BEGIN; INSERT INTO item VALUES (-pg_backend_pid()); SELECT pg_sleep(6); ROLLBACK"
		defer repeat(0, longSQL)()
		defer repeat(3*time.Second, longSQL)()
	}
	if l.hasRestartPoints {
		defer repeat(0, "SELECT pg_sleep(0.25), pg_drop_replication_slot(slot_name) "+
			"FROM pg_create_logical_replication_slot('restart_point', 'pgoutput', true)")()
	}
	var writers errgroup.Group
	for index := range writerCount {
		connection := pgtest.Connect(b, dsn)
		writers.Go(func() error {
			_, err := connection.Exec(b.Context(), fmt.Sprintf(`DO $$ DECLARE start_time timestamptz := clock_timestamp(); BEGIN
				FOR step IN 1..%d LOOP
					UPDATE item SET name = rpad(step::text, 100) WHERE id = %d + step %% 10000; COMMIT;
					IF step %% 20 = 0 THEN PERFORM pg_sleep(step / %d.0 - date_part('epoch', clock_timestamp() - start_time)); END IF;
				END LOOP; END $$`, getTransactionCount()/writerCount, index*10_000, *writeRate/writerCount))
			return err
		})
	}
	require.NoError(b, writers.Wait())
}

// readTransactions confirms each batch, and returns after getTransactionCount transactions.
func readTransactions(ctx context.Context, stream *Stream, onBatch func([]*change.Transaction)) error {
	remainingCount := getTransactionCount()
	return stream.Run(ctx, func(batch []*change.Transaction) error {
		onBatch(batch)
		stream.Confirm(batch[len(batch)-1].GetCursor())
		if remainingCount -= len(batch); remainingCount == 0 {
			return errBacklogRead
		}
		return nil
	})
}

func useOneWalSender(stream *Stream) {
	stream.tuning.minStretchSize, stream.tuning.minBatchRate = math.MaxInt64, math.Inf(1)
}

var benchmarkReaders = []struct {
	name   string
	adjust func(*Stream)
}{{"one_walsender", useOneWalSender}, {"chain", func(*Stream) {}}}

// BenchmarkBacklog reads WAL that was written while no stream ran.
func BenchmarkBacklog(b *testing.B) {
	for _, load := range []benchmarkLoad{
		{name: "restart_points", hasRestartPoints: true}, {name: "downtime", hasLongTransactions: true},
	} {
		b.Run(load.name, func(b *testing.B) {
			source := startBenchmarkSource(b)
			load.write(b, source.dsn)
			for _, reader := range benchmarkReaders {
				b.Run(reader.name, func(b *testing.B) {
					require.NoError(b, DropSlot(b.Context(), pgtest.Connect(b, source.dsn), benchmarkSlot))
					pgtest.Exec(b, source.dsn, "SELECT pg_copy_logical_replication_slot($1, $2)", testSlot, benchmarkSlot)
					options := source.getOptions(b, source.start)
					options.Slot = benchmarkSlot
					stream := NewStream(options)
					reader.adjust(stream)
					reportServerTime := measureServerTime(b, source)
					b.ResetTimer()
					earlyCount := 0
					require.ErrorIs(b, readTransactions(b.Context(), stream, func(batch []*change.Transaction) {
						if b.Elapsed() < earlyPeriod {
							earlyCount += len(batch)
						}
					}), errBacklogRead)
					b.ReportMetric(float64(earlyCount)/earlyPeriod.Seconds(), "early_transactions/s")
					b.StopTimer()
					b.ReportMetric(float64(getTransactionCount())/b.Elapsed().Seconds(), "transactions/s")
					reportServerTime()
				})
			}
		})
	}
}

// BenchmarkLiveCost reports the processor time of the whole server. The difference from no_reader is the cost of capture.
func BenchmarkLiveCost(b *testing.B) {
	for _, load := range []benchmarkLoad{{name: "short"}, {name: "long", hasLongTransactions: true}} {
		b.Run(load.name+"/no_reader", func(b *testing.B) {
			source := startBenchmarkSource(b)
			defer measureServerTime(b, source)()
			load.write(b, source.dsn)
		})
		for _, reader := range benchmarkReaders {
			b.Run(load.name+"/"+reader.name, func(b *testing.B) {
				source := startBenchmarkSource(b)
				stream := NewStream(source.getOptions(b, source.start))
				reader.adjust(stream)
				defer measureServerTime(b, source)()
				var maxDelay atomic.Int64
				result := make(chan error, 1)
				go func() {
					result <- readTransactions(b.Context(), stream, func(batch []*change.Transaction) {
						maxDelay.Store(max(maxDelay.Load(), time.Since(batch[0].CommitTime).Milliseconds()))
					})
				}()
				load.write(b, source.dsn)
				require.ErrorIs(b, <-result, errBacklogRead)
				b.ReportMetric(float64(maxDelay.Load()), "max_delay_ms")
			})
		}
	}
}

// measureServerTime returns a function that reports the server's processor time since this call, for each transaction.
func measureServerTime(b *testing.B, source testSource) (report func()) {
	backend, err := procfs.NewProc(int(pgtest.Connect(b, source.dsn).PgConn().PID()))
	require.NoError(b, err)
	backendStat, err := backend.Stat()
	require.NoError(b, err)
	readSeconds := func() (seconds float64) {
		const ticksPerSecond = 100
		time.Sleep(200 * time.Millisecond) // Backends that are ending count either way, but not while they do.
		processes, err := procfs.AllProcs()
		require.NoError(b, err)
		for _, process := range processes {
			if stat, err := process.Stat(); err == nil && (stat.PID == backendStat.PPID || stat.PPID == backendStat.PPID) {
				seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
			}
		}
		return seconds
	}
	startSeconds := readSeconds()
	return func() { b.ReportMetric((readSeconds()-startSeconds)*1e6/float64(getTransactionCount()), "server_µs") }
}
