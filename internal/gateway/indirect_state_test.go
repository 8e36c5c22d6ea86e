package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/pgtest"
)

const indirectSchemaSQL = `
	CREATE FUNCTION set_tenant() RETURNS boolean LANGUAGE sql AS $$ SELECT set_config('app.tenant', 'x', false) <> '' $$;
	CREATE FUNCTION on_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_tenant(); RETURN NULL; END $$;
	CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; END $$;
	CREATE TABLE script (id int, sql text);
	CREATE FUNCTION run_script(int) RETURNS void LANGUAGE sql AS $$ SELECT run(sql) FROM script WHERE id = $1 $$;
	INSERT INTO script VALUES (1, 'SET app.region = x'), (2, 'SET work_mem = ''5MB'''), (3, 'SET ROLE pg_monitor'),
		(4, 'SET app.unlisted = x'), (5, 'CREATE TEMP TABLE scratch ()'), (6, 'SELECT pg_advisory_lock(1)'), (7, 'LISTEN events');
	CREATE TABLE document (region text); CREATE POLICY region ON document USING (region = current_setting('app.region'));
	CREATE FUNCTION native(text, text, boolean) RETURNS text LANGUAGE internal AS 'set_config_by_name';
	CREATE TABLE parent (id int) PARTITION BY LIST (id); CREATE TABLE child PARTITION OF parent DEFAULT;
	CREATE TRIGGER child AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION on_write();
	CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE invoice (id int REFERENCES account ON DELETE CASCADE);
	INSERT INTO account VALUES (1); INSERT INTO invoice VALUES (1);
	CREATE TRIGGER invoice AFTER DELETE ON invoice FOR EACH ROW EXECUTE FUNCTION on_write();
	CREATE TABLE checked (id int CHECK (set_tenant()));
	CREATE VIEW direct AS SELECT set_config('app.view', 'x', false);
	CREATE FUNCTION standard() RETURNS text RETURN set_config('app.standard', 'x', false);
	CREATE FUNCTION step(int, int) RETURNS int LANGUAGE sql AS 'SELECT set_tenant()::int'; CREATE AGGREGATE total(int) (SFUNC = step, STYPE = int);
	CREATE FUNCTION set_renamed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET app.renamed = x; RETURN NULL; END $$;
	CREATE TABLE original (id int); CREATE TRIGGER original AFTER INSERT ON original EXECUTE FUNCTION set_renamed()`

func TestIndirectlyAssignedSettingsFollowTheirSessionAndNeverLeak(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites(indirectSchemaSQL)
	other := f.connectClient()
	cases := []struct {
		// setup is run by the same client, in a transaction of its own.
		setup, sql, name, expected string
		arguments                  []any
	}{
		{sql: "SELECT run('SET app.literal = x')", name: "app.literal", expected: "x"},
		{sql: "SELECT run($1)", arguments: []any{"SET app.parameter = x"}, name: "app.parameter", expected: "x"},
		{sql: "SELECT run('SET app.prepared = ' || $1)", arguments: []any{"x"}, name: "app.prepared", expected: "x"},
		{sql: "SELECT run_script(1)", name: "app.region", expected: "x"},
		{sql: "SELECT run_script(2)", name: "work_mem", expected: "5MB"},
		{sql: "SELECT run_script(3)", name: "role", expected: "pg_monitor"},
		{sql: "SELECT native('app.native', 'x', false)", name: "app.native", expected: "x"},
		{sql: "SELECT query_to_xml('SELECT set_tenant()', true, true, '')", name: "app.tenant", expected: "x"},
		{sql: "INSERT INTO parent VALUES (1)", name: "app.tenant", expected: "x"},
		{sql: "DELETE FROM account", name: "app.tenant", expected: "x"},
		{sql: "INSERT INTO checked VALUES (1)", name: "app.tenant", expected: "x"},
		{sql: "TABLE direct", name: "app.view", expected: "x"},
		{sql: "SELECT standard()", name: "app.standard", expected: "x"},
		{sql: "SELECT total(1)", name: "app.tenant", expected: "x"},
		{setup: "PREPARE assign AS SELECT set_tenant()", sql: "EXECUTE assign", name: "app.tenant", expected: "x"},
		{setup: "ALTER TABLE original RENAME TO renamed", sql: "INSERT INTO renamed VALUES (1)", name: "app.renamed", expected: "x"},
		{sql: "CREATE FUNCTION new() RETURNS void LANGUAGE sql AS 'SET app.new = x'; SELECT new()", name: "app.new", expected: "x"},
		{setup: "CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = step)", sql: "SELECT 1 ### 1", name: "app.tenant", expected: "x"},
	}
	clients := make([]*pgx.Conn, len(cases))
	for index, test := range cases {
		original := getSetting(t, other, test.name)
		clients[index] = f.connectClient()
		executeSQL(t, clients[index], test.setup+";")
		executeSQL(t, clients[index], test.sql, test.arguments...)
		require.Equal(t, original, getSetting(t, other, test.name), test.sql)
		require.Equal(t, test.expected, getSetting(t, clients[index], test.name), test.sql)
	}
	executeSQL(t, f.connectClient(), "SELECT run_script(4)")
	require.Empty(t, getSetting(t, other, "app.unlisted"))
	f.waitForPinnedCount(0)
	f.cutOver(targetSite)
	for index, test := range cases {
		require.Equal(t, test.expected, getSetting(t, clients[index], test.name), test.sql)
	}
}

