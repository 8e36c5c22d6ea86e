package schema_test

import (
	_ "embed"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/postdata"
	"lagproof.dev/lagproof/internal/schema/reconcile"
)

//go:embed testdata/changes.sql
var sampleChangesSQL string

func (m *migration) replayHistory(t *testing.T) error {
	history, err := reconcile.FetchHistory(t.Context(), m.target)
	if err != nil {
		return err
	}
	return reconcile.ReplayHistory(t.Context(), m.target, history)
}

func (m *migration) replicateDDL(t *testing.T, script string) {
	t.Helper()
	for query := range strings.SplitSeq(script, "\n\n") {
		m.execOnSource(t, query)
	}
	require.NoError(t, m.replayHistory(t))
}

func TestDDLIsReplayedAfterTheCopy(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, sampleSchemaSQL, version)
		m.transferSchema(t)
		m.replicateDDL(t, sampleChangesSQL)
		m.requireEqualSchemas(t)
		require.Equal(t, "d f", pgtest.QueryValue[string](t, m.sourceServer.DSN(),
			"SELECT string_agg(relreplident::text, ' ' ORDER BY relname) FROM pg_class WHERE relname IN "+
				"('größe;', 'tag')"))
		require.Len(t, callEndpoint(t, m.source, install.PlanEndpoint), 3, "no table is left unfenced or unpublished")
	})
}

func TestDDLIsReplayedDuringTheCopy(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, sampleSchemaSQL, version)
		callEndpoint(t, m.source, install.Endpoint)
		m.execOnSource(t, "CREATE TABLE already_in_the_dump ()")
		m.restoreSchema(t)
		m.replicateDDL(t, sampleChangesSQL)
		require.NoError(t, postdata.Finish(t.Context(), m.target))
		m.requireEqualSchemas(t)
	})
}

func TestConstraintsThatIncompleteRowsViolateAreAddedAfterTheCopy(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (parent_id int)")
	m.restoreSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; INSERT INTO child VALUES (1)")
	m.replicateDDL(t, `ALTER TABLE child ADD CONSTRAINT kept FOREIGN KEY (parent_id) REFERENCES parent;
		ALTER TABLE child ADD CONSTRAINT dropped FOREIGN KEY (parent_id) REFERENCES parent;
		ALTER TABLE child DROP CONSTRAINT IF EXISTS dropped`)
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; INSERT INTO parent VALUES (1)")
	require.NoError(t, postdata.Finish(t.Context(), m.target))
	m.requireEqualSchemas(t)
}

func TestReplayUsesThePrimarysValueOfAStableDefault(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE TABLE item (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE item_1 PARTITION OF item DEFAULT;
			INSERT INTO item VALUES (1); CREATE DOMAIN port AS int DEFAULT inet_server_port()`, version)
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; INSERT INTO item VALUES (1)")
		const versionQuery, rowQuery = "SELECT (ctid, xmin, pg_relation_filenode(tableoid))::text FROM item", "SELECT item::text FROM item"
		expectedVersion := pgtest.QueryValue[string](t, m.targetServer.DSN(), versionQuery)
		m.replicateDDL(t, `SET DateStyle = 'SQL, DMY'; ALTER TABLE item ADD created_at timestamptz DEFAULT now() NOT NULL,
			ADD COLUMN IF NOT EXISTS "Ports, ""all"" " int[] DEFAULT ARRAY[inet_server_port(), NULL] /* , */ CHECK (id > 0),
			ADD COLUMN Label text NOT NULL DEFAULT CASE WHEN now() IS NOT NULL THEN 'it''s ' || inet_server_port() END COLLATE "C" -- end
			, ADD is_new bool DEFAULT now() IS NOT DISTINCT FROM NULL NOT NULL, ADD unset int DEFAULT NULL, ALTER id SET DEFAULT 2`)
		require.Equal(t, expectedVersion, pgtest.QueryValue[string](t, m.targetServer.DSN(), versionQuery),
			"the row is not written")
		m.replicateDDL(t, "ALTER TABLE item ADD port port")
		require.Equal(t, pgtest.QueryValue[string](t, m.sourceServer.DSN(), rowQuery),
			pgtest.QueryValue[string](t, m.targetServer.DSN(), rowQuery))
		m.requireEqualSchemas(t)
	})
}

func TestRewriteWithTemporaryObjects(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE item (code text); INSERT INTO item VALUES ('a');
		CREATE FUNCTION get_one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
		CREATE FUNCTION add_one(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + get_one()';
		ALTER TABLE item ADD id int; CREATE INDEX ON item (add_one(id));
		CREATE FUNCTION find_number(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT number FROM mapping WHERE code = $1); END'`)
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; INSERT INTO item VALUES ('a')")
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(),
		"CREATE FUNCTION pg_temp.convert_code(text) RETURNS int RETURN 1; "+
			"ALTER TABLE item ALTER code TYPE int USING pg_temp.convert_code(code)")
	require.ErrorContains(t, err, "calls temporary function convert_code")
	m.replicateDDL(
		t,
		"CREATE TEMP TABLE mapping AS SELECT 'a' AS code, 1 AS number; "+
			"ALTER TABLE item ALTER code TYPE int USING find_number(code)",
	)
	m.requireEqualSchemas(t)
}

