package gateway_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pgtest"
)

func TestLastvalNeverReturnsAnotherSessionsValue(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites("CREATE SEQUENCE ids")
	first, second := f.connectClient(), f.connectClient()
	executeSQL(t, first, "SELECT nextval('ids')")
	executeSQL(t, second, "SELECT nextval('ids')")
	requireSQLState(t, pgerrcode.ObjectNotInPrerequisiteState, trySQL(first, "SELECT lastval()"))

	expected := queryValue[int](t, first, "SELECT nextval('ids')")
	executeSQL(t, second, "SELECT nextval('ids')")
	require.Equal(t, expected, queryValue[int](t, first, "SELECT lastval()"))
	f.cutOver(targetSite)
	requireSQLState(t, pgerrcode.ObjectNotInPrerequisiteState, trySQL(first, "SELECT lastval()"))
}

// Each case needs a gateway that has seen no currval or lastval, and a connection with another client's values.
func TestFirstReadOfSequenceStateReturnsTheSessionsOwnValueOrFails(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), `CREATE TABLE item (id serial); CREATE SEQUENCE other;
		CREATE FUNCTION last_id() RETURNS bigint LANGUAGE sql AS 'SELECT lastval()';
		CREATE FUNCTION item_id() RETURNS bigint LANGUAGE sql AS $$ SELECT currval('item_id_seq') $$;
		CREATE FUNCTION run(sql text, OUT id bigint) LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql INTO id; END $$;
		CREATE TABLE script AS SELECT 'SELECT currval(''other'')' AS sql, 'lastval' AS name;
		CREATE FUNCTION run_script() RETURNS bigint LANGUAGE sql AS 'SELECT run(sql) FROM script';
		CREATE FUNCTION call_script(OUT id bigint) LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE format('SELECT %I()', (SELECT name FROM script)) INTO id; END $$`)
	const insertSQL, failingSQL = "INSERT INTO item DEFAULT VALUES", "SELECT 1/0"
	begin := []string{"BEGIN", insertSQL}
	for name, test := range map[string]struct {
		options, sql string
		setup        []string
		arguments    []any
		isOwn        bool
	}{
		"own lastval":                 {setup: begin, sql: "SELECT lastval()", isOwn: true},
		"own serial column":           {setup: begin, sql: "SELECT currval(pg_get_serial_sequence('item', 'id'))", isOwn: true},
		"own parameter":               {setup: begin, sql: "SELECT currval($1::text)", arguments: []any{"item_id_seq"}, isOwn: true},
		"own function":                {setup: begin, sql: "SELECT item_id()", isOwn: true},
		"kept connection":             {options: "lagproof.keep_connection=on", setup: []string{insertSQL}, sql: "SELECT lastval()", isOwn: true},
		"pinned connection":           {setup: []string{"LISTEN events", insertSQL}, sql: "SELECT lastval()", isOwn: true},
		"function":                    {sql: "SELECT last_id()"},
		"dynamic SQL":                 {sql: "SELECT run($1)", arguments: []any{"SELECT LASTVAL()"}},
		"stored SQL":                  {sql: "SELECT run_script()"},
		"stored SQL in a transaction": {setup: begin, sql: "SELECT run_script()"},
		"stored function name":        {sql: "SELECT call_script()"},
		"transaction":                 {setup: []string{"BEGIN"}, sql: "SELECT lastval()"},
		"other sequence":              {setup: begin, sql: "SELECT currval('other')"},
		"computed name":               {setup: begin, sql: "SELECT currval('oth' || 'er')"},
		"after an own value":          {setup: append(begin, "SELECT lastval()"), sql: "SELECT currval('other')"},
		"after a failure":             {setup: []string{"BEGIN", failingSQL}, sql: "ROLLBACK; SELECT lastval()", arguments: []any{pgx.QueryExecModeSimpleProtocol}},
		"after setval":                {setup: []string{"BEGIN", "SELECT setval('other', 100, false)"}, sql: "SELECT currval('other')"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startGateway(t, server, server.DSN(), server.DSN(), withPoolSize(1))
			other, client := pgtest.Connect(t, f.getDSN(test.options)), pgtest.Connect(t, f.getDSN(test.options))
			executeSQL(t, other, insertSQL+"; SELECT nextval('other')")
			for _, sql := range test.setup {
				require.Equal(t, sql == failingSQL, trySQL(client, sql) != nil, sql)
			}
			var id int
			err := client.QueryRow(t.Context(), test.sql, append([]any{pgx.QueryExecModeExec}, test.arguments...)...).Scan(&id)
			if test.isOwn {
				require.NoError(t, err)
				require.Equal(t, queryValue[int](t, client, "SELECT max(id) FROM item"), id)
			} else {
				requireSQLState(t, pgerrcode.ObjectNotInPrerequisiteState, err)
			}
		})
	}
}

