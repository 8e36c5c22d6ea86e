package gateway_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

func requireLoginFailure(t *testing.T, expectedState, dsn string) {
	t.Helper()
	_, err := pgx.Connect(t.Context(), dsn)
	requireSQLState(t, expectedState, err)
}

func TestEachClientRunsAsItsOwnRole(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		pgtest.Exec(t, f.server.DSN(), `
		CREATE ROLE alice LOGIN PASSWORD 'pässword'; CREATE ROLE bob LOGIN PASSWORD 'b'; CREATE ROLE carol LOGIN PASSWORD 'c';
		CREATE ROLE disabled PASSWORD 'b'; CREATE ROLE expired LOGIN PASSWORD 'b' VALID UNTIL '2000-01-01'`)
		clients := map[string]*pgx.Conn{}
		for role, password := range map[string]string{"alice": "pässword", "bob": "b", "carol": "c"} {
			clients[role] = pgtest.Connect(t, f.getRoleDSN(role, password, "sslmode=disable"))
		}
		f.cutOver(targetSite)
		for role, client := range clients {
			require.Equal(t, role, queryValue[string](t, client, "SELECT session_user::text"))
		}
		pgtest.Exec(t, f.server.DSN(), "ALTER ROLE bob PASSWORD 'new'")
		for _, role := range []string{"alice", "bob", "disabled", "expired", "missing"} {
			requireLoginFailure(t, pgerrcode.InvalidPassword, f.getRoleDSN(role, "b", ""))
		}
		executeSQL(t, pgtest.Connect(t, f.getRoleDSN("bob", "new", "")), "SELECT 1")
	})
}

func TestServerChecksThePasswordWhenVerifiersAreUnreadable(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE ROLE migration LOGIN PASSWORD 'm'; CREATE ROLE alice LOGIN PASSWORD 'a²'")
	f := startGateway(t, server, server.GetRoleDSN("migration", "m"), server.GetRoleDSN("migration", "m"))
	require.Equal(
		t, "alice", pgtest.QueryValue[string](t, f.getRoleDSN("alice", "a²", ""), "SELECT session_user::text"),
	)
	pgtest.Exec(t, server.DSN(), "ALTER ROLE alice PASSWORD 'new'")
	requireLoginFailure(t, pgerrcode.InvalidPassword, f.getRoleDSN("alice", "a²", ""))
}

func TestTrustAppliesOnlyWhenEveryServerIsOnLoopback(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(
		t, server.DSN(),
		"CREATE ROLE trusted LOGIN; SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'l'",
	)
	server.RunWhileStopped(t, func() {
		rules := "host all trusted 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 md5\n"
		require.NoError(t, os.WriteFile(
			filepath.Join(server.Config().DataDirectory, "pg_hba.conf"), []byte(rules), 0o600,
		))
	})
	local := startGateway(t, server, server.DSN(), server.DSN())
	pgtest.Exec(t, local.getRoleDSN("trusted", "", ""), "SELECT 1")
	pgtest.Exec(t, local.getRoleDSN("legacy", "l", ""), "SELECT 1")
	requireLoginFailure(t, pgerrcode.InvalidPassword, local.getRoleDSN("legacy", "wrong", ""))

	mixed := startGateway(t, server, server.DSN(), "host="+t.TempDir())
	requireLoginFailure(t, pgerrcode.InvalidAuthorizationSpecification, mixed.getRoleDSN("trusted", "anything", ""))
}

func TestStartupRefusals(t *testing.T) {
	f := startFixture(t, func(settings *config.Gateway) { settings.RequireTLS, settings.MaxClients = "always", 1 })
	requireLoginFailure(t, pgerrcode.InvalidAuthorizationSpecification, f.getDSN("sslmode=disable"))
	requireLoginFailure(t, pgerrcode.InvalidCatalogName, f.getDSN("sslmode=require&dbname=missing"))
	requireLoginFailure(t, pgerrcode.FeatureNotSupported, f.getDSN("sslmode=require&replication=database"))
	requireLoginFailure(t, pgerrcode.InvalidParameterValue, f.getDSN("sslmode=require&timezone=Nowhere"))
	executeSQL(
		t, pgtest.Connect(t, f.getDSN("sslmode=verify-full&sslrootcert="+f.env.Identity.AuthorityFile)), "SELECT 1",
	)
	requireLoginFailure(t, pgerrcode.TooManyConnections, f.getDSN("sslmode=require"))
}

func TestTextThatIsNotUTF8BlocksNoCutover(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE DATABASE legacy ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0")
	dsn := server.GetDSN("legacy")
	pgtest.Exec(
		t, dsn,
		`DO $$ BEGIN EXECUTE E'CREATE FUNCTION greet() RETURNS int LANGUAGE sql AS \'SELECT 1 -- \xe9\''; END $$`,
	)
	f := startGateway(t, server, dsn, dsn)
	client := f.connectClient()
	executeSQL(t, client, "SET app.name = '\xe9'")
	f.cutOver(targetSite)
	require.Equal(t, 0xe9, queryValue[int](t, client, "SELECT ascii(current_setting('app.name')) * greet()"))
}

func TestRefusalOfAServerConnectionNamesItsCause(t *testing.T) {
	f := startFixture(t)
	pgtest.Exec(t, f.server.DSN(), "CREATE ROLE alice LOGIN PASSWORD 'a' CONNECTION LIMIT 0")
	_, err := pgx.Connect(t.Context(), f.getRoleDSN("alice", "a", "sslmode=disable"))
	require.ErrorContains(t, err, `too many connections for role "alice"`)
}

func TestCutoverIsRefusedWhileTheTargetHasAnotherVerifierForAClient(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t), pgtest.Start(t)
	f := startGateway(t, source, source.DSN(), target.DSN())
	f.executeAtBothSites("CREATE ROLE alice LOGIN PASSWORD 'same'")
	migrationRole, alice := f.connectClient(), pgtest.Connect(t, f.getRoleDSN("alice", "same", ""))
	err := f.beginAttempt(targetSite, testTimeout)
	require.Equal(t, rpc.CodeRefused, rpc.GetCode(err))
	require.ErrorContains(t, err, `user "alice"`)

	verifier := pgtest.QueryValue[string](t, source.DSN(), "SELECT rolpassword FROM pg_authid WHERE rolname = 'alice'")
	pgtest.Exec(t, target.DSN(), "ALTER ROLE alice PASSWORD '"+verifier+"'")
	f.cutOver(targetSite)
	for _, client := range []*pgx.Conn{migrationRole, alice} {
		require.Equal(t, target.Config().Port, queryValue[int](t, client, "SELECT inet_server_port()"))
	}
}
