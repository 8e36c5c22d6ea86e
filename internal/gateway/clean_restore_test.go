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

// startUnpublishedWrite drops a publication of a running migration, and returns once the server has committed a row.
// If waitsForLease, the drop finds the gateway with a catalog lease.
func startUnpublishedWrite(t *testing.T, waitsForLease bool) (*fixture, <-chan error) {
	server := pgtest.Start(t)
	f := newFixture(t, server, server.DSN(), server.DSN())
	agent := f.installFence(sourceSite, control.StatePrimary)
	executeSQL(t, agent, `DO $$ BEGIN CREATE PUBLICATION lagproof;
		FOR suffix IN 1..15 LOOP EXECUTE format('CREATE PUBLICATION lagproof_%s', suffix); END LOOP; END $$`)
	executeSQL(t, agent, "SELECT pg_create_logical_replication_slot('lagproof_log', 'pgoutput')")
	f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	f.startService()
	client := f.connectClient()
	executeSQL(t, client, "INSERT INTO item VALUES (1)")
	if waitsForLease {
		f.waitForOneRoundTrip(t, func() error { return trySQL(client, "SELECT 1") })
	}
	executeSQL(t, agent, "DROP PUBLICATION lagproof_9")
	result := startSQL(client, "INSERT INTO item VALUES (2)")
	waitUntil(t, func() bool { return queryValue[int](t, agent, "SELECT count(*) FROM public.item") == 2 })
	return f, result
}

func TestCommitIsNotAcknowledgedAfterARestoreHasDroppedAPublication(t *testing.T) {
	t.Parallel()
	for name, waitsForLease := range map[string]bool{"at once": false, "under a lease": true} {
		t.Run(name, func(t *testing.T) {
			f, result := startUnpublishedWrite(t, waitsForLease)
			pgtest.Exec(t, f.server.DSN(), `ALTER TABLE lagproof.fence RENAME TO dropped_fence;
				CREATE TABLE lagproof.fence AS TABLE lagproof.dropped_fence; CREATE PUBLICATION lagproof_9`)
			require.Error(t, <-result)
		})
	}
}

func TestCommitWithoutAPublicationIsAcknowledgedOnceTheMigrationHasEnded(t *testing.T) {
	t.Parallel()
	f, result := startUnpublishedWrite(t, false)
	f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	require.NoError(t, <-result)
}