func TestRewriteWithASessionDependentValueResendsTheRows(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (id int, age int)")
	callEndpoint(t, m.source, install.Endpoint)
	m.execOnSource(t, `ALTER TABLE item ALTER id TYPE bigint USING txid_current(); ALTER TABLE item ALTER id TYPE text USING session_user;
		ALTER TABLE item ALTER id TYPE interval USING age(id::date); ALTER TABLE item ALTER age TYPE bigint USING age;
		ALTER TABLE item ALTER age TYPE text USING inet_server_port(); ALTER TABLE item ALTER age TYPE numeric(10, 2) USING age::numeric`)
	require.Equal(t, []int{1, 1, 1, 0, 1, 0}, pgtest.QueryValue[[]int](t, m.sourceServer.DSN(),
		"SELECT array_agg(jsonb_array_length(payload -> 'resent_tables') ORDER BY local_lsn) FROM "+
			"lagproof.ddl_history"))
}

func TestDroppingAnInvalidIndexKeepsItsNamesakeInAnotherSchema(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE item (code int); CREATE UNIQUE INDEX "Code" ON item (code);
		CREATE SCHEMA tenant; CREATE TABLE tenant.item AS SELECT 1 AS code FROM generate_series(1, 2);
		CREATE TABLE parent (id int); CREATE UNIQUE INDEX parent_id ON parent (id); CREATE TABLE child (id int REFERENCES parent (id))`)
	m.transferSchema(t)
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(),
		`CREATE UNIQUE INDEX CONCURRENTLY "Code" ON tenant.item (code)`)
	require.Equal(t, pgerrcode.UniqueViolation, postgres.GetSQLState(err))
	m.replicateDDL(t, `SET search_path = tenant, public; DROP INDEX "Code", parent_id CASCADE`)
	m.requireEqualSchemas(t)
}

func TestSequenceBoundsCanExcludeTheReplicasValue(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE SEQUENCE used; CREATE SEQUENCE unused; CREATE SEQUENCE restarted MAXVALUE 10;
			CREATE TABLE item (up int GENERATED ALWAYS AS IDENTITY, down int GENERATED BY DEFAULT AS IDENTITY (INCREMENT -1))`,
			version)
		m.transferSchema(t)
		m.replicateDDL(t, `SELECT setval('used', 500), setval('unused', 500, false); INSERT INTO item SELECT FROM generate_series(1, 500);
			ALTER SEQUENCE restarted MINVALUE 100 MAXVALUE 200 START 100 RESTART 150;
			ALTER TABLE item ALTER up SET MINVALUE 100 SET START 100, ALTER down SET MAXVALUE -100 SET START -100;
			ALTER SEQUENCE used MINVALUE 100 START 100; ALTER SEQUENCE unused MINVALUE 100 START 100 -- comment`)
		m.requireEqualSchemas(t)
	})
}

