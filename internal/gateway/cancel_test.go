package gateway_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pgtest"
)

// repeatWindow is the documented age of a statement up to which the gateway repeats a cancel request.
const repeatWindow = 500 * time.Millisecond

func TestCancelRequestReachesOnlyItsOwnSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	running, queued, idle := f.connectClient(), f.connectClient(), f.connectClient()
	runningResult := startSQL(running, "SELECT pg_sleep(60)")
	f.waitForWaitEvent("PgSleep")
	queuedResult := startSQL(queued, "SELECT 1")
	f.waitForQueueLength(1)

	require.NoError(t, idle.PgConn().CancelRequest(t.Context()))
	require.NoError(t, queued.PgConn().CancelRequest(t.Context()))
	requireSQLState(t, pgerrcode.QueryCanceled, <-queuedResult)
	f.waitForWaitEvent("PgSleep")
	require.NoError(t, running.PgConn().CancelRequest(t.Context()))
	requireSQLState(t, pgerrcode.QueryCanceled, <-runningResult)
	for _, client := range []*pgx.Conn{running, queued, idle} {
		executeSQL(t, client, "SELECT 1")
	}
}

func TestCancelRequestReachesStatementThatTheBackendHasNotRead(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	for isWithinWindow := false; !isWithinWindow; {
		client := f.connectClient()
		processID := queryValue[int](t, client, "SELECT pg_backend_pid()")
		require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
		startTime := time.Now()
		result := client.PgConn().Exec(t.Context(), "SELECT pg_sleep(60)")
		cancelErr := client.PgConn().CancelRequest(t.Context())
		isWithinWindow = time.Since(startTime) < repeatWindow
		require.NoError(t, errors.Join(cancelErr, syscall.Kill(processID, syscall.SIGCONT)))
		if !isWithinWindow {
			// The machine stalled, so this attempt proves nothing.
			require.NoError(t, syscall.Kill(processID, syscall.SIGTERM))
			require.Error(t, result.Close())
			f.waitForNoServerConnections()
			continue
		}
		requireSQLState(t, pgerrcode.QueryCanceled, result.Close())
		executeSQL(t, client, "SELECT pg_sleep(0.5)")
	}
}

func TestCancelRequestReachesStatementThatWaitsForAnInspection(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, blocker := f.connectClient(), pgtest.Connect(t, f.getCopyDSN(sourceSite))
	executeSQL(t, blocker, "BEGIN; LOCK pg_cursors")
	executeSQL(t, client, "LISTEN events")
	result := client.PgConn().Exec(t.Context(), "SELECT pg_sleep(60)")
	f.waitForWaitEvent("relation")
	require.NoError(t, client.PgConn().CancelRequest(t.Context()))
	executeSQL(t, blocker, "COMMIT")
	requireSQLState(t, pgerrcode.QueryCanceled, result.Close())
	require.Equal(t, "events", queryValue[string](t, client, "SELECT pg_listening_channels()"))
}
