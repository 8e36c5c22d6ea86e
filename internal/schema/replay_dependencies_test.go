package schema_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/postdata"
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
	require.NoError(t, postdata.Finish(t.Context(), m.target))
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

func TestDropOwnedFromAnOlderReleaseDropsOnlyWhatThePrimaryLacks(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE analyst; CREATE TABLE scratch (); ALTER TABLE scratch OWNER TO analyst;
		CREATE ROLE clerk; CREATE TABLE invoice (); ALTER TABLE invoice OWNER TO clerk; CREATE ROLE billing`)
	m.transferSchema(t)
	// The applier sets the position in the same way at each commit.
	const hasPositionSQL = `UPDATE lagproof.position SET state = 'streaming', position = applied_position
		RETURNING (position IS NOT NULL)::text`
	require.Equal(t, "true", m.queryTarget(t, hasPositionSQL))
	const olderMarkerSQL = "; UPDATE lagproof.ddl_history SET payload = payload - 'dropped_objects' - 'owners'"
	m.replicateDDL(t, "DROP OWNED BY analyst"+olderMarkerSQL)
	require.Contains(t, m.queryTarget(t, failureErrorsSQL), "older release")
	require.Equal(t, "false", m.queryTarget(t, hasPositionSQL))
	m.requireEqualSchemas(t)
	require.Equal(t, "true", m.queryTarget(t, hasPositionSQL))

	m.replicateDDL(t, "REASSIGN OWNED BY clerk TO billing; DROP OWNED BY clerk"+olderMarkerSQL)
	m.execOnSource(t, "ALTER TABLE invoice RENAME TO bill")
	callEndpoint(t, m.target, schema.CheckCutoverEndpoint)
	require.Equal(t, "invoice", m.queryTarget(t, "SELECT 'invoice'::regclass::text"), "the copy is behind in DDL")
	require.Equal(t, "false", m.queryTarget(t, hasPositionSQL))
	require.NoError(t, m.replayHistory(t))
	callEndpoint(t, m.target, schema.CheckCutoverEndpoint)
	m.requireEqualSchemas(t)
	require.Equal(t, "true", m.queryTarget(t, hasPositionSQL))
}

func TestPartitionWithItsOwnIdentityIsAttachedOnANewerReplica(t *testing.T) {
	t.Parallel()
	m := newMigrationBetween(t, `CREATE SCHEMA "Depot";
		CREATE TABLE scan (id int GENERATED BY DEFAULT AS IDENTITY, depot_id int) PARTITION BY LIST (depot_id)`,
		pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	m.transferSchema(t)
	m.replicateDDL(t, `CREATE TABLE "Depot".scan_1 (LIKE scan INCLUDING ALL);
		ALTER TABLE public.scan ATTACH PARTITION "Depot".Scan_1 FOR VALUES IN (1)`)
	require.Empty(t, m.queryTarget(t, failureErrorsSQL))
	require.Equal(t, "scan", m.queryTarget(t, `SELECT pg_partition_root('"Depot".scan_1')::text`))
	require.Contains(t, strings.Join(callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers(), " "),
		"scan_1_id_seq")
	m.replicateDDL(t, `ALTER TABLE "Depot".scan_1 ALTER id DROP IDENTITY`)
	require.Empty(t, listConditionNames(t, m.target))

	m.replicateDDL(t, "ALTER TABLE ONLY scan ALTER id DROP IDENTITY")
	require.Contains(t, m.queryTarget(t, failureErrorsSQL), "only the partitioned table")
}

func TestRefreshPublishesGeneratedColumnsAfterAServerUpgrade(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE charge (net int, gross int GENERATED ALWAYS AS (net * 2) STORED)",
		pgtest.WithVersion(18))
	m.transferSchema(t)
	// pg_upgrade leaves the publications in this state.
	m.execOnSource(t, `DO $$ BEGIN EXECUTE format('ALTER PUBLICATION %I SET (publish_generated_columns = none)',
		lagproof.find_publication('charge'::regclass)); END $$`)
	callEndpoint(t, m.source, schema.CheckCutoverEndpoint)
	m.execOnSource(t, "UPDATE charge SET net = 5")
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

func TestRemovalOfAnExtensionsOwnerIsReplayed(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE ROLE analyst; CREATE ROLE clerk; CREATE ROLE billing;
			GRANT CREATE ON DATABASE postgres TO analyst, clerk; GRANT CREATE ON SCHEMA public TO clerk;
			SET ROLE analyst; CREATE SCHEMA report; CREATE EXTENSION citext SCHEMA report;
			CREATE TABLE report.note (id int, body report.citext)`, version)
		m.transferSchema(t)
		for _, script := range []string{
			"SET ROLE clerk; CREATE EXTENSION hstore; RESET ROLE; CREATE TABLE invoice (tags hstore)",
			"REASSIGN OWNED BY clerk TO billing; DROP OWNED BY clerk",
			"DROP OWNED BY analyst",
		} {
			m.replicateDDL(t, script)
			require.Empty(t, m.queryTarget(t, failureErrorsSQL), script)
		}
		require.Equal(t, "hstore plpgsql",
			m.queryTarget(t, "SELECT string_agg(extname, ' ' ORDER BY extname) FROM pg_extension"))
		require.Equal(t, dumpSchema(t, m.sourceServer, "--exclude-schema=lagproof"),
			dumpSchema(t, m.targetServer, "--exclude-schema=lagproof"))
	})
}

func TestMixedDropIsReplayed(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "CREATE TABLE staging (); CREATE TABLE scratch ()", version)
		m.transferSchema(t)
		m.replicateDDL(t, "CREATE TEMPORARY TABLE scratch (); DROP TABLE scratch, staging")
		m.requireEqualSchemas(t)
	})
}

func TestCommentDoesNotHideTheConcurrentDropOfAReplicaIdentity(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE parcel (code int NOT NULL); CREATE UNIQUE INDEX "Code" ON parcel (code);
		CREATE INDEX other ON parcel (code)`)
	m.transferSchema(t)
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(),
		"DROP INDEX CONCURRENTLY /* obsolete */ IF EXISTS -- since May\n Public./**/\"Code\"")
	require.ErrorContains(t, err, "is the replica identity of its table")
	m.replicateDDL(t, `DROP INDEX CONCURRENTLY other -- not CONCURRENTLY "Code"`)
	m.requireEqualSchemas(t)
}

func TestTableOfATransactionThatSpansTheInstallationCanBeIndexed(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "")
	migrator := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := migrator.Exec(t.Context(), "BEGIN; CREATE TABLE payment (amount int)")
	require.NoError(t, err)
	installErrors := make(chan error, 1)
	go func() {
		_, err := install.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, rpc.Empty{})
		installErrors <- err
	}()
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, m.sourceServer.DSN(),
			"SELECT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '!lagproof_ddl_2_capture')")
	}, time.Minute, 20*time.Millisecond)
	// A session inside a transaction notices the event triggers when it takes a new lock.
	_, err = migrator.Exec(t.Context(), "TABLE pg_event_trigger; CREATE INDEX ON payment (amount); COMMIT")
	require.NoError(t, err)
	require.NoError(t, <-installErrors)
	m.transferSchema(t)
	m.requireEqualSchemas(t)
}
