package gateway_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func writeAccessRules(t *testing.T, server *pgtest.Server, rules string) {
	t.Helper()
	require.NoError(t, os.WriteFile(filepath.Join(server.Config().DataDirectory, "pg_hba.conf"), []byte(rules), 0o600))
	pgtest.Exec(t, server.DSN(), "SELECT pg_reload_conf()")
}

// connectFrom logs in from another loopback address than the gateway's.
func connectFrom(t *testing.T, address, dsn string) error {
	t.Helper()
	settings, err := pgx.ParseConfig(dsn)
	require.NoError(t, err)
	settings.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}).DialContext
	connection, err := pgx.ConnectConfig(t.Context(), settings)
	if err == nil {
		t.Cleanup(func() { postgres.Close(connection) })
	}
	return err
}

func TestClientAddressHasOnlyTheAccessThatTheServerGivesIt(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t), pgtest.Start(t)
	pgtest.Exec(
		t, source.DSN(),
		"CREATE ROLE staff; CREATE ROLE alice LOGIN PASSWORD 'a' IN ROLE staff; CREATE ROLE bob LOGIN PASSWORD 'a'",
	)
	const gatewayRule = "host all all 127.0.0.1/32 scram-sha-256\n"
	writeAccessRules(t, source, gatewayRule+`host all +staff 127.0.0.2/32 reject
		host other all 127.0.0.3/32 scram-sha-256
		host all all 127.0.0.4/32 ident
		hostnossl all postgres,alice 127.0.0.0 255.255.255.252 scram-sha-256`)
	writeAccessRules(t, target, gatewayRule)
	f := startGateway(t, source, source.DSN(), target.DSN())
	for _, test := range []struct{ address, role, mode, expected string }{
		{"127.0.0.2", "alice", "disable", "pg_hba.conf rejects"},
		{"127.0.0.3", "bob", "disable", "no pg_hba.conf entry"},
		{"127.0.0.3", "alice", "require", "no pg_hba.conf entry"},
		{"127.0.0.4", "alice", "disable", "the gateway cannot perform"},
	} {
		require.ErrorContains(
			t, connectFrom(t, test.address, f.getRoleDSN(test.role, "a", "sslmode="+test.mode)), test.expected,
		)
	}
	require.NoError(t, connectFrom(t, "127.0.0.2", f.getDSN("sslmode=disable")))
	require.ErrorContains(t, f.prepareAttempt(targetSite), `no pg_hba.conf entry for host "127.0.0.2"`)

	unprivilegedDSN := source.GetRoleDSN("bob", "a")
	unreadable := startGateway(t, source, unprivilegedDSN, unprivilegedDSN)
	require.ErrorContains(t, connectFrom(t, "127.0.0.3", unreadable.getRoleDSN("alice", "a", "")),
		"set gateway.allowed_networks")
	listed := startGateway(t, source, unprivilegedDSN, unprivilegedDSN, func(settings *config.Gateway) {
		settings.AllowedNetworks = []string{"127.0.0.3/32"}
	})
	require.NoError(t, connectFrom(t, "127.0.0.3", listed.getRoleDSN("alice", "a", "")))
	require.ErrorContains(t, connectFrom(t, "127.0.0.2", listed.getRoleDSN("alice", "a", "")),
		"not in gateway.allowed_networks")
}

func TestNewLoginFollowsTheServersCurrentRules(t *testing.T) {
	runInBothModes(t, 2, func(t *testing.T, f *fixture) {
		pgtest.Exec(t, f.server.DSN(), "CREATE ROLE alice LOGIN PASSWORD 'a'")
		dsn := f.getRoleDSN("alice", "a", "sslmode=disable")
		require.Equal(t, "4MB", getSetting(t, pgtest.Connect(t, dsn), "work_mem"))
		earlier := pgtest.Connect(t, dsn)
		pgtest.Exec(t, f.server.DSN(), "ALTER ROLE alice SET work_mem = '5MB'")
		later := pgtest.Connect(t, dsn)
		executeSQL(t, earlier, "SELECT 1")
		require.Equal(t, "5MB", getSetting(t, later, "work_mem"))
		pgtest.Exec(t, f.server.DSN(), "ALTER ROLE alice CONNECTION LIMIT 0")
		requireLoginFailure(t, pgerrcode.TooManyConnections, dsn)
	})
}

