package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
)

func (m *migration) execOnTarget(t *testing.T, sql string) {
	t.Helper()
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; "+sql)
}

func (m *migration) queryTarget(t *testing.T, query string) string {
	t.Helper()
	return pgtest.QueryValue[string](t, m.targetServer.DSN(), query)
}

const failureErrorsSQL = "SELECT coalesce(string_agg(error, ' '), '') FROM lagproof.ddl_failure"

func TestReplayWritesOnlyTheColumnsThatItAdds(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE invoice (id int PRIMARY KEY); INSERT INTO invoice VALUES (1);
		ALTER TABLE invoice ADD state text DEFAULT 'open', ADD port int; UPDATE invoice SET state = 'paid'`)
	m.transferSchema(t)
	m.execOnTarget(t, "INSERT INTO invoice VALUES (1, 'paid')")
	const rowSQL = "SELECT invoice::text FROM invoice"
	for _, statement := range []string{
		"ALTER TABLE invoice RENAME state TO status",
		"ALTER TABLE invoice ADD IF NOT EXISTS status text DEFAULT 'void'",
		"ALTER TABLE invoice DROP port, ADD port int DEFAULT inet_server_port()",
	} {
		m.replicateDDL(t, statement)
		require.Equal(t, pgtest.QueryValue[string](t, m.sourceServer.DSN(), rowSQL), m.queryTarget(t, rowSQL), statement)
	}
	m.requireEqualSchemas(t)
}

func TestReplayDropsOnlyWhatThePrimaryDropped(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE ROLE former; CREATE ROLE successor; CREATE ROLE obsolete;
			CREATE TABLE ledger (id serial PRIMARY KEY); ALTER TABLE ledger OWNER TO former;
			CREATE TABLE "Scratch" (id serial PRIMARY KEY); ALTER TABLE "Scratch" OWNER TO obsolete;
			CREATE FUNCTION get_one(int) RETURNS int RETURN 1; ALTER FUNCTION get_one OWNER TO obsolete;
			CREATE TABLE event (day int) PARTITION BY LIST (day); CREATE TABLE archive (day int)`, version)
		m.transferSchema(t)
		m.replicateDDL(t, "SET quote_all_identifiers = on; DROP OWNED BY obsolete")
		m.replicateDDL(t, `CREATE TABLE a (); CREATE TABLE b (a a); DROP TABLE a, b;
			CREATE TABLE a (); CREATE TABLE b (a a); DROP TABLE b, a`)
		m.requireEqualSchemas(t)

		m.replicateDDL(t, `CREATE ROLE interim; REASSIGN OWNED BY former TO interim; DROP OWNED BY former;
			SET ROLE interim; ALTER TABLE ledger ADD note text`)
		m.requireEqualSchemas(t)

		m.replicateDDL(t, `REASSIGN OWNED BY interim TO successor; CREATE TABLE draft (); ALTER TABLE draft OWNER TO interim;
			DROP OWNED BY interim`)
		require.Contains(t, m.queryTarget(t, failureErrorsSQL), "which the primary did not drop")
		m.execOnTarget(t, "ALTER TABLE ledger OWNER TO successor; SELECT lagproof.retry_failed_ddl()")
		m.requireEqualSchemas(t)

		m.execOnTarget(t, "ALTER TABLE event ATTACH PARTITION archive DEFAULT")
		m.replicateDDL(t, "DROP TABLE event")
		require.Contains(t, m.queryTarget(t, failureErrorsSQL), "it would drop table public.archive")
		m.execOnTarget(t, "ALTER TABLE event DETACH PARTITION archive; SELECT lagproof.retry_failed_ddl()")
		m.requireEqualSchemas(t)

		m.execOnTarget(t, ddl.DropTriggersSQL)
		m.replicateDDL(t, "DROP OWNED BY successor")
		require.Contains(t, m.queryTarget(t, failureErrorsSQL), "without an event trigger")
		require.Equal(t, "ledger", m.queryTarget(t, "SELECT 'ledger'::regclass::text"))
	})
}

