package capture

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	testSlot    = "lagproof_test"
	testTimeout = 60 * time.Second
)

// testSource is a server with a published table and a slot.
type testSource struct {
	*pgtest.Server
	dsn   string
	start change.Cursor
}

func startSource(t testing.TB, options ...pgtest.Option) testSource {
	server := pgtest.Start(t, options...)
	return prepareSource(t, server, server.DSN())
}

func prepareSource(t testing.TB, server *pgtest.Server, dsn string) testSource {
	pgtest.Exec(t, dsn, control.GetInstallSQL(control.StatePrimary)+`
		CREATE TABLE item (id bigint PRIMARY KEY, name text);
		CREATE PUBLICATION lagproof FOR TABLE lagproof.marker, lagproof.position, TABLES IN SCHEMA public`)
	start, err := CreateSlot(t.Context(), pgtest.Connect(t, dsn), testSlot)
	require.NoError(t, err)
	return testSource{Server: server, dsn: dsn, start: start}
}

func (s testSource) getOptions(t testing.TB, after change.Cursor) Options {
	return Options{
		Database: postgres.Database{DSN: strings.Replace(s.dsn, "sslmode=disable", "sslmode=prefer", 1)},
		Slot:     testSlot, SpoolDirectory: t.TempDir(), After: after,
	}
}

// testReader is a running Stream.
type testReader struct {
	*Stream
	dsn       string
	fragments chan *change.Transaction
	result    chan error
	cancel    context.CancelFunc
	// afterMarker is called once readToBarrier has emitted its marker.
	afterMarker func()
}

func (s testSource) startReader(t testing.TB, after change.Cursor, adjustments ...func(*Stream)) *testReader {
	require.NoError(t, DisconnectReader(t.Context(), pgtest.Connect(t, s.DSN()), testSlot))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	reader := &testReader{
		Stream: NewStream(s.getOptions(t, after)), afterMarker: func() {},
		dsn: s.dsn, fragments: make(chan *change.Transaction, 10_000), result: make(chan error, 1), cancel: cancel,
	}
	for _, adjust := range adjustments {
		adjust(reader.Stream)
	}
	go func() {
		reader.result <- reader.Run(ctx, func(batch []*change.Transaction) error {
			for _, fragment := range batch {
				reader.fragments <- fragment
			}
			return nil
		})
	}()
	return reader
}

// readToBarrier emits a marker and returns the fragments before it, and its transaction.
func (r *testReader) readToBarrier(t testing.TB) (fragments []*change.Transaction, barrier *change.Transaction) {
	marker := control.NewMarker(change.MarkerBarrier, nil)
	connection := pgtest.Connect(t, r.dsn)
	require.NoError(t, control.EmitMarker(t.Context(), connection, marker))
	postgres.Close(connection)
	r.afterMarker()
	for {
		select {
		case err := <-r.result:
			require.NoError(t, err)
		case fragment := <-r.fragments:
			if last := fragment.GetLastMarker(); last != nil && last.Token == marker.Token {
				return fragments, fragment
			}
			fragments = append(fragments, fragment)
		}
	}
}

func (r *testReader) describeToBarrier(t testing.TB) []string {
	fragments, _ := r.readToBarrier(t)
	var descriptions []string
	for _, fragment := range fragments {
		for _, row := range fragment.Changes {
			descriptions = append(descriptions, describeChange(row))
		}
	}
	return descriptions
}

func describeChange(row change.Change) string {
	if row.Marker != nil {
		return fmt.Sprintf("M %s %s %s", row.Marker.Token, row.Marker.Kind, row.Marker.Payload)
	}
	description := fmt.Sprintf("%c %s", row.Operation, row.Relation.Name.Table)
	for _, value := range row.New.AppendValues(row.Old.AppendValues(nil)) {
		description += fmt.Sprintf(" %c%.10s", value.Kind, value.Data)
	}
	return description
}

func TestStreamDeliversEveryOperation(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			source := startSource(t, pgtest.WithVersion(version))
			pgtest.Exec(t, source.DSN(), `
				ALTER TABLE item ALTER name SET STORAGE EXTERNAL;
				INSERT INTO item VALUES (1, repeat('x', 10000)), (2, NULL);
				UPDATE item SET id = 3 WHERE id = 1;
				DELETE FROM item WHERE id = 2;
				INSERT INTO lagproof.log_anchor (anchor) VALUES ('{}');
				SELECT lagproof.emit_marker('token', 'ddl', '{"a":1}');
				ALTER TABLE item ADD weight integer;
				INSERT INTO item VALUES (4, '', 5);
				TRUNCATE item;
				ALTER TABLE item SET SCHEMA lagproof;
				ALTER PUBLICATION lagproof ADD TABLE lagproof.item;
				INSERT INTO lagproof.item VALUES (6)`)
			require.Equal(t, []string{
				"I item t1 txxxxxxxxxx", "I item t2 n", "U item t1 n t3 u", "D item t2 n", `M token ddl {"a":1}`,
				"I item t4 t t5", "T item", "I item t6 n n",
			}, source.startReader(t, source.start).describeToBarrier(t))
		})
	}
}

