package schema_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/uninstall"
)

func TestDropOfLagproofsPublicationIsRefused(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY); CREATE PUBLICATION lagproof_report")
	m.transferSchema(t)
	for _, server := range []*pgtest.Server{m.sourceServer, m.targetServer} {
		client := pgtest.Connect(t, server.DSN())
		for _, sql := range []string{
			"ALTER PUBLICATION lagproof RENAME TO renamed", "DO 'BEGIN ALTER PUBLICATION lagproof_4 RENAME TO lagproof_99; END'",
			"DROP PUBLICATION lagproof", "DROP PUBLICATION IF EXISTS lagproof_report, lagproof_9 CASCADE",
			"SET session_replication_role = replica; SET quote_all_identifiers = on; DO 'BEGIN DROP PUBLICATION lagproof_15; END'",
		} {
			_, err := client.Exec(t.Context(), sql)
			require.Equal(t, pgerrcode.DependentObjectsStillExist, postgres.GetSQLState(err), "%s: %v", sql, err)
		}
		for _, sql := range []string{
			"CREATE PUBLICATION draft; ALTER PUBLICATION draft RENAME TO final; DROP PUBLICATION final",
			"ALTER PUBLICATION lagproof_4 OWNER TO CURRENT_USER",
			"DROP PUBLICATION IF EXISTS lagproof_report", "SET LOCAL lagproof.agent = on; DROP PUBLICATION lagproof_1",
			"SET LOCAL application_name = pg_restore; DROP PUBLICATION lagproof_2",
		} {
			_, err := client.Exec(t.Context(), sql)
			require.NoError(t, err, sql)
		}
		require.Equal(t, 14, pgtest.QueryValue[int](t, server.DSN(), "SELECT count(*) FROM pg_publication"))
	}
}

func TestUninstallKeepsAPublicationWithASimilarName(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY)")
	callEndpoint(t, m.source, install.Endpoint)
	m.execOnSource(t, "CREATE PUBLICATION lagproof_16; CREATE PUBLICATION lagproof_2027 FOR TABLE invoice")
	runPsql(t, m.sourceServer, uninstall.EmergencySQL)
	require.Equal(t, []string{"lagproof_16", "lagproof_2027"},
		pgtest.QueryValue[[]string](t, m.sourceServer.DSN(), "SELECT ARRAY(SELECT pubname::text FROM pg_publication ORDER BY 1)"))
}

func TestOnlyAnEmptyPublicationIsReplacedWithoutEventTriggers(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY); CREATE TABLE event (day int) PARTITION BY LIST (day)")
	callEndpoint(t, m.source, install.Endpoint)
	requirePublicationCount := func(expected int, sql string) {
		t.Helper()
		m.execOnSource(t, "SET lagproof.agent = on; "+sql)
		callEndpoint(t, m.source, schema.CheckCutoverEndpoint)
		require.Equal(t, expected, pgtest.QueryValue[int](t, m.sourceServer.DSN(), "SELECT count(*) FROM pg_publication"), sql)
	}
	requirePublicationCount(15, "DROP PUBLICATION lagproof_9")
	restore := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := restore.Exec(t.Context(), "SET application_name = pg_restore")
	require.NoError(t, err)
	requirePublicationCount(15, ddl.DropTriggersSQL)
	_, err = restore.Exec(t.Context(), "RESET application_name")
	require.NoError(t, err)
	requirePublicationCount(16, "DROP PUBLICATION lagproof_2; CREATE TABLE unmigrated ()")
	requirePublicationCount(15, `ALTER PUBLICATION lagproof_3 ADD TABLE invoice; ALTER PUBLICATION lagproof DROP TABLE invoice;
		DROP PUBLICATION lagproof_3`)
	requirePublicationCount(14, "ALTER PUBLICATION lagproof_4 ADD TABLE invoice; DROP PUBLICATION lagproof")
}
