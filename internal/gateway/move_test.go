package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

func requireNotification(t *testing.T, expected string, listener *pgx.Conn) {
	t.Helper()
	notification, err := listener.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, notification.Payload)
}

func TestStateThatChangesAfterPrepareMovesToo(t *testing.T) {
	f := startFixture(t, func(settings *config.Gateway) { settings.CustomSettings = []string{"app.configured"} })
	f.executeAtBothSites(`CREATE TABLE item (id int); CREATE FUNCTION log_in() RETURNS void LANGUAGE plpgsql
		AS $$ BEGIN PERFORM set_config('app.tenant', 'a', false), set_config('app.' || 'configured', 'b', false); END $$`)
	client := f.connectClient()
	executeSQL(t, client, "SET work_mem = '5MB'; PREPARE add(int) AS SELECT $1 + 1; PREPARE removed AS SELECT 1")
	require.NoError(t, f.prepareAttempt(targetSite))
	require.Equal(
		t, 1,
		queryValue[int](
			t, client, "SELECT count(*) FROM pg_stat_activity WHERE datname = 'test1' AND application_name = ''",
		),
	)

	executeSQL(t, client, `RESET work_mem; SELECT log_in(); DEALLOCATE removed; DEALLOCATE add;
		INSERT INTO item VALUES (1); PREPARE add(int) AS SELECT $1 + 2 -- comment`)
	_, err := client.PgConn().Prepare(t.Context(), "", "SELECT $1::int * 2", nil)
	require.NoError(t, err)
	late := f.connectClient()
	executeSQL(t, late, "SET work_mem = '6MB'")
	require.NoError(t, f.holdAttempt(testTimeout))
	f.decideAttempt(topology.CutoverCommitted)

	result := client.PgConn().ExecPrepared(t.Context(), "", [][]byte{[]byte("21")}, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Equal(t, "42", string(result.Rows[0][0]))
	require.Equal(t, "test1 4MB a b", queryValue[string](t, client,
		"SELECT concat_ws(' ', current_database(), current_setting('work_mem'), current_setting('app.tenant'), "+
			"current_setting('app.configured'))"))
	require.Equal(t, 12, queryValue[int](t, client, "EXECUTE add(10)"))
	requireSQLState(t, pgerrcode.InvalidSQLStatementName, trySQL(client, "EXECUTE removed"))
	require.Zero(t, queryValue[int](t, client, "SELECT count(*) FROM item"), "only PREPARE is replayed")
	require.Equal(t, "6MB", getSetting(t, late, "work_mem"))
}

func TestListenerLosesNoNotificationAtCutover(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites(`CREATE FUNCTION subscribe() RETURNS void LANGUAGE plpgsql AS $$ BEGIN LISTEN "Év"; END $$`)
	early, late := f.connectClient(), f.connectClient()
	executeSQL(t, early, `LISTEN "Év"`)
	require.NoError(t, f.prepareAttempt(targetSite))
	executeSQL(t, late, "SELECT subscribe()")
	require.NoError(t, f.holdAttempt(testTimeout))
	pgtest.Exec(t, f.getCopyDSN(sourceSite), `NOTIFY "Év", 'last'`)
	// Another gateway may learn of the decision first.
	pgtest.Exec(t, f.getCopyDSN(targetSite), `NOTIFY "Év", 'first'`)
	f.decideAttempt(topology.CutoverCommitted)
	executeSQL(t, f.connectClient(), `NOTIFY "Év", 'second'`)
	for _, listener := range []*pgx.Conn{early, late} {
		for _, payload := range []string{"last", "first", "second"} {
			requireNotification(t, payload, listener)
		}
	}
}

func TestGatewayThatMissedTheCutoverEndsOnlyItsListeners(t *testing.T) {
	f := startFixture(t)
	listener, client := f.connectClient(), f.connectClient()
	executeSQL(t, listener, "LISTEN events")
	executeSQL(t, client, "SET work_mem = '5MB'")
	f.UpdateTopology(func(state *topology.State) { state.PrimarySite, state.Epoch = targetSite, 2 })
	_, err := listener.WaitForNotification(t.Context())
	require.ErrorContains(t, err, "may have missed notifications")
	require.Equal(
		t, "2 5MB",
		queryValue[string](t, client, "SELECT current_setting('lagproof.epoch') || ' ' || current_setting('work_mem')"),
	)
}

func TestStatementThatDDLInvalidatedFailsWithoutEndingItsSession(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites("CREATE TABLE staging (id int); CREATE TABLE item AS SELECT 1 AS amount")
	client := f.connectClient()
	executeSQL(t, client, "PREPARE read_staging AS TABLE staging")
	require.Equal(t, 1.0, queryValue[float64](t, client, "TABLE item"))
	f.executeAtBothSites("DROP TABLE staging; ALTER TABLE item ALTER amount TYPE real")
	f.cutOver(targetSite)
	requireSQLState(t, pgerrcode.UndefinedTable, trySQL(client, "EXECUTE read_staging"))
	executeSQL(t, client, "DEALLOCATE read_staging")
	requireSQLState(t, pgerrcode.FeatureNotSupported, client.QueryRow(t.Context(), "TABLE item").Scan(new(float64)))
	require.Equal(t, 1.0, queryValue[float64](t, client, "TABLE item"))
}

func TestUnmovableSessionsAreNamedAndEndWithAnError(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites(`CREATE FUNCTION stage() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CREATE TEMP TABLE scratch (id int); END $$;
		CREATE TABLE account (tenant text); CREATE POLICY own ON account USING (tenant = current_setting('app.tenant'))`)
	clients := map[string]*pgx.Conn{}
	for moveBlocker, sql := range map[string]string{
		"a session advisory lock": "SELECT pg_advisory_lock(1)",
		"a cursor WITH HOLD":      "DECLARE rows CURSOR WITH HOLD FOR SELECT 1",
		"state of setseed":        "SELECT setseed(0)", "temporary objects": "SELECT stage()",
	} {
		clients[moveBlocker] = f.connectClient()
		executeSQL(t, clients[moveBlocker], sql)
	}
	movable := f.connectClient()
	executeSQL(t, movable, "SELECT stage(), pg_advisory_lock(2); SET app.region = 'a'")
	f.waitForStatus(func(status gateway.ShardStatus) bool { return status.UnmovableCount == 4 })
	executeSQL(t, movable, "DISCARD TEMP; SELECT pg_advisory_unlock(2)")

	status, err := gateway.InspectEndpoint.Call(t.Context(), f.env.Client, f.env.Node, gateway.InspectRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"app.region", "app.tenant"}, status.Shards[0].CustomSettings)
	require.Len(t, status.Shards[0].UnmovableSessions, len(clients))
	for _, listed := range status.Shards[0].UnmovableSessions {
		require.Equal(t, clients[listed.MoveBlockers[0]].PgConn().PID(), listed.ProcessID)
	}

	require.NoError(t, f.beginAttempt(targetSite, testTimeout))
	f.decideAttempt(topology.CutoverAborted)
	executeSQL(t, clients["temporary objects"], "TABLE scratch")
	f.cutOver(targetSite)
	for moveBlocker, client := range clients {
		_, err := client.WaitForNotification(t.Context())
		requireSQLState(t, pgerrcode.AdminShutdown, err)
		require.ErrorContains(t, err, moveBlocker)
	}
	require.Equal(t, "a", getSetting(t, movable, "app.region"))
}

