package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func TestSessionEndsWhenARestoreReplacesItsDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	f := newFixture(t, server, server.DSN(), server.DSN())
	f.installFence(sourceSite, control.StatePrimary)
	f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	f.startService()
	client := f.connectClient()
	processID := queryValue[int](t, client, "INSERT INTO item VALUES (1) RETURNING pg_backend_pid()")

	// A restore with --clean has this state while it builds the indexes.
	pgtest.Exec(t, server.DSN(), `DROP TRIGGER lagproof_fence ON item;
		ALTER TABLE lagproof.fence RENAME TO dropped_fence; CREATE TABLE lagproof.fence AS TABLE lagproof.dropped_fence;
		DROP SEQUENCE lagproof.confirmed_oid; CREATE SEQUENCE lagproof.confirmed_oid`)
	waitUntil(t, func() bool {
		return pgtest.QueryValue[bool](t, server.DSN(), "SELECT count(*) = 0 FROM pg_stat_get_activity($1)", processID)
	})
	require.Error(t, trySQL(client, "INSERT INTO item VALUES (2)"))
	require.Equal(t, 1, pgtest.QueryValue[int](t, server.DSN(), "SELECT count(*) FROM item"))
}
