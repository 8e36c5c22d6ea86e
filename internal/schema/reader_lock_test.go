package schema_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/schema/install"
)

// The planner evaluates record_role, because it is immutable and has no argument.
const newCodeSchemaSQL = `
	CREATE ROLE depot; CREATE SCHEMA depot AUTHORIZATION depot; SET ROLE depot;
	CREATE FUNCTION depot.record_role() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
		IF current_user <> 'depot' THEN PERFORM nextval('public.privileged_call'); END IF;
		RETURN 1;
	END $$;
	CREATE TYPE depot.state AS ENUM ('new'); CREATE DOMAIN depot.code AS text;
	CREATE FUNCTION depot.parse_state(text) RETURNS depot.state LANGUAGE plpgsql
		AS $$ BEGIN PERFORM depot.record_role(); RETURN 'new'::depot.state; END $$;
	CREATE TABLE depot.indexed (id text PRIMARY KEY); CREATE TABLE depot.analyzed (id text PRIMARY KEY);
	CREATE TABLE depot.checked (id depot.code PRIMARY KEY); CREATE TABLE depot.converted (id depot.state PRIMARY KEY);
	RESET ROLE; CREATE SEQUENCE privileged_call`

func TestCodeThatAnOwnerAddsDuringAReadNeverRunsAsTheReadersRole(t *testing.T) {
	t.Parallel()
	m := newMigration(t, newCodeSchemaSQL)
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), `SET lagproof.agent = on;
		DROP SEQUENCE privileged_call; CREATE SEQUENCE privileged_call`)
	readKey := func(reader *snapshot.Reader) error {
		return reader.ReadKeys(t.Context(), []snapshot.Key{{"new"}}, func([]change.Value) error { return nil })
	}
	for name, statement := range map[string]string{
		"indexed":   "CREATE INDEX ON depot.indexed ((length(id) + depot.record_role()))",
		"analyzed":  "CREATE STATISTICS depot.lengths ON (length(id) + depot.record_role()) FROM depot.analyzed",
		"checked":   "ALTER DOMAIN depot.code ADD CHECK (depot.record_role() = 1)",
		"converted": "CREATE CAST (text AS depot.state) WITH FUNCTION depot.parse_state(text)",
	} {
		for _, site := range []struct {
			database postgres.Database
			addCode  func()
		}{
			{m.source.GetDatabase(), func() { m.execOnSource(t, "SET ROLE depot; "+statement) }},
			{m.target.GetDatabase(), func() { require.NoError(t, m.replayHistory(t)) }},
		} {
			connection, err := postgres.Connect(t.Context(), site.database, "scrub")
			require.NoError(t, err)
			table, err := catalog.LoadTable(t.Context(), connection, change.TableName{Schema: "depot", Table: name})
			require.NoError(t, err)
			// This read may be terminated.
			_ = snapshot.Read(t.Context(), connection, table, func(reader *snapshot.Reader) error {
				site.addCode()
				return readKey(reader)
			})
			postgres.Close(connection)

			connection, err = postgres.Connect(t.Context(), site.database, "scrub")
			require.NoError(t, err)
			require.NoError(t, snapshot.Read(t.Context(), connection, table, readKey), name)
			postgres.Close(connection)
			require.False(t, pgtest.QueryValue[bool](t, site.database.DSN, "SELECT is_called FROM privileged_call"), name)
		}
	}
	require.Empty(t, m.queryTarget(t, failureErrorsSQL))
}

func TestStandbyReplaysNewCodeOnlyAfterItsReads(t *testing.T) {
	t.Parallel()
	m := newMigration(t, newCodeSchemaSQL+`; SET ROLE depot;
		CREATE OR REPLACE FUNCTION depot.record_role() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			IF current_user <> 'depot' THEN RAISE 'the function runs as %', current_user; END IF;
			RETURN 1;
		END $$`)
	callEndpoint(t, m.source, install.Endpoint)
	standby := m.sourceServer.StartStandby(t)
	connection, owner := pgtest.Connect(t, standby.DSN()), pgtest.Connect(t, m.sourceServer.DSN())
	mustExecute(t, owner, "SET ROLE depot")
	for name, statement := range map[string]string{
		"indexed":   "CREATE INDEX ON depot.indexed ((length(id) + depot.record_role()))",
		"converted": "CREATE INDEX CONCURRENTLY ON depot.converted (id) WHERE depot.record_role() = 1",
		"analyzed":  "CREATE STATISTICS depot.lengths ON (length(id) + depot.record_role()) FROM depot.analyzed",
		"checked":   "ALTER DOMAIN depot.code ADD CHECK (depot.record_role() = 1)",
	} {
		waitForReplay := func(condition string) {
			lsn := pgtest.QueryValue[string](t, m.sourceServer.DSN(), "SELECT pg_current_wal_flush_lsn()::text")
			require.NoError(t, standby.WaitUntil(t.Context(), "pg_last_wal_replay_lsn() >= '"+lsn+"' OR "+condition))
		}
		waitForReplay("false")
		table, err := catalog.LoadTable(t.Context(), connection, change.TableName{Schema: "depot", Table: name})
		require.NoError(t, err)
		require.NoError(t, snapshot.Read(t.Context(), connection, table, func(reader *snapshot.Reader) error {
			mustExecute(t, owner, statement)
			waitForReplay("EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
			return reader.ReadKeys(t.Context(), []snapshot.Key{{"new"}}, func([]change.Value) error { return nil })
		}), name)
	}
}

func TestIndexBuildersExcludeReadersButNotEachOther(t *testing.T) {
	t.Parallel()
	m := newMigration(t, newCodeSchemaSQL)
	m.transferSchema(t)
	dsn := m.sourceServer.DSN()
	var builders []*pgx.Conn
	for _, name := range []string{"first_index", "second_index"} {
		builder := pgtest.Connect(t, dsn)
		_, err := builder.Exec(t.Context(), "SET ROLE depot; SET lock_timeout = '20s'; BEGIN; CREATE INDEX "+name+
			" ON depot.indexed ((length(id) + depot.record_role()))")
		require.NoError(t, err)
		builders = append(builders, builder)
	}
	reader := pgtest.Connect(t, dsn)
	table, err := catalog.LoadTable(t.Context(), reader, change.TableName{Schema: "depot", Table: "indexed"})
	require.NoError(t, err)
	for _, builder := range builders {
		blocked := pgtest.Connect(t, dsn)
		_, err = blocked.Exec(t.Context(), "SET lock_timeout = '100ms'")
		require.NoError(t, err)
		err = snapshot.Read(t.Context(), blocked, table, func(*snapshot.Reader) error { return nil })
		require.Equal(t, pgerrcode.LockNotAvailable, postgres.GetSQLState(err))
		_, err = builder.Exec(t.Context(), "COMMIT")
		require.NoError(t, err)
	}
	require.NoError(t, snapshot.Read(t.Context(), reader, table, func(*snapshot.Reader) error { return nil }))
}
