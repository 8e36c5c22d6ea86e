package capture

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestRestartLocationFollowsTheConfirmedOne(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		version, ddlCount int
		distance          uint64
		isReplica         bool
	}{
		"15": {15, 0, 1, true}, "18": {18, 0, 1, true}, "DDL": {15, restartPointDDLCount, math.MaxInt64, true},
		"primary that keeps up": {15, 0, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startSource(t, pgtest.WithVersion(testCase.version), pgtest.WithSetting("bgwriter_delay", "10s"))
			// The background writer logs the server's own records.
			writerPID := pgtest.QueryValue[int](t, source.DSN(),
				"SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'")
			require.NoError(t, syscall.Kill(writerPID, syscall.SIGSTOP))
			defer func() { _ = syscall.Kill(writerPID, syscall.SIGCONT) }()
			reader := source.startReader(t, source.start, func(stream *Stream) {
				stream.options.IsReplica = testCase.isReplica
				stream.tuning.pollInterval, stream.tuning.restartPointDistance = 20*time.Millisecond, testCase.distance
			})
			_, barrier := reader.readToBarrier(t)
			isPastFirstBarrier := fmt.Sprintf(
				"SELECT restart_lsn > '%s' FROM pg_replication_slots WHERE slot_name = '%s'", barrier.CommitLSN,
				testSlot,
			)
			for !pgtest.QueryValue[bool](t, source.DSN(), isPastFirstBarrier) {
				pgtest.Exec(t, source.DSN(),
					"SELECT lagproof.emit_marker(gen_random_uuid()::text, 'ddl', '') FROM generate_series(1, $1::int)", testCase.ddlCount)
				_, barrier = reader.readToBarrier(t)
				reader.Confirm(barrier.GetCursor())
				time.Sleep(testTimeout / 200)
			}
			reader.cancel()
			waitForSlots(t, source.DSN(), "NOT bool_or(temporary)")
			pgtest.Exec(t, source.DSN(), "INSERT INTO item VALUES (0)")
			require.Equal(t, []string{"I item t0 n"}, source.startReader(t, barrier.GetCursor()).describeToBarrier(t))
		})
	}
}

// BenchmarkReconnection copies a replica's slot at intervals under load, and then measures how long a reader of each
// copy waits for its first transaction.
func BenchmarkReconnection(b *testing.B) {
	const copyCount, copyInterval, warmUpDuration = 5, 3 * time.Second, 32 * time.Second
	for _, distance := range []uint64{math.MaxInt64, defaultTuning.restartPointDistance} {
		b.Run(fmt.Sprintf("restart_points=%t", distance != math.MaxInt64), func(b *testing.B) {
			source := startSource(b, pgtest.WithSetting("shared_buffers", "512MB"))
			options := Options{
				Database: postgres.Database{DSN: source.DSN()}, Slot: testSlot, SpoolDirectory: b.TempDir(),
				After: source.start, IsReplica: true,
			}
			stream := NewStream(options)
			stream.tuning.restartPointDistance, stream.tuning.minStretchSize = distance, math.MaxInt64
			var confirmed atomic.Pointer[change.Cursor]
			confirmations := rate.Sometimes{Interval: 2 * time.Second}
			stopReader := hosttest.Start(b, func(ctx context.Context) error {
				return stream.Run(ctx, func(batch []*change.Transaction) error {
					if last := batch[len(batch)-1]; !last.HasMore {
						confirmations.Do(func() {
							confirmed.Store(new(last.GetCursor()))
							stream.Confirm(last.GetCursor())
						})
					}
					return nil
				})
			})
			stopWriters := hosttest.Start(b, func(ctx context.Context) error {
				return writePeakLoad(ctx, b, source.DSN())
			})
			time.Sleep(warmUpDuration)
			var cursors []change.Cursor
			for index := range copyCount {
				time.Sleep(copyInterval)
				pgtest.Exec(b, source.DSN(), "SELECT pg_copy_logical_replication_slot($1, $2)", testSlot,
					fmt.Sprint("copy", index))
				cursors = append(cursors, *confirmed.Load())
			}
			stopWriters()
			stopReader()

			var seconds []float64
			for index, cursor := range cursors {
				ctx, cancel := context.WithCancel(b.Context())
				options.Slot, options.After, options.OnContinuity = fmt.Sprint("copy", index), cursor, cancel
				megabytes := pgtest.QueryValue[int](b, source.DSN(),
					"SELECT (($1::text::pg_lsn - restart_lsn) / 1e6)::int FROM pg_replication_slots WHERE "+
						"slot_name = $2",
					cursor.CommitLSN.String(), options.Slot)
				startTime := time.Now()
				require.ErrorIs(
					b, NewStream(options).Run(ctx, func([]*change.Transaction) error { return nil }), context.Canceled,
				)
				seconds = append(seconds, time.Since(startTime).Seconds())
				b.Logf("%d MB decoded again in %.2f s", megabytes, seconds[index])
			}
			b.ReportMetric(slices.Max(seconds), "max_seconds")
		})
	}
}

// writePeakLoad inserts 120,000 rows a second in overlapping transactions, as appliers do.
func writePeakLoad(ctx context.Context, b *testing.B, dsn string) error {
	const batchSize = 6000
	limiter := rate.NewLimiter(120_000/batchSize, 1)
	var lastID atomic.Int64
	var writers errgroup.Group
	for range 4 {
		connection := pgtest.Connect(b, dsn)
		writers.Go(func() (err error) {
			for err == nil && limiter.Wait(ctx) == nil {
				_, err = connection.Exec(ctx, fmt.Sprintf("INSERT INTO item SELECT %d - n, repeat('x', "+
					"150) FROM generate_series(1, %d) n; SELECT pg_sleep(0.1)",
					lastID.Add(batchSize), batchSize))
			}
			return err
		})
	}
	return writers.Wait()
}
