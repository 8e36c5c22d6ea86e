package capture

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

var differentialSeed = flag.Uint64("differential-seed", 1, "seed of TestChainDeliversTheSameChangesAsOneWalSender")

// randomWriter runs one statement at a time, so that its seed decides the order of the WAL. Each of its long
// transactions has a table of its own, and therefore blocks nothing.
type randomWriter struct {
	t      *testing.T
	random *rand.Rand
	short  *pgx.Conn
	long   [2]*pgx.Conn
	// endSQL ends the open or prepared transaction of each long connection, and is empty if it has none.
	endSQL [2]string
	lastID int
	// isUrgent makes the stream return to the permanent slot.
	isUrgent atomic.Bool
}

func (w *randomWriter) connect(dsn string) {
	w.short, w.long = pgtest.Connect(w.t, dsn), [2]*pgx.Conn{pgtest.Connect(w.t, dsn), pgtest.Connect(w.t, dsn)}
}

func (w *randomWriter) execute(connection *pgx.Conn, format string, arguments ...any) {
	sql := fmt.Sprintf(format, arguments...)
	_, err := connection.Exec(w.t.Context(), sql)
	require.NoError(w.t, err, sql)
}

// formatInsert returns an INSERT of up to maxRowCount rows, of which every tenth is stored out of line.
func (w *randomWriter) formatInsert(table string, maxRowCount int) string {
	firstID := w.lastID + 1
	w.lastID += 1 + w.random.IntN(maxRowCount)
	return fmt.Sprintf(`INSERT INTO %s (id, name) SELECT n, repeat(md5(n::text), CASE n %% 10 WHEN 0 THEN 200 ELSE 4 END)
		FROM generate_series(%d, %d) n`, table, firstID, w.lastID)
}

func (w *randomWriter) writeStep(hasLongTransactions bool) {
	switch id := w.random.IntN(w.lastID + 1); w.random.IntN(12) {
	case 0:
		w.lastID++
		w.execute(w.short, "ALTER TABLE item DROP IF EXISTS extra; %s; ALTER TABLE item ADD extra %s DEFAULT '%d'; %s",
			w.formatInsert("item", 2), []string{"int", "text"}[id%2], id, w.formatInsert("item", 2))
	case 1:
		w.execute(w.short, "UPDATE item SET id = -id WHERE id BETWEEN %d AND %[1]d + 30", id)
	case 2:
		w.execute(w.short, "DELETE FROM item WHERE id BETWEEN %d AND %[1]d + 30", id)
	case 3:
		w.execute(w.short, "BEGIN; SAVEPOINT a; %s; ROLLBACK TO a; COMMIT", w.formatInsert("item", 400))
	case 4:
		w.execute(w.short, "%s", []string{"VACUUM pg_attribute, pg_class", "VACUUM FULL item", "TRUNCATE item"}[id%3])
	case 5:
		w.execute(w.short, "CHECKPOINT") // It logs a restart point without waiting for the long transactions.
	case 6, 7, 8:
		if hasLongTransactions {
			w.continueLongTransaction(id % len(w.long))
		}
	default:
		w.execute(w.short, "%s", w.formatInsert("item", []int{1, 300}[id%2]))
	}
}

func (w *randomWriter) continueLongTransaction(index int) {
	connection, table := w.long[index], fmt.Sprint("long", index)
	switch choice := w.random.IntN(7); {
	case w.endSQL[index] == "":
		w.execute(connection, "BEGIN; %s", w.formatInsert(table, 5))
		w.endSQL[index] = []string{"COMMIT", "ROLLBACK"}[choice/6]
	case choice < 2 || connection.PgConn().TxStatus() == 'I':
		w.endLongTransaction(index)
	case choice == 2:
		w.execute(connection, "PREPARE TRANSACTION '%s'", table)
		w.endSQL[index] += fmt.Sprintf(" PREPARED '%s'", table)
	case choice == 3:
		w.execute(connection, "SAVEPOINT a; %s; ROLLBACK TO a", w.formatInsert(table, 300))
	case choice == 4:
		w.execute(connection, "ALTER TABLE %s DROP IF EXISTS extra, ADD extra int DEFAULT %d", table, w.lastID)
	default:
		w.execute(connection, "SAVEPOINT b; %s", w.formatInsert(table, 300))
	}
}

func (w *randomWriter) endLongTransaction(index int) {
	if w.endSQL[index] != "" {
		w.execute(w.long[index], "%s", w.endSQL[index])
		w.endSQL[index] = ""
	}
}

// recordedLog holds a line for each change, as a consumer that stores whole transactions would.
type recordedLog struct {
	lines, pendingLines []string
	cursor              change.Cursor
}

