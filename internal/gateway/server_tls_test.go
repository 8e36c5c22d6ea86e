package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestServerBeginsToRequireTLSAndACertificate(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	preferDSN := strings.Replace(server.DSN(), "=disable", "=prefer", 1)
	f := startGateway(t, server, preferDSN, preferDSN)
	administrator, directory := pgtest.Connect(t, f.server.DSN()), f.server.Config().DataDirectory
	executeSQL(t, administrator, "CREATE ROLE billing LOGIN PASSWORD 'b'")
	certificate, key := f.env.Identity.CertificateFile, f.env.Identity.KeyFile
	for setting, path := range map[string]string{
		"ssl_cert_file": certificate, "ssl_key_file": key, "ssl_ca_file": f.env.Identity.AuthorityFile,
	} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		// The server must own its key.
		executeSQL(t, administrator, fmt.Sprintf("COPY (SELECT string_to_table('%s', E'\\n')) TO PROGRAM 'cat >%s'",
			content, setting))
		executeSQL(t, administrator, fmt.Sprintf("ALTER SYSTEM SET %s = '%[1]s'", setting))
	}
	executeSQL(t, administrator, "ALTER SYSTEM SET ssl = on")
	rules := "hostssl all billing all scram-sha-256\nhostssl all all all scram-sha-256 clientcert=verify-ca\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "pg_hba.conf"), []byte(rules), 0o600))
	executeSQL(t, administrator, "SELECT pg_reload_conf()")
	dsn := strings.Replace(f.server.DSN(), "=disable", "=require&sslcert="+certificate+"&sslkey="+key, 1)
	waitUntil(t, func() bool {
		connection, err := pgx.Connect(t.Context(), dsn)
		return err == nil && connection.Close(t.Context()) == nil
	})

	// The first gateway still has its plaintext monitor connection.
	for _, gateway := range []*fixture{f, startGateway(t, f.server, dsn, dsn)} {
		require.True(t, pgtest.QueryValue[bool](t, gateway.getRoleDSN("billing", "b", ""),
			"SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"))
		requireLoginFailure(t, pgerrcode.InvalidAuthorizationSpecification, gateway.getDSN(""))
	}
}
