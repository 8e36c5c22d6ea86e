package schema_test

import (
	_ "embed"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

func TestStatementsInAResyncReloadTheTablesWhoseRowsTheyReject(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const migratorSQL = `CREATE ROLE migrator LOGIN CREATEROLE PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO migrator;
			GRANT SET ON PARAMETER session_replication_role TO migrator;`
		const rowsSQL = `
			INSERT INTO invoice SELECT n, CASE WHEN n IN (7, 400) THEN 'n/a' ELSE n::text END FROM generate_series(1, 500) AS n;
			INSERT INTO payment SELECT n, nullif(n, 3), n FROM generate_series(1, 9) AS n;
			INSERT INTO event VALUES ('first'); INSERT INTO stock VALUES (9); INSERT INTO intact VALUES (1); INSERT INTO reading VALUES (1);`
		m := newMigration(t, migratorSQL+`CREATE ROLE app; CREATE SCHEMA billing AUTHORIZATION app; SET ROLE app;
			SET search_path = billing; CREATE DOMAIN quantity AS int;
			CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END';
			CREATE TABLE invoice (id int PRIMARY KEY, amount text) PARTITION BY RANGE (id);
			CREATE TABLE "Invoice 1" PARTITION OF invoice FOR VALUES FROM (1) TO (300);
			CREATE TABLE invoice_2 PARTITION OF invoice DEFAULT;
			CREATE TABLE payment (id int PRIMARY KEY CHECK (is_valid(id)), payer int, item_count quantity);
			CREATE TABLE event (note text); CREATE TABLE stock (item_count quantity); CREATE TABLE intact (id int);
			CREATE TABLE reading (id int) PARTITION BY RANGE (id); CREATE TABLE reading_other PARTITION OF reading DEFAULT;`+rowsSQL, version)
		pgtest.Exec(t, m.targetServer.DSN(), migratorSQL)
		m.Config.Shards[0].Copies["target"] = m.targetServer.GetRoleDSN("migrator", "secret")
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on; SET search_path = billing;"+rowsSQL+`
			UPDATE lagproof.position SET state = 'resync_required'; INSERT INTO lagproof.resync_start (position) VALUES (1)`)
		m.execOnSource(t, `SET lagproof.bypass_fence = on; UPDATE billing.invoice SET amount = id;
			UPDATE billing.payment SET payer = id, item_count = 1; DELETE FROM billing.stock; DELETE FROM billing.reading`)
		m.replicateDDL(t, `SET ROLE app; ALTER TABLE billing.invoice ALTER amount TYPE int USING amount::int;
			ALTER TABLE billing.payment ALTER payer SET NOT NULL; ALTER DOMAIN billing.quantity ADD CHECK (VALUE < 9);
			ALTER TABLE billing.payment ADD token uuid DEFAULT gen_random_uuid(); ALTER TABLE billing.event ADD id serial;
			CREATE TABLE billing.reading_1 PARTITION OF billing.reading FOR VALUES FROM (1) TO (5);
			ALTER TABLE billing.intact ALTER id TYPE bigint, ALTER id SET NOT NULL`)

		requireReloaded(t, m, "Invoice 1=299 event=1 invoice_2=201 payment=9 reading_other=1 stock=1")
		require.Equal(t, 1, pgtest.QueryValue[int](t, m.targetServer.DSN(), "SELECT count(*) FROM billing.intact"))
		require.Equal(t, dumpSchema(t, m.sourceServer, "--schema=billing"), dumpSchema(t, m.targetServer, "--schema=billing"))
	})
}

// requireReloaded checks that no statement has failed, and that the unproven rows in the quarantine are expected, as TABLE=COUNT.
func requireReloaded(t *testing.T, m *migration, expected string) {
	t.Helper()
	require.Empty(t, pgtest.QueryValue[[]string](t, m.targetServer.DSN(), "SELECT ARRAY(SELECT error FROM lagproof.ddl_failure)"))
	require.Equal(t, expected, pgtest.QueryValue[string](t, m.targetServer.DSN(), `
		SELECT coalesce(string_agg(concat(table_name, '=', row_count), ' ' ORDER BY table_name COLLATE "C"), '') FROM lagproof.unproven_rows AS unproven
		WHERE row_count = (SELECT count(*) FROM lagproof.quarantine WHERE table_name = unproven.table_name AND id BETWEEN first_id AND last_id)`))
}

func TestMissedVolatileDefaultMovesEveryRowToTheQuarantine(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const rowsSQL = `INSERT INTO invoice VALUES (1, 1), (2, 2); INSERT INTO event VALUES (1), (2), (3); INSERT INTO payment VALUES (1, 1, 1);
			INSERT INTO numbered VALUES (1), (2); INSERT INTO formatted TABLE numbered;`
		m := newMigration(t, `CREATE TABLE invoice (id int PRIMARY KEY, number int UNIQUE); CREATE TABLE event (number int UNIQUE);
			CREATE TABLE payment (id int PRIMARY KEY, invoice_number int REFERENCES invoice (number) ON DELETE CASCADE,
				event_number int REFERENCES event (number));
			CREATE TABLE numbered (id int PRIMARY KEY); CREATE TABLE formatted (id int PRIMARY KEY); CREATE SEQUENCE reference;`+rowsSQL, version)
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on;"+rowsSQL+`
			UPDATE lagproof.position SET state = 'resync_required'; INSERT INTO lagproof.resync_start (position) VALUES (1)`)
		m.replicateDDL(t, `ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid();
			ALTER TABLE invoice DROP CONSTRAINT invoice_pkey, ADD PRIMARY KEY (token);
			ALTER TABLE event ADD token uuid DEFAULT gen_random_uuid();
			ALTER TABLE numbered ADD number serial UNIQUE CHECK (number BETWEEN 1 AND 9);
			ALTER TABLE formatted ADD code text DEFAULT concat('INV-', nextval('reference')) CHECK (code ~ '^INV-[0-9]+$');
			CREATE UNIQUE INDEX ON formatted (code)`)
		requireReloaded(t, m, "event=3 formatted=2 invoice=2 numbered=2")
		require.Equal(t, "0 0 1 4", pgtest.QueryValue[string](t, m.targetServer.DSN(), `
			SELECT concat_ws(' ', (SELECT count(*) FROM invoice), (SELECT count(*) FROM event), (SELECT count(*) FROM payment),
				(SELECT count(DISTINCT relation) FROM lagproof.resync_start, unnest(reloaded_oids) AS relation))`))
	})
}

func TestResentTableGoesToTheQuarantineOnlyIfItsRowsDiffer(t *testing.T) {
	t.Parallel()
	const rowsSQL = "INSERT INTO invoice VALUES (1, 1); INSERT INTO intact TABLE invoice;"
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY, amount int); CREATE TABLE intact (LIKE invoice);"+rowsSQL)
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on;"+rowsSQL+
		"INSERT INTO invoice VALUES (2, NULL); UPDATE lagproof.position SET state = 'streaming'")
	m.execOnSource(t, `ALTER TABLE invoice ADD number serial UNIQUE, ALTER amount SET NOT NULL;
		ALTER TABLE intact ADD token uuid DEFAULT gen_random_uuid()`)
	conn := pgtest.Connect(t, m.targetServer.DSN())
	_, err := conn.Exec(t.Context(), "SET lagproof.agent = on; SET search_path = pg_catalog")
	require.NoError(t, err)
	for _, payload := range pgtest.QueryValue[[]string](t, m.sourceServer.DSN(), "SELECT array_agg(payload::text) FROM lagproof.ddl_history") {
		require.NoError(t, ddl.Replay(t.Context(), conn.PgConn(), []byte(payload)))
	}
	requireReloaded(t, m, "invoice=2")
	require.Zero(t, pgtest.QueryValue[int](t, m.targetServer.DSN(), "SELECT count(number) + (SELECT count(token) FROM intact) FROM invoice"))
}

func TestRowSummaryIsIndependentOfTheEncoding(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	summaries := map[string]string{}
	for _, encoding := range []string{"UTF8", "LATIN1", "SQL_ASCII"} {
		pgtest.Exec(t, server.DSN(), fmt.Sprintf(`CREATE DATABASE "%s" ENCODING '%[1]s' LOCALE 'C' TEMPLATE template0`, encoding))
		config, err := pgx.ParseConfig(server.DSN())
		require.NoError(t, err)
		config.Database = encoding
		conn, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)

		// In SQL_ASCII, chr(252) has no UTF8 form.
		_, err = conn.Exec(t.Context(), `CREATE SCHEMA lagproof; SET check_function_bodies = off;
			CREATE FUNCTION lagproof.create_row_reader(regclass) RETURNS text RETURN NULL;
			CREATE FUNCTION lagproof.list_user_functions(regclass) RETURNS SETOF oid LANGUAGE sql AS 'SELECT 0::oid LIMIT 0';
			CREATE TABLE invoice AS SELECT chr(252) AS customer;`+rowSummariesSQL)
		require.NoError(t, err)
		var summary string
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT lagproof.summarize_rows('invoice', '{customer}', true)").Scan(&summary))
		summaries[encoding] = summary
		require.NoError(t, conn.Close(t.Context()))
	}
	require.Equal(t, summaries["UTF8"], summaries["LATIN1"])
	require.Regexp(t, `^1 -?\d+$`, summaries["SQL_ASCII"])
}

//go:embed ddl/sql/row_summaries.sql
var rowSummariesSQL string
