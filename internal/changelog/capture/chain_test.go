package capture

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// handoverCounts counts the readers that the decoder moved to, by kind.
type handoverCounts [copyBatches + 1]atomic.Int64

// adjust makes a stream change its readers after a few kilobytes and milliseconds, and spill their queues.
func (c *handoverCounts) adjust(stream *Stream) {
	const delay = 20 * time.Millisecond
	stream.tuning = tuning{
		pollInterval: delay / 2, minLag: delay, minStretchSize: 64 << 10, returnDelay: delay, retryDelay: 5 * delay,
		slotAdvanceInterval: delay, restartPointDistance: 32 << 10,
		batchInterval: delay, batchTimeout: testTimeout, batchRetryDelay: 5 * delay,
		maxStretchCallSize: 1 << 20, queueMemorySize: 32 << 10, maxReadInterval: maxReadInterval,
		onHandover: func(kind readerKind) { c[kind].Add(1) },
	}
}

// readUntilHandover returns the changes up to a barrier that follows the next handover to a reader of kind.
func (c *handoverCounts) readUntilHandover(t *testing.T, reader *testReader, kind readerKind) (descriptions []string) {
	for initialCount := c[kind].Load(); c[kind].Load() == initialCount; time.Sleep(10 * time.Millisecond) {
		descriptions = append(descriptions, reader.describeToBarrier(t)...)
	}
	return descriptions
}

// preferBatches keeps a stream from falling behind and from ending its batches for a lack of transactions.
func preferBatches(stream *Stream) { stream.tuning.minStretchSize = 1 << 40 }

func waitForSlots(t *testing.T, dsn, condition string) {
	t.Helper()
	connection := pgtest.Connect(t, dsn)
	require.Eventually(t, func() (isMet bool) {
		return connection.QueryRow(context.Background(),
			"SELECT coalesce("+condition+", false) FROM pg_replication_slots").Scan(&isMet) == nil && isMet
	}, testTimeout, 5*time.Millisecond, condition)
}

// writeBacklog commits transactionCount one-row transactions, with a restart point after each hundred.
func writeBacklog(t *testing.T, dsn string, transactionCount int) {
	connection := pgtest.Connect(t, dsn)
	for first := 0; first < transactionCount; first += 100 {
		_, err := connection.Exec(t.Context(), fmt.Sprintf(`DO $$ BEGIN FOR id IN %d..%[1]d + 99 LOOP
			INSERT INTO public.item VALUES (id, repeat('x', 1000)); COMMIT; END LOOP; END $$`, first))
		require.NoError(t, err)
		require.NoError(t, LogRestartPoint(t.Context(), connection, "backlog"))
	}
}

func TestBatchesAdvanceThePermanentSlotOnlyAsFarAsConfirmed(t *testing.T) {
	t.Parallel()
	source := startSource(t, pgtest.WithVersion(18))
	var counts handoverCounts
	reader := source.startReader(t, source.start, counts.adjust, preferBatches)
	counts.readUntilHandover(t, reader, copyBatches)
	_, barrier := reader.readToBarrier(t)
	pgtest.Exec(t, source.DSN(), "INSERT INTO item VALUES (1)")
	require.Equal(t, []string{"I item t1 n"}, reader.describeToBarrier(t))
	reader.Confirm(barrier.GetCursor())
	waitForSlots(t, source.DSN(), fmt.Sprintf(
		"bool_or(slot_name = '%s' AND failover AND NOT active AND confirmed_flush_lsn = '%s')", testSlot, barrier.CommitLSN))

	source.Crash(t)
	require.NotErrorIs(t, <-reader.result, ErrContinuity)
	require.Contains(t, source.startReader(t, barrier.GetCursor()).describeToBarrier(t), "I item t1 n")
}

func TestBatchesEndForALongTransactionOrAnUrgentReader(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	var counts handoverCounts
	var isUrgent atomic.Bool
	reader := source.startReader(t, source.start, counts.adjust, preferBatches, func(stream *Stream) {
		stream.options.IsUrgent = isUrgent.Load
	})
	counts.readUntilHandover(t, reader, copyBatches)
	isUrgent.Store(true)
	counts.readUntilHandover(t, reader, permanentWalSender)
	isUrgent.Store(false)
	counts.readUntilHandover(t, reader, copyBatches)

	writer := pgtest.Connect(t, source.DSN())
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO item VALUES (1)")
	require.NoError(t, err)
	require.Empty(t, counts.readUntilHandover(t, reader, permanentWalSender))
	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	require.Equal(t, []string{"I item t1 n"}, reader.describeToBarrier(t))
}