// readToMarker runs streams until one delivers token, and confirms each transaction as soon as it has it.
func (l *recordedLog) readToMarker(ctx context.Context, newStream func(change.Cursor) *Stream, token string) error {
	for ctx.Err() == nil {
		stream := newStream(l.cursor)
		l.pendingLines = nil
		err := stream.Run(ctx, func(batch []*change.Transaction) error {
			for _, fragment := range batch {
				l.recordFragment(fragment)
				if marker := fragment.GetLastMarker(); marker != nil && marker.Token == token {
					return errBacklogRead
				}
			}
			stream.Confirm(l.cursor)
			return nil
		})
		if errors.Is(err, errBacklogRead) {
			return nil
		} else if errors.Is(err, ErrContinuity) || errors.Is(err, ErrUndecodable) || errors.Is(err, errMessageOrder) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return ctx.Err()
}

func (l *recordedLog) recordFragment(fragment *change.Transaction) {
	for _, row := range fragment.Changes {
		l.pendingLines = append(l.pendingLines, fmt.Sprintf("%v %s %v %08x %08x", fragment.GetCursor(), describeChange(row),
			row.Relation, crc32.ChecksumIEEE(row.Old), crc32.ChecksumIEEE(row.New)))
	}
	if !fragment.HasMore {
		l.lines = append(append(l.lines, l.pendingLines...), fragment.EndLSN.String())
		l.pendingLines, l.cursor = nil, fragment.GetCursor()
	}
}

// Each round reads a backlog and then live writes. It ends the session of a temporary slot meanwhile, and the server after.
func TestChainDeliversTheSameChangesAsOneWalSender(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 16, 17, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			source := startSource(t, pgtest.WithVersion(version), pgtest.WithSetting("logical_decoding_work_mem", "64kB"))
			pgtest.Exec(t, source.dsn, `ALTER TABLE item ALTER name SET STORAGE EXTERNAL;
				CREATE TABLE long0 (LIKE item INCLUDING ALL); CREATE TABLE long1 (LIKE item INCLUDING ALL)`)
			pgtest.Exec(t, source.dsn, "SELECT pg_copy_logical_replication_slot($1, 'reference')", testSlot)
			ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
			defer cancel()
			writer := &randomWriter{t: t, random: rand.New(rand.NewPCG(*differentialSeed, uint64(version)))}
			actual := recordedLog{cursor: source.start}
			var marker change.Marker
			for round, restartServer := range []func(testing.TB){source.Crash, source.Restart} {
				marker = control.NewMarker(change.MarkerBarrier, nil)
				writer.connect(source.dsn)
				for range 300 {
					writer.writeStep(true)
				}
				var counts handoverCounts
				result := make(chan error, 1)
				go func() {
					result <- actual.readToMarker(ctx, func(after change.Cursor) *Stream {
						stream := NewStream(source.getOptions(t, after))
						counts.adjust(stream)
						stream.tuning.queueMemorySize <<= 4 * round
						stream.options.IsUrgent = writer.isUrgent.Load
						return stream
					}, marker.Token)
				}()
				writer.writeUntilEveryHandover(&counts, result)
				require.NoError(t, control.EmitMarker(ctx, writer.short, marker))
				require.NoError(t, <-result)
				restartServer(t)
			}

			expected := recordedLog{cursor: source.start}
			require.NoError(t, expected.readToMarker(ctx, func(after change.Cursor) *Stream {
				options := source.getOptions(t, after)
				options.Slot = "reference"
				stream := NewStream(options)
				stream.tuning.minLag, stream.tuning.minStretchSize = time.Hour, 1<<40
				return stream
			}, marker.Token))
			for index := range min(len(expected.lines), len(actual.lines)) {
				require.Equal(t, expected.lines[index], actual.lines[index], "line %d", index)
			}
			require.Equal(t, len(expected.lines), len(actual.lines))
		})
	}
}

// writeUntilEveryHandover alternates between bursts with long transactions and quiet periods, which suit SQL batches.
func (w *randomWriter) writeUntilEveryHandover(counts *handoverCounts, result <-chan error) {
	for cycle := 0; cycle < 4 || min(counts[0].Load(), counts[1].Load(), counts[2].Load()) == 0; cycle++ {
		w.isUrgent.Store(cycle%2 == 1)
		for range 60 {
			w.writeStep(true)
		}
		w.endLongTransaction(0)
		w.endLongTransaction(1)
		for range 15 {
			time.Sleep(15 * time.Millisecond)
			w.writeStep(false)
		}
		if cycle%4 == 2 {
			w.execute(w.short, "SELECT pg_terminate_backend(min(active_pid)) FROM pg_replication_slots WHERE temporary")
		}
		select {
		case err := <-result:
			require.NoError(w.t, err)
		default:
		}
	}
	w.t.Logf("handovers to the permanent slot, walsenders and batches: %d, %d, %d",
		counts[permanentWalSender].Load(), counts[copyWalSender].Load(), counts[copyBatches].Load())
}