func TestReplayedFunctionsWriteNoRows(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE counter (last_number int); INSERT INTO counter VALUES (0);
		CREATE FUNCTION take_number() RETURNS int LANGUAGE sql
			AS 'UPDATE public.counter SET last_number = last_number + 1 RETURNING last_number';
		CREATE TABLE invoice (id int PRIMARY KEY); INSERT INTO invoice VALUES (1);
		CREATE TABLE line (invoice_id int REFERENCES invoice);
		CREATE MATERIALIZED VIEW ticket AS SELECT take_number() WITH NO DATA`)
	m.transferSchema(t)
	m.execOnTarget(t, "INSERT INTO counter VALUES (0); INSERT INTO invoice VALUES (1)")
	m.replicateDDL(t, "ALTER TABLE invoice ADD number int DEFAULT take_number()")
	m.requireEqualSchemas(t)
	m.replicateDDL(t, "REFRESH MATERIALIZED VIEW ticket")
	require.Contains(t, m.queryTarget(t, failureErrorsSQL), "a function that writes a table")
	m.execOnTarget(t, "SELECT lagproof.retry_failed_ddl()")
	m.execOnTarget(t, `INSERT INTO lagproof.stale_view SELECT 'ticket'::regclass;
		SELECT lagproof.refresh_stale_view('ticket', 'infinity')`)
	require.Equal(t, "0", m.queryTarget(t, "SELECT last_number::text FROM counter"))
}

func TestColumnChangeWaitsForTheWritersOfItsRowType(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE DOMAIN weight AS int; CREATE TABLE parent (id int, note text, weight weight);
		CREATE TABLE booking () INHERITS (parent); CREATE VIEW summary AS SELECT 1 AS total; CREATE TABLE unrelated ();
		CREATE TABLE history (previous booking[], summary summary)`)
	callEndpoint(t, m.source, install.Endpoint)
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), "BEGIN; INSERT INTO history DEFAULT VALUES")
	require.NoError(t, err)
	for _, statement := range []string{
		"ALTER TABLE booking ADD price int", "ALTER TABLE parent ADD price int", "ALTER TABLE parent DROP note",
		"DROP DOMAIN weight CASCADE", "CREATE OR REPLACE VIEW summary AS SELECT 1 AS total, 2 AS average",
	} {
		_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), "SET lock_timeout = '50ms'; "+statement)
		require.ErrorContains(t, err, "55P03", statement)
	}
	m.execOnSource(t, `BEGIN ISOLATION LEVEL REPEATABLE READ; SET lock_timeout = '20s';
		ALTER TABLE booking ADD CHECK (id > 0); ALTER TABLE unrelated ADD id int; COMMIT`)
}

func TestHistoryOmitsTheStatementsThatThePrimaryLacks(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)")
	m.transferSchema(t)
	m.replicateDDL(t, "ALTER TABLE item ADD name text; ALTER TABLE item ADD note text")
	countStatements := func() int {
		require.NoError(t, m.replayHistory(t))
		history, err := ddl.LoadHistory(t.Context(), pgtest.Connect(t, m.targetServer.DSN()))
		require.NoError(t, err)
		return len(history)
	}
	m.execOnSource(t, `SET lagproof.agent = on; CREATE TABLE lagproof.lost AS
		WITH lost AS (DELETE FROM lagproof.ddl_history WHERE payload ->> 'statement' ~ 'note' RETURNING *) TABLE lost`)
	require.Equal(t, 1, countStatements())
	m.execOnSource(t,
		"SET lagproof.agent = on; INSERT INTO lagproof.ddl_history TABLE lagproof.lost; DROP TABLE lagproof.lost")
	require.Equal(t, 2, countStatements(), "a restored primary has regained the statement")
	m.requireEqualSchemas(t)
}

func TestApplicationTablesStayOutOfSchemaLagproof(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE ROLE lagproof SUPERUSER; CREATE TABLE invoice (id int PRIMARY KEY)")
	m.transferSchema(t)
	for _, statement := range []string{
		"CREATE TABLE archive (LIKE invoice)", "SELECT * INTO archive FROM invoice", "CREATE TYPE state AS ENUM ()",
		"CREATE FUNCTION get_one() RETURNS int RETURN 1", "CREATE EXTENSION hstore",
		"ALTER TABLE invoice SET SCHEMA lagproof",
	} {
		_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), "SET ROLE lagproof; "+statement)
		require.ErrorContains(t, err, "into schema lagproof, which is not migrated", statement)
	}
	m.replicateDDL(t, `SET ROLE lagproof; CREATE TABLE public.archive (); CREATE INDEX ON quarantine (reason);
		ALTER TABLE quarantine SET (fillfactor = 90)`)
	m.requireEqualSchemas(t)

	m.execOnSource(t, "SET lagproof.agent = on; CREATE TABLE lagproof.archive AS SELECT 1 AS id")
	require.Contains(t, callEndpoint(t, m.source, schema.CheckCutoverEndpoint).ListBlockers()[0], "table lagproof.archive")
	m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	_, err := uninstall.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, uninstall.Request{})
	require.ErrorContains(t, err, "would drop table lagproof.archive")
	m.execOnSource(t, "CREATE SCHEMA kept; CREATE TABLE kept.archive AS TABLE lagproof.archive; DROP TABLE lagproof.archive")
	callEndpoint(t, m.source, uninstall.Endpoint)
	require.Equal(t, 1, pgtest.QueryValue[int](t, m.sourceServer.DSN(), "TABLE kept.archive"))
}