func TestExpediteStartsTheNextBatch(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	var counts handoverCounts
	reader := source.startReader(t, source.start, counts.adjust, preferBatches, func(stream *Stream) {
		stream.tuning.batchInterval = time.Hour
	})
	reader.afterMarker = func() {
		time.Sleep(2 * time.Second / maxExpediteRate)
		reader.Expedite()
	}
	counts.readUntilHandover(t, reader, copyBatches)
	pgtest.Exec(t, source.DSN(), "INSERT INTO item VALUES (1)")
	require.Equal(t, []string{"I item t1 n"}, reader.describeToBarrier(t))
	require.Zero(t, counts[permanentWalSender].Load())
}

func TestPermanentSlotIsNotIdleWhileNothingIsConfirmed(t *testing.T) {
	t.Parallel()
	source := startSource(t, pgtest.WithVersion(18), pgtest.WithSetting("idle_replication_slot_timeout", "1h"))
	var counts handoverCounts
	counts.readUntilHandover(t, source.startReader(t, source.start, counts.adjust, preferBatches), copyBatches)
	waitForSlots(t, source.dsn, "bool_or(NOT temporary AND NOT active)")
	laterTime := pgtest.QueryValue[string](t, source.dsn, "SELECT (now() + interval '100 ms')::text")
	waitForSlots(t, source.dsn, fmt.Sprintf("bool_or(NOT temporary AND inactive_since > '%s')", laterTime))
	require.Zero(t, counts[permanentWalSender].Load())
}

func TestBatchHoldsNoSnapshotWhileTheHandlerBlocks(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	var counts handoverCounts
	reader := source.startReader(t, source.start, counts.adjust, preferBatches, func(stream *Stream) {
		stream.tuning.batchTimeout = time.Second
	})
	counts.readUntilHandover(t, reader, copyBatches)
	// These fill the test's channel, the stream's queues and the socket. They are never open for long.
	const transactionCount = 15_000
	pgtest.Exec(t, source.dsn, fmt.Sprintf(`DO $$ BEGIN FOR id IN 1..%d LOOP
		INSERT INTO item VALUES (id, repeat('x', CASE WHEN id > 10000 THEN 20000 ELSE 1 END)); COMMIT; END LOOP; END $$`, transactionCount))
	waitForSlots(t, source.dsn, "NOT bool_or(temporary AND confirmed_flush_lsn IS NOT NULL)")

	fragments, _ := reader.readToBarrier(t)
	require.Len(t, fragments, transactionCount)
	for index, fragment := range fragments {
		require.Equal(t, fmt.Sprint(index+1), string(fragment.Changes[0].New.AppendValues(nil)[0].Data))
	}
}

func TestBatchesReportALostPermanentSlot(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	var counts handoverCounts
	reader := source.startReader(t, source.start, counts.adjust, preferBatches)
	counts.readUntilHandover(t, reader, copyBatches)
	require.NoError(t, DropSlot(t.Context(), pgtest.Connect(t, source.DSN()), testSlot))
	require.ErrorIs(t, <-reader.result, ErrContinuity)
}

