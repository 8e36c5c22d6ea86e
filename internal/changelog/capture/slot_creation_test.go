package capture

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// PostgreSQL can miss DDL that commits while a slot waits for its first transaction, and then never decodes a later row of that table.
func TestSlotThatMissedDDLDuringItsCreationHasLostContinuity(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	dsn := source.DSN()
	creator := pgtest.Connect(t, dsn)
	require.NoError(t, DropSlot(t.Context(), creator, testSlot))
	execute := func(connection *pgx.Conn, sql string) {
		_, err := connection.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	begin := func() *pgx.Conn {
		connection := pgtest.Connect(t, dsn)
		execute(connection, "BEGIN; SELECT pg_current_xact_id()")
		return connection
	}
	waitUntilBlockedBy := func(blocker *pgx.Conn) {
		sql := fmt.Sprintf("SELECT %d = ANY (pg_blocking_pids(%d))", blocker.PgConn().PID(), creator.PgConn().PID())
		require.Eventually(t, func() bool { return pgtest.QueryValue[bool](t, dsn, sql) }, testTimeout, 10*time.Millisecond)
	}

	first, created := begin(), make(chan error, 1)
	go func() {
		_, err := creator.Exec(t.Context(), "SELECT pg_create_logical_replication_slot($1, 'pgoutput')", testSlot)
		created <- err
	}()
	waitUntilBlockedBy(first)
	second := begin()
	pgtest.Exec(t, dsn, "ALTER TABLE item ALTER id TYPE integer")
	execute(first, "COMMIT")
	waitUntilBlockedBy(second)
	writer := begin()
	execute(writer, "INSERT INTO item VALUES (1)")
	execute(second, "COMMIT")
	// The slot's last step waits for no transaction that began after the second one.
	require.Eventually(t, func() bool {
		pgtest.Exec(t, dsn, "CHECKPOINT")
		return len(created) > 0
	}, testTimeout, 100*time.Millisecond)
	require.NoError(t, <-created)
	execute(writer, "COMMIT")

	start, err := ReadSlot(t.Context(), creator, testSlot)
	require.NoError(t, err)
	reader := source.startReader(t, start)
	select {
	case err := <-reader.result:
		require.ErrorIs(t, err, ErrContinuity)
		require.ErrorContains(t, err, "could not map filen")
	case fragment := <-reader.fragments: // A server without that fault delivers the row.
		require.Equal(t, "I item t1 n", describeChange(fragment.Changes[0]))
	}
}
