package postgres_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestCloseEndsABackendThatWaitsForTheRestOfAMessage(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	conn, err := pgconn.Connect(t.Context(), server.DSN())
	require.NoError(t, err)
	require.NoError(t, conn.Exec(t.Context(), "SELECT pg_advisory_lock(1)").Close())

	// The header announces a query of 1 MiB, as does a large write that a context has interrupted.
	_, err = conn.Conn().Write([]byte{'Q', 0, 0x10, 0, 0})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, conn.Exec(ctx, "SELECT").Close(), context.DeadlineExceeded)
	postgres.Close(conn)

	pgtest.Exec(t, server.DSN(), "SET lock_timeout = '10s'; SELECT pg_advisory_lock(1)")
}