func TestStatementTimeoutDoesNotFailTheReadOfTheSession(t *testing.T) {
	f := startFixture(t)
	client, blocker := f.connectClient(), pgtest.Connect(t, f.getCopyDSN(sourceSite))
	executeSQL(t, client, "SET statement_timeout = '2s'")
	executeSQL(t, blocker, "BEGIN; LOCK pg_settings")
	released := startSQL(blocker, "SELECT pg_sleep(3); COMMIT")
	require.NoError(t, f.prepareAttempt(targetSite))
	require.Empty(t, f.service.GetStatus().Shards[0].UnmovableSessions)
	require.NoError(t, <-released)
	f.cutOver(targetSite)
	require.Equal(t, "2s", getSetting(t, client, "statement_timeout"))
}

func TestSessionWhoseSettingTheTargetRefusesEnds(t *testing.T) {
	f := startFixture(t)
	client := f.connectClient()
	executeSQL(t, client, "CREATE TEXT SEARCH CONFIGURATION only_here (COPY = simple)")
	executeSQL(t, client, "SET default_text_search_config = only_here")
	f.cutOver(targetSite)
	require.ErrorContains(t, trySQL(client, "SELECT 1"), "a setting that site target refuses")
}

func TestPrepareFailsIfLagproofsRoleCannotLogInToTheTargetNow(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t), pgtest.Start(t)
	f := startGateway(t, source, source.DSN(), target.DSN())
	require.NoError(t, f.prepareAttempt(targetSite))
	pgtest.Exec(t, target.DSN(), "ALTER ROLE postgres PASSWORD 'rotated'")
	err := f.prepareAttempt(targetSite)
	require.Equal(t, rpc.CodeRefused, rpc.GetCode(err))
	require.ErrorContains(t, err, "password authentication failed")
}

