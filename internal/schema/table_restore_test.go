package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestDumpOfMigratedTablesIsRestoredOnThePrimary(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE SCHEMA depot; CREATE TABLE depot."Parcel" (id int PRIMARY KEY);
		CREATE TABLE depot.scan (id int) PARTITION BY LIST (id); CREATE TABLE depot.scan_1 PARTITION OF depot.scan DEFAULT`,
		func(_ testing.TB, config *pgserver.Config) {
			config.InitdbArguments = []string{"--encoding=WIN1252", "--locale=C"}
		})
	m.transferSchema(t)
	script := dumpSchema(t, m.sourceServer, "--schema=depot")
	m.execOnSource(t, "DROP SCHEMA depot CASCADE")
	runPsql(t, m.sourceServer, "\\set ON_ERROR_STOP on\n"+script)
	require.Equal(t, script, dumpSchema(t, m.sourceServer, "--schema=depot"))
	require.NoError(t, m.replayHistory(t))
	m.requireEqualSchemas(t)

	const createSQL = `CREATE TRIGGER lagproof_fence BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON depot.scan_1 ` +
		"FOR EACH STATEMENT EXECUTE FUNCTION lagproof.enforce_fence()"
	m.replicateDDL(t, createSQL)
	require.Equal(t, script, dumpSchema(t, m.sourceServer, "--schema=depot"), "the fence is enabled always")
	m.requireEqualSchemas(t)
	_, err := pgtest.Connect(t, m.targetServer.DSN()).Exec(t.Context(), createSQL)
	require.Error(t, err, "a replica refuses the statement")
}

func TestDropOfTheEncodingTriggerIsReplayedOnACopyWithoutIt(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE parcel (id int PRIMARY KEY, note text)", func(_ testing.TB, config *pgserver.Config) {
		config.InitdbArguments = []string{"--encoding=WIN1252", "--locale=C"}
	})
	m.transferSchema(t)
	m.execOnTarget(t, "SET session_replication_role = replica; DROP TRIGGER lagproof_encoding ON parcel")
	m.replicateDDL(t, "DROP TRIGGER lagproof_encoding ON public.parcel; DROP TABLE public.parcel")
	require.Empty(t, m.queryTarget(t, failureErrorsSQL))
	m.requireEqualSchemas(t)
}