func TestReplayDoesNotWaitForRoleSynchronization(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE ROLE provisioner NOINHERIT; CREATE ROLE steward;
			GRANT CREATE ON DATABASE postgres TO provisioner`, version)
		m.transferSchema(t)
		m.replicateDDL(t, `CREATE ROLE tenant; GRANT tenant TO provisioner; ALTER DATABASE postgres OWNER TO steward;
			SET ROLE provisioner; CREATE SCHEMA AUTHORIZATION tenant; SET ROLE steward; CREATE TABLE public.ledger ()`)
		m.requireEqualSchemas(t)
	})
}

func TestAddedColumnKeepsTheDefaultOfAMergedChild(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE parcel (id int); CREATE TABLE domestic () INHERITS (parcel);
		CREATE TABLE express (port int DEFAULT 9) INHERITS (domestic); INSERT INTO parcel VALUES (1)`)
	m.transferSchema(t)
	m.execOnTarget(t, "INSERT INTO parcel VALUES (1); INSERT INTO express VALUES (2, 7)")
	m.execOnSource(t, "INSERT INTO express VALUES (2, 7)")
	m.replicateDDL(t, "ALTER TABLE parcel ADD port int DEFAULT inet_server_port()")
	const rowsSQL = "SELECT string_agg(parcel::text, ' ' ORDER BY id) FROM parcel"
	require.Equal(t, pgtest.QueryValue[string](t, m.sourceServer.DSN(), rowsSQL), m.queryTarget(t, rowsSQL))
	m.requireEqualSchemas(t)
}

func TestRepeatedConcurrentIndexBuildKeepsItsGeneratedName(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE member (email text); INSERT INTO member VALUES ('a'), ('a')")
	m.transferSchema(t)
	const buildSQL = "CREATE UNIQUE INDEX CONCURRENTLY ON member (email)"
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), buildSQL)
	require.ErrorContains(t, err, "23505")
	m.replicateDDL(t, "DELETE FROM member\n\n"+buildSQL+"\n\nDROP INDEX CONCURRENTLY member_email_idx")
	m.requireEqualSchemas(t)
}

func TestRowSecurityThatWouldStopTheAppliersIsRefused(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE depot; CREATE SCHEMA depot AUTHORIZATION depot; SET ROLE depot;
		CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END';
		CREATE TABLE parcel (id int CHECK (is_valid(id))); CREATE TABLE plain (id int)`)
	m.transferSchema(t)
	const forceSQL = " ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"
	m.replicateDDL(t, "ALTER TABLE depot.plain"+forceSQL)
	for _, statement := range []string{
		"ALTER TABLE parcel" + forceSQL, "ALTER TABLE plain ADD CHECK (is_valid(id))", "CREATE INDEX ON plain (is_valid(id))",
	} {
		_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), "SET ROLE depot; "+statement)
		require.ErrorContains(t, err, "would run as lagproof's role", statement)
	}
	m.requireEqualSchemas(t)
}

func TestReplayUsesTheAuthorsSessionUserAndSettings(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE ROLE admin SUPERUSER LOGIN PASSWORD 'secret'; CREATE TABLE item (author name)")
	m.transferSchema(t)
	pgtest.Exec(t, m.sourceServer.GetRoleDSN("admin", "secret"), `SET work_mem = '77MB'; SET app.tenant = 'a';
		CREATE POLICY own ON item TO SESSION_USER USING (author = SESSION_USER); CREATE SCHEMA AUTHORIZATION session_user;
		ALTER TABLE item ALTER author SET DEFAULT SESSION_USER, OWNER TO SESSION_USER;
		CREATE FUNCTION get_one() RETURNS int SET work_mem FROM CURRENT SET app.tenant FROM CURRENT RETURN 1`)
	m.replicateDDL(t, "")
	m.requireEqualSchemas(t)
}