// The role is no superuser, the database sets timeouts and holds bytes that are not UTF-8, and a row exceeds the space for
// the output of a batch.
func TestBatchesWithARestrictedRoleAndDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithVersion(17))
	for _, statement := range []string{
		"CREATE DATABASE legacy ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0",
		`CREATE ROLE decoder LOGIN REPLICATION PASSWORD 'secret'; GRANT SET ON PARAMETER log_min_messages TO decoder;
			ALTER ROLE decoder SET statement_timeout = 1; ALTER ROLE decoder SET idle_session_timeout = 1000;
			ALTER ROLE decoder SET transaction_timeout = 1000; ALTER ROLE decoder SET temp_file_limit = 0`,
	} {
		pgtest.Exec(t, server.DSN(), statement)
	}
	source := prepareSource(t, server, server.GetDSN("legacy"))
	var counts handoverCounts
	reader := source.startReader(t, source.start, counts.adjust, preferBatches, func(stream *Stream) {
		stream.options.Database.DSN += "&user=decoder&password=secret"
	})
	counts.readUntilHandover(t, reader, copyBatches)
	require.True(t, pgtest.QueryValue[bool](t, source.dsn, `SELECT bool_and(usename = 'decoder') FROM pg_stat_activity
		WHERE application_name = 'lagproof capture'`))
	pgtest.Exec(t, source.dsn, `INSERT INTO item VALUES (1, E'\xff')`)
	require.Equal(t, []string{"I item t1 t\xff"}, reader.describeToBarrier(t))
	require.Equal(t, int64(1), counts[copyBatches].Load())

	pgtest.Exec(t, source.dsn, "INSERT INTO item VALUES (2, repeat('x', 70000000))")
	fragments, _ := reader.readToBarrier(t)
	require.Len(t, fragments, 1)
	require.True(t, strings.Repeat("x", 70_000_000) == string(fragments[0].Changes[0].New.AppendValues(nil)[1].Data))
}

func TestBacklogIsReadWithAnyNumberOfFreeSlots(t *testing.T) {
	t.Parallel()
	for _, slotCount := range []int{1, 1 + reservedSlotCount, 2 + reservedSlotCount} {
		t.Run(fmt.Sprint(slotCount), func(t *testing.T) {
			t.Parallel()
			source := startSource(t, pgtest.WithSetting("max_replication_slots", fmt.Sprint(slotCount)))
			writeBacklog(t, source.DSN(), 3000)
			var counts handoverCounts
			reader := source.startReader(t, source.start, counts.adjust, func(stream *Stream) {
				stream.tuning.queueMemorySize = defaultTuning.queueMemorySize
			})
			fragments, _ := reader.readToBarrier(t)
			require.Len(t, fragments, 3000)
			if slotCount > 1+reservedSlotCount {
				require.Empty(t, counts.readUntilHandover(t, reader, copyBatches))
				return
			}
			time.Sleep(10 * reader.tuning.minLag)
			require.Empty(t, reader.describeToBarrier(t))
			require.Zero(t, counts[copyWalSender].Load()+counts[copyBatches].Load())
		})
	}
}

func TestStretchEndsAtACommitThatTheNextReaderRepeats(t *testing.T) {
	t.Parallel()
	const endLSN = 1 << 8 // testLSN
	for _, isReplica := range []bool{false, true} {
		r := &reader{endsAtStreamCommit: isReplica, queue: newMessageQueue(t.TempDir(), chunkSize)}
		for message, isLast := range map[string]bool{testBegin: false, "C" + testCommit: true, "c" + testXID + testCommit: isReplica} {
			r.endLSN.Store(endLSN + 1)
			require.NoError(t, r.addMessage(t.Context(), []byte(message)))
			r.endLSN.Store(endLSN)
			require.Equal(t, isLast, errors.Is(r.addMessage(t.Context(), []byte(message)), errStretchEnded), "%q", message)
		}
	}
}

func TestReaderThatFallsBehindKeepsItsStreamedTransaction(t *testing.T) {
	t.Parallel()
	source := startSource(t, pgtest.WithSetting("logical_decoding_work_mem", "64kB"))
	pgtest.Exec(t, source.dsn, "INSERT INTO item VALUES (0); CHECKPOINT")
	writer := pgtest.Connect(t, source.dsn)
	var counts handoverCounts
	reader := source.startReader(t, source.start, counts.adjust, func(stream *Stream) {
		stream.tuning.minBatchRate, stream.tuning.minStretchSize = math.Inf(1), 512<<10
	})
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO item SELECT -n, repeat('x', 1000) FROM generate_series(1, 400) n")
	require.NoError(t, err)
	require.Len(t, reader.describeToBarrier(t), 1)

	pid := pgtest.QueryValue[int](t, source.dsn, "SELECT active_pid FROM pg_replication_slots WHERE NOT temporary")
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	pgtest.Exec(t, source.dsn, `DO $$ BEGIN FOR id IN 1..2000 LOOP INSERT INTO item VALUES (id, repeat('x', 1000)); COMMIT; END LOOP; END $$`)
	time.Sleep(20 * reader.tuning.minLag)
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	require.Len(t, reader.describeToBarrier(t), 2000)
	require.Zero(t, counts[copyWalSender].Load())
	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	require.Len(t, reader.describeToBarrier(t), 400)
}