func TestClusteredIndexesFollowThePrimary(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE "Item" (id int PRIMARY KEY, name text UNIQUE); CLUSTER "Item" USING "Item_pkey";
		CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE plain (id int PRIMARY KEY)`)
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "CLUSTER plain USING plain_pkey")
	m.replicateDDL(t, `CLUSTER "Item" USING "Item_name_key"; CLUSTER parcel USING parcel_pkey`)
	m.requireEqualSchemas(t)
}

func TestOpenTransactionsCreateTablesConcurrently(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "")
	m.transferSchema(t)
	first := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := first.Exec(t.Context(), "BEGIN; CREATE TABLE first ()")
	require.NoError(t, err)
	m.execOnSource(t, "SET lock_timeout = '10s'; CREATE TABLE second AS SELECT 1 AS n")
	_, err = first.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	require.Len(t, callEndpoint(t, m.source, install.PlanEndpoint), 3, "both tables are fenced and published")
}

func TestReplayedCodeKeepsThePrivilegesOfItsAuthor(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE app LOGIN PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO app;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app`)
	m.transferSchema(t)
	require.False(t, pgtest.QueryValue[bool](t, m.sourceServer.DSN(),
		"SELECT has_table_privilege('app', 'lagproof.marker', 'INSERT')"))
	pgtest.Exec(t, m.sourceServer.GetRoleDSN("app", "secret"), `
		CREATE FUNCTION reset_role() RETURNS name LANGUAGE sql STABLE AS $$SELECT set_config('role', 'none', true); SELECT current_user$$;
		CREATE TABLE item ()`)
	m.replicateDDL(t, "")
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; INSERT INTO item DEFAULT VALUES")
	pgtest.Exec(t, m.sourceServer.GetRoleDSN("app", "secret"), "ALTER TABLE item ADD CHECK (reset_role() <> '')")
	m.replicateDDL(t, "")
	require.Contains(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()[0],
		`cannot set parameter "role"`)
}

func TestDDLIsCapturedOnAPromotedStandby(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "")
	standby := m.sourceServer.StartStandby(t)
	callEndpoint(t, m.source, install.Endpoint)
	m.sourceServer.FailOver(t, standby)
	pgtest.Exec(t, standby.DSN(), "SELECT lagproof.confirm_start()")
	pgtest.Exec(t, standby.DSN(), "CREATE TABLE a (); CREATE TABLE b ()")
	require.Equal(t, 2, pgtest.QueryValue[int](t, standby.DSN(), "SELECT count(*) FROM lagproof.ddl_history"))
}

func TestCaptureKeepsTheSessionsLastSequenceValue(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE SEQUENCE counter START 41")
	callEndpoint(t, m.source, install.Endpoint)
	m.execOnSource(t, "SELECT nextval('counter'); CREATE TABLE result (n int); INSERT INTO result VALUES (lastval())")
	require.Equal(t, 41, pgtest.QueryValue[int](t, m.sourceServer.DSN(), "TABLE result"))
}

func TestTablespaceClausesAreNotReplayed(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLESPACE fast LOCATION ''", pgtest.WithSetting("allow_in_place_tablespaces", "on"))
	m.execOnSource(
		t,
		"CREATE TABLE dumped () TABLESPACE fast; CREATE TABLE moved (); "+
			"CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id)",
	)
	m.transferSchema(t)
	m.replicateDDL(t, `CREATE TABLE created (tablespace text PRIMARY KEY USING INDEX TABLESPACE fast) TABLESPACE "fast";
		ALTER TABLE moved SET TABLESPACE fast, ADD n int; CREATE INDEX ON moved (n) TABLESPACE fast WHERE n > 0;
		ALTER TABLE dumped ADD note text DEFAULT 'TABLESPACE fast', SET TABLESPACE pg_default; ALTER INDEX parent_pkey SET TABLESPACE fast;
		ALTER TABLE ALL IN TABLESPACE fast SET TABLESPACE pg_default NOWAIT`)
	require.Empty(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers())
	require.Equal(t, dumpSchema(t, m.sourceServer, "--schema=public", "--no-tablespaces"),
		dumpSchema(t, m.targetServer, "--schema=public", "--no-tablespaces"))
}

