package schema_test

import (
	_ "embed"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

//go:embed testdata/schema.sql
var sampleSchemaSQL string

func TestRestoreDefersIndexesAndFinishRecreatesThem(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, sampleSchemaSQL, version)
		m.restoreSchema(t)
		m.restoreSchema(t)

		require.Equal(t, []string{"totals_invoice_count_idx"}, pgtest.QueryValue[[]string](t, m.targetServer.DSN(),
			"SELECT ARRAY(SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid >= 16384 AND NOT "+
				"indisprimary AND NOT indisreplident)"))
		require.Zero(t, pgtest.QueryValue[int](t, m.targetServer.DSN(),
			"SELECT count(*) FROM pg_constraint WHERE NOT convalidated"))
		require.NotEmpty(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers())

		require.NoError(t, postdata.Finish(t.Context(), m.target))
		require.NoError(t, postdata.Finish(t.Context(), m.target))
		m.requireEqualSchemas(t)
		require.Zero(t, pgtest.QueryValue[int](t, m.targetServer.DSN(), "TABLE totals"))
	})
}

func TestNotValidNotNullConstraintsAreDeferred(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE parent (n int UNIQUE); CREATE TABLE child () INHERITS (parent); INSERT INTO child VALUES (NULL);
		ALTER TABLE child ADD CONSTRAINT own NOT NULL n NOT VALID; ALTER TABLE parent ADD NOT NULL n NOT VALID`,
		pgtest.WithVersion(18))
	m.restoreSchema(t)
	require.True(t, pgtest.QueryValue[bool](t, m.sourceServer.DSN(),
		"SELECT relreplident = 'f' FROM pg_class WHERE relname = 'parent'"))
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; INSERT INTO child VALUES (NULL)")
	require.NoError(t, postdata.Finish(t.Context(), m.target))
	m.requireEqualSchemas(t)
}

func TestTransactionTimeoutOfTheServerDoesNotApply(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithVersion(18), pgtest.WithSetting("transaction_timeout", "1h"))
	connection, err := postgres.Connect(t.Context(), postgres.Database{DSN: server.DSN()}, "schema")
	require.NoError(t, err)
	defer postgres.Close(connection)
	var timeout string
	require.NoError(t, connection.QueryRow(t.Context(), "SHOW transaction_timeout").Scan(&timeout))
	require.Equal(t, "0", timeout)
}

func TestRolesFollowThePrimary(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "CREATE ROLE shared LOGIN PASSWORD 'source';"+sampleSchemaSQL, version)
		pgtest.Exec(t, m.targetServer.DSN(), "CREATE ROLE shared LOGIN PASSWORD 'target'")
		m.transferSchema(t)
		require.Equal(t, `"$user", "Odd, schema", billing 7MB 0`, pgtest.QueryValue[string](t,
			m.targetServer.GetRoleDSN("analyst", "analyst secret"),
			"SELECT concat_ws(' ', current_setting('search_path'), current_setting('work_mem'), "+
				"count(*)) FROM invoice"))

		m.execOnSource(t, "ALTER ROLE owner_role PASSWORD 'rotated'; GRANT reader TO owner_role; DROP ROLE analyst")
		require.Equal(t, []string{"passwords:epoch_1"}, listConditionNames(t, m.target),
			"the password of role shared differs")
		require.True(t, pgtest.QueryValue[bool](t, m.targetServer.GetRoleDSN("owner_role", "rotated"),
			"SELECT pg_has_role('reader', 'USAGE')"))
		_, err := pgx.Connect(t.Context(), m.targetServer.GetRoleDSN("analyst", "analyst secret"))
		require.ErrorContains(t, err, "not permitted to log in")
		pgtest.Connect(t, m.targetServer.GetRoleDSN("shared", "target"))
	})
}

func TestRemovedSettingsAndGrantsFollowThePrimary(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE shared; CREATE ROLE auditor ROLE shared; GRANT CREATE ON DATABASE postgres TO auditor;
		ALTER DATABASE postgres SET work_mem = '9MB'; ALTER ROLE shared IN DATABASE postgres SET jit = off`)
	pgtest.Exec(t, m.targetServer.DSN(), "CREATE ROLE shared; ALTER DATABASE postgres SET random_page_cost = 1")
	m.transferSchema(t)
	const accessSQL = `SELECT concat_ws(' ', pg_has_role('shared', 'auditor', 'MEMBER'), has_database_privilege('auditor', 'postgres', 'CREATE'),
		(SELECT string_agg(setting, ' ' ORDER BY setting) FROM pg_db_role_setting, unnest(setconfig) AS setting))`
	require.Equal(t, "t t jit=off random_page_cost=1 work_mem=9MB",
		pgtest.QueryValue[string](t, m.targetServer.DSN(), accessSQL))

	m.execOnSource(t, `REVOKE auditor FROM shared; REVOKE CREATE ON DATABASE postgres FROM auditor;
		ALTER DATABASE postgres RESET work_mem; ALTER ROLE shared IN DATABASE postgres RESET jit`)
	require.Equal(t, schema.Status{}, callEndpoint(t, m.target, schema.CheckCutoverEndpoint))
	require.Equal(t, "f f random_page_cost=1", pgtest.QueryValue[string](t, m.targetServer.DSN(), accessSQL))
}

func TestUncapturedDifferencesBlockCutover(t *testing.T) {
	t.Parallel()
	m := newMigration(t, sampleSchemaSQL)
	m.transferSchema(t)
	m.execOnSource(t, `SET lagproof.agent = on; CREATE INDEX hidden ON tag (length); GRANT INSERT ON tag TO reader;
		CREATE UNLOGGED TABLE cache (); SELECT lo_create(0)`)

	pgtest.Exec(t, m.targetServer.DSN(),
		"SET lagproof.bypass_fence = on; CREATE INDEX harmless ON tag (name); "+
			"CREATE UNIQUE INDEX stricter ON tag (length)")

	targetBlockers := callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()
	require.Len(t, targetBlockers, 4)
	require.Contains(t, targetBlockers[3], "index public.stricter exists only on this copy")
	require.Contains(t, targetBlockers[0], "index public.hidden is missing")
	require.Contains(t, targetBlockers[2], "reader:INSERT")
	require.Empty(t, callEndpoint(t, m.source, schema.CheckCutoverEndpoint).ListBlockers())
}
