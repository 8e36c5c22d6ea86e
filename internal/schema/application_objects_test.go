package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/topology"
)

const misplacedTableSQL = `SET lagproof.agent = on; CREATE TYPE lagproof.archive_reason AS ENUM ('paid');
	CREATE TABLE lagproof.invoice_archive (id serial PRIMARY KEY, reason lagproof.archive_reason);
	INSERT INTO lagproof.invoice_archive (reason) VALUES ('paid')`

func TestEmergencySQLKeepsMisplacedTables(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)")
	m.transferSchema(t)
	dsn := m.targetServer.DSN()
	pgtest.Exec(t, dsn, misplacedTableSQL)
	runPsql(t, m.targetServer, schema.EmergencySQL)
	keptTable := pgtest.QueryValue[string](t, dsn, `SELECT coalesce(string_agg(oid::regclass::text, ', '), '')
		FROM pg_class WHERE relkind = 'r' AND relnamespace::regnamespace::text ~ '^(quarantine|lagproof)'`)
	require.Regexp(t, `^quarantine_\w+\.invoice_archive$`, keptTable)
	require.Equal(t, "paid", pgtest.QueryValue[string](t, dsn, "SELECT reason::text FROM "+keptTable))
	pgtest.Exec(t, dsn, "INSERT INTO item VALUES (1)")
}

func TestUninstallRefusesToDropApplicationObjects(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)", version)
		callEndpoint(t, m.source, schema.InstallEndpoint)
		m.execOnSource(t, `CREATE VIEW current_item AS SELECT * FROM item WHERE EXISTS (SELECT FROM lagproof.position);
			CREATE POLICY is_current ON item USING (EXISTS (SELECT FROM lagproof.fence))`)
		m.execOnSource(t, misplacedTableSQL)
		facts := callEndpoint(t, m.source, schema.RemovalFactsEndpoint)
		state := topology.State{PrimarySite: "source", Epoch: facts.Fence.Epoch}
		require.ErrorContains(t, facts.CheckUninstall(schema.UninstallRequest{}, state, "source"),
			"would drop policy is_current on public.item, table lagproof.invoice_archive, view public.current_item, which")

		m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
		_, err := schema.UninstallEndpoint.Call(t.Context(), m.source.Client, m.source.Node, schema.UninstallRequest{})
		require.ErrorContains(t, err, "view public.current_item")
		m.execOnSource(t, "DROP VIEW current_item; DROP POLICY is_current ON item")
		m.execOnSource(t, "DROP TABLE lagproof.invoice_archive")
		uninstall(t, m.source, schema.UninstallRequest{})
	})
}