func TestFailedReplayBlocksCutoverUntilItIsRetried(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)")
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on; INSERT INTO item VALUES (-1)")
	m.replicateDDL(t, "ALTER TABLE item ADD CHECK (id > 0)")
	require.Contains(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()[0],
		"ALTER TABLE public.item failed")

	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on; DELETE FROM item")
	require.Zero(t, pgtest.QueryValue[int](t, m.targetServer.DSN(), "SELECT lagproof.retry_failed_ddl()"))
	m.requireEqualSchemas(t)
}

func TestParentsThatAreNotMigratedCannotBypassTheFence(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE UNLOGGED TABLE root (id int); CREATE TABLE branch () INHERITS (root); CREATE TABLE leaf () INHERITS (branch);
		CREATE TABLE later (id int); CREATE FOREIGN DATA WRAPPER wrapper; CREATE SERVER remote FOREIGN DATA WRAPPER wrapper;
		CREATE FOREIGN TABLE remote (id int) SERVER remote`)
	m.Config.Schema.Exclude = []string{"public.root", "public.branch", "public.later"}
	m.transferSchema(t)
	m.requireEqualSchemas(t)
	m.execOnSource(t, "ALTER TABLE leaf INHERIT later")
	source := pgtest.Connect(t, m.sourceServer.DSN())
	for _, statement := range []string{"UPDATE root SET id = 1", "DELETE FROM branch", "DELETE FROM later"} {
		_, err := source.Exec(t.Context(), "SET LOCAL lagproof.epoch = 7; "+statement)
		require.Equal(t, pgerrcode.ReadOnlySQLTransaction, postgres.GetSQLState(err), statement)
	}
	_, err := source.Exec(t.Context(), "ALTER TABLE leaf INHERIT remote")
	require.ErrorContains(t, err, "inherits from foreign table")
}

func TestUnreplayableDDLFailsOnThePrimary(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE skipped ();
		CREATE TABLE link (id int NOT NULL); CREATE UNIQUE INDEX link_id ON link (id);
		CREATE FUNCTION create_table() RETURNS void LANGUAGE sql AS 'CREATE TABLE from_sql ()';
		CREATE TRIGGER suppress BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`)
	m.Config.Schema.Exclude = []string{"public.skipped"}
	m.transferSchema(t)
	for statement, expectedMessage := range map[string]string{
		"SELECT create_table()": "its text cannot be determined",
		"DO $$ BEGIN EXECUTE 'CREATE TABLE a (); CREATE TABLE b ()'; END $$":         "its text cannot be determined",
		"CREATE TEMPORARY TABLE scratch (); CREATE TYPE wrapper AS (item scratch)":   "has a temporary type",
		"CREATE TEMPORARY TABLE scratch (); GRANT SELECT ON scratch, item TO PUBLIC": "both temporary and permanent",
		"ALTER TABLE item ENABLE ALWAYS TRIGGER suppress":                            "would fire again on every replica",
		"DROP INDEX CONCURRENTLY public.link_id":                                     "is the replica identity",
		"CREATE TEMP TABLE t (); CREATE TABLE p AS SELECT t FROM t":                  "has a temporary type",
		"CREATE TABLE saved AS TABLE pg_class":                                       "accepts no input",
		"CREATE TEMP TABLE t (); CREATE TABLE p (LIKE t)":                            "definition of temporary table t",
		"CREATE DOMAIN d int; ALTER DOMAIN d ADD CHECK (false) NOT VALID":            "would reject the old values",
		"EXPLAIN ANALYZE CREATE TABLE e AS SELECT; ALTER TABLE e ADD n int":          "fired no event trigger",
		"ALTER TABLE skipped RENAME TO included":                                     "into or out of the excluded tables",
	} {
		_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), statement)
		require.ErrorContains(t, err, expectedMessage, statement)
	}
	_, err := pgtest.Connect(t, m.targetServer.DSN()).Exec(t.Context(), "DROP TABLE item")
	require.Equal(t, pgerrcode.ReadOnlySQLTransaction, postgres.GetSQLState(err), "DDL on a replica is fenced")
	m.requireEqualSchemas(t)
}

