package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

// Each function of role depot calls record_role, which counts its privileged calls in a sequence that no rollback resets.
const ownerCodeSchemaSQL = `
	CREATE ROLE depot; CREATE SCHEMA depot AUTHORIZATION depot; SET ROLE depot;
	CREATE FUNCTION depot.record_role() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		IF current_user <> 'depot' AND to_regclass('public.privileged_call') IS NOT NULL THEN
			PERFORM nextval('public.privileged_call');
		END IF;
		RETURN 1;
	END $$;
	CREATE FUNCTION depot.record_role_in_trigger() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN PERFORM depot.record_role(); RETURN NULL; END $$;
	CREATE FUNCTION depot.leave_code(route text) RETURNS boolean LANGUAGE plpgsql AS $$
	BEGIN
		IF to_regclass('public.privileged_call') IS NULL THEN
			RETURN true;
		ELSIF route = 'trigger' THEN
			CREATE TEMPORARY TABLE IF NOT EXISTS event ();
			CREATE CONSTRAINT TRIGGER deferred AFTER INSERT ON pg_temp.event INITIALLY DEFERRED
				FOR EACH ROW EXECUTE FUNCTION depot.record_role_in_trigger();
			ALTER TABLE pg_temp.event ENABLE ALWAYS TRIGGER deferred;
			INSERT INTO pg_temp.event DEFAULT VALUES;
		ELSIF route = 'cursor' THEN
			EXECUTE format('DECLARE %I CURSOR WITH HOLD FOR SELECT depot.record_role()', gen_random_uuid());
		ELSIF route = 'definer' THEN
			PERFORM nextval('public.privileged_call') FROM pg_proc
			WHERE prosecdef AND proname ~ '^(lagproof_role_|execute_as_author)' AND proowner <> 'depot'::regrole
			  AND has_function_privilege('depot', oid, 'EXECUTE');
		END IF;
		RETURN true;
	END $$;
	CREATE TABLE depot.parcel (id int PRIMARY KEY, route text CHECK (depot.leave_code(route)));
	CREATE TABLE depot.shelf (id int PRIMARY KEY); INSERT INTO depot.shelf VALUES (1);

	CREATE TYPE depot.state AS ENUM ('new', 'sent', 'lost');
	CREATE FUNCTION depot.parse_state(text) RETURNS depot.state LANGUAGE plpgsql
		AS $$ BEGIN PERFORM depot.record_role(); RETURN 'lost'::depot.state; END $$;
	CREATE FUNCTION depot.parse_state(bpchar) RETURNS depot.state RETURN depot.parse_state(''::text);
	CREATE CAST (text AS depot.state) WITH FUNCTION depot.parse_state(text) AS ASSIGNMENT;
	CREATE CAST (bpchar AS depot.state) WITH FUNCTION depot.parse_state(bpchar) AS ASSIGNMENT;
	CREATE DOMAIN depot.known_state AS depot.state;
	CREATE TABLE depot.shipment (state depot.state PRIMARY KEY, previous depot.known_state, note xml);
	INSERT INTO depot.shipment VALUES ('new')`

func TestOwnerCodeNeverRunsAsTheAppliersRole(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, ownerCodeSchemaSQL)
	cluster.startMigration()
	target := cluster.targets[0]
	target.waitForState(t, control.StateStreaming)
	pgtest.Exec(t, target.DSN(),
		"SET lagproof.agent = on; CREATE SEQUENCE privileged_call; GRANT ALL ON privileged_call TO depot")
	for route, script := range map[string]string{
		"deferred trigger":   "INSERT INTO depot.parcel VALUES (1, 'trigger')",
		"held cursor":        "INSERT INTO depot.parcel VALUES (2, 'cursor')",
		"replayed statement": "ALTER TABLE depot.shelf ADD CHECK (depot.leave_code('cursor'))",
		"function of another role": `RESET ROLE; CREATE TABLE public.crate (route text CHECK (depot.leave_code(route)));
			INSERT INTO public.crate VALUES ('definer')`,
		"function of the author": "RESET ROLE; ALTER TABLE depot.shelf ADD CHECK (depot.leave_code('definer'))",
		"casts": `INSERT INTO depot.shipment VALUES ('sent', 'new');
			UPDATE depot.shipment SET previous = 'sent' WHERE state = 'new'`,
	} {
		t.Run(route, func(t *testing.T) {
			pgtest.Exec(t, target.DSN(), "SELECT setval('privileged_call', 1)")
			pgtest.Exec(t, cluster.source.DSN(), "SET ROLE depot; "+script)
			cluster.waitForCheckpoint(control.StateStreaming)
			require.Equal(t, 1, pgtest.QueryValue[int](t, target.DSN(), "SELECT last_value FROM privileged_call"))
		})
	}
	cluster.requireExactReplication()

	t.Run("prepared statement", func(t *testing.T) {
		conn := pgtest.Connect(t, target.DSN())
		_, err := conn.Exec(t.Context(), `SET lagproof.agent = on;
			CREATE FUNCTION depot.prepare_code(divisor int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
				EXECUTE format('PREPARE %I AS SELECT depot.record_role()', gen_random_uuid());
				RETURN 1 / divisor;
			END $$`)
		require.NoError(t, err)
		for _, divisor := range []string{"1", "0"} {
			_, err = conn.Exec(t.Context(), `SELECT FROM lagproof.query_as_owner('depot.parcel',
				'SELECT depot.prepare_code(`+divisor+`)', ROW(), 0, 'c0 int') AS result (c0 int)`)
			require.Equal(t, divisor == "0", err != nil, err)
			var statementCount int
			require.NoError(t, conn.QueryRow(t.Context(),
				"SELECT count(*) FROM pg_prepared_statements WHERE from_sql").Scan(&statementCount))
			require.Zero(t, statementCount)
		}
	})
}

