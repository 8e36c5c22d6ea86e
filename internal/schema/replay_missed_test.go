package schema_test

import (
	_ "embed"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

func TestStatementsInAResyncKeepTheRowsThatTheyReject(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const migratorSQL = `CREATE ROLE migrator LOGIN CREATEROLE PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO migrator;
			GRANT SET ON PARAMETER session_replication_role TO migrator;`
		const rowsSQL = `
			INSERT INTO invoice SELECT n, CASE WHEN n IN (7, 400) THEN 'n/a' ELSE n::text END FROM generate_series(1, 500) AS n;
			INSERT INTO payment SELECT n, nullif(n, 3), n FROM generate_series(1, 9) AS n;
			INSERT INTO event VALUES ('first');`
		m := newMigration(t, migratorSQL+`CREATE ROLE app; CREATE SCHEMA billing AUTHORIZATION app; SET ROLE app;
			SET search_path = billing; CREATE DOMAIN quantity AS int;
			CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END';
			CREATE TABLE invoice (id int PRIMARY KEY, amount text) PARTITION BY RANGE (id);
			CREATE TABLE "Invoice 1" PARTITION OF invoice FOR VALUES FROM (1) TO (300);
			CREATE TABLE invoice_2 PARTITION OF invoice DEFAULT;
			CREATE TABLE payment (id int PRIMARY KEY CHECK (is_valid(id)), payer int, item_count quantity);
			CREATE TABLE event (note text);`+rowsSQL, version)
		pgtest.Exec(t, m.targetServer.DSN(), migratorSQL)
		m.Config.Shards[0].Copies["target"] = m.targetServer.GetRoleDSN("migrator", "secret")
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on; SET search_path = billing;"+rowsSQL+`
			UPDATE lagproof.position SET state = 'resync_required'; INSERT INTO lagproof.resync_start (position) VALUES (1)`)
		m.execOnSource(t, `SET lagproof.bypass_fence = on; UPDATE billing.invoice SET amount = id;
			UPDATE billing.payment SET payer = id, item_count = 1`)
		m.replicateDDL(t, `SET ROLE app; ALTER TABLE billing.invoice ALTER amount TYPE int USING amount::int;
			ALTER TABLE billing.payment ALTER payer SET NOT NULL; ALTER DOMAIN billing.quantity ADD CHECK (VALUE < 9);
			ALTER TABLE billing.payment ADD token uuid DEFAULT gen_random_uuid(); ALTER TABLE billing.event ADD id serial;
			ALTER TABLE billing.payment ALTER id TYPE int USING id + 100`)

		query := func(sql string) string { return pgtest.QueryValue[string](t, m.targetServer.DSN(), sql) }
		require.Equal(t, "3 0 500 9 1", query(`SELECT concat_ws(' ', (SELECT count(*) FROM lagproof.ddl_failure),
			(SELECT count(*) FROM lagproof.quarantine),
			(SELECT count(*) FROM billing.invoice), (SELECT count(*) FROM billing.payment), (SELECT count(*) FROM billing.event))`))
		require.Equal(t, query("SELECT ARRAY['billing.payment'::regclass::oid || '.4', 'billing.event'::regclass::oid || '.2']::text"),
			query("SELECT computed_columns::text FROM lagproof.resync_start"))
		require.Equal(t, "{billing.payment.id}", query(`SELECT array_agg(concat(attrelid::regclass, '.', attname))::text
			FROM lagproof.resync_start, pg_attribute WHERE concat(attrelid, '.', attnum) = ANY (converted_columns)`))

		pgtest.Exec(t, m.targetServer.DSN(), `SET lagproof.bypass_fence = on; UPDATE billing.invoice SET amount = id;
			UPDATE billing.payment SET payer = id, item_count = 1`)
		require.Equal(t, "0", query("SELECT lagproof.retry_failed_ddl()::text"))
		require.Equal(t, dumpSchema(t, m.sourceServer, "--schema=billing"), dumpSchema(t, m.targetServer, "--schema=billing"))
	})
}

func TestMissedVolatileDefaultKeepsRowsThatThePrimaryLacks(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const rowsSQL = `INSERT INTO invoice SELECT n, nullif(n, 2) FROM generate_series(1, 3) AS n; INSERT INTO rekeyed TABLE invoice;
			INSERT INTO numbered TABLE invoice; INSERT INTO event TABLE invoice; INSERT INTO intact TABLE invoice;`
		m := newMigration(t, `CREATE TABLE invoice (id int PRIMARY KEY, amount int); CREATE TABLE rekeyed (LIKE invoice INCLUDING ALL);
			CREATE TABLE numbered (LIKE invoice INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE numbered_1 PARTITION OF numbered DEFAULT;
			CREATE TABLE event (LIKE invoice); CREATE TABLE intact (LIKE invoice INCLUDING ALL);`+rowsSQL, version)
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on;"+rowsSQL+`
			UPDATE lagproof.position SET state = 'resync_required'; INSERT INTO lagproof.resync_start (position) VALUES (1)`)
		m.execOnSource(t, `SET lagproof.bypass_fence = on; DELETE FROM invoice WHERE id = 2; DELETE FROM rekeyed WHERE id = 1;
			DELETE FROM numbered WHERE id = 1; UPDATE event SET amount = 9 WHERE id = 1; UPDATE intact SET amount = 2 WHERE id = 2`)
		m.replicateDDL(t, `ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid(), ALTER amount SET NOT NULL;
			ALTER TABLE intact ADD token uuid DEFAULT gen_random_uuid(), ALTER amount SET NOT NULL;
			ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey, ADD token uuid DEFAULT gen_random_uuid() PRIMARY KEY;
			ALTER TABLE numbered ADD number bigserial, ADD UNIQUE (number, id); ALTER TABLE event ADD token uuid DEFAULT gen_random_uuid()`)

		requireState := func(expected string) {
			require.Equal(t, expected, pgtest.QueryValue[string](t, m.targetServer.DSN(), `SELECT concat_ws(' ',
				(SELECT count(*) FROM lagproof.ddl_failure), (SELECT count(*) FROM invoice), (SELECT count(*) FROM rekeyed),
				(SELECT count(*) FROM event), (SELECT max(number) FROM numbered), (SELECT count(*) FROM intact),
				(SELECT cardinality(computed_columns) FROM lagproof.resync_start WHERE NOT EXISTS (
					SELECT FROM lagproof.ddl_history WHERE payload ? 'keeps_rows')))`))
		}
		requireState("2 3 3 3 -1 3 3")
		pgtest.Exec(t, m.targetServer.DSN(), `SET lagproof.bypass_fence = on; UPDATE invoice SET amount = id; UPDATE intact SET amount = id;
			SELECT lagproof.retry_failed_ddl()`)
		requireState("0 3 3 3 -1 3 7")

		m.replicateDDL(t, "ALTER TABLE numbered ADD CHECK (number > 0), ADD CHECK (id > 1)")
		requireState("1 3 3 3 -1 3 7")
	})
}

func TestMissedSequenceValuesDifferFromThoseOfThePrimary(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const rowsSQL = "INSERT INTO invoice SELECT generate_series(1, 3)"
		m := newMigration(t, `CREATE SEQUENCE reference;
			CREATE FUNCTION get_next() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN nextval(''reference''); END';
			CREATE FUNCTION get_number() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN get_next(); END';
			CREATE FUNCTION get_token() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN md5(random()::text); END';
			CREATE TABLE invoice (id int PRIMARY KEY);`+rowsSQL, version)
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on;"+rowsSQL+`; INSERT INTO invoice VALUES (4);
			UPDATE lagproof.position SET state = 'resync_required'; INSERT INTO lagproof.resync_start (position) VALUES (1)`)
		for _, step := range []struct{ statement, condition string }{
			{"ADD token text DEFAULT get_token() UNIQUE", "token !~ '-'"},
			{"ADD a bigint DEFAULT get_number() UNIQUE", "a < 0"},
			{"ADD b serial UNIQUE CHECK (b BETWEEN 1 AND 999999)", "b > 500000"},
			{"ADD c serial", "c < 0"},
			{"ADD d text DEFAULT lpad(nextval('reference')::text, 8, '0') UNIQUE", "d LIKE '%-'"},
			{"ADD e char(8) DEFAULT lpad(nextval('reference')::text, 8, '0') UNIQUE", "e LIKE '-0%'"},
		} {
			m.replicateDDL(t, "ALTER TABLE invoice "+step.statement)
			assert.Equal(t, "0 4", pgtest.QueryValue[string](t, m.targetServer.DSN(),
				"SELECT concat_ws(' ', (SELECT count(*) FROM lagproof.ddl_failure), count(*)) FROM invoice WHERE "+step.condition), step.statement)
		}
		m.replicateDDL(t, "ALTER TABLE invoice ADD f serial UNIQUE CHECK (f BETWEEN 1 AND 9)")
		require.Equal(t, "1 4", pgtest.QueryValue[string](t, m.targetServer.DSN(),
			"SELECT concat_ws(' ', (SELECT count(*) FROM lagproof.ddl_failure), count(*)) FROM invoice"))
	})
}

func TestMissedVolatileDefaultKeepsTheRowsOfIntactTablesWithoutAStableKey(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const rowsSQL = "INSERT INTO invoice VALUES (1, 1), (2, 2); INSERT INTO event VALUES (1), (2), (3); INSERT INTO payment VALUES (1, 1, 1);"
		m := newMigration(t, `CREATE TABLE invoice (id int PRIMARY KEY, number int UNIQUE); CREATE TABLE event (number int UNIQUE);
			CREATE TABLE payment (id int PRIMARY KEY, invoice_number int REFERENCES invoice (number) ON DELETE CASCADE,
				event_number int REFERENCES event (number));`+rowsSQL, version)
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on;"+rowsSQL+`
			UPDATE lagproof.position SET state = 'resync_required'; INSERT INTO lagproof.resync_start (position) VALUES (1)`)
		m.replicateDDL(t, `ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid();
			ALTER TABLE invoice DROP CONSTRAINT invoice_pkey, ADD PRIMARY KEY (token);
			ALTER TABLE event ADD token uuid DEFAULT gen_random_uuid()`)
		require.Equal(t, "0 2 3 1 0", pgtest.QueryValue[string](t, m.targetServer.DSN(), `
			SELECT concat_ws(' ', (SELECT count(*) FROM lagproof.ddl_failure), (SELECT count(*) FROM invoice), (SELECT count(*) FROM event),
				(SELECT count(*) FROM payment), (SELECT count(*) FROM lagproof.quarantine))`))
	})
}

func TestStatementThatFailsOnSurplusRowsDoesNotEmptyTheTable(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY, amount int); INSERT INTO invoice VALUES (1, 1)")
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), `SET lagproof.bypass_fence = on; INSERT INTO invoice VALUES (1, 1), (2, NULL);
		UPDATE lagproof.position SET state = 'streaming'`)
	m.execOnSource(t, "ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid(), ALTER amount SET NOT NULL")
	payload := pgtest.QueryValue[string](t, m.sourceServer.DSN(), "SELECT payload::text FROM lagproof.ddl_history")
	conn := pgtest.Connect(t, m.targetServer.DSN())
	_, err := conn.Exec(t.Context(), "SET lagproof.agent = on; SET search_path = pg_catalog")
	require.NoError(t, err)
	require.ErrorContains(t, ddl.Replay(t.Context(), conn.PgConn(), []byte(payload)), "fails on the 2 rows of table public.invoice")
	_, err = conn.Exec(t.Context(), "DELETE FROM public.invoice WHERE id = 2")
	require.NoError(t, err)
	require.NoError(t, ddl.Replay(t.Context(), conn.PgConn(), []byte(payload)))
	require.Zero(t, pgtest.QueryValue[int](t, m.targetServer.DSN(), "SELECT count(token) FROM invoice"))
}

func TestResentRowsNeitherEvictNorDuplicateKeptRows(t *testing.T) {
	t.Parallel()
	const rowsSQL = `INSERT INTO invoice VALUES (1), (2), (3); INSERT INTO event TABLE invoice; INSERT INTO bounded TABLE invoice;
		INSERT INTO deferred TABLE invoice;`
	m := newMigration(t, `CREATE SEQUENCE reference; CREATE DOMAIN code AS bigint DEFAULT nextval('reference');
		CREATE FUNCTION get_number() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN nextval(''reference''); END';
		CREATE TABLE invoice (id int PRIMARY KEY); CREATE TABLE event (id int);
		CREATE TABLE bounded (id int); CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);`+rowsSQL)
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on;"+rowsSQL+`INSERT INTO invoice VALUES (4);
		INSERT INTO event VALUES (4); INSERT INTO bounded VALUES (4); INSERT INTO deferred VALUES (4);
		UPDATE lagproof.position SET state = 'streaming'`)
	conn := pgtest.Connect(t, m.targetServer.DSN())
	_, err := conn.Exec(t.Context(), "SET lagproof.agent = on; SET search_path = pg_catalog; BEGIN")
	require.NoError(t, err)
	replay := func(statement string) error {
		m.execOnSource(t, statement)
		return ddl.Replay(t.Context(), conn.PgConn(), []byte(pgtest.QueryValue[string](t, m.sourceServer.DSN(),
			"SELECT payload::text FROM lagproof.ddl_history WHERE payload ->> 'statement' = $1", statement)))
	}
	for statement, conditionSQL := range map[string]string{
		"ALTER TABLE invoice ADD number text DEFAULT concat('INV-', nextval('reference')) UNIQUE": `
			SELECT count(*) = 4 FROM public.invoice WHERE number !~ '^INV-[0-9]+$'`,
		"ALTER TABLE event ADD number serial PRIMARY KEY CHECK (number > 0)":              "SELECT count(*) = 4 FROM public.event WHERE number > 1e9",
		"ALTER TABLE invoice ADD a bigint DEFAULT get_number() UNIQUE, ADD b code UNIQUE": "SELECT count(*) = 4 FROM public.invoice WHERE a < 0 AND b < 0",
		"ALTER TABLE deferred ADD number serial":                                          "SELECT current_setting('lagproof.merged_tables') ~ 'deferred'",
	} {
		require.NoError(t, replay(statement))
		var isTrue bool
		require.NoError(t, conn.QueryRow(t.Context(), conditionSQL).Scan(&isTrue))
		assert.True(t, isTrue, statement)
	}
	require.ErrorContains(t, replay("ALTER TABLE bounded ADD number serial PRIMARY KEY CHECK (number BETWEEN 1 AND 999)"),
		"fails on the 4 rows of table public.bounded")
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
			CREATE TABLE invoice AS SELECT chr(252) AS customer;`+keptRowsSQL)
		require.NoError(t, err)
		var summary string
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT lagproof.summarize_rows('invoice', '{customer}', true)").Scan(&summary))
		summaries[encoding] = summary
		require.NoError(t, conn.Close(t.Context()))
	}
	require.Equal(t, summaries["UTF8"], summaries["LATIN1"])
	require.Regexp(t, `^1 -?\d+$`, summaries["SQL_ASCII"])
}

//go:embed ddl/sql/kept_rows.sql
var keptRowsSQL string