func TestIndirectlyCreatedObjectsPinTheirSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	pgtest.Exec(t, f.server.DSN(), indirectSchemaSQL)
	owner := f.connectClient()
	for _, sql := range []string{"SELECT run_script(5)", "SELECT run_script(6)", "SELECT run_script(7)", "SET LOCAL search_path = pg_temp; CREATE TABLE scratch ()"} {
		executeSQL(t, owner, sql)
		f.waitForPinnedCount(1)
		executeSQL(t, owner, "DISCARD ALL")
		f.waitForPinnedCount(0)
	}
}

func TestConnectionWithALibrarysStateIsNeverShared(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	owner, other := f.connectClient(), f.connectClient()
	executeSQL(t, owner, "SELECT setseed(0.5)")
	processID := queryValue[int](t, owner, "SELECT pg_backend_pid()")
	executeSQL(t, owner, "DISCARD ALL")
	f.waitForPinnedCount(0)
	require.NotEqual(t, processID, queryValue[int](t, other, "SELECT pg_backend_pid()"))
}

func TestWordsInAFunctionsMessagesPinNoSession(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites(`CREATE FUNCTION describe(action text, load int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
		load := load + 1;
		IF action = 'load' THEN RETURN 'Reset failed.'; END IF;
		RETURN 'Set a password.';
	END $$`)
	client := f.connectClient()
	executeSQL(t, client, "SELECT describe('load', 1)")
	executeSQL(t, client, "DO $$ BEGIN IF false THEN SET port = 1; END IF; END $$")
	f.cutOver(targetSite)
	executeSQL(t, client, "SELECT 1")
}

func TestFunctionCreatedWhileTheGatewayHadNoConnectionsIsTracked(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, other := f.connectClient(), f.connectClient()
	for _, processID := range f.service.GetStatus().Shards[0].ServerProcessIDs {
		executeSQL(t, pgtest.Connect(t, f.server.DSN()), "SELECT pg_terminate_backend($1)", processID)
	}
	f.waitForNoServerConnections()
	pgtest.Exec(t, f.server.DSN(), indirectSchemaSQL)
	time.Sleep(upstream.MaxCatalogAge)
	executeSQL(t, client, "SELECT set_tenant()")
	require.Empty(t, getSetting(t, other, "app.tenant"))
	require.Equal(t, "x", getSetting(t, client, "app.tenant"))
}

// BenchmarkSessionTracking compares one client's statements through the gateway with direct ones.
func BenchmarkSessionTracking(b *testing.B) {
	server := pgtest.Start(b)
	pgtest.Exec(b, server.DSN(), indirectSchemaSQL+"; CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
	f := startGateway(b, server, server.DSN(), server.DSN())
	for _, sql := range []string{"SELECT 1", "SELECT get_one()", "SET app.tenant = x", "SELECT set_tenant()", "SELECT run('SELECT 1')"} {
		for name, client := range map[string]*pgx.Conn{"direct": pgtest.Connect(b, server.DSN()), "gateway": f.connectClient()} {
			b.Run(sql+"/"+name, func(b *testing.B) {
				for b.Loop() {
					executeSQL(b, client, sql)
				}
			})
		}
	}
}
