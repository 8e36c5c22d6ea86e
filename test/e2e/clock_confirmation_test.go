package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/test/harness"
)

func TestWaitingWriteEndsAlthoughTheClockWasSetBack(t *testing.T) {
	t.Parallel()
	binDirectory, setOffset := createFakeTimePostgres(t)
	server := pgtest.Start(t, func(_ testing.TB, config *pgserver.Config) { config.BinDirectory = binDirectory })
	agent, writer := pgtest.Connect(t, server.DSN()), pgtest.Connect(t, server.DSN())
	require.NoError(t, control.Install(t.Context(), agent, control.StatePrimary))
	require.NoError(t, fence.Install(t.Context(), agent, fence.Options{IsPrimary: true}))
	pgtest.Exec(t, server.DSN(), "SELECT setval('lagproof.confirmed_run', 0)")
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	result := make(chan error, 1)
	// The long sleep stands for the short one of the wait in which the jump happens, which a test cannot hit reliably.
	go func() {
		result <- writer.PgConn().Exec(ctx,
			"SELECT pg_sequence_last_value('lagproof.confirmed_run'), pg_sleep(3600)").Close()
	}()
	harness.WaitUntil(t, "the writer sleeps", func() bool {
		return pgtest.QueryValue[bool](t, server.DSN(),
			"SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
	})
	require.NoError(t, fence.ConfirmStart(t.Context(), agent))
	setOffset(-time.Hour)
	harness.WaitUntil(t, "libfaketime has moved the session's clock", func() bool {
		var serverTime time.Time
		require.NoError(t, agent.QueryRow(t.Context(), "SELECT now()").Scan(&serverTime))
		return time.Since(serverTime) > time.Hour/2
	})
	require.Empty(t, result, "a confirmation without a jump of the clock cancels nothing")
	require.NoError(t, fence.ConfirmStart(t.Context(), agent))
	require.Equal(t, pgerrcode.QueryCanceled, postgres.GetSQLState(<-result))
}
