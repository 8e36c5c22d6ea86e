package postgres_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestConnectionSkipsAHostWithAnotherIdentity(t *testing.T) {
	other, own := pgtest.Start(t), pgtest.Start(t)
	pgtest.Exec(t, other.DSN(), "CREATE SCHEMA lagproof; "+control.BuildIdentitySQL("other"))
	pgtest.Exec(t, other.DSN(), "ALTER ROLE CURRENT_USER PASSWORD "+postgres.QuoteLiteral(own.Config().Password))
	buildDatabase := func(addresses ...string) postgres.Database {
		dsn := pgserver.FormatDSN(pgserver.Superuser, own.Config().Password, pgserver.MaintenanceDatabase, addresses...)
		return postgres.Database{DSN: dsn, ExpectedIdentity: "own"}
	}
	for _, replicationMode := range []string{"", "database"} {
		config, err := postgres.ParseConfig(buildDatabase(other.Address()), "test")
		require.NoError(t, err)
		if replicationMode != "" {
			config.RuntimeParams["replication"] = replicationMode
		}
		_, err = pgx.ConnectConfig(t.Context(), config)
		require.ErrorIs(t, err, postgres.ErrOtherCopy, "replication=%s", replicationMode)
	}

	for _, expectedIdentity := range []postgres.Identity{"", "own"} {
		if expectedIdentity != "" {
			pgtest.Exec(t, own.DSN(), "CREATE SCHEMA lagproof; "+control.BuildIdentitySQL(expectedIdentity))
		}
		connection, err := postgres.Connect(t.Context(), buildDatabase(other.Address(), own.Address()), "test")
		require.NoError(t, err)
		identity, err := postgres.ReadIdentity(t.Context(), connection.PgConn())
		postgres.Close(connection)
		require.NoError(t, err)
		require.Equal(t, expectedIdentity, identity)
	}
}

func TestIdentityAndSlotNameKeepTheirReleasedEncoding(t *testing.T) {
	identity := postgres.NewIdentity("0123456789abcdef", "main", "east")
	require.EqualValues(t, "shard main at site east of migration 0123456789abcdef", identity)
	require.Equal(t, "lagproof_log_02fd07ab0506", control.GetSlotName(control.SlotLog, identity))
}

func TestRestoreOfAnEarlierReleasesDumpIsIncompleteUntilItHasItsFence(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	connection := pgtest.Connect(t, dsn)
	checkAfter := func(sql string) error {
		pgtest.Exec(t, dsn, sql)
		_, err := postgres.ReadUsableIdentity(t.Context(), connection.PgConn(), "own")
		return err
	}
	// An incomplete uninstall leaves such a schema.
	require.NoError(t,
		checkAfter("CREATE SCHEMA lagproof; CREATE TABLE lagproof.marker (); "+control.BuildIdentitySQL("own")))
	require.NoError(t, checkAfter("VACUUM (FULL, FREEZE) lagproof.identity, pg_attribute"))

	pgtest.Exec(t, dsn, "DROP TABLE lagproof.identity; CREATE TABLE lagproof.identity (copy text)")
	require.ErrorIs(t, checkAfter("INSERT INTO lagproof.identity VALUES ('own')"), postgres.ErrRestoreIncomplete)
	require.NoError(t, checkAfter(`CREATE PUBLICATION lagproof FOR TABLE lagproof.marker;
		CREATE TRIGGER lagproof_fence BEFORE UPDATE ON lagproof.marker
		FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`))
}

func TestRestoreIsIncompleteBeforeItHasLoadedTheIdentity(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	connection := pgtest.Connect(t, dsn)
	checkAfter := func(sql string) error {
		require.NoError(t, connection.PgConn().Exec(t.Context(), sql).Close())
		_, err := postgres.ReadUsableIdentity(t.Context(), connection.PgConn(), "own")
		return err
	}
	require.NoError(t, checkAfter("SET application_name = pg_restore"))
	require.ErrorIs(t, checkAfter(`CREATE SCHEMA lagproof; CREATE TABLE lagproof.identity (copy text);
		CREATE TABLE lagproof.migration (name text)`), postgres.ErrRestoreIncomplete)
	require.NoError(t, checkAfter("RESET application_name"), "a restore of only the schema has ended")
	require.ErrorIs(t, checkAfter("INSERT INTO lagproof.migration VALUES ('0001_initial')"), postgres.ErrRestoreIncomplete)
	require.ErrorContains(t, checkAfter("SELECT"), "create the database again")
}