func TestStretchSizeFollowsTheBacklogAndTheCostOfAReader(t *testing.T) {
	t.Parallel()
	const mebibyte = 1 << 20
	for _, testCase := range []struct{ backlog, reread, divided, expected uint64 }{
		{10_000, 1, 0, 32}, {10_000, 1, 600, 50}, {10_000, 1, 3000, 64}, {300, 1, 3000, 50},
		{10_000, 100, 0, 200}, {600, 100, 0, 100}, {60, 100, 0, 50}, {100_000, 6000, 0, maxRereadDistance / mebibyte},
	} {
		require.Equal(t, testCase.expected*mebibyte,
			defaultTuning.chooseStretchSize(testCase.backlog*mebibyte, testCase.reread*mebibyte, testCase.divided*mebibyte),
			"%+v", testCase)
	}
}

// A copy that started inside a long transaction must not get a successor inside it, which would decode it once more.
func TestNoCopyStartsInsideTheTransactionOfItsPredecessor(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	writeBacklog(t, source.DSN(), 100)
	pgtest.Exec(t, source.DSN(), "INSERT INTO item SELECT n, repeat('x', 1000) FROM generate_series(1000, 9000) n")
	commitLSN := pgtest.QueryValue[uint64](t, source.DSN(), "SELECT pg_current_wal_flush_lsn() - '0/0'")
	var counts handoverCounts
	stream := NewStream(source.getOptions(t, source.start))
	counts.adjust(stream)
	p := &planner{chain: &chain{Stream: stream, server: inspector{database: stream.options.Database}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer p.close()
	defer cancel()
	first, err := p.openPermanentReader(ctx, source.start.CommitLSN)
	require.NoError(t, err)
	first.queue.maySpill.Store(false)
	p.readers = []*reader{first}
	for hasAppended := true; hasAppended; {
		tail := p.readers[len(p.readers)-1]
		current, err := p.server.readSample(ctx, tail.slot)
		require.NoError(t, err)
		hasAppended = p.appendStretch(ctx, tail, current)
	}
	require.True(t, p.nextCopyTime.IsZero(), "a copy failed")
	require.NotZero(t, p.pinnedLSN)
	for _, reader := range p.readers {
		require.Less(t, reader.startLSN, change.LSN(commitLSN-6<<20))
	}
}

func TestStretchIsOneCallThatAWalSenderContinues(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	writeBacklog(t, source.DSN(), 1000)
	stream := NewStream(source.getOptions(t, source.start))
	c := &chain{Stream: stream, server: inspector{database: stream.options.Database}}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer c.close()
	defer cancel()
	first, err := c.openPermanentReader(ctx, source.start.CommitLSN)
	require.NoError(t, err)
	session, err := c.openReplicationSession(ctx)
	require.NoError(t, err)
	copied, err := c.copySlot(ctx, session, first.slot)
	require.NoError(t, err)
	stretch, err := c.startStretchReader(ctx, copied, copied.lsn+1)
	require.NoError(t, err)
	c.readers = []*reader{first, stretch}

	rowCount := 0
	messages := newDecoder(Options{}, func(batch []*change.Transaction) error {
		for _, fragment := range batch {
			require.Equal(t, fmt.Sprintf("I item t%d txxxxxxxxxx", rowCount), describeChange(fragment.Changes[0]))
			rowCount++
		}
		return nil
	})
	messages.handleStart()
	readThrough := func(expectedCount int) {
		for rowCount < expectedCount {
			chunk, err := stretch.queue.receiveChunk(ctx)
			require.NotNil(t, chunk, err)
			for message := range splitChunk(chunk) {
				require.NoError(t, messages.decodeMessage(message))
			}
			require.NoError(t, messages.output.flushBatch())
		}
	}
	readThrough(100)
	require.Contains(t, pgtest.QueryValue[string](t, source.DSN(), "SELECT query FROM pg_stat_activity WHERE pid = $1",
		session.PgConn().PID()), "peek_binary_changes")
	stretch.queue.maySpill.Store(false)
	readThrough(1000)
}

func TestReaderInsideALargeTransactionDoesNotTakeOver(t *testing.T) {
	t.Parallel()
	source := startSource(t, pgtest.WithSetting("logical_decoding_work_mem", "64kB"))
	pgtest.Exec(t, source.DSN(), "INSERT INTO item SELECT n, repeat('x', 1000) FROM generate_series(1, 2000) n")
	pgtest.Exec(t, source.DSN(), "INSERT INTO item VALUES (0)")
	stream := NewStream(source.getOptions(t, source.start))
	stream.tuning.minStretchSize, stream.tuning.queueMemorySize = 64<<10, 32<<10
	c := &chain{Stream: stream, server: inspector{database: stream.options.Database}}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer c.close()
	defer cancel()
	head, err := c.openPermanentReader(ctx, source.start.CommitLSN)
	require.NoError(t, err)
	head.queue.maySpill.Store(false)
	c.readers = []*reader{head}
	session, err := c.openReplicationSession(ctx)
	require.NoError(t, err)
	copied, err := c.copySlot(ctx, session, head.slot)
	require.NoError(t, err)
	require.NoError(t, copied.advanceTo(ctx, copied.lsn+100<<10))
	inner, err := c.startStretchReader(ctx, copied, copied.lsn+1)
	require.NoError(t, err)
	c.appendReader(inner)

	messages := newDecoder(Options{SpoolDirectory: t.TempDir()}, func(batch []*change.Transaction) error {
		if len(batch[len(batch)-1].Changes) == 1 {
			return errBacklogRead
		}
		return nil
	})
	messages.spools.selectAborted = func([]uint32) ([]uint32, error) { return nil, nil }
	messages.handleStart()
	require.ErrorIs(t, c.decodeStretch(ctx, head, messages), errBacklogRead)
	require.Len(t, c.readers, 1)
}

func TestConfirmedCopyNeedsOneAdvanceUnlessItCouldCountAsAStandby(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	writeBacklog(t, source.DSN(), 1000)
	stream := NewStream(source.getOptions(t, source.start))
	c := &chain{Stream: stream, server: inspector{database: stream.options.Database}}
	defer c.close()
	require.NoError(t, c.server.identifyServer(t.Context(), pgtest.Connect(t, source.DSN())))
	endLSN := source.start.CommitLSN + 800<<10
	var restartLSNs []change.LSN
	for _, shouldConfirm := range []bool{false, true} {
		copied, err := c.openCopy(t.Context(), testSlot)
		require.NoError(t, err)
		if shouldConfirm {
			require.NoError(t, c.confirmCopy(t.Context(), copied, endLSN))
			require.Equal(t, endLSN, copied.lsn)
		}
		require.NoError(t, copied.advanceTo(t.Context(), endLSN))
		require.Less(t, copied.getRereadDistance(), uint64(200<<10))
		restartLSNs = append(restartLSNs, copied.restartLSN)
		postgres.Close(copied.session)
	}
	require.Equal(t, restartLSNs[0], restartLSNs[1])

	mayConfirmCopy := func() bool {
		current, err := c.server.readSample(t.Context(), testSlot)
		return err == nil && current.mayConfirmCopy()
	}
	require.True(t, mayConfirmCopy())
	pgtest.Exec(t, source.DSN(), "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (standby, *)'")
	pgtest.Exec(t, source.DSN(), "SELECT pg_reload_conf()")
	require.Eventually(t, func() bool { return !mayConfirmCopy() }, testTimeout, 10*time.Millisecond)
}

// The server streams a transaction on unpublished tables as empty blocks and a commit, at which the decoder cannot change readers.
func TestReplicaStreamPassesAnEmptyStreamedTransactionAtTheEndOfAStretch(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	pgtest.Exec(t, source.DSN(), "CREATE SCHEMA private; CREATE TABLE private.scratch AS SELECT generate_series(1, 700000)")
	pgtest.Exec(t, source.DSN(), "INSERT INTO item VALUES (1)")
	reader := source.startReader(t, source.start, func(stream *Stream) {
		stream.options.IsReplica, stream.tuning.minStretchSize = true, 8<<20
	})
	require.Equal(t, []string{"I item t1 n"}, reader.describeToBarrier(t))
}