func TestDynamicSQLDiscardsCachedSequenceValuesOnlyInItsOwnTransaction(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	first, second := f.connectClient(), f.connectClient()
	executeSQL(t, first, `CREATE SEQUENCE ids CACHE 100; CREATE TABLE script AS SELECT 'SELECT lastval()' AS sql;
		CREATE FUNCTION run(sql text, OUT id bigint) LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql INTO id; END $$`)
	executeSQL(t, first, "SELECT run('SELECT 1')")
	require.Equal(t, 1, queryValue[int](t, second, "SELECT nextval('ids')"))
	require.Equal(t, 2, queryValue[int](t, first, "SELECT nextval('ids')"))

	// After one failure, the gateway discards the state before each transaction, which keeps its own values.
	requireSQLState(t, pgerrcode.ObjectNotInPrerequisiteState, trySQL(second, "SELECT run(sql) FROM script"))
	executeSQL(t, f.connectClient(), "SELECT nextval('ids')")
	executeSQL(t, first, "BEGIN")
	expected := queryValue[int](t, first, "SELECT nextval('ids')")
	require.Equal(t, expected, queryValue[int](t, first, "SELECT run(sql) FROM script"))
}

const dynamicTriggerSQL = `CREATE TABLE transaction AS SELECT 0 AS amount;
	CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || 1; RETURN NULL; END $$;
	CREATE TRIGGER audit AFTER UPDATE ON transaction EXECUTE FUNCTION audit()`

func TestSequenceGuardTakesNoSnapshotBeforeLockOrSetTransaction(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), dynamicTriggerSQL)
	for _, sql := range []string{
		"LOCK transaction",
		"LOCK transaction; UPDATE transaction SET amount = amount",
		"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; LOCK transaction",
		"SET LOCAL transaction_isolation = serializable; UPDATE transaction SET amount = 0 WHERE false",
	} {
		t.Run(sql, func(t *testing.T) {
			f := startGateway(t, server, server.DSN(), server.DSN(), withPoolSize(1))
			client, writer := f.connectClient(), pgtest.Connect(t, server.DSN())
			executeSQL(t, f.connectClient(), "SELECT 1")
			executeSQL(t, writer, "BEGIN")
			expected := queryValue[int](t, writer, "UPDATE transaction SET amount = amount + 1 RETURNING amount")
			executeSQL(t, client, "BEGIN ISOLATION LEVEL REPEATABLE READ")
			var result <-chan error
			if strings.Contains(sql, "LOCK") {
				result = startSQL(client, sql)
				f.waitForWaitEvent("relation")
			}
			if executeSQL(t, writer, "COMMIT"); result == nil {
				result = startSQL(client, sql)
			}
			require.NoError(t, <-result)
			require.Equal(t, expected, queryValue[int](t, client, "SELECT amount FROM transaction"))
			executeSQL(t, client, "COMMIT")
		})
	}
}

func TestRoleThatCannotRunTheSequenceGuardFailsAtMostOnce(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	executeSQL(t, f.connectClient(), dynamicTriggerSQL+`; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC;
		CREATE ROLE app LOGIN PASSWORD 'secret'; GRANT ALL ON transaction TO app; SELECT 1`)
	var err error
	for range 3 {
		client := pgtest.Connect(t, f.getRoleDSN("app", "secret", ""))
		executeSQL(t, client, "BEGIN")
		err = trySQL(client, "UPDATE transaction SET amount = 1")
		executeSQL(t, client, "ROLLBACK")
	}
	require.NoError(t, err)
}
