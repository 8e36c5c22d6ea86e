package schema_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

func TestRestoredDumpOfAnUnfinishedCopyKeepsItsPinsAndDeferredObjects(t *testing.T) {
	t.Parallel()
	m := newMigrationBetween(t, `CREATE TABLE account (id int PRIMARY KEY);
		CREATE TABLE "Invoice.1" (id int PRIMARY KEY, account_id int REFERENCES account);
		CREATE FUNCTION get_bucket(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 % 10; END';
		CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN get_bucket($1); END';
		CREATE INDEX ON "Invoice.1" (get_key(id));
		CREATE MATERIALIZED VIEW total AS SELECT get_key(count(*)::int) FROM account`,
		pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	m.restoreSchema(t)
	dsn := m.targetServer.DSN()
	require.Equal(t, 1, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM lagproof.pinned_function"))
	dump, err := exec.CommandContext(t.Context(), filepath.Join(m.targetServer.Config().BinDirectory, "pg_dump"),
		"--create", "--clean", "--dbname", dsn).Output()
	require.NoError(t, err)
	runPsql(t, m.targetServer, "\\connect template1\n"+string(dump))

	require.NoError(t, postdata.Finish(t.Context(), m.target))
	require.Empty(t, listConditionNames(t, m.target))
	require.Equal(t, []int{2, 1, 1}, pgtest.QueryValue[[]int](t, dsn, `SELECT ARRAY[
		(SELECT count(*) FROM pg_indexes WHERE tablename = 'Invoice.1'),
		(SELECT count(*) FROM pg_constraint WHERE confrelid = 'account'::regclass), (SELECT count(*) FROM total)]`))
}

func TestReplayedRenameUpdatesTheSignatureOfAPin(t *testing.T) {
	t.Parallel()
	m := newMigrationBetween(t, `CREATE TABLE invoice (id int PRIMARY KEY);
		CREATE FUNCTION get_bucket(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 % 10; END';
		CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN get_bucket($1); END';
		CREATE INDEX ON invoice (get_key(id))`,
		pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	m.transferSchema(t)
	m.replicateDDL(t, "ALTER FUNCTION get_key RENAME TO get_new_key")
	require.Equal(t, `"public"."get_new_key"(integer)`, m.queryTarget(t, "SELECT signature FROM lagproof.pinned_function"))
}