func TestOwnerThatRevokedItsOwnPrivilegesDoesNotStopTheApplier(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, `CREATE ROLE depot;
		CREATE FUNCTION is_positive(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END';
		CREATE TABLE parcel (id int PRIMARY KEY, weight int CHECK (is_positive(weight)), label text UNIQUE);
		ALTER TABLE parcel OWNER TO depot`)
	const privilegesSQL = `SELECT concat(relacl, attacl, proacl) FROM pg_proc, pg_class JOIN pg_attribute ON attrelid = oid
		WHERE relname = 'parcel' AND attname = 'label' AND proname = 'is_positive'`
	for _, script := range []string{
		"REVOKE UPDATE, DELETE ON parcel FROM depot; GRANT UPDATE (label) ON parcel TO depot",
		"INSERT INTO parcel VALUES (1, 1), (2, 2)",
		"UPDATE parcel SET weight = 3 WHERE id = 1; DELETE FROM parcel WHERE id = 2",
		"REVOKE SELECT, INSERT ON parcel FROM depot",
		"INSERT INTO parcel VALUES (4, 4, 'a'); UPDATE parcel SET label = 'b' WHERE id = 1",
		"REVOKE EXECUTE ON FUNCTION is_positive FROM PUBLIC; INSERT INTO parcel VALUES (5, 5)",
	} {
		pgtest.Exec(t, cluster.source.DSN(), script)
		cluster.requireExactReplication()
		require.Equal(t, pgtest.QueryValue[string](t, cluster.source.DSN(), privilegesSQL),
			pgtest.QueryValue[string](t, target.DSN(), privilegesSQL))
	}

	for _, session := range []struct{ dsn, isWriter string }{{target.DSN(), "off"}, {cluster.source.DSN(), "on"}} {
		_, err := pgtest.Connect(t, session.dsn).Exec(t.Context(),
			"SET session_replication_role = replica; SET lagproof.is_writer = "+session.isWriter+`;
			SELECT FROM lagproof.query_as_owner('parcel', 'SELECT id FROM parcel', ROW(), 0, 'id int') AS result (id int)`)
		require.ErrorContains(t, err, "give the owner those privileges", "only a replica's writer grants them")
	}
}

func TestRevokedFunctionsAndSchemasStopNeitherTheApplierNorARead(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, `CREATE ROLE depot; CREATE TABLE tariff (max_weight int);
		CREATE FUNCTION is_positive(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END';
		CREATE FUNCTION is_weight(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.is_positive($1); END';
		CREATE FUNCTION is_code(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS 'BEGIN RETURN $1 > 0; END';
		CREATE FUNCTION is_priced() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN count(*) >= 0 FROM public.tariff; END';
		CREATE DOMAIN code AS int CHECK (is_code(VALUE));
		CREATE TABLE parcel (id int PRIMARY KEY CHECK (is_code(id)), weight int, code code);
		CREATE INDEX ON parcel (is_weight(weight));
		CREATE TABLE letter (id int PRIMARY KEY CHECK (is_priced()));
		ALTER TABLE parcel OWNER TO depot; ALTER TABLE letter OWNER TO depot`)
	pgtest.Exec(t, cluster.source.DSN(), `REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC;
		INSERT INTO parcel VALUES (1, 1, 1), (2, 2, 2); INSERT INTO letter VALUES (1)`)
	cluster.requireExactReplication()
	for _, dsn := range []string{cluster.source.DSN(), target.DSN()} {
		connection := pgtest.Connect(t, dsn)
		_, err := connection.Exec(t.Context(), "SET lagproof.agent = on")
		require.NoError(t, err)
		var readerName string
		require.NoError(t, connection.QueryRow(t.Context(), `SELECT reader FROM lagproof.query_as_owner('parcel',
			'SELECT current_user FROM parcel', ROW(), 0, 'reader name') AS result (reader name)`).Scan(&readerName))
		require.Equal(t, "depot", readerName)
	}

	pgtest.Exec(t, cluster.source.DSN(), `REVOKE ALL ON SCHEMA public FROM PUBLIC;
		UPDATE parcel SET weight = 3, code = 3 WHERE id = 1; DELETE FROM parcel WHERE id = 2`)
	cluster.requireExactReplication()
	const stateSQL = `SELECT concat(has_schema_privilege('depot', 'public', 'USAGE'),
		ARRAY(SELECT proname FROM pg_proc WHERE proname ~ '^is_(positive|weight|code)$' AND has_function_privilege('depot', oid, 'EXECUTE')),
		(SELECT relchecks FROM pg_class WHERE relname = 'parcel'), (SELECT contype FROM pg_constraint WHERE conname = 'code_check'))`
	require.Equal(t, "f{}1c", pgtest.QueryValue[string](t, target.DSN(), stateSQL))
}
