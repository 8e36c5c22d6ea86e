package schema_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/install"
)

// outdateSQL makes a copy look like one of another release, whose capture_ddl calls a function that this one lacks.
const outdateSQL = `
	SET lagproof.agent = on;
	CREATE FUNCTION lagproof.set_missing_value() RETURNS void LANGUAGE sql AS '';
	CREATE OR REPLACE FUNCTION lagproof.capture_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
		IF current_setting('lagproof.agent', true) IS NULL THEN
			PERFORM pg_advisory_xact_lock_shared(1);
			PERFORM pg_sleep(0.01);
			PERFORM lagproof.set_missing_value();
		END IF;
	END $$;
	UPDATE lagproof.definitions SET digest = 'other';`

const isOutdatedSQL = "SELECT to_regproc('lagproof.set_missing_value') IS NOT NULL"

func connectAsAgent(t *testing.T, environment *host.Environment) error {
	connection, err := postgres.Connect(t.Context(), environment.GetDatabase(), "test")
	if err == nil {
		postgres.Close(connection)
	}
	return err
}

func waitForUpgrade(t *testing.T, environment *host.Environment) {
	for err := connectAsAgent(t, environment); err != nil; err = connectAsAgent(t, environment) {
		require.ErrorContains(t, err, "SQLSTATE 55P03")
		require.NoError(t, host.Sleep(t.Context(), environment.Config.Schema.LockTimeout))
	}
}

func TestUpgradeNeedsNoSuperuser(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE migrator LOGIN PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO migrator;
		GRANT SET ON PARAMETER session_replication_role TO migrator`)
	dsn := m.sourceServer.GetRoleDSN("migrator", "secret")
	m.Config.Shards[0].Copies["source"] = dsn
	callEndpoint(t, m.source, install.Endpoint)
	expectedDump := dumpSchema(t, m.sourceServer)
	pgtest.Exec(t, dsn, outdateSQL)
	require.NoError(t, connectAsAgent(t, m.source))
	require.Equal(t, expectedDump, dumpSchema(t, m.sourceServer))
}

func TestUpgrade(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY); CREATE ROLE auditor", version)
		callEndpoint(t, m.source, install.Endpoint)
		dsn := m.sourceServer.DSN()
		m.execOnSource(t, "GRANT SELECT ON lagproof.quarantine TO auditor")
		expectedDump := dumpSchema(t, m.sourceServer)

		t.Run("restores every definition beside an open write transaction, and emits no DDL", func(t *testing.T) {
			const historySQL = "SELECT count(*) FROM lagproof.ddl_history"
			expectedCount := pgtest.QueryValue[int](t, dsn, historySQL)
			m.execOnSource(t, outdateSQL+"DROP EVENT TRIGGER lagproof_drop_index")
			_, err := pgtest.Connect(t, dsn).Exec(t.Context(), "BEGIN; INSERT INTO invoice VALUES (1)")
			require.NoError(t, err)
			waitForUpgrade(t, m.source)
			require.Equal(t, expectedDump, dumpSchema(t, m.sourceServer))
			require.Equal(t, expectedCount, pgtest.QueryValue[int](t, dsn, historySQL))
		})

		t.Run("lets a primary that the release opened at a cutover accept a write without an epoch", func(t *testing.T) {
			m.execOnSource(
				t,
				outdateSQL+"SELECT setval(name, 0, false) FROM "+
					"unnest('{lagproof.open_time,lagproof.unstamped_write,lagproof.unstamped_window}'::regclass[]) AS name",
			)
			waitForUpgrade(t, m.source)
			m.execOnSource(t, "INSERT INTO invoice VALUES (2)")
		})

		t.Run("keeps a function of the application", func(t *testing.T) {
			m.execOnSource(t, outdateSQL+"CREATE FUNCTION lagproof.get_tax_rate() RETURNS int RETURN 19")
			waitForUpgrade(t, m.source)
			m.execOnSource(t, "SET lagproof.agent = on; DROP FUNCTION lagproof.get_tax_rate")
		})

		t.Run("leaves the schema of a later release", func(t *testing.T) {
			m.execOnSource(t, outdateSQL+"INSERT INTO lagproof.migration VALUES ('9999_later')")
			require.NoError(t, connectAsAgent(t, m.source))
			require.True(t, pgtest.QueryValue[bool](t, dsn, isOutdatedSQL))
			m.execOnSource(t, "DELETE FROM lagproof.migration WHERE name = '9999_later'")
			waitForUpgrade(t, m.source)
		})

		t.Run("waits for a running DDL statement", func(t *testing.T) {
			m.execOnSource(t, outdateSQL)
			lockHolder, application := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
			_, err := lockHolder.Exec(t.Context(), "SELECT pg_advisory_lock(1)")
			require.NoError(t, err)
			result := application.PgConn().Exec(t.Context(), "CREATE TABLE slow ()")
			for !pgtest.QueryValue[bool](
				t, dsn, "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)",
			) {
				require.NoError(t, host.Sleep(t.Context(), m.Config.Schema.LockTimeout))
			}
			require.ErrorContains(t, connectAsAgent(t, m.source),
				fmt.Sprintf("backend %d must end first", application.PgConn().PID()))
			postgres.Close(lockHolder)
			require.NoError(t, result.Close())
			waitForUpgrade(t, m.source)
		})

		t.Run("fails no statement of continuous DDL", func(t *testing.T) {
			m.execOnSource(t, outdateSQL)
			var group errgroup.Group
			for range 3 {
				application := pgtest.Connect(t, dsn)
				group.Go(func() (err error) {
					for isOutdated := true; isOutdated && err == nil; {
						_, err = application.Exec(t.Context(), "CREATE TEMPORARY TABLE scratch () ON COMMIT DROP")
						if err == nil {
							err = application.QueryRow(t.Context(), isOutdatedSQL).Scan(&isOutdated)
						}
					}
					return err
				})
			}
			waitForUpgrade(t, m.source)
			require.NoError(t, group.Wait())
		})
	})
}
