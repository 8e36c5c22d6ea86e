package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestSettingsFollowTheirSessionAndNeverLeak(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		other := f.connectClient()
		executeSQL(t, other, "CREATE ROLE auditor")
		cases := []struct {
			sql, name, expected string
			arguments           []any
		}{
			{sql: "SET TIME ZONE 'Asia/Tokyo'", name: "timezone", expected: "Asia/Tokyo"},
			{sql: `/* c */ SET search_path = "a b", public`, name: "search_path", expected: `"a b", public`},
			{sql: `SELECT 1; SET app.tenant = 'ü''\;'`, name: "app.tenant", expected: `ü'\;`},
			{
				sql:  "BEGIN; SET work_mem = '7MB'; SAVEPOINT s; SET work_mem = '9MB'; ROLLBACK TO s; COMMIT",
				name: "work_mem", expected: "7MB",
			},
			{
				sql: "SELECT set_config($1, $2, false)", arguments: []any{"app.bound", "x"}, name: "app.bound",
				expected: "x",
			},
			{sql: "DO $$ BEGIN EXECUTE 'SET app.dynamic = ''y'''; END $$", name: "app.dynamic", expected: "y"},
			{sql: "SET statement_timeout = '1h'", name: "statement_timeout", expected: "1h"},
			{sql: "SET log_min_messages = error; SET ROLE auditor", name: "role", expected: "auditor"},
			{sql: "SET SESSION AUTHORIZATION auditor", name: "session_authorization", expected: "auditor"},
			{
				sql:  "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
				name: "transaction_isolation", expected: "serializable",
			},
		}
		clients := make([]*pgx.Conn, len(cases))
		for index, test := range cases {
			original := getSetting(t, other, test.name)
			clients[index] = f.connectClient()
			executeSQL(t, clients[index], test.sql, test.arguments...)
			require.Equal(t, original, getSetting(t, other, test.name), test.sql)
			executeSQL(t, clients[index], "BEGIN; ROLLBACK")
			require.Equal(t, test.expected, getSetting(t, clients[index], test.name), test.sql)
		}
		for _, site := range []string{targetSite, sourceSite} {
			f.cutOver(site)
			for index, test := range cases {
				require.Equal(t, test.expected, getSetting(t, clients[index], test.name), test.sql)
			}
		}
		for index, test := range cases {
			executeSQL(t, clients[index], "DISCARD ALL")
			require.NoError(t, clients[index].DeallocateAll(t.Context()))
			require.Equal(t, getSetting(t, other, test.name), getSetting(t, clients[index], test.name), test.sql)
		}
	})
}

// The trigger is new, and no word of the client's SQL reveals what it does.
func TestStateThatATriggerCreatesReachesNoOtherClient(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		client, other := f.connectClient(), f.connectClient()
		pgtest.Exec(t, f.getCopyDSN(sourceSite), `CREATE TABLE login (id serial); CREATE ROLE auditor;
			CREATE FUNCTION on_login() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				CREATE TEMP TABLE scratch (id int); LISTEN events; PREPARE secret AS SELECT 1; PERFORM pg_advisory_lock(1);
				PERFORM set_config('app.' || 'tenant', 'a', false); SET ROLE auditor; RETURN NULL;
			END $$; CREATE TRIGGER login AFTER INSERT ON login EXECUTE FUNCTION on_login()`)
		executeSQL(t, client, "INSERT INTO login DEFAULT VALUES")
		require.Equal(t, "postgres", queryValue[string](t, other, `SELECT concat(current_user, current_setting('app.tenant', true), to_regclass('scratch'),
			(SELECT pg_listening_channels()), (SELECT name FROM pg_prepared_statements WHERE from_sql),
			(SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()))`))
		requireSQLState(t, pgerrcode.ObjectNotInPrerequisiteState, trySQL(other, "SELECT lastval()"))
	})
}

func TestStartupParametersApplyOnlyToTheirSession(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		first := pgtest.Connect(
			t, f.getDSN("application_name=terminal1&timezone=Asia/Tokyo&options=-c%20work_mem%3D5MB"),
		)
		second, third := pgtest.Connect(t, f.getDSN("application_name=terminal2")), f.connectClient()
		executeSQL(t, first, "SET work_mem = '6MB'; RESET ALL")
		f.cutOver(targetSite)
		require.Equal(t, "5MB", getSetting(t, first, "work_mem"))
		require.Equal(t, "Asia/Tokyo", first.PgConn().ParameterStatus("TimeZone"))
		require.Equal(t, "4MB", getSetting(t, second, "work_mem"))
		for expected, client := range map[string]*pgx.Conn{"terminal1": first, "terminal2": second, "": third} {
			require.Equal(t, expected, getSetting(t, client, "application_name"))
			require.Equal(t, expected, client.PgConn().ParameterStatus("application_name"))
		}
	})
}

func TestGatewayStampsTheEpochUnlessTheClientSetOne(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		expectedEpochs := map[*pgx.Conn]string{pgtest.Connect(t, f.getDSN("options=-c%20lagproof.epoch%3D1")): "1"}
		for sql, expected := range map[string]string{
			"SET work_mem = '5MB'":                            "2",
			"SET lagproof.epoch = 1":                          "1",
			"SELECT set_config('lagproof.epoch', '7', false)": "7",
			"SET lagproof.epoch = 1; RESET ALL":               "2",
			"BEGIN; SET lagproof.epoch = 9; ROLLBACK":         "2",
			"BEGIN; SET LOCAL lagproof.epoch = 1; COMMIT":     "2",
		} {
			client := f.connectClient()
			require.Equal(t, "1", getSetting(t, client, "lagproof.epoch"))
			executeSQL(t, client, sql)
			expectedEpochs[client] = expected
		}
		f.cutOver(targetSite)
		for client, expected := range expectedEpochs {
			require.Equal(t, expected, getSetting(t, client, "lagproof.epoch"))
		}
	})
}