func TestLargeTransactionArrivesInBoundedFragments(t *testing.T) {
	t.Parallel()
	for _, memory := range []string{"64kB", "64MB"} {
		t.Run(memory, func(t *testing.T) {
			t.Parallel()
			source := startSource(t, pgtest.WithSetting("logical_decoding_work_mem", memory))
			pgtest.Exec(t, source.DSN(), "INSERT INTO item SELECT n, repeat('x', 200) FROM generate_series(1, 20000) n")
			fragments, _ := source.startReader(t, source.start).readToBarrier(t)
			require.Greater(t, len(fragments), 4)
			rowCount := 0
			for index, fragment := range fragments {
				require.Equal(t, index < len(fragments)-1, fragment.HasMore)
				require.Equal(t, fragment.HasMore, fragment.EndLSN == 0)
				require.Equal(t, fragments[0].GetCursor(), fragment.GetCursor())
				rowCount += len(fragment.Changes)
			}
			require.Equal(t, 20000, rowCount)
		})
	}
}

func TestStreamedTransactionOmitsAbortedSubtransactions(t *testing.T) {
	t.Parallel()
	source := startSource(t, pgtest.WithSetting("logical_decoding_work_mem", "64kB"))
	reader, writer := source.startReader(t, source.start), pgtest.Connect(t, source.DSN())
	for _, statements := range []string{
		`BEGIN; CREATE TABLE other (id integer PRIMARY KEY); INSERT INTO other VALUES (1);
			SAVEPOINT a; SAVEPOINT b; INSERT INTO item SELECT n FROM generate_series(10, 3000) n; RELEASE b`,
		"ROLLBACK TO a",
	} {
		_, err := writer.Exec(t.Context(), statements)
		require.NoError(t, err)
		require.Empty(t, reader.describeToBarrier(t))
	}
	// The spool still holds the old description of item, which must not replace the new one.
	pgtest.Exec(t, source.DSN(), "ALTER TABLE item ADD weight integer; INSERT INTO item VALUES (1, 'a', 1)")
	_, err := writer.Exec(t.Context(), `SAVEPOINT c; INSERT INTO other VALUES (2); COMMIT;
		BEGIN; INSERT INTO item SELECT n FROM generate_series(10, 3000) n`)
	require.NoError(t, err)
	require.Equal(t, []string{"I item t1 ta t1", "I other t1", "I other t2"}, reader.describeToBarrier(t))
	_, err = writer.Exec(t.Context(), "ROLLBACK; INSERT INTO item VALUES (2, 'b', 2)")
	require.NoError(t, err)
	require.Equal(t, []string{"I item t2 tb t2"}, reader.describeToBarrier(t))
}

// After a reconnection the server spills an open subtransaction, streams it, and sends no abort for it.
func TestSubtransactionSpilledBeforeStreamingIsOmittedAfterAbort(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			source := startSource(t, pgtest.WithVersion(version),
				pgtest.WithSetting("logical_decoding_work_mem", "1MB"))
			writer := pgtest.Connect(t, source.DSN())
			_, err := writer.Exec(t.Context(),
				"BEGIN; INSERT INTO item VALUES (1); SAVEPOINT a; "+
					"INSERT INTO item SELECT n FROM generate_series(10, 20000) n")
			require.NoError(t, err)
			_, barrier := source.startReader(t, source.start).readToBarrier(t)

			reader := source.startReader(t, barrier.GetCursor())
			_, err = writer.Exec(t.Context(),
				"SAVEPOINT b; INSERT INTO item SELECT n FROM generate_series(30000, 50000) n")
			require.NoError(t, err)
			require.Empty(t, reader.describeToBarrier(t))
			_, err = writer.Exec(t.Context(), "ROLLBACK TO a; COMMIT")
			require.NoError(t, err)
			delivered := reader.describeToBarrier(t)
			require.Equal(t, []string{"I item t1 n"}, delivered[:min(len(delivered), 3)], "%d changes were delivered",
				len(delivered))
		})
	}
}

func TestStreamResumesAfterItsCursorAcrossShutdownAndCrash(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	reader := source.startReader(t, source.start)
	for index, restart := range []func(testing.TB){source.Restart, source.Crash} {
		_, barrier := reader.readToBarrier(t)
		reader.Confirm(barrier.GetCursor())
		connection := pgtest.Connect(t, source.DSN())
		require.Eventually(t, func() bool {
			slot, err := ReadSlot(t.Context(), connection, testSlot)
			return err == nil && slot.CommitLSN == barrier.CommitLSN
		}, testTimeout, 20*time.Millisecond)
		pgtest.Exec(t, source.DSN(), "INSERT INTO item VALUES ($1)", index)
		restart(t)
		err := <-reader.result
		require.NotErrorIs(t, err, ErrContinuity)
		require.NotErrorIs(t, err, context.DeadlineExceeded)

		reader = source.startReader(t, barrier.GetCursor())
		require.Equal(t, []string{fmt.Sprintf("I item t%d n", index)}, reader.describeToBarrier(t))
	}
}

