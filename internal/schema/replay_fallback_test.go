package schema_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

func TestStatementsThatCannotBeReplayedVerbatim(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE ROLE reader; CREATE TABLE item (code int, role text); INSERT INTO item VALUES (1), (1);
			CREATE MATERIALIZED VIEW total AS SELECT 1 AS n; CREATE UNIQUE INDEX ON total (n);
			CREATE MATERIALIZED VIEW emptied AS SELECT 1 AS n; CREATE PUBLICATION warehouse;
			CREATE FUNCTION refresh_views() RETURNS void LANGUAGE sql AS
				'REFRESH MATERIALIZED VIEW CONCURRENTLY total; REFRESH MATERIALIZED VIEW emptied WITH NO DATA'`,
			version)
		m.transferSchema(t)
		_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(),
			"CREATE UNIQUE INDEX CONCURRENTLY ON item (code)")
		require.Equal(t, pgerrcode.UniqueViolation, postgres.GetSQLState(err))
		m.replicateDDL(t, `CREATE INDEX ON item (code); DROP INDEX item_code_idx; COMMENT ON INDEX item_code_idx1 IS 'generated name';
			EXPLAIN ANALYZE CREATE TABLE explained AS SELECT 1; DROP TABLE explained;
			CREATE TEMP TABLE scratch (); CREATE FUNCTION list_scratch() RETURNS SETOF scratch LANGUAGE sql AS 'TABLE scratch';
			CREATE DOMAIN scratches AS scratch[]; DROP FUNCTION list_scratch; DROP TABLE scratch CASCADE;
			SELECT refresh_views(); COMMENT ON PUBLICATION warehouse IS 'local'; DROP PUBLICATION warehouse;
			CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql SET role = reader AS 'SELECT count(*) FROM item';
			CREATE PROCEDURE set_roles() SET ROLE 'reader' BEGIN ATOMIC UPDATE item SET role = 'x'; END;
			ALTER PROCEDURE set_roles RESET role; ALTER FUNCTION refresh_views SET "role" TO reader`)
		m.requireEqualSchemas(t)
	})
}

func TestDroppedTableCanHaveTheRowTypeOfAnother(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE address (street text); CREATE TABLE customer (home address)")
	m.transferSchema(t)
	m.replicateDDL(t, "DROP TABLE address, customer")
	m.requireEqualSchemas(t)
}

func TestIndexOfAFailedBuildCanBeAttachedOnceItIsValid(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE TABLE item (code int) PARTITION BY LIST (code);
			CREATE TABLE item_1 PARTITION OF item DEFAULT; INSERT INTO item VALUES (1), (1)`, version)
		m.transferSchema(t)
		connection := pgtest.Connect(t, m.sourceServer.DSN())
		_, err := connection.Exec(t.Context(), "CREATE UNIQUE INDEX CONCURRENTLY leaf ON item_1 (code)")
		require.Equal(t, pgerrcode.UniqueViolation, postgres.GetSQLState(err))
		const attachSQL = "CREATE UNIQUE INDEX root ON ONLY item (code); ALTER INDEX root ATTACH PARTITION leaf"
		for _, statement := range []string{attachSQL, "CREATE UNIQUE INDEX ON item (code)"} {
			_, err = connection.Exec(t.Context(), statement)
			require.ErrorContains(t, err, "it attaches invalid index public.leaf")
		}
		m.replicateDDL(t, "DELETE FROM item\n\nREINDEX INDEX CONCURRENTLY leaf\n\n"+attachSQL)
		m.requireEqualSchemas(t)
	})
}

func TestIndexOfAFailedBuildCanBeAltered(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (code int); INSERT INTO item VALUES (1), (1)")
	m.transferSchema(t)
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), "CREATE UNIQUE INDEX CONCURRENTLY code ON item (code)")
	require.Equal(t, pgerrcode.UniqueViolation, postgres.GetSQLState(err))
	m.replicateDDL(t, `ALTER INDEX code RENAME TO failed; ALTER TABLE failed RENAME TO unused; COMMENT ON INDEX unused IS 'failed';
		ALTER INDEX IF EXISTS unused SET (fillfactor = 80); DROP INDEX unused`)
	m.requireEqualSchemas(t)
}

func TestIndexBuildWaitsForTheReadersOfADeletedRowThatItsExpressionRejects(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (quantity int)")
	m.transferSchema(t)
	targetDSN := m.targetServer.DSN()
	pgtest.Exec(t, targetDSN, "SET lagproof.agent = on; INSERT INTO item VALUES (0)")
	reader := pgtest.Connect(t, targetDSN)
	_, err := reader.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE item")
	require.NoError(t, err)
	pgtest.Exec(t, targetDSN, "SET lagproof.agent = on; DELETE FROM item")
	m.execOnSource(t, "CREATE INDEX CONCURRENTLY ON item ((1 / quantity))")

	replayErrors := make(chan error, 1)
	go func() { replayErrors <- m.replayHistory(t) }()
	const isWaitingSQL = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')"
	for len(replayErrors) == 0 && !pgtest.QueryValue[bool](t, targetDSN, isWaitingSQL) {
		time.Sleep(10 * time.Millisecond)
	}
	postgres.Close(reader)
	require.NoError(t, <-replayErrors)
	m.requireEqualSchemas(t)
}

