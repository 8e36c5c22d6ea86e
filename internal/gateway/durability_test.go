package gateway_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pgtest"
)

func TestCancelledSynchronousWaitIsNotReportedAsSuccess(t *testing.T) {
	f, standby := startFixtureWithStandby(t)
	const insertSQL, silenceSQL, silentOption = "INSERT INTO item VALUES (1)", "SET client_min_messages = error", "client_min_messages=error"
	executeSQL(t, f.connectClient(), `CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; END $$;
		CREATE FUNCTION silence() RETURNS void LANGUAGE sql AS 'SET LOCAL client_min_messages = error';
		CREATE TABLE script AS SELECT 'SET client_min_messages = error' AS sql;
		CREATE ROLE silent LOGIN SUPERUSER PASSWORD 'secret'; ALTER ROLE silent SET client_min_messages = error`)
	cases := map[string]struct {
		dsn, sql string
		setup    []string
		// usesCancelRequest selects a cancel request through the gateway instead of pg_cancel_backend.
		usesCancelRequest bool
	}{
		"default level":      {dsn: f.getDSN(""), sql: insertSQL},
		"cancel request":     {dsn: f.getDSN(""), sql: insertSQL, usesCancelRequest: true},
		"startup parameter":  {dsn: f.getDSN(silentOption), sql: insertSQL},
		"role default":       {dsn: f.getRoleDSN("silent", "secret", ""), sql: insertSQL},
		"SET":                {dsn: f.getDSN(""), setup: []string{silenceSQL}, sql: insertSQL},
		"pinned session":     {dsn: f.getDSN(""), setup: []string{"SELECT pg_advisory_lock(1)", silenceSQL}, sql: insertSQL},
		"stored SET":         {dsn: f.getDSN(""), setup: []string{"SELECT run(sql) FROM script"}, sql: insertSQL},
		"SET in the query":   {dsn: f.getDSN(""), sql: silenceSQL + ";" + insertSQL},
		"SET LOCAL":          {dsn: f.getDSN(""), setup: []string{"BEGIN", "SET LOCAL client_min_messages = error", insertSQL}, sql: "COMMIT"},
		"function":           {dsn: f.getDSN(""), sql: "SELECT silence();" + insertSQL},
		"dynamic SQL":        {dsn: f.getDSN(""), sql: "SELECT run('" + silenceSQL + "');" + insertSQL},
		"RESET ALL":          {dsn: f.getDSN(silentOption), sql: "RESET ALL;" + insertSQL},
		"after SHOW":         {dsn: f.getDSN(silentOption), setup: []string{"BEGIN", "SHOW client_min_messages", insertSQL}, sql: "COMMIT"},
		"stored SET, cancel": {dsn: f.getDSN(""), sql: "SELECT run(sql) FROM script;" + insertSQL, usesCancelRequest: true},
	}
	clients := map[string]*pgx.Conn{}
	for name, test := range cases {
		clients[name] = pgtest.Connect(t, test.dsn)
		for _, sql := range test.setup {
			executeSQL(t, clients[name], sql)
		}
	}
	observer := pgtest.Connect(t, f.server.DSN())
	standby.RunWhileStopped(t, func() {
		results := map[string]<-chan error{}
		for name, test := range cases {
			sql := fmt.Sprintf("%s -- %s", test.sql, name)
			results[name] = startSQL(clients[name], sql)
			const waitingSQL = " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = $1"
			waitUntil(t, func() bool { return queryValue[bool](t, observer, "SELECT count(*) > 0"+waitingSQL, sql) })
			if test.usesCancelRequest {
				require.NoError(t, clients[name].PgConn().CancelRequest(t.Context()))
			} else {
				executeSQL(t, observer, "SELECT pg_cancel_backend(pid)"+waitingSQL, sql)
			}
		}
		for name, result := range results {
			t.Run(name, func(t *testing.T) { requireSQLState(t, pgerrcode.TransactionResolutionUnknown, <-result) })
		}
	})
}

func TestSessionsSeeTheirOwnMessageLevelAndNotices(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	const raiseSQL, showSQL = "DO $$ BEGIN RAISE NOTICE 'a'; RAISE WARNING 'b'; RAISE INFO 'c'; END $$", "SHOW client_min_messages"
	runScript := func(dsn string) (transcript []string) {
		config, err := pgx.ParseConfig(dsn)
		require.NoError(t, err)
		config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { transcript = append(transcript, notice.Message) }
		client, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer func() { require.NoError(t, client.Close(t.Context())) }()
		other := pgtest.Connect(t, dsn)
		for _, sql := range []string{
			"SELECT 1", "SET client_min_messages = error", "RESET work_mem", "BEGIN; SET client_min_messages = warning; ROLLBACK",
			"SELECT set_config('client_min_messages', 'warning', false)", "SET client_min_messages = error", "DISCARD ALL",
		} {
			executeSQL(t, client, sql)
			for _, session := range []*pgx.Conn{client, other} {
				executeSQL(t, session, raiseSQL)
				transcript = append(transcript, sql, queryValue[string](t, session, showSQL, pgx.QueryExecModeExec))
			}
			executeSQL(t, client, raiseSQL)
		}
		return transcript
	}
	for _, option := range []string{"", "&client_min_messages=error"} {
		require.Equal(t, runScript(f.server.DSN()+option), runScript(f.getDSN("sslmode=disable"+option)))
	}
}

func TestWarningsAreForcedAfterAReloadOfTheServersConfiguration(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client := f.connectClient()
	pgtest.Exec(t, f.server.DSN(), "ALTER SYSTEM SET client_min_messages = error")
	pgtest.Exec(t, f.server.DSN(), "SELECT pg_reload_conf()")
	// The gateway does not see a computed name, so this reads the server connection's level.
	waitUntil(t, func() bool {
		return queryValue[string](t, client, "SELECT current_setting('client_min' || '_messages')") == "info"
	})
	require.Equal(t, "error", getSetting(t, client, "client_min_messages"))
}