func TestStreamDetectsLostContinuity(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	restoreDisk := source.SaveDisk(t)
	pgtest.Exec(t, source.DSN(), "INSERT INTO item SELECT n FROM generate_series(1, 1000) n")
	_, barrier := source.startReader(t, source.start).readToBarrier(t)
	requireLost := func(after change.Cursor, expectedMessage string) {
		t.Helper()
		reader := source.startReader(t, after)
		err := <-reader.result
		require.ErrorIs(t, err, ErrContinuity)
		require.ErrorContains(t, err, expectedMessage)
		require.Empty(t, reader.fragments)
	}

	pgtest.Exec(t, source.DSN(), "INSERT INTO item VALUES (0)")
	otherTime := barrier.GetCursor()
	otherTime.CommitMicroseconds++
	requireLost(otherTime, "instead of repeating")

	restoreDisk()
	requireLost(barrier.GetCursor(), "holds the WAL from")
	pgtest.Exec(
		t, source.DSN(), "BEGIN; INSERT INTO item SELECT n FROM generate_series(1, 9000) n; ROLLBACK; CHECKPOINT",
	)
	requireLost(barrier.GetCursor(), "without repeating")

	connection := pgtest.Connect(t, source.DSN())
	require.NoError(t, DropSlot(t.Context(), connection, testSlot))
	requireLost(barrier.GetCursor(), "missing or invalidated")
	_, err := CreateSlot(t.Context(), connection, testSlot)
	require.NoError(t, err)
	requireLost(source.start, "holds the WAL from")
}

func TestCreateSlotKeepsValidSlotAndReplacesInvalidatedSlot(t *testing.T) {
	t.Parallel()
	source := startSource(t, pgtest.WithSetting("max_slot_wal_keep_size", "1MB"),
		pgtest.WithSetting("wal_keep_size", "0"))
	connection := pgtest.Connect(t, source.DSN())
	repeated, err := CreateSlot(t.Context(), connection, testSlot)
	require.NoError(t, err)
	require.Equal(t, source.start, repeated)

	for index := range 3 {
		pgtest.Exec(
			t, source.DSN(), fmt.Sprintf("INSERT INTO item VALUES (%d); SELECT pg_switch_wal(); CHECKPOINT", index),
		)
	}
	require.ErrorIs(t, <-source.startReader(t, source.start).result, ErrContinuity)
	replaced, err := CreateSlot(t.Context(), connection, testSlot)
	require.NoError(t, err)
	require.Empty(t, source.startReader(t, replaced).describeToBarrier(t))
}

func TestStreamWaitsForSilentWalSenderOnlyWhileItsServerAnswers(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	reader := source.startReader(t, source.start)
	reader.readToBarrier(t)
	pid := pgtest.QueryValue[int](t, source.DSN(), "SELECT active_pid FROM pg_replication_slots")
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	time.Sleep(silenceTimeout + time.Second)
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	reader.readToBarrier(t)

	reader = source.startReader(t, source.start)
	reader.readToBarrier(t)
	source.Pause()
	defer source.Resume()
	require.ErrorContains(t, <-reader.result, "failed to connect")
}

func TestStreamReadsOverTLS(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	source.RunWhileStopped(t, func() {
		secretsDirectory, dataDirectory := filepath.Join(t.TempDir(), "secrets"), source.Config().DataDirectory
		require.NoError(t, pki.Generate(secretsDirectory, []config.Node{{Name: "server", Address: source.Address()}}))
		var owner syscall.Stat_t
		require.NoError(t, syscall.Stat(dataDirectory, &owner))
		for _, name := range []string{"server.crt", "server.key"} {
			require.NoError(t, os.Rename(filepath.Join(secretsDirectory, name), filepath.Join(dataDirectory, name)))
			require.NoError(t, os.Chown(filepath.Join(dataDirectory, name), int(owner.Uid), int(owner.Gid)))
		}
	})
	pgtest.Exec(t, source.DSN(), "ALTER SYSTEM SET ssl = on")
	source.Restart(t)
	pgtest.Exec(t, source.DSN(), "INSERT INTO item SELECT generate_series(1, 20000)")
	require.Len(t, source.startReader(t, source.start).describeToBarrier(t), 20000)
	require.True(t, pgtest.QueryValue[bool](t, source.DSN(),
		"SELECT ssl FROM pg_stat_ssl JOIN pg_replication_slots ON pid = active_pid"))
}
