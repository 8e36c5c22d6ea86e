package gateway_test

import (
	"net/url"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func TestResetKeepsTheApplicationNameOfTheLogin(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client := pgtest.Connect(t, f.getDSN("application_name=depot7"))
	for _, sql := range []string{"RESET ALL", "DISCARD ALL", "RESET application_name"} {
		executeSQL(t, client, sql)
		result := client.PgConn().ExecParams(t.Context(), "SHOW application_name", nil, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, "depot7", string(result.Rows[0][0]), sql)
		require.Equal(t, "depot7", client.PgConn().ParameterStatus("application_name"), sql)
	}
}

func TestApplicationNameFollowsAResetAtOnce(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const showSQL, name = "SHOW application_name", `depot'7\`
		client := pgtest.Connect(t, f.getDSN("application_name="+url.QueryEscape(name))).PgConn()
		results, err := client.Exec(t.Context(), `BEGIN; SET application_name = other; RESET ALL -- comment
			;`+showSQL+"; SET LOCAL application_name TO DEFAULT;"+showSQL+"; RESET application_name").ReadAll()
		require.NoError(t, err)
		var tags []string
		for _, result := range results {
			tags = append(tags, result.CommandTag.String())
		}
		require.Equal(t, []string{"BEGIN", "SET", "RESET", "SHOW", "SET", "SHOW", "RESET"}, tags)
		require.Equal(t, []string{name, name}, []string{string(results[3].Rows[0][0]), string(results[5].Rows[0][0])})
		for _, sql := range []string{"SELECT", "RESET ALL"} {
			require.NoError(t, client.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err)
			require.Equal(t, name, string(client.ExecParams(t.Context(), showSQL, nil, nil, nil, nil).Read().Rows[0][0]), sql)
		}
	})
}

func TestApplicationNameFollowsDiscardAllInItsBatch(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const discardSQL, showSQL = "DISCARD ALL", "SHOW application_name"
		const insertSQL = "INSERT INTO item VALUES (1) RETURNING current_setting('application_name')"
		client := pgtest.Connect(t, f.getDSN("application_name=depot7"))
		executeSQL(t, client, "CREATE TABLE item (id int)")
		runBatch := func(statements ...string) (values []string, err error) {
			var batch pgconn.Batch
			for _, sql := range statements {
				batch.ExecParams(sql, nil, nil, nil, nil)
			}
			results, err := client.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
			for _, result := range results {
				for _, row := range result.Rows {
					values = append(values, string(row[0]))
				}
			}
			return values, err
		}
		// DISCARD ALL and VACUUM fail in a transaction that has run another statement.
		values, err := runBatch(discardSQL, discardSQL, "VACUUM item", showSQL, "BEGIN", "ROLLBACK", showSQL)
		require.NoError(t, err)
		require.Equal(t, []string{"depot7", "depot7"}, values)

		values, err = runBatch(discardSQL, insertSQL, "SELECT 1 / 0")
		requireSQLState(t, pgerrcode.DivisionByZero, err)
		require.Equal(t, []string{"depot7"}, values)

		_, err = runBatch("BEGIN", discardSQL, "ROLLBACK", insertSQL)
		requireSQLState(t, pgerrcode.ActiveSQLTransaction, err)
		executeSQL(t, client, "ROLLBACK")
		require.Zero(t, queryValue[int](t, client, "SELECT count(*) FROM item"))
		require.Equal(t, "depot7", client.PgConn().ParameterStatus("application_name"))
	})
}

func TestReadRequirementOfALoginIsTheServersValue(t *testing.T) {
	f := startFixture(t, withReadTimeout(0))
	executeSQL(t, f.installFence(targetSite, control.StateCopying), advanceSQL, 1, "0s")
	connect := func(options string) string { return f.getReadDSN("options=" + url.QueryEscape(options)) }
	requireLoginFailure(t, pgerrcode.CannotConnectNow, connect("--lagproof.min-position=9"))
	requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(pgtest.Connect(t, connect(`--lagproof.min\_position=9`)), "SELECT 1"))
}

func TestOwnNotificationKeepsTheProcessIDOfTheLogin(t *testing.T) {
	f := startFixture(t)
	client := f.connectClient()
	executeSQL(t, client, "LISTEN events")
	f.cutOver(targetSite)
	executeSQL(t, client, "NOTIFY events")
	notification, err := client.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, client.PgConn().PID(), notification.PID)

	other := pgtest.Connect(t, f.getCopyDSN(targetSite))
	executeSQL(t, other, "NOTIFY events")
	notification, err = client.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, other.PgConn().PID(), notification.PID)
}

func TestLookupOfAResultsTypeAfterACutoverEndsTheSession(t *testing.T) {
	forEachMode(t, 1, func(t *testing.T, mode func(*config.Gateway)) {
		const lookupSQL = "SELECT count(*) FROM pg_type"
		f := startFixtureWithTypes(t, mode)
		client, other := f.connectClient(), f.connectClient()
		executeSQL(t, client, "SELECT 'sad'::mood")
		f.cutOver(targetSite)
		executeSQL(t, client, "SELECT 'sad'::mood")
		requireSQLState(t, pgerrcode.AdminShutdown, trySQL(client, lookupSQL))
		executeSQL(t, other, "SELECT 'sad'::mood")
		executeSQL(t, other, lookupSQL)
	})
}

func TestAdvisoryLockOfAViewEndsAPooledSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites("CREATE VIEW next_job AS SELECT pg_try_advisory_lock(1)")
	requireSQLState(t, pgerrcode.TransactionResolutionUnknown, trySQL(f.connectClient(), "TABLE next_job"))
}

func TestLibraryThatIsCreatedAgainHasNoMemoryOfAnEarlierClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	first, second := f.connectClient(), f.connectClient()
	controller := pgtest.Connect(t, f.server.DSN())
	executeSQL(t, controller, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
	executeSQL(t, first, "SELECT 1")
	// One block reports no statistics before its end.
	result := startSQL(pgtest.Connect(t, f.server.DSN()), `DO $$ BEGIN CREATE EXTENSION isn; COMMIT; PERFORM pg_advisory_lock(1);
		DROP EXTENSION isn; COMMIT; PERFORM pg_advisory_lock(2); CREATE EXTENSION isn; END $$`)
	waitForLock := func(key int) {
		waitUntil(t, func() bool {
			return queryValue[bool](t, controller, "SELECT count(*) > 0 FROM pg_locks WHERE objid::int = $1 AND NOT granted", key)
		})
	}
	waitForLock(1)
	executeSQL(t, first, "SELECT isn_weak(true)")
	executeSQL(t, controller, "SELECT pg_advisory_unlock(1)")
	waitForLock(2)
	executeSQL(t, second, "SELECT 1")
	executeSQL(t, controller, "SELECT pg_advisory_unlock(2)")
	require.NoError(t, <-result)
	require.ErrorContains(t, trySQL(second, "SELECT '978-0-393-04002-1'::isbn13"), "check digit")
}

func TestSessionThatKnowsTheTypesOfALostSiteEnds(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t), pgtest.Start(t)
	f := startGateway(t, source, source.DSN(), target.DSN(), withPoolSize(1), setShortQueueTimeout)
	client := f.connectClient()
	executeSQL(t, client, "SELECT count(*) FROM pg_type")
	source.RunWhileStopped(t, func() {
		f.UpdateTopology(func(state *topology.State) {
			state.PrimarySite, state.Epoch, state.LostSites = targetSite, 2, []string{sourceSite}
		})
		f.waitForStatus(func(status gateway.ShardStatus) bool { return status.Epoch == 2 })
		requireSQLState(t, pgerrcode.AdminShutdown, trySQL(client, "SELECT 1"))
	})
}

func TestOwnEpochFollowsTheOutcomeOfItsTransaction(t *testing.T) {
	const assignSQL = "SET lagproof.epoch = 1"
	runInBothModes(t, 2, func(t *testing.T, f *fixture) {
		f.executeAtBothSites("CREATE FUNCTION stamp() RETURNS text RETURN set_config('lagproof.epoch', current_setting('lagproof.epoch'), false)")
		cases := []struct {
			expected   string
			statements []string
		}{
			{"1", []string{assignSQL, "BEGIN", "RESET ALL", "ROLLBACK"}},
			{"1", []string{assignSQL, "BEGIN", "DISCARD ALL", "COMMIT"}},
			{"1", []string{"SET lagproof.epoch FROM CURRENT"}},
			{"1", []string{"DO $$ BEGIN " + assignSQL + "; COMMIT; RAISE division_by_zero; END $$"}},
			{"1", []string{"SELECT stamp()"}},
			{"1", []string{"BEGIN", assignSQL, "SAVEPOINT a", "ROLLBACK TO a", "COMMIT"}},
			{"1", []string{assignSQL + "; COMMIT; BEGIN; RESET ALL; ROLLBACK"}},
			{"1", []string{"ROLLBACK;" + assignSQL}},
			{"2", []string{"BEGIN", assignSQL, "ROLLBACK"}},
			{"2", []string{"BEGIN", assignSQL, "SELECT 1 / 0", "COMMIT"}},
			{"2", []string{assignSQL, "DISCARD ALL"}},
		}
		var clients []*pgx.Conn
		for _, test := range cases {
			client := f.connectClient()
			for _, sql := range test.statements {
				_ = trySQL(client, sql)
			}
			clients = append(clients, client)
		}
		f.cutOver(targetSite)
		for index, test := range cases {
			require.Equal(t, test.expected, getSetting(t, clients[index], "lagproof.epoch"), test.statements)
		}
	})
}

func TestPooledSessionKeepsTheSettingsOfALoginTrigger(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithVersion(18))
	pgtest.Exec(t, server.DSN(), `CREATE ROLE restricted; CREATE ROLE terminal LOGIN PASSWORD 't' IN ROLE restricted;
		CREATE FUNCTION configure() RETURNS event_trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
			PERFORM set_config('app.depot', '7', false), set_config('role', 'restricted', false) WHERE session_user = 'terminal';
		END $$;
		CREATE EVENT TRIGGER configure ON login EXECUTE FUNCTION configure();
		CREATE FUNCTION audit() RETURNS event_trigger STABLE SECURITY DEFINER LANGUAGE plpgsql AS
			$$ BEGIN PERFORM set_config('log_statement', 'ddl', false), set_config('lock_timeout', '9s', false); END $$;
		CREATE EVENT TRIGGER audit ON login EXECUTE FUNCTION audit()`)
	for _, mode := range []string{config.PoolModeSession, config.PoolModeTransaction} {
		f := startGateway(t, server, server.DSN(), server.DSN(), withPool(mode, 1))
		connect := func() *pgx.Conn { return pgtest.Connect(t, f.getRoleDSN("terminal", "t", "")) }
		first, second, reset := connect(), connect(), connect()
		executeSQL(t, second, "SET work_mem = '5MB'; RESET lock_timeout")
		executeSQL(t, reset, "RESET ALL")
		for _, site := range []string{targetSite, sourceSite} {
			for client, expected := range map[*pgx.Conn]string{
				first: "restricted,7,ddl,9s,4MB", second: "restricted,7,ddl,0,5MB", reset: "restricted,,none,0,4MB",
			} {
				require.Equal(t, expected, queryValue[string](t, client, `SELECT concat_ws(',', current_user, current_setting('app.depot', true),
					current_setting('log_statement'), current_setting('lock_timeout'), current_setting('work_mem'))`), mode)
			}
			f.cutOver(site)
		}
	}
}

func TestCutoverIsRefusedWhileARoleCannotCallSetConfig(t *testing.T) {
	f := startFixture(t)
	pgtest.Exec(t, f.server.DSN(), "CREATE ROLE terminal LOGIN PASSWORD 't'; REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC")
	client := pgtest.Connect(t, f.getRoleDSN("terminal", "t", ""))
	const remedySQL = "GRANT EXECUTE ON FUNCTION set_config TO terminal"
	require.ErrorContains(t, f.prepareAttempt(targetSite), remedySQL)
	pgtest.Exec(t, f.server.DSN(), remedySQL)
	f.cutOver(targetSite)
	executeSQL(t, client, "SELECT 1")
}

func TestReplicasReadEndpointRefusesWhatItCannotKeepCurrent(t *testing.T) {
	f := startFixture(t, withReadTimeout(0))
	agent := f.installFence(targetSite, control.StateCopying)
	executeSQL(t, agent, advanceSQL, 1, "0s")
	executeSQL(t, agent, `CREATE FUNCTION public.require_position(value text) RETURNS text
		RETURN set_config('lagproof.min_position', value, false);
		CREATE FUNCTION public.store_receipt() RETURNS oid LANGUAGE sql AS 'SELECT lo_create(0)'`)
	dsn := f.getReadDSN("lagproof.max_staleness=1h")
	t.Run("LISTEN", func(t *testing.T) {
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(pgtest.Connect(t, dsn), "LISTEN events"))
	})
	t.Run("large object", func(t *testing.T) {
		client := pgtest.Connect(t, dsn)
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(client, "SELECT lo_from_bytea(0, 'receipt')"))
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(client, "SELECT store_receipt()"))
		client.PgConn().Frontend().Send(&pgproto3.FunctionCall{
			Function: queryValue[uint32](t, agent, "SELECT 'lo_creat'::regproc::oid"), Arguments: [][]byte{[]byte("-1")},
		})
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(client, "SELECT 1"))
		require.Zero(t, queryValue[int](t, agent, "SELECT count(*) FROM pg_largeobject_metadata"))
	})
	t.Run("role without set_config", func(t *testing.T) {
		executeSQL(t, agent, "CREATE ROLE terminal; REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC")
		client := pgtest.Connect(t, dsn)
		executeSQL(t, client, "SET ROLE terminal")
		executeSQL(t, client, "SELECT 1")
		executeSQL(t, client, "SET lagproof.min_position = 9")
		requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(client, "SELECT 1"))
	})
	t.Run("position that a function requires", func(t *testing.T) {
		reader := pgtest.Connect(t, dsn)
		executeSQL(t, reader, "SELECT require_position('9')")
		requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(reader, "TABLE item"))
	})
	t.Run("end of the migration", func(t *testing.T) {
		reader := pgtest.Connect(t, dsn)
		f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
		requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(reader, "TABLE item"))
	})
}

func TestHoldAsksEverySessionForItsChannelsAtOnce(t *testing.T) {
	t.Parallel()
	// This exceeds what two passes with a limit of 64 could ask.
	const clientCount = 130
	source, target := pgtest.Start(t), pgtest.Start(t)
	pgtest.Exec(t, source.DSN(), `ALTER FUNCTION pg_listening_channels RENAME TO original_channels;
		CREATE FUNCTION pg_catalog.pg_listening_channels() RETURNS SETOF text LANGUAGE plpgsql AS
			'BEGIN PERFORM pg_advisory_xact_lock_shared(1); END'`)
	f := startGateway(t, source, source.DSN(), target.DSN())
	var clients []*pgx.Conn
	for range clientCount {
		clients = append(clients, f.connectClient())
	}
	require.NoError(t, f.prepareAttempt(targetSite))
	blocker := pgtest.Connect(t, source.DSN())
	executeSQL(t, blocker, "SELECT pg_advisory_lock(1)")
	for _, client := range clients {
		executeSQL(t, client, "SELECT 1")
	}
	result := make(chan error, 1)
	go func() { result <- f.holdAttempt(testTimeout) }()
	waitUntil(t, func() bool {
		return queryValue[int](t, blocker, "SELECT count(*) FROM pg_locks WHERE NOT granted") == clientCount
	})
	executeSQL(t, blocker, "SELECT pg_advisory_unlock(1)")
	require.NoError(t, <-result)
}