func TestRevokedLoginLosesItsPooledConnections(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	pgtest.Exec(t, f.server.DSN(), "CREATE ROLE alice LOGIN PASSWORD 'a'")
	revoked, other := pgtest.Connect(t, f.getRoleDSN("alice", "a", "")), f.connectClient()
	pgtest.Exec(t, f.server.DSN(), "ALTER ROLE alice NOLOGIN")
	_, err := revoked.WaitForNotification(t.Context())
	require.ErrorContains(t, err, "its login is no longer valid")
	executeSQL(t, other, "SELECT 1")
}

func TestCertificateIsReloadedAndDirectTLSIsAccepted(t *testing.T) {
	t.Parallel()
	server, directory := pgtest.Start(t), t.TempDir()
	f := newFixture(t, server, server.DSN(), server.DSN())
	settings := &f.Config.Gateway
	settings.CertificateFile, settings.KeyFile =
		filepath.Join(directory, "certificate"), filepath.Join(directory, "key")
	copyFile := func(source, destination string) {
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(destination, content, 0o600))
	}
	getSubject := func() string {
		client := pgtest.Connect(t, f.getDSN("sslmode=require&sslnegotiation=direct"))
		return client.PgConn().Conn().(*tls.Conn).ConnectionState().PeerCertificates[0].Subject.CommonName
	}
	first, second := f.env.Identity, f.Environments[sourceSite+"-0"].Identity
	copyFile(first.CertificateFile, settings.CertificateFile)
	copyFile(first.KeyFile, settings.KeyFile)
	f.startService()
	original := getSubject()
	copyFile(second.CertificateFile, settings.CertificateFile)
	require.Equal(t, original, getSubject(), "the key does not match yet")
	copyFile(second.KeyFile, settings.KeyFile)
	require.NotEqual(t, original, getSubject())
}

func TestAccessRulesFailClosed(t *testing.T) {
	f := startFixture(t)
	role := strings.Repeat("r", 63)
	pgtest.Exec(t, f.server.DSN(), "CREATE ROLE "+role+" LOGIN PASSWORD 'a'")
	const otherRules = "host all all 127.0.0.0/8 scram-sha-256\n"
	loadRules := func(rules string) {
		const loadTimeSQL = "SELECT pg_conf_load_time()::text"
		previous := pgtest.QueryValue[string](t, f.server.DSN(), loadTimeSQL)
		writeAccessRules(t, f.server, rules+"\n"+otherRules)
		waitUntil(t, func() bool { return pgtest.QueryValue[string](t, f.server.DSN(), loadTimeSQL) != previous })
	}
	requireRefusal := func(t *testing.T, name string) {
		requireSQLState(t, pgerrcode.InvalidAuthorizationSpecification,
			connectFrom(t, "127.0.0.2", f.getRoleDSN(name, "a", "")))
	}
	editRules := func(t *testing.T) {
		path, later := filepath.Join(f.server.Config().DataDirectory, "pg_hba.conf"), time.Now().Add(time.Hour)
		require.NoError(t, os.WriteFile(path, []byte(otherRules), 0o600))
		require.NoError(t, os.Chtimes(path, later, later))
	}
	rejection := "host all " + role + " 127.0.0.2/32 reject"
	loadRules(rejection)
	t.Run("long name", func(t *testing.T) { requireRefusal(t, role+"x") })
	t.Run("edit after a login", func(t *testing.T) {
		waitUntil(t, func() bool { return connectFrom(t, "127.0.0.2", f.getDSN("")) == nil })
		editRules(t)
		requireRefusal(t, role)
	})
	t.Run("edit before a login", func(t *testing.T) {
		loadRules(rejection)
		editRules(t)
		requireRefusal(t, role)
	})
	t.Run("invalid line", func(t *testing.T) {
		loadRules(rejection)
		loadRules("host all " + role + " 127.0.0.2/32,127.0.0.3/32 reject")
		requireRefusal(t, role)
	})
	loadRules("hostssl all all 10.0.0.0/8 reject")
	waitUntil(t, func() bool { return connectFrom(t, "127.0.0.2", f.getRoleDSN(role+"x", "a", "")) == nil })
}