func TestSessionThatCalledAFunctionWithHiddenStateEndsAtACutover(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites(`CREATE EXTENSION dblink;
		CREATE FUNCTION seed() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM setseed(0.25); END $$;
		CREATE FUNCTION sample() RETURNS void RETURN seed();
		CREATE FUNCTION enter(key text) RETURNS text RETURN set_config('app.' || key, 'north', false);
		CREATE FUNCTION enter_locally(key text) RETURNS text RETURN set_config('app.' || key, 'north', true);
		CREATE FUNCTION open_link(dsn text) RETURNS text RETURN dblink_connect('audit', dsn)`)
	clients := map[string]*pgx.Conn{}
	for name, sql := range map[string]string{
		"seed": "DO $$ BEGIN PERFORM sample(); END $$", "setting": "SELECT enter('tenant')",
		"dblink": "SELECT open_link('" + f.server.DSN() + "')",
	} {
		clients[name] = f.connectClient()
		executeSQL(t, clients[name], sql)
	}
	other := f.connectClient()
	executeSQL(t, other, "SELECT enter_locally('tenant')")
	f.cutOver(targetSite)
	for name, client := range clients {
		t.Run(name, func(t *testing.T) { requireSQLState(t, pgerrcode.AdminShutdown, trySQL(client, "SELECT 1")) })
	}
	executeSQL(t, other, "SELECT 1")
}

func TestStatementThatIsValidOnlyInsideItsTransactionSurvivesCutovers(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites("CREATE SCHEMA north; CREATE TABLE north.shipment AS SELECT 1 AS id")
	client := f.connectClient()
	runRequest := func() {
		executeSQL(t, client, "BEGIN; SET LOCAL search_path = north; CREATE TEMP TABLE staging (id int) ON COMMIT DROP")
		executeSQL(t, client, "INSERT INTO staging VALUES ($1)", 1)
		require.Equal(t, 1, queryValue[int](t, client, "SELECT id FROM shipment WHERE id > $1", 0))
		executeSQL(t, client, "COMMIT")
	}
	runRequest()
	f.cutOver(targetSite)
	runRequest()
	for _, site := range []string{sourceSite, targetSite} {
		f.cutOver(site)
		executeSQL(t, client, "SELECT 1")
	}
	runRequest()
}

func TestInspectionDoesNotEndAListenerThatIsBehind(t *testing.T) {
	const notificationCount = 4000
	f := startFixture(t, setShortQueueTimeout)
	listener := connectRawClient(t, f.getDSN(""))
	listener.exchangeMessages(matchOccurrence("ReadyForQuery", 1), &pgproto3.Query{String: "LISTEN jobs"})
	pgtest.Exec(t, f.server.DSN(), fmt.Sprintf(
		"SELECT count(pg_notify('jobs', n || repeat('x', 7000))) FROM generate_series(1, %d) AS n", notificationCount))
	// A backend can also wait briefly while the gateway is still reading.
	for range 10 {
		f.waitForWaitEvent("ClientWrite")
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, f.prepareAttempt(targetSite))
	listener.exchangeMessages(matchOccurrence("NotificationResponse", notificationCount))
}
