package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/install"
)

// clerkPrivilegesSQL lists what role clerk may do in schema lagproof, apart from the functions that everyone may call.
const clerkPrivilegesSQL = `SELECT ARRAY(
	SELECT 'SELECT ' || relname FROM pg_class WHERE relnamespace = 'lagproof'::regnamespace AND has_table_privilege('clerk', oid, 'SELECT')
	UNION SELECT 'CREATE' WHERE has_schema_privilege('clerk', 'lagproof', 'CREATE')
	UNION SELECT 'EXECUTE ' || proname FROM pg_proc, aclexplode(proacl)
	WHERE pronamespace = 'lagproof'::regnamespace AND grantee = 'clerk'::regrole ORDER BY 1)`

func TestDefaultPrivilegesGiveNoAccessToSchemaLagproof(t *testing.T) {
	t.Parallel()
	const defaultsSQL = `CREATE ROLE clerk; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO clerk; ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO clerk`
	m := newMigration(t, defaultsSQL)
	callEndpoint(t, m.source, install.Endpoint)
	require.Equal(t, []string{"SELECT fence", "SELECT position"},
		pgtest.QueryValue[[]string](t, m.sourceServer.DSN(), clerkPrivilegesSQL))

	t.Log("an upgrade revokes what an earlier release has left")
	m.execOnSource(t, outdateSQL+`GRANT SELECT ON ALL TABLES IN SCHEMA lagproof TO PUBLIC; GRANT CREATE ON SCHEMA lagproof TO clerk;
		GRANT EXECUTE ON FUNCTION lagproof.emit_marker TO clerk`)
	waitForUpgrade(t, m.source)
	require.Equal(t, []string{"SELECT fence", "SELECT position"},
		pgtest.QueryValue[[]string](t, m.sourceServer.DSN(), clerkPrivilegesSQL))
}