func TestViewFromExplainAnalyzeBlocksCutoverOnlyUntilItIsDropped(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "")
	m.transferSchema(t)
	m.replicateDDL(
		t, "EXPLAIN ANALYZE CREATE MATERIALIZED VIEW total AS SELECT 1 AS n; REFRESH MATERIALIZED VIEW total",
	)
	blockers := callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()
	require.NotEmpty(t, blockers)
	require.Contains(t, blockers[0], "public.total")
	m.replicateDDL(t, "DROP MATERIALIZED VIEW total")
	m.requireEqualSchemas(t)
}

func TestViolatedCheckIsNotMarkedValidated(t *testing.T) {
	t.Parallel()
	m := newMigration(
		t,
		`CREATE TABLE offer (ends_at timestamptz CONSTRAINT expired CHECK (ends_at > now()) CONSTRAINT held CHECK (ends_at < now()))`,
	)
	m.restoreSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; INSERT INTO offer VALUES ('2000-01-01')")
	require.NoError(t, postdata.Finish(t.Context(), m.target))
	require.Equal(t, "expired false, held true", pgtest.QueryValue[string](t, m.targetServer.DSN(),
		"SELECT string_agg(conname || ' ' || convalidated, ', ' ORDER BY conname) FROM pg_constraint WHERE conrelid "+
			"= 'offer'::regclass"))
}

func TestSuspendedChecksCannotBeSeenOrCommitted(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE payment (amount int); ALTER TABLE payment ADD CHECK (amount > 0) NOT VALID")
	m.transferSchema(t)
	requireRejectedInsert := func() {
		_, err := pgtest.Connect(t, m.targetServer.DSN()).Exec(t.Context(),
			"SET lagproof.agent = on; INSERT INTO payment VALUES (-1)")
		require.Equal(t, pgerrcode.CheckViolation, postgres.GetSQLState(err))
	}
	applier := pgtest.Connect(t, m.targetServer.DSN())
	_, err := applier.Exec(t.Context(), `SET lagproof.agent = on; SET session_replication_role = replica;
		BEGIN; SELECT lagproof.suspend_checks('payment'); INSERT INTO payment VALUES (-1)`)
	require.NoError(t, err)
	requireRejectedInsert()
	_, err = applier.Exec(t.Context(), "COMMIT")
	require.ErrorContains(t, err, "still suspended")
	requireRejectedInsert()
}

func TestSuperusersStatementsAreReplayedWithoutASuperuser(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const migratorSQL = `CREATE ROLE migrator LOGIN CREATEROLE PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO migrator;
			GRANT SET ON PARAMETER session_replication_role TO migrator;`
		m := newMigration(t, migratorSQL+
			`CREATE ROLE administrator SUPERUSER; CREATE ROLE app; CREATE SCHEMA billing AUTHORIZATION app;
			CREATE TABLE billing.invoice (id int); ALTER TABLE billing.invoice OWNER TO app`, version)
		pgtest.Exec(t, m.targetServer.DSN(), migratorSQL)
		m.Config.Shards[0].Copies["target"] = m.targetServer.GetRoleDSN("migrator", "secret")
		m.transferSchema(t)
		m.replicateDDL(t, `ALTER TABLE billing.invoice ADD note text;
			SET ROLE administrator; CREATE INDEX ON billing.invoice (id); CREATE TABLE billing.refund (id serial); GRANT SELECT ON billing.refund TO app`)
		require.Equal(t, dumpSchema(t, m.sourceServer, "--schema=billing"),
			dumpSchema(t, m.targetServer, "--schema=billing"))
		require.False(t, pgtest.QueryValue[bool](t, m.targetServer.DSN(),
			"SELECT pg_has_role('administrator', 'app', 'MEMBER')"))

		m.replicateDDL(t, "CREATE FUNCTION get_pid() RETURNS int LANGUAGE internal AS 'pg_backend_pid'")
		require.Contains(
			t,
			pgtest.QueryValue[string](t, m.targetServer.DSN(),
				"SELECT string_agg(error, '') FROM lagproof.ddl_failure"),
			"a superuser ran it",
		)
	})
}

func TestInterruptedConcurrentDetachIsAdoptedAndFinalized(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(
			t,
			"CREATE TABLE reading (id int PRIMARY KEY) PARTITION BY LIST (id); "+
				"CREATE TABLE expired PARTITION OF reading FOR VALUES IN (1)",
			version,
		)
		m.transferSchema(t)
		reader, detacher := pgtest.Connect(t, m.sourceServer.DSN()), pgtest.Connect(t, m.sourceServer.DSN())
		_, err := reader.Exec(t.Context(), "BEGIN; LOCK TABLE ONLY reading IN ACCESS SHARE MODE")
		require.NoError(t, err)
		_, err = detacher.Exec(t.Context(), "SET lock_timeout = '200ms'")
		require.NoError(t, err)
		_, err = detacher.Exec(t.Context(), "ALTER TABLE reading DETACH PARTITION expired CONCURRENTLY")
		require.Equal(t, pgerrcode.LockNotAvailable, postgres.GetSQLState(err))
		require.NoError(t, reader.Close(t.Context()))

		m.requireEqualSchemas(t)
		require.True(t, pgtest.QueryValue[bool](t, m.targetServer.DSN(),
			"SELECT inhdetachpending FROM pg_inherits WHERE inhrelid = 'expired'::regclass"))
		m.replicateDDL(t, "ALTER TABLE reading DETACH PARTITION expired FINALIZE")
		m.requireEqualSchemas(t)
	})
}
