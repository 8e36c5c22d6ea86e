package capture

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	benchmarkSlot = "lagproof_benchmark"
	// sqlBatchMessageCount keeps a batch of narrow rows to about 100 ms of decoding.
	sqlBatchMessageCount = 50_000
)

var errBacklogRead = errors.New("the whole backlog has been read")

// slotReadFunction reads benchmarkSlot until handler returns an error.
type slotReadFunction func(b *testing.B, dsn string, handler Handler) error

func newStreamingRead(interval time.Duration) slotReadFunction {
	return func(b *testing.B, dsn string, handler Handler) error {
		stream := NewStream(Options{
			Database: postgres.Database{DSN: dsn}, Slot: benchmarkSlot, SpoolDirectory: b.TempDir(),
		})
		stream.maxReadInterval = interval
		return stream.Run(b.Context(), handler)
	}
}

// newSQLRead decodes through the SQL interface, which journal/slot-reading.md compares with streaming.
// A messageCount of zero reads the whole backlog in one call.
func newSQLRead(messageCount int) slotReadFunction {
	return func(b *testing.B, dsn string, handler Handler) (err error) {
		connection, messages := pgtest.Connect(b, dsn), newDecoder(Options{}, handler, nil)
		messages.handleStart()
		for err == nil {
			rows, _ := connection.Query(b.Context(), `
				SELECT data FROM pg_logical_slot_get_binary_changes($1, NULL, $2, 'proto_version', '2', 'publication_names', 'lagproof')`,
				benchmarkSlot, messageCount)
			for rows.Next() {
				err = errors.Join(err, messages.decodeMessage(rows.RawValues()[0]))
			}
			err = errors.Join(err, rows.Err(), messages.output.flushBatch())
		}
		return err
	}
}

func BenchmarkSlotReading(b *testing.B) {
	for _, workload := range []struct{ rowsPerTransaction, rowSize, changeCount int }{
		{1, 200, 200_000}, {10, 200, 400_000}, {1, 19_000, 15_000},
	} {
		b.Run(fmt.Sprintf("rows=%d/bytes=%d", workload.rowsPerTransaction, workload.rowSize), func(b *testing.B) {
			source := startSource(b, pgtest.WithSetting("max_slot_wal_keep_size", "-1"))
			pgtest.Exec(b, source.DSN(), "ALTER TABLE item ALTER name SET STORAGE EXTERNAL")
			pgtest.Exec(b, source.DSN(), fmt.Sprintf(`DO $$ BEGIN FOR first_id IN 1..%d BY %d LOOP
				INSERT INTO item SELECT n, rpad('', %d, md5(n::text)) FROM generate_series(first_id, first_id + %[2]d - 1) n; COMMIT;
				END LOOP; END $$`, workload.changeCount, workload.rowsPerTransaction, workload.rowSize))
			runMethod := func(name string, read slotReadFunction) {
				b.Run(name, func(b *testing.B) { measureSlotRead(b, source.DSN(), read, workload.changeCount) })
			}
			runMethod("unpaced", newStreamingRead(0))
			runMethod("paced-1ms", newStreamingRead(minReadInterval))
			runMethod("paced", newStreamingRead(maxReadInterval))
			runMethod("sql-batched", newSQLRead(sqlBatchMessageCount))
			runMethod("sql-unbounded", newSQLRead(0))
		})
	}
}

func measureSlotRead(b *testing.B, dsn string, read slotReadFunction, changeCount int) {
	connection := pgtest.Connect(b, dsn)
	for b.Loop() {
		b.StopTimer()
		require.NoError(b, DropSlot(b.Context(), connection, benchmarkSlot))
		pgtest.Exec(b, dsn, "SELECT pg_copy_logical_replication_slot($1, $2)", testSlot, benchmarkSlot)
		b.StartTimer()
		remaining := changeCount
		require.ErrorIs(b, read(b, dsn, func(batch []*change.Transaction) error {
			for _, fragment := range batch {
				remaining -= len(fragment.Changes)
			}
			if remaining == 0 {
				return errBacklogRead
			}
			return nil
		}), errBacklogRead)
	}
	b.ReportMetric(float64(b.N*changeCount)/b.Elapsed().Seconds(), "changes/s")
}
