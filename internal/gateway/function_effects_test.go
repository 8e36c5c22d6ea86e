package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/topology"
)

func TestSettingThatAnArgumentOrAQueryStringNamesSurvivesACutover(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		f.executeAtBothSites(`
			CREATE FUNCTION assign(name text, value text, is_local bool) RETURNS text LANGUAGE sql
				AS 'SELECT set_config(name, value, is_local)';
			CREATE FUNCTION assign_atomic(value text, name varchar) RETURNS text BEGIN ATOMIC SELECT set_config(name, value, false); END;
			CREATE PROCEDURE assign_north(text) LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config($1, 'north', false); END $$;
			CREATE FUNCTION enter() RETURNS text RETURN assign('app.entered', 'north', false)`)
		clients := map[string]*pgx.Conn{}
		for name, sql := range map[string]string{
			"app.constant": "SELECT assign('app.constant', 'north', false)",
			"app.atomic":   "SELECT assign_atomic('north', 'app.atomic')",
			"app.called":   "CALL assign_north('app.called')",
			"app.entered":  "SELECT enter()",
			"app.quoted":   "SELECT query_to_xml('SELECT set_config(''app.quoted'', ''north'', false)', true, true, '')",
		} {
			clients[name] = f.connectClient()
			executeSQL(t, clients[name], sql)
			executeSQL(t, clients[name], `SELECT assign(key, value, true) FROM json_each_text('{"app.local": "1"}')`)
		}
		clients["app.bound"] = f.connectClient()
		executeSQL(t, clients["app.bound"], "SELECT assign($1, $2, $3)", "app.bound", "north", false)
		f.cutOver(targetSite)
		for name, client := range clients {
			require.Equal(t, "north", getSetting(t, client, name), name)
		}
	})
}

func TestSettingThatAFunctionAssignsFollowsAPooledSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites(`
		CREATE FUNCTION run_set() RETURNS void LANGUAGE plpgsql AS 'BEGIN IF true THEN SET search_path = north; END IF; END';
		CREATE FUNCTION run_string() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET search_path = %I', 'north'); END $$;
		CREATE FUNCTION run_call() RETURNS text RETURN set_config('search_path', 'north', false);
		CREATE FUNCTION run_nested() RETURNS void LANGUAGE sql AS 'SELECT run_set()';
		CREATE FUNCTION run_privileged() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS
			'BEGIN SET session_replication_role = replica; SET session_replication_role = origin; SET search_path = north; END'`)
	pgtest.Exec(t, f.server.DSN(), "CREATE ROLE terminal LOGIN PASSWORD 't'")
	connect := func() *pgx.Conn { return pgtest.Connect(t, f.getRoleDSN("terminal", "t", "")) }
	other := connect()
	for _, name := range []string{"run_set", "run_string", "run_call", "run_nested", "run_privileged"} {
		client := connect()
		executeSQL(t, client, "SELECT "+name+"()")
		require.NotEqual(t, "north", getSetting(t, other, "search_path"), name)
		require.Equal(t, "north", getSetting(t, client, "search_path"), name)
	}
}

func TestSessionWhoseRelationOrArgumentCreatedHiddenStateEndsAtACutover(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites(`
		CREATE FUNCTION seed() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM setseed(0.25); RETURN 1; END $$;
		CREATE VIEW sample AS SELECT seed(); CREATE VIEW outer_sample AS TABLE sample;
		CREATE VIEW direct_sample AS SELECT setseed(0.5)::text;
		CREATE FUNCTION count_samples() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM sample';
		CREATE FUNCTION seed_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM seed(); RETURN NEW; END $$;
		CREATE TABLE item (sample int); CREATE TRIGGER seeds BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION seed_row();
		CREATE TABLE defaulted (id int DEFAULT seed());
		CREATE FUNCTION assign(name text, is_local bool DEFAULT false) RETURNS text RETURN set_config(name, '1', is_local);
		CREATE FUNCTION assign_after_output(OUT result text, name text, value text) LANGUAGE plpgsql AS
			$$ BEGIN result := set_config($2, $3, false); END $$;
		CREATE FUNCTION assign_prefixed(name text) RETURNS text LANGUAGE plpgsql AS
			$$ BEGIN name := 'app.' || name; RETURN set_config(name, '1', false); END $$`)
	clients := map[string]*pgx.Conn{}
	for _, sql := range []string{
		"TABLE outer_sample", "SELECT * FROM item, public.direct_sample", "SELECT count_samples()",
		"INSERT INTO public.item VALUES (1)", "INSERT INTO defaulted DEFAULT VALUES",
		"SELECT set_config('seed', '0.5', false)", "DO $$ BEGIN EXECUTE 'SELECT seed()'; END $$", "SELECT assign('app.' || 'tenant')", "SELECT assign_prefixed('tenant')",
		"SELECT assign_after_output('app.tenant', 'north')", "SELECT assign('seed')",
	} {
		clients[sql] = f.connectClient()
		executeSQL(t, clients[sql], sql)
	}
	reader := f.connectClient()
	executeSQL(t, reader, "SELECT id, sample FROM item JOIN defaulted ON item.sample = id")
	f.cutOver(targetSite)
	for sql, client := range clients {
		t.Run(sql, func(t *testing.T) { requireSQLState(t, pgerrcode.AdminShutdown, trySQL(client, "SELECT 1")) })
	}
	executeSQL(t, reader, "SELECT 1")
}

func TestViewOrBlockCannotMakeAReadEndpointWritable(t *testing.T) {
	f := startFixture(t)
	f.UpdateTopology(func(state *topology.State) { state.PrimarySite, state.Epoch = targetSite, 2 })
	f.waitForStatus(func(status gateway.ShardStatus) bool { return status.Epoch == 2 && !status.IsHeld })
	pgtest.Exec(t, f.getCopyDSN(targetSite), `CREATE SEQUENCE number;
		CREATE FUNCTION reset_mode() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'RESET transaction_read_only'; RETURN 1; END $$;
		CREATE VIEW report AS SELECT reset_mode();
		CREATE FUNCTION assign(name text, value text) RETURNS text RETURN set_config(name, value, false)`)
	for _, sql := range []string{
		"SELECT * FROM report", "DO $$ BEGIN RESET transaction_read_only; END $$", "SELECT assign('transaction_read_only', NULL)",
		"SELECT query_to_xml('TABLE report', true, true, '')",
	} {
		t.Run(sql, func(t *testing.T) {
			requireSQLState(t, pgerrcode.ReadOnlySQLTransaction,
				trySQL(pgtest.Connect(t, f.getReadDSN("")), sql+"; SELECT nextval('number')"))
		})
	}
	requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(pgtest.Connect(t, f.getReadDSN("")),
		"SELECT assign('default_transaction' || '_read_only', 'off')"))
	requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(pgtest.Connect(t, f.getReadDSN("")),
		"DO $$ BEGIN COMMIT; SET TRANSACTION READ WRITE; PERFORM nextval('number'); END $$"))
	executeSQL(t, pgtest.Connect(t, f.getReadDSN("")), "SELECT assign('app.tenant', 'north') AS report")
	require.False(t, pgtest.QueryValue[bool](t, f.getCopyDSN(targetSite), "SELECT is_called FROM number"))
}