func TestRewriteSendsNoRowsToTheApplicationsPublication(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE shared (id int PRIMARY KEY); CREATE TABLE private (id int PRIMARY KEY);
		INSERT INTO shared VALUES (1); INSERT INTO private VALUES (1);
		CREATE PUBLICATION warehouse FOR TABLE shared WITH (publish = 'insert, update')`)
	callEndpoint(t, m.source, install.Endpoint)
	m.execOnSource(t, "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
	m.execOnSource(
		t,
		"ALTER TABLE shared ADD token uuid DEFAULT gen_random_uuid(); "+
			"ALTER TABLE private ADD token uuid DEFAULT gen_random_uuid()",
	)
	require.Zero(t, pgtest.QueryValue[int](t, m.sourceServer.DSN(), `SELECT count(*) FROM
		pg_logical_slot_peek_binary_changes('warehouse', NULL, NULL, 'proto_version', '1', 'publication_names', 'warehouse') WHERE get_byte(data, 0) = ascii('I')`))
	require.Equal(t, []string{"public.shared", "public.private"}, pgtest.QueryValue[[]string](t, m.sourceServer.DSN(),
		"SELECT ARRAY(SELECT jsonb_array_elements_text(payload -> 'resent_tables') FROM lagproof.ddl_history "+
			"ORDER BY local_lsn)"))
}

func TestRenameWaitsForTheWritersOfDependentTables(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TYPE colour AS ENUM ('red'); CREATE TYPE paint AS (colours colour[]); CREATE DOMAIN coat AS paint;
		CREATE SCHEMA shop; CREATE TABLE shop.wall (coat coat); CREATE TYPE unrelated AS ENUM ('a')`)
	callEndpoint(t, m.source, install.Endpoint)
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), "BEGIN; INSERT INTO shop.wall DEFAULT VALUES")
	require.NoError(t, err)
	for _, statement := range []string{
		"ALTER SCHEMA shop RENAME TO store", "ALTER TYPE colour RENAME VALUE 'red' TO 'blue'",
		"ALTER TYPE paint ADD ATTRIBUTE gloss int",
	} {
		_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), "SET lock_timeout = '50ms'; "+statement)
		require.Equal(t, pgerrcode.LockNotAvailable, postgres.GetSQLState(err), statement)
	}
	m.execOnSource(
		t,
		"SET lock_timeout = '20s'; ALTER TYPE colour ADD VALUE 'green'; ALTER TYPE unrelated RENAME VALUE 'a' TO 'b'",
	)
}

func TestCaptureIsSilentWithoutStandardConformingStrings(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item ()", pgtest.WithSetting("standard_conforming_strings", "off"))
	callEndpoint(t, m.source, install.Endpoint)
	config, err := pgconn.ParseConfig(m.sourceServer.DSN())
	require.NoError(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { t.Error(notice.Message) }
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer postgres.Close(connection)
	require.NoError(t, connection.Exec(t.Context(), "DROP TABLE item").Close())
}

func TestGrantsOnTemporaryRelationsAreNotReplayed(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(
			t,
			"CREATE ROLE reader; CREATE TABLE item (); CREATE TABLE date_to (); CREATE TABLE größe (); "+
				"CREATE SCHEMA scratch",
			version,
		)
		m.transferSchema(t)
		const temporarySQL = `CREATE TEMP TABLE item (n serial); CREATE TEMP TABLE "Up to" (); CREATE TEMP TABLE scratch ();`
		m.replicateDDL(t, temporarySQL+`GRANT ALL ON item, "Up to" TO reader; REVOKE UPDATE (n) ON TABLE pg_temp.ITEM FROM reader;
			DO $$ BEGIN GRANT USAGE ON SEQUENCE item_n_seq TO reader; END $$;
			GRANT SELECT ON public.item, date_to TO reader; GRANT SELECT ON größe /* (1) */ TO reader;
			GRANT USAGE ON SCHEMA scratch TO reader; GRANT INSERT ON ALL TABLES IN SCHEMA scratch, public TO reader`)
		_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(),
			temporarySQL+"GRANT DELETE ON item, date_to TO reader")
		require.ErrorContains(t, err, "both temporary and permanent")
		m.requireEqualSchemas(t)
	})
}
