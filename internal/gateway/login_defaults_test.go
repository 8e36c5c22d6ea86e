package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

// replaceBackendSQL makes transaction mode replace the connection at the next change of client.
const replaceBackendSQL = "CREATE TEMP TABLE scratch () ON COMMIT DROP"

func TestSessionKeepsTheDefaultsOfItsLogin(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const stateSQL = `SELECT concat_ws(' ', current_user, current_setting('search_path'), current_setting('timezone'),
			current_setting('statement_timeout'), current_setting('app.region'))`
		pgtest.Exec(t, f.server.DSN(), `CREATE ROLE billing; CREATE ROLE alice LOGIN PASSWORD 'a' IN ROLE billing;
			ALTER ROLE alice SET search_path = blue, "a b"; ALTER ROLE alice SET app.region = 'ü';
			ALTER ROLE alice SET statement_timeout = '1h'`)
		dsn := f.getRoleDSN("alice", "a", "")
		client, peer := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		expected := queryValue[string](t, client, stateSQL)
		pgtest.Exec(t, f.server.DSN(), `ALTER ROLE alice RESET ALL; ALTER ROLE alice SET search_path = green;
			ALTER ROLE ALL SET timezone = 'Asia/Tokyo'; ALTER ROLE alice SET role = billing`)
		executeSQL(t, peer, replaceBackendSQL)
		require.Equal(t, expected, queryValue[string](t, client, stateSQL))
		f.cutOver(targetSite)
		require.Equal(t, expected, queryValue[string](t, client, stateSQL))
		executeSQL(t, client, "RESET ALL; RESET ROLE")
		require.Equal(t, expected, queryValue[string](t, client, stateSQL))
		require.Equal(t, "Asia/Tokyo", getSetting(t, pgtest.Connect(t, dsn), "timezone"))

		pgtest.Exec(t, f.server.DSN(), "ALTER ROLE alice SET app.tenant = 'other'")
		f.cutOver(sourceSite)
		err := trySQL(client, "SELECT 1")
		requireSQLState(t, pgerrcode.AdminShutdown, err)
		require.ErrorContains(t, err, "app.tenant has gained a default")
	})
}

func TestNewLoginSharesNoBackendWithRevokedPrivileges(t *testing.T) {
	f := startFixture(t, withPoolSize(2))
	pgtest.Exec(t, f.server.DSN(), `CREATE ROLE billing; CREATE ROLE clerk LOGIN PASSWORD 'a' IN ROLE billing;
		ALTER ROLE clerk SET role = billing; CREATE ROLE operator LOGIN SUPERUSER PASSWORD 'a';
		CREATE ROLE reused LOGIN PASSWORD 'a'`)
	for role, change := range map[string]string{
		"clerk": "REVOKE billing FROM clerk", "operator": "ALTER ROLE operator NOSUPERUSER",
		"reused": `ALTER ROLE reused RENAME TO renamed; DO $$ BEGIN EXECUTE format('CREATE ROLE reused LOGIN PASSWORD %L',
			(SELECT rolpassword FROM pg_authid WHERE rolname = 'renamed')); END $$`,
	} {
		const stateSQL = "SELECT concat(current_user, current_setting('is_superuser'))"
		earlier := pgtest.Connect(t, f.getRoleDSN(role, "a", ""))
		pgtest.Exec(t, f.server.DSN(), change)
		later := pgtest.Connect(t, f.getRoleDSN(role, "a", ""))
		// This takes the connection that the later login has added to the pool.
		executeSQL(t, earlier, "BEGIN")
		require.Equal(t, role+"off", queryValue[string](t, later, stateSQL), change)
		executeSQL(t, earlier, "ROLLBACK")
	}
}

func TestReadEndpointAppliesTheRequirementOfTheRole(t *testing.T) {
	f := startFixture(t, withReadTimeout(0))
	agent := f.installFence(targetSite, control.StateCopying)
	executeSQL(t, agent, advanceSQL, 1, "10s")
	pgtest.Exec(t, f.server.DSN(), "ALTER ROLE postgres SET lagproof.max_staleness = '2s'")
	require.ErrorContains(t, trySQL(pgtest.Connect(t, f.getReadDSN("")), "TABLE item"), "lagproof.max_staleness = 2s")
}

func TestServerProbesAnIdleConnectionUnlessTheClientChoosesOtherwise(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		require.Equal(t, "30", getSetting(t, f.connectClient(), "tcp_keepalives_idle"))
		client := pgtest.Connect(t, f.getDSN("")+"?options=-c%20tcp_keepalives_idle%3D600")
		require.Equal(t, "600", getSetting(t, client, "tcp_keepalives_idle"))
		f.cutOver(targetSite)
		require.Equal(t, "600", getSetting(t, client, "tcp_keepalives_idle"))
	})
}