func TestRefusedAssignmentsAreNotRestored(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("session_preload_libraries", "plpgsql"))
	pgtest.Exec(t, server.DSN(), "CREATE ROLE alice LOGIN PASSWORD 'a'")
	f := startGateway(t, server, server.DSN(), server.DSN())
	client := pgtest.Connect(t, f.getRoleDSN("alice", "a", ""))
	for _, sql := range []string{"SET log_statement = 'all'", "SET plpgsql.variable_conflict = use_column"} {
		requireSQLState(t, pgerrcode.InsufficientPrivilege, trySQL(client, sql))
	}
	executeSQL(t, client, "SET work_mem = '5MB'")
	f.cutOver(targetSite)
	require.Equal(t, "5MB", getSetting(t, client, "work_mem"))
}

func TestTransactionModeRefusesWhatItCannotKeep(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client := f.connectClient()
	for _, sql := range []string{
		"SELECT pg_try_advisory_lock(42)", "LISTEN events", "CREATE TEMP TABLE scratch (id int)",
		"PREPARE one AS SELECT 1",
		"DECLARE rows CURSOR WITH HOLD FOR SELECT 1", "LOAD 'plpgsql'",
	} {
		require.ErrorContains(t, trySQL(client, sql), "gateway.pool_mode: session")
		requireSQLState(t, pgerrcode.FeatureNotSupported,
			client.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err)
	}
	require.Zero(t, queryValue[int](t, client, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
	executeSQL(t, client, "BEGIN; CREATE TEMP TABLE scratch (id int) ON COMMIT DROP; SELECT pg_advisory_xact_lock(42)")
	requireSQLState(t, pgerrcode.FeatureNotSupported, trySQL(client, "LISTEN events"))
	requireSQLState(t, pgerrcode.InFailedSQLTransaction, trySQL(client, "SELECT 1"))
	executeSQL(t, client, "ROLLBACK")
}

func TestTempBuffersSurviveAConnectionThatHasUsedATemporaryTable(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, other := f.connectClient(), f.connectClient()
	executeSQL(t, client, "SET temp_buffers = '32MB'")
	executeSQL(t, other, "CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1")
	require.Equal(t, "32MB", getSetting(t, client, "temp_buffers"))
}

func TestStatementDoesNotRunWithoutItsSessionsSettings(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, other := f.connectClient(), f.connectClient()
	executeSQL(t, other, "CREATE ROLE auditor; CREATE TABLE item (id int)")
	executeSQL(t, client, "SET ROLE auditor")
	executeSQL(t, other, "DROP ROLE auditor")
	pipeline := client.PgConn().StartPipeline(t.Context())
	sendBatches(t, pipeline, "INSERT INTO item VALUES (1)", "INSERT INTO item VALUES (2)")
	_, err := pipeline.GetResults()
	require.ErrorContains(t, err, "cannot restore this session's settings")
	require.Zero(t, queryValue[int](t, other, "SELECT count(*) FROM item"))
}

func TestStatementOfADisconnectedClientEnds(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		client, observer := f.connectClient(), pgtest.Connect(t, f.server.DSN())
		client.PgConn().Exec(t.Context(), "SELECT pg_sleep(3600)")
		f.waitForWaitEvent("PgSleep")
		require.NoError(t, client.PgConn().Conn().Close())
		waitUntil(t, func() bool {
			return queryValue[int](t, observer,
				"SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == 0
		})
	})
}

func TestSessionModeGivesEachClientItsOwnBackend(t *testing.T) {
	f := startFixture(t, func(settings *config.Gateway) { settings.PoolSize = 1 })
	for index := range 4 {
		client := f.connectClient()
		require.Equal(t, client.PgConn().PID(), queryValue[uint32](t, client, "SELECT pg_backend_pid()"))
		require.Equal(t, index == 0, queryValue[bool](t, client, "SELECT pg_try_advisory_lock(42)"))
		executeSQL(t, client, fmt.Sprint("BEGIN; CREATE TEMP TABLE scratch AS SELECT ", index))
	}
}

func TestEverySpellingOfAnAssignmentIsKeptOrReported(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		clients := map[string]*pgx.Conn{}
		for _, sql := range []string{
			"SELECT set_config(('app.tenant'), ('north'), false)", "SET /* request 17 */ app.tenant = 'north'",
			"SELECT set_config(CAST('app.tenant' AS text), 'north', false)",
		} {
			clients[sql] = f.connectClient()
			executeSQL(t, clients[sql], sql)
		}
		clients["dotted values"] = f.connectClient()
		for index := range 11 {
			addresses := make([]string, 100)
			for offset := range addresses {
				addresses[offset] = fmt.Sprintf("first.last%d_%d", index, offset)
			}
			executeSQL(t, clients["dotted values"], "SELECT set_config($1, $2, false)", "app.user", strings.Join(addresses, ","))
		}
		executeSQL(t, clients["dotted values"], "SET app.tenant = 'north'")
		computed := f.connectClient()
		err := trySQL(computed, `SELECT set_config(key, value, false) FROM jsonb_each_text('{"app.tenant": "north"}')`)
		f.cutOver(targetSite)
		for name, client := range clients {
			t.Run(name, func(t *testing.T) { require.Equal(t, "north", getSetting(t, client, "app.tenant")) })
		}
		require.ErrorContains(t, errors.Join(err, trySQL(computed, "SELECT 1")), "gateway.custom_settings")
	})
}
