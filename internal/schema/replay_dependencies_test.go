package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
)

func TestSuperusersEnumLabelIsReplayedWithoutASuperuser(t *testing.T) {
	t.Parallel()
	const migratorSQL = `CREATE ROLE migrator LOGIN CREATEROLE PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO migrator;
		GRANT SET ON PARAMETER session_replication_role TO migrator;`
	m := newMigration(t, migratorSQL+`CREATE ROLE administrator SUPERUSER; GRANT CREATE ON SCHEMA public TO administrator;
		CREATE TYPE state AS ENUM ('open'); ALTER TYPE state OWNER TO migrator`, pgtest.WithVersion(18))
	pgtest.Exec(t, m.targetServer.DSN(), migratorSQL)
	m.Config.Shards[0].Copies["target"] = m.targetServer.GetRoleDSN("migrator", "secret")
	m.transferSchema(t)
	m.replicateDDL(t, "SET ROLE administrator; ALTER TYPE state ADD VALUE 'paid'; CREATE TYPE kind AS ENUM ()")
	require.Equal(t, "{open,paid}", m.queryTarget(t, "SELECT enum_range(NULL::state)::text"))
	require.Equal(t, "administrator",
		m.queryTarget(t, "SELECT typowner::regrole::text FROM pg_type WHERE typname = 'kind'"))
}

func TestDeferredForeignKeyPrecedesTheStatementsThatWouldInvalidateIt(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE author; CREATE ROLE billing; GRANT CREATE ON SCHEMA public TO author;
		CREATE TABLE vendor (id int PRIMARY KEY); CREATE TABLE carrier (id int PRIMARY KEY);
		CREATE TABLE zone (id int PRIMARY KEY); CREATE TABLE unit (id int PRIMARY KEY);
		GRANT REFERENCES ON vendor, carrier, zone, unit TO author; SET ROLE author;
		CREATE TABLE invoice (id int); CREATE TABLE parcel (id int); CREATE TABLE stock (id int);
		CREATE TABLE reading (id int) PARTITION BY LIST (id); CREATE TABLE expired PARTITION OF reading FOR VALUES IN (1)`)
	m.restoreSchema(t)
	m.execOnTarget(t, `INSERT INTO invoice VALUES (1); INSERT INTO parcel VALUES (1); INSERT INTO reading VALUES (1);
		INSERT INTO stock VALUES (1)`)
	m.replicateDDL(t, `SET ROLE author; ALTER TABLE invoice ADD FOREIGN KEY (id) REFERENCES vendor;
		ALTER TABLE parcel ADD FOREIGN KEY (id) REFERENCES carrier; ALTER TABLE reading ADD FOREIGN KEY (id) REFERENCES zone;
		ALTER TABLE stock ADD FOREIGN KEY (id) REFERENCES unit; RESET ROLE;
		ALTER TABLE invoice OWNER TO billing; REVOKE REFERENCES ON carrier FROM author;
		ALTER TABLE reading DETACH PARTITION expired`)
	require.Equal(t, "1", m.queryTarget(t, "SELECT count(*)::text FROM stock"), "an unaffected table keeps its rows")
	m.execOnTarget(t, `INSERT INTO vendor VALUES (1); INSERT INTO carrier VALUES (1); INSERT INTO zone VALUES (1);
		INSERT INTO unit VALUES (1)`)
	require.NoError(t, schema.Finish(t.Context(), m.target))
	m.requireEqualSchemas(t)
}

func TestConcurrentIndexDropResolvesTheSchema(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE tenant; CREATE SCHEMA tenant AUTHORIZATION tenant;
		CREATE SCHEMA "Other" AUTHORIZATION tenant; SET ROLE tenant;
		CREATE TABLE tenant.invoice (id int NOT NULL); CREATE UNIQUE INDEX número ON tenant.invoice (id);
		ALTER TABLE tenant.invoice REPLICA IDENTITY USING INDEX número; CREATE TABLE "Other".invoice (id int PRIMARY KEY)`)
	m.transferSchema(t)
	connection := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := connection.Exec(t.Context(), "SET ROLE tenant")
	require.NoError(t, err)
	for _, indexName := range []string{"número", `IF EXISTS "tenant" . número`, "postgres.TENANT.número"} {
		_, err = connection.Exec(t.Context(), "DROP INDEX CONCURRENTLY "+indexName)
		require.ErrorContains(t, err, "is the replica identity", indexName)
	}
	const createSQL = `CREATE INDEX número ON "Other".invoice (id)`
	for _, statement := range []string{
		createSQL, `DROP INDEX CONCURRENTLY "Other".número`,
		createSQL, `SET search_path = "Other", tenant`, "DROP INDEX CONCURRENTLY número",
	} {
		_, err = connection.Exec(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	require.NoError(t, m.replayHistory(t))
	m.requireEqualSchemas(t)
}

func TestWritingRewriteOfAReferencedKeyIsReplayed(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const rowsSQL = "INSERT INTO vendor VALUES (1); INSERT INTO invoice VALUES (1, 1)"
		m := newMigration(t, `CREATE TABLE vendor (id int PRIMARY KEY); CREATE TABLE id_map (id int);
			CREATE TABLE invoice (vendor_id int REFERENCES vendor, payer_id int);
			ALTER TABLE invoice ADD FOREIGN KEY (payer_id) REFERENCES vendor NOT VALID;
			CREATE FUNCTION map_id(int) RETURNS bigint LANGUAGE sql AS 'INSERT INTO public.id_map VALUES ($1) RETURNING id';`+
			rowsSQL, version)
		m.transferSchema(t)
		m.execOnTarget(t, rowsSQL)
		m.replicateDDL(t, "ALTER TABLE vendor ALTER id TYPE bigint USING map_id(id), ADD region text")
		require.Empty(t, m.queryTarget(t, failureErrorsSQL))
		require.Equal(t, "1 0", m.queryTarget(t, "SELECT (SELECT count(*) FROM invoice) || ' ' || count(*) FROM id_map"))
		m.requireEqualSchemas(t)
	})
}

func TestDropOwnedFromAnOlderReleaseNamesItsRemedy(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE ROLE analyst; CREATE TABLE scratch (); ALTER TABLE scratch OWNER TO analyst")
	m.transferSchema(t)
	m.replicateDDL(t, `DROP OWNED BY analyst;
		UPDATE lagproof.ddl_history SET payload = payload - 'dropped_objects' - 'owners'`)
	require.Contains(t, m.queryTarget(t, failureErrorsSQL), "older release")
	pgtest.Exec(t, m.targetServer.DSN(),
		"SET lagproof.bypass_fence = on; DROP OWNED BY analyst; DELETE FROM lagproof.ddl_failure")
	m.requireEqualSchemas(t)
}

func TestAddedConstraintNeedsNoLockOnTheUsersOfARowType(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE booking (id int); CREATE TABLE history (previous booking)")
	m.transferSchema(t)
	const beginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE booking ALTER id SET NOT NULL;"
	m.replicateDDL(t, beginSQL+`ALTER TABLE booking ADD CHECK (id > 0);
		ALTER TABLE booking ADD CONSTRAINT booking_key PRIMARY KEY (id); COMMIT`)
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(),
		beginSQL+"ALTER TABLE booking ADD CHECK (id > 1), ADD check_in date")
	require.ErrorContains(t, err, "stores the row type")
	m.requireEqualSchemas(t)
}
