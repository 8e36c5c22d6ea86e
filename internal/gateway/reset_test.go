package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

const (
	countLinksSQL = "SELECT coalesce(cardinality(dblink_get_connections()), 0)"
	// useTemporaryTableSQL makes the next client's reset fail.
	useTemporaryTableSQL = "CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1"
)

// createOpenLink creates a function that leaves a named connection in the memory of dblink.
func createOpenLink(t *testing.T, server *pgtest.Server) {
	pgtest.Exec(t, server.DSN(), "CREATE FUNCTION open_link() RETURNS void LANGUAGE plpgsql AS "+
		"$$ BEGIN PERFORM dblink_connect('private', "+postgres.QuoteLiteral(server.DSN())+"); END $$;"+
		"SELECT pg_stat_force_next_flush()")
}

func getBackendID(t *testing.T, client *pgx.Conn) int {
	return queryValue[int](t, client, "SELECT pg_backend_pid()")
}

func TestLibraryStateReachesNoOtherClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	createOpenLink(t, f.server)
	pgtest.Exec(t, f.server.DSN(), "CREATE EXTENSION dblink; SELECT pg_stat_force_next_flush()")
	client, other := f.connectClient(), f.connectClient()
	executeSQL(t, client, "SELECT open_link()")
	require.Equal(t, 1, queryValue[int](t, client, countLinksSQL))
	require.Zero(t, queryValue[int](t, other, countLinksSQL))
}

func TestStateOfANewLibraryReachesNoOtherClient(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"extension": "CREATE EXTENSION dblink",
		"functions": `CREATE FUNCTION dblink_connect(text, text) RETURNS text LANGUAGE c AS 'dblink';
			CREATE FUNCTION dblink_get_connections() RETURNS text[] LANGUAGE c AS 'dblink'`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, withPoolSize(1))
			createOpenLink(t, f.server)
			client, other := f.connectClient(), f.connectClient()
			// This has the effect of a backend that has yet to report its write counters.
			pgtest.Exec(t, f.server.DSN(), "SET track_counts = off;"+sql)
			executeSQL(t, client, "SELECT open_link()")
			require.Zero(t, queryValue[int](t, other, countLinksSQL))
		})
	}
}

func TestStateOfARemovedLibraryReachesNoOtherClient(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]pgtest.Option{"default": nil, "18": {pgtest.WithVersion(18)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, options...)
			createOpenLink(t, server)
			f := startGateway(t, server, server.DSN(), server.DSN(), withPoolSize(1))
			client, other := f.connectClient(), f.connectClient()
			require.Equal(t, getBackendID(t, client), getBackendID(t, other))
			for _, removalSQL := range []string{"ROLLBACK", "DROP EXTENSION dblink; COMMIT"} {
				executeSQL(t, client, "BEGIN; CREATE EXTENSION dblink; SELECT open_link();"+removalSQL)
				executeSQL(t, other, "BEGIN; CREATE EXTENSION dblink")
				require.Zero(t, queryValue[int](t, other, countLinksSQL), removalSQL)
				executeSQL(t, other, "ROLLBACK")
			}
		})
	}
}

func TestClientsShareABackendIfEveryLibraryIsStateless(t *testing.T) {
	f := startFixture(t, withPoolSize(1), func(settings *config.Gateway) {
		settings.StatelessLibraries = []string{"dblink"}
	})
	pgtest.Exec(t, f.server.DSN(),
		"CREATE EXTENSION dblink; CREATE EXTENSION hstore; SELECT pg_stat_force_next_flush()")
	client, other := f.connectClient(), f.connectClient()
	require.Equal(t, getBackendID(t, client), getBackendID(t, other))
}

func TestClientsShareNoBackendIfLibrariesCannotBeChecked(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{"ALTER ROLE alice SET track_counts = off", "REVOKE SELECT ON pg_proc FROM PUBLIC"} {
		t.Run(sql, func(t *testing.T) {
			f := startFixture(t, withPoolSize(1))
			pgtest.Exec(t, f.server.DSN(), "CREATE ROLE alice LOGIN PASSWORD 'a';"+sql)
			dsn := f.getRoleDSN("alice", "a", "")
			client, other := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
			require.NotEqual(t, getBackendID(t, client), getBackendID(t, other))
		})
	}
}

func TestRandomSeedReachesNoOtherClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	pgtest.Exec(t, f.server.DSN(), "CREATE VIEW fixed_seed AS SELECT setseed(0.5)::text")
	client, other := f.connectClient(), f.connectClient()
	drawAfterSeed := func() float64 {
		executeSQL(t, client, "TABLE fixed_seed")
		return queryValue[float64](t, other, "SELECT random()")
	}
	first, second := drawAfterSeed(), drawAfterSeed()
	require.NotEqual(t, first, second)
}

func TestTemporarySchemaAndBuffersReachNoOtherClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	for _, sql := range []string{
		"CREATE TEMP TABLE scratch () ON COMMIT DROP", "BEGIN;" + useTemporaryTableSQL + "; ROLLBACK",
	} {
		client, other := f.connectClient(), f.connectClient()
		executeSQL(t, client, sql)
		require.Zero(t, queryValue[uint32](t, other, "SELECT pg_my_temp_schema()"))
		executeSQL(t, other, "SET temp_buffers = '32MB'")
	}
}

