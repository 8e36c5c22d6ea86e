package apply_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestReadersThatBlockATruncationAreNamedAndEnded(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	dsn := target.options.Database.DSN
	pgtest.Exec(
		t, dsn,
		`CREATE FUNCTION lagproof.truncate_table(name text, cascades boolean) RETURNS void LANGUAGE sql AS 'TRUNCATE public.item'`,
	)
	target.options.Config.MaxLockWait = 2 * time.Second
	var messages []string
	target.options.OnBlocked = func(message string) { messages = append(messages, message) }

	idleReader, activeReader := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	for _, reader := range []*pgx.Conn{idleReader, activeReader} {
		_, err := reader.Exec(t.Context(), "BEGIN; TABLE item")
		require.NoError(t, err)
	}
	readerPattern := fmt.Sprintf("backend (%d|%d),", idleReader.PgConn().PID(), activeReader.PgConn().PID())
	queryErrors := make(chan error)
	go func() {
		_, err := activeReader.Exec(t.Context(), "SELECT pg_sleep(600)")
		queryErrors <- err
	}()

	truncation := change.Change{Operation: change.OperationTruncate, Relation: itemRelation}
	require.NoError(t, target.applyTransactions(0, []change.Change{
		insertItem("1", "a"), truncation, insertItem("2", "b"),
	}))
	require.Equal(t, "2b", target.readItems())
	require.Regexp(t, readerPattern, messages[0])
	require.ErrorContains(t, <-queryErrors, "canceling statement")
	require.False(t, activeReader.IsClosed(), "a cancellation must suffice for a running query")
	require.Error(t, idleReader.Ping(t.Context()))
}
