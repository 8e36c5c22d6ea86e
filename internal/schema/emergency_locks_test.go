package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/uninstall"
)

// A transaction that locks two tables can deadlock with a client that writes both.
func TestEmergencySQLLocksOneTableInEachTransaction(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY); CREATE TABLE payment (id int PRIMARY KEY)")
	callEndpoint(t, m.source, install.Endpoint)
	dsn := m.sourceServer.DSN()
	pgtest.Exec(t, dsn, `SET lagproof.agent = on;
		CREATE FUNCTION public.check_locks() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			ASSERT (SELECT count(*) < 2 FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock'
				AND relation IN ('public.invoice'::regclass, 'public.payment'::regclass)), 'both tables are locked';
		END $$;
		CREATE EVENT TRIGGER check_locks ON sql_drop EXECUTE FUNCTION public.check_locks()`)
	runPsql(t, m.sourceServer, uninstall.EmergencySQL)
	require.True(t, pgtest.QueryValue[bool](t, dsn, "SELECT to_regnamespace('lagproof') IS NULL"))
}