func TestCustomSettingStaysUndefinedForOtherClients(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, other := f.connectClient(), f.connectClient()
	executeSQL(t, client, "SET app.tenant = 'a'")
	for _, site := range []string{targetSite, sourceSite} {
		require.Equal(t, "a", getSetting(t, client, "app.tenant"))
		require.Nil(t, queryValue[*string](t, other, "SELECT current_setting('app.tenant', true)"))
		f.cutOver(site)
	}
	executeSQL(t, other, "SET app.tenant = 'b'")
	require.Equal(t, getBackendID(t, client), getBackendID(t, other))
}

func TestLocalCustomSettingStaysUndefinedForOtherClients(t *testing.T) {
	const readSQL = "SELECT current_setting('app.tenant', true)"
	f := startFixture(t, withPoolSize(1))
	for _, sql := range []string{"SET LOCAL app.tenant = 'a'", "SELECT set_config('App.Tenant', 'a', true)"} {
		client, other := f.connectClient(), f.connectClient()
		executeSQL(t, client, "BEGIN;"+sql+"; COMMIT")
		require.Nil(t, queryValue[*string](t, other, readSQL), sql)
		require.Equal(t, new(""), queryValue[*string](t, client, readSQL), sql)
	}
}

func TestProcessIDOfAPooledSessionTerminatesNoOtherClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	other, client := f.connectClient(), f.connectClient()
	executeSQL(t, other, "BEGIN")
	require.False(t,
		pgtest.QueryValue[bool](t, f.server.DSN(), "SELECT pg_terminate_backend($1)", client.PgConn().PID()))
	executeSQL(t, other, "COMMIT")
}

func TestStringSyntaxIsKnownAlthoughThePreviousClientHadTheSame(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, other := f.connectClient(), f.connectClient()
	executeSQL(t, other, "SET standard_conforming_strings = off")
	// An assignment would use another connection while the gateway reads the settings of this one.
	executeSQL(t, other, "SELECT 1")
	f.waitForActiveCount(0)
	executeSQL(t, client, "SET standard_conforming_strings = off")
	requireSQLState(t, pgerrcode.FeatureNotSupported, trySQL(client, `SELECT '\'', pg_advisory_lock(1)`))
}

func TestBatchAfterAFailedResetRunsExactlyOnce(t *testing.T) {
	const roundCount = 5
	f := startFixture(t, withPoolSize(2))
	pgtest.Exec(t, f.server.DSN(), `CREATE TABLE item (payload text);
		CREATE FUNCTION stage() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+useTemporaryTableSQL+`; RETURN NULL; END $$;
		CREATE TRIGGER stage AFTER INSERT ON item EXECUTE FUNCTION stage()`)
	payload := strings.Repeat("x", 1<<20)
	writers := []func(*pgx.Conn) error{
		func(client *pgx.Conn) error {
			return trySQL(client, fmt.Sprintf("INSERT INTO item VALUES ('%s')", payload))
		},
		func(client *pgx.Conn) error { return trySQL(client, "INSERT INTO item VALUES ($1)", payload) },
		func(client *pgx.Conn) error {
			return trySQL(client, "INSERT INTO item VALUES ($1) RETURNING 1", payload)
		},
		func(client *pgx.Conn) error {
			_, err := client.PgConn().CopyFrom(t.Context(), strings.NewReader(payload), "COPY item FROM STDIN")
			return err
		},
	}
	clients := make([]*pgx.Conn, len(writers))
	for index := range clients {
		clients[index] = f.connectClient()
		executeSQL(t, clients[index], "SET work_mem = '5MB'")
	}
	for range roundCount {
		var tasks errgroup.Group
		for index, write := range writers {
			tasks.Go(func() error { return write(clients[index]) })
		}
		require.NoError(t, tasks.Wait())
	}
	for _, client := range clients {
		require.Equal(t, "5MB", getSetting(t, client, "work_mem"))
	}
	require.Equal(t, roundCount*len(writers),
		queryValue[int](t, clients[0], "SELECT count(*) FROM item WHERE payload = $1", payload))
}

// During a migration, a lease replaces the check of the libraries at each change of client.
func TestStateOfALibraryCreatedUnderALeaseReachesNoOtherClient(t *testing.T) {
	f, agent := startMigrationWithStandby(t, withPoolSize(1))
	executeSQL(t, agent, ddl.BuildInstallSQL()+ddl.CreateTriggersSQL)
	createOpenLink(t, f.server)
	client, other := f.connectClient(), f.connectClient()
	f.waitForOneRoundTrip(t, func() error { return trySQL(client, "SELECT 1") })
	require.Equal(t, getBackendID(t, other), getBackendID(t, client))
	executeSQL(t, agent, "SET track_counts = off; CREATE EXTENSION dblink")
	executeSQL(t, client, "SELECT open_link()")
	require.Zero(t, queryValue[int](t, other, countLinksSQL))
}
