package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
)

func TestRefusalAdvisesTheExportOfEachLostEpoch(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY)")
	callEndpoint(t, m.source, install.Endpoint)
	m.execOnSource(t, "INSERT INTO lagproof.lost_change (epoch, position, content) VALUES (1, 1, '{}'), (1, 2, '{}'), (4, 9, '{}')")
	require.ErrorContains(t, callEndpoint(t, m.source, uninstall.RemovalFactsEndpoint).CheckQuarantine("source"),
		"with lagproof lost-changes --epoch 1 and lagproof lost-changes --epoch 4, and run DELETE")
}

func TestUninstallDropsTheSlotsOfAStandby(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY)", pgtest.WithVersion(18))
	callEndpoint(t, m.source, install.Endpoint)
	standby := m.sourceServer.StartStandby(t)
	m.Config.Shards[0].Copies["source"] = m.sourceServer.GetFailoverDSN(standby)
	creation := pgtest.Connect(t, standby.DSN()).PgConn().Exec(t.Context(),
		"SELECT pg_create_logical_replication_slot('lagproof_former', 'pgoutput')")
	const countSQL = "SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL"
	for pgtest.QueryValue[int](t, standby.DSN(), countSQL) == 0 {
		m.execOnSource(t, "SELECT pg_log_standby_snapshot(), pg_switch_wal(), pg_sleep(0.1)")
	}
	require.NoError(t, creation.Close())

	m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	require.Empty(t, callEndpoint(t, m.source, uninstall.Endpoint).Warnings)
	require.Zero(t, pgtest.QueryValue[int](t, standby.DSN(), countSQL))
	standby.Kill()
	warnings := callEndpoint(t, m.source, uninstall.Endpoint).Warnings
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], standby.Address())
}
