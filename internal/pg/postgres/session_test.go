package postgres_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestEachConnectionReadsThePasswordFile(t *testing.T) {
	t.Parallel()
	server, passwordFile := pgtest.Start(t), filepath.Join(t.TempDir(), "pgpass")
	pgtest.Exec(t, server.DSN(), "CREATE ROLE migrator LOGIN")
	rotatePassword := func(password string) {
		pgtest.Exec(t, server.DSN(), fmt.Sprintf("ALTER ROLE migrator PASSWORD '%s'", password))
		require.NoError(t, os.WriteFile(passwordFile, []byte("*:*:*:migrator:"+password+"\n"), 0o600))
	}
	rotatePassword("first")
	database := postgres.Database{
		DSN: strings.Replace(server.GetRoleDSN("migrator", "none"), ":none@", "@", 1) + "&passfile=" + passwordFile,
	}
	config, err := postgres.ParseConfig(database, "test")
	require.NoError(t, err)
	pool, err := postgres.NewPool(database, "test", 1)
	require.NoError(t, err)
	defer pool.Close()

	rotatePassword("second")
	require.NoError(t, pool.Ping(t.Context()))
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	postgres.Close(connection)

	config.Password = "supplied by the caller"
	_, err = pgx.ConnectConfig(t.Context(), config)
	require.ErrorContains(t, err, "password authentication failed")
}

func TestReplicationConnectionHasNoTransactionTimeout(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithVersion(18), pgtest.WithSetting("transaction_timeout", "1min"))
	config, err := postgres.ParseConfig(postgres.Database{DSN: server.DSN()}, "test")
	require.NoError(t, err)
	config.RuntimeParams["replication"], config.DefaultQueryExecMode = "database", pgx.QueryExecModeSimpleProtocol
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer postgres.Close(connection)
	var timeout string
	require.NoError(t, connection.QueryRow(t.Context(), "SHOW transaction_timeout").Scan(&timeout))
	require.Equal(t, "0", timeout)
}

func TestOnlyTheDatabasesLimitOnTemporaryFilesIsLifted(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("temp_file_limit", "1GB"))
	for _, step := range []struct{ sql, expectedLimit string }{
		{"SELECT", "1GB"},
		{"ALTER DATABASE postgres SET temp_file_limit = '1MB'", "-1"},
		{"ALTER ROLE CURRENT_USER SET temp_file_limit = '2MB'", "2MB"},
	} {
		pgtest.Exec(t, server.DSN(), step.sql)
		connection, err := postgres.Connect(t.Context(), postgres.Database{DSN: server.DSN()}, "test")
		require.NoError(t, err)
		var limit string
		require.NoError(t, connection.QueryRow(t.Context(), "SHOW temp_file_limit").Scan(&limit))
		postgres.Close(connection)
		require.Equal(t, step.expectedLimit, limit, step.sql)
	}
}
