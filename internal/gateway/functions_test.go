package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pgtest"
)

func TestSettingOfAFunctionThatAnotherConnectionJustDefinedFollowsItsSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	other, direct := f.connectClient(), pgtest.Connect(t, f.server.DSN())
	for index, test := range []struct {
		// In setup and statements, %[1]s is the name of the function, which exists beforehand unless setup is empty.
		setup      string
		statements []string
		mode       pgx.QueryExecMode
	}{
		{statements: []string{"SELECT %[1]s()"}, mode: pgx.QueryExecModeSimpleProtocol},
		{statements: []string{"SELECT * FROM public.%[1]s()"}, mode: pgx.QueryExecModeExec},
		{statements: []string{"BEGIN", "SELECT %[1]s()", "COMMIT"}, mode: pgx.QueryExecModeCacheStatement},
		{statements: []string{"DO $$ BEGIN PERFORM %[1]s(); END $$"}, mode: pgx.QueryExecModeSimpleProtocol},
		{setup: "SELECT %[1]s()", statements: []string{"SELECT %[1]s()"}, mode: pgx.QueryExecModeCacheStatement},
		{setup: "PREPARE call AS SELECT %[1]s()", statements: []string{"EXECUTE call"}, mode: pgx.QueryExecModeSimpleProtocol},
		{setup: "CREATE VIEW called AS SELECT %[1]s()", statements: []string{"TABLE called"}, mode: pgx.QueryExecModeExec},
		{
			setup: `CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM %[1]s(); RETURN NULL; END $$;
				CREATE TABLE item (id int); CREATE TRIGGER audit AFTER INSERT ON item EXECUTE FUNCTION audit()`,
			statements: []string{"INSERT INTO item VALUES (1)"}, mode: pgx.QueryExecModeExec,
		},
	} {
		client, name := f.connectClient(), fmt.Sprint("function_", index)
		const defineSQL = "CREATE OR REPLACE FUNCTION %s() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN %s; END $$"
		if test.setup != "" {
			executeSQL(t, client, fmt.Sprintf(defineSQL, name, "''"))
			executeSQL(t, client, fmt.Sprintf(test.setup, name))
			// This waits for the refresh of the catalog.
			executeSQL(t, client, "SELECT 1")
		}
		executeSQL(t, direct, fmt.Sprintf(defineSQL, name, "set_config('app."+name+"', 'x', false)"))
		for _, sql := range test.statements {
			rows, _ := client.Query(t.Context(), strings.ReplaceAll(sql, "%[1]s", name), test.mode)
			rows.Close()
			require.NoError(t, rows.Err())
		}
		require.Empty(t, getSetting(t, other, "app."+name), test.statements)
		require.Equal(t, "x", getSetting(t, client, "app."+name), test.statements)
	}
}

func TestLockOfAFunctionThatAnotherConnectionJustDefinedPinsItsSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, other := f.connectClient(), f.connectClient()
	pgtest.Exec(t, f.server.DSN(), "CREATE FUNCTION try_lock() RETURNS boolean LANGUAGE sql AS 'SELECT pg_try_advisory_lock(1)'")
	require.True(t, queryValue[bool](t, client, "SELECT try_lock()"))
	require.False(t, queryValue[bool](t, other, "SELECT try_lock()"))
}

func TestSettingOfANewTriggerLeavesThePoolWhenTheCatalogIsRefreshed(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, other := f.connectClient(), f.connectClient()
	pgtest.Exec(t, f.server.DSN(), `CREATE TABLE item (id int);
		CREATE FUNCTION assign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET app.tenant = x; RETURN NULL; END $$;
		CREATE TRIGGER assign AFTER INSERT ON item EXECUTE FUNCTION assign()`)
	executeSQL(t, client, "INSERT INTO item VALUES (1)")
	waitUntil(t, func() bool { return getSetting(t, other, "app.tenant") == "" })
}

func TestOnlyTransactionsThatMayCallAReplaceableFunctionAreChecked(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, observer := f.connectClient(), pgtest.Connect(t, f.server.DSN())
	executeSQL(t, client, `CREATE EXTENSION pgcrypto; CREATE TABLE item (id int PRIMARY KEY, token bytea DEFAULT gen_random_bytes(4)); CREATE TABLE audited (id int);
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
		CREATE TRIGGER audit AFTER INSERT ON audited EXECUTE FUNCTION audit()`)
	for sql, isChecked := range map[string]bool{
		"INSERT INTO audited VALUES (1)": true,
		"SELECT count(*) FILTER (WHERE id IN (1)) OVER (), coalesce(id::numeric(4), 0) FROM audited ORDER BY (id)": false,
		"WITH source (id) AS (VALUES (1)) INSERT INTO public.item (id) TABLE source ON CONFLICT (id) DO NOTHING":   false,
		"SELECT digest(name, 'md5') FROM unnest(ARRAY['a']) AS names (name) JOIN (TABLE item) item ON (true)":      false,
	} {
		processID := queryValue[int](t, client, "SELECT pg_backend_pid()")
		executeSQL(t, client, sql)
		f.waitForActiveCount(0)
		require.Equal(t, isChecked, sql != queryValue[string](t, observer, "SELECT query FROM pg_stat_activity WHERE pid = $1", processID), sql)
	}
}
