package schema_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/uninstall"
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
	runPsql(t, m.targetServer, uninstall.EmergencySQL)
	keptTable := pgtest.QueryValue[string](t, dsn, `SELECT coalesce(string_agg(oid::regclass::text, ', '), '')
		FROM pg_class WHERE relkind = 'r' AND relnamespace::regnamespace::text ~ '^(quarantine|lagproof)'`)
	require.Regexp(t, `^quarantine_\w+\.invoice_archive$`, keptTable)
	require.Equal(t, "paid", pgtest.QueryValue[string](t, dsn, "SELECT reason::text FROM "+keptTable))
	pgtest.Exec(t, dsn, "INSERT INTO item VALUES (1)")
}

func TestMisplacedViewsFunctionsAndSequencesAreKept(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)", version)
		callEndpoint(t, m.source, install.Endpoint)
		require.Empty(t, callEndpoint(t, m.source, uninstall.RemovalFactsEndpoint).ApplicationObjects)
		m.execOnSource(t, `SET lagproof.agent = on; CREATE VIEW lagproof.open_item AS TABLE item;
			CREATE MATERIALIZED VIEW lagproof.total AS SELECT 5; CREATE SEQUENCE lagproof.receipt_number START 7;
			CREATE FUNCTION lagproof.get_tax_rate() RETURNS int RETURN 19`)
		require.Equal(t, []string{
			"materialized view lagproof.total", "routine lagproof.get_tax_rate()", "sequence lagproof.receipt_number",
			"view lagproof.open_item",
		}, callEndpoint(t, m.source, uninstall.RemovalFactsEndpoint).ApplicationObjects)
		m.execOnSource(t, "SET lagproof.agent = on; CREATE EXTENSION citext SCHEMA lagproof")

		runPsql(t, m.sourceServer, uninstall.EmergencySQL)
		dsn := m.sourceServer.DSN()
		require.True(t, pgtest.QueryValue[bool](t, dsn, "SELECT to_regnamespace('lagproof') IS NULL"))
		searchPath := pgtest.QueryValue[string](t, dsn,
			"SELECT string_agg(nspname, ',') FROM pg_namespace WHERE nspname ~ '^quarantine_'")
		require.Equal(t, "19 7 5 0 t", pgtest.QueryValue[string](t, dsn+"&search_path="+searchPath,
			`SELECT concat_ws(' ', get_tax_rate(), nextval('receipt_number'), (TABLE total), count(*), 'a'::citext = 'A')
			FROM open_item`))
	})
}

func TestEmergencySQLKeepsDependentObjects(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "CREATE TABLE item (id serial PRIMARY KEY)", version)
		m.transferSchema(t)
		dsn := m.targetServer.DSN()
		pgtest.Exec(t, dsn, `SET lagproof.agent = on; CREATE TYPE lagproof.money_value AS (amount int);
			ALTER TABLE item ADD price lagproof.money_value;
			CREATE VIEW current_item AS SELECT * FROM item WHERE EXISTS (SELECT FROM lagproof.position);
			CREATE POLICY is_current ON item AS RESTRICTIVE USING (EXISTS (SELECT FROM lagproof.fence))`)
		command := exec.CommandContext(t.Context(), filepath.Join(m.targetServer.Config().BinDirectory, "psql"), "-X", dsn)
		command.Stdin = strings.NewReader(uninstall.EmergencySQL)
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "would drop policy is_current on public.item, view public.current_item;")
		pgtest.Exec(t, dsn, "INSERT INTO item (price) VALUES (ROW(5))")

		pgtest.Exec(t, dsn, "DROP VIEW current_item; DROP POLICY is_current ON item")
		runPsql(t, m.targetServer, uninstall.EmergencySQL)
		require.True(t, pgtest.QueryValue[bool](t, dsn, "SELECT to_regnamespace('lagproof') IS NULL"))
		require.Equal(t, 5, pgtest.QueryValue[int](t, dsn, "SELECT (price).amount FROM item"))
	})
}

func TestEmergencySQLKeepsColumnsWithMisplacedRangeOrCollation(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)", version)
		m.transferSchema(t)
		dsn := m.targetServer.DSN()
		pgtest.Exec(t, dsn, `SET lagproof.agent = on; CREATE TYPE lagproof.weight_range AS RANGE (subtype = float8);
			CREATE COLLATION lagproof.bytewise FROM "C";
			ALTER TABLE item ADD weight lagproof.weight_range, ADD reference text COLLATE lagproof.bytewise`)
		runPsql(t, m.targetServer, uninstall.EmergencySQL)
		require.True(t, pgtest.QueryValue[bool](t, dsn, "SELECT to_regnamespace('lagproof') IS NULL"))
		pgtest.Exec(t, dsn, "INSERT INTO item (id, weight, reference) VALUES (1, '[1,2)', 'R1')")
	})
}

func TestEmergencySQLAdvancesTheSequencesOfAFirstReleaseReplica(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), `CREATE SCHEMA lagproof; CREATE TABLE lagproof.fence AS SELECT 'replica' AS mode;
		CREATE TABLE lagproof.replica_identity (table_oid oid, original_clause text, installed_identity "char");
		CREATE SEQUENCE "Credit's" INCREMENT -1;
		CREATE TABLE item (id serial, credit bigint DEFAULT nextval('"Credit''s"'), code int GENERATED BY DEFAULT AS IDENTITY);
		INSERT INTO item VALUES (7, -8, 9)`)
	runPsql(t, server, uninstall.EmergencySQL)
	require.Equal(t, "(8,-9,10)",
		pgtest.QueryValue[string](t, server.DSN(), "INSERT INTO item DEFAULT VALUES RETURNING item::text"))
}

func TestUninstallRefusesToDropApplicationObjects(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)", version)
		callEndpoint(t, m.source, install.Endpoint)
		m.execOnSource(t, `CREATE VIEW current_item AS SELECT * FROM item WHERE EXISTS (SELECT FROM lagproof.position);
			CREATE POLICY is_current ON item USING (EXISTS (SELECT FROM lagproof.fence))`)
		m.execOnSource(t, misplacedTableSQL)
		facts := callEndpoint(t, m.source, uninstall.RemovalFactsEndpoint)
		state := topology.State{PrimarySite: "source", Epoch: facts.Fence.Epoch}
		require.ErrorContains(t, facts.CheckUninstall(uninstall.Request{}, state, "source"),
			"would drop policy is_current on public.item, table lagproof.invoice_archive, view public.current_item, which")

		m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
		_, err := uninstall.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, uninstall.Request{})
		require.ErrorContains(t, err, "view public.current_item")
		m.execOnSource(t, "DROP VIEW current_item; DROP POLICY is_current ON item")
		m.execOnSource(t, "DROP TABLE lagproof.invoice_archive")
		callUninstall(t, m.source, uninstall.Request{})
	})
}
