package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
)

func TestRestoredPrimaryDoesNotRevertRoleChanges(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE ROLE former LOGIN; CREATE ROLE clerk LOGIN PASSWORD 'leaked'")
	m.transferSchema(t)
	readTarget := func() string {
		return pgtest.QueryValue[string](t, m.targetServer.DSN(), `
			SELECT string_agg(concat_ws(' ', rolname, rolcanlogin, rolpassword), ', ' ORDER BY rolname)
				|| (SELECT count(*) FROM pg_db_role_setting WHERE 'app.mode=strict' = ANY (setconfig))
			FROM pg_authid WHERE rolname IN ('former', 'clerk', 'depot')`)
	}
	m.execOnSource(t, `ALTER ROLE former NOLOGIN; ALTER ROLE clerk PASSWORD 'rotated'; CREATE ROLE depot LOGIN;
		ALTER DATABASE postgres SET app.mode = strict`)
	require.Empty(t, listConditionNames(t, m.target))
	expected := readTarget()

	// These statements give the primary the state of a backup that a log store has fenced and reopened.
	m.execOnSource(t, `SELECT setval('lagproof.restore_id', 7); ALTER ROLE former LOGIN;
		ALTER ROLE clerk PASSWORD 'leaked'; DROP ROLE depot; ALTER DATABASE postgres RESET app.mode`)
	for range 2 {
		require.ElementsMatch(t, []string{
			"role:former:login", "role:clerk:password", "role:depot", "role:depot:login", "database:setting:app.mode",
		}, listConditionNames(t, m.target))
		require.Equal(t, expected, readTarget())
	}

	m.execOnSource(t, `ALTER ROLE former NOLOGIN; ALTER ROLE clerk PASSWORD 'rotated'; CREATE ROLE depot LOGIN;
		ALTER DATABASE postgres SET app.mode = strict`)
	require.Empty(t, listConditionNames(t, m.target))
	m.execOnSource(t, "ALTER ROLE former LOGIN")
	require.Empty(t, listConditionNames(t, m.target))
	require.Contains(t, readTarget(), "former t")
}

func TestRoleChangeAfterARestoreReachesAReplicaThatWasDown(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE ROLE early LOGIN; CREATE ROLE late LOGIN")
	m.transferSchema(t)
	m.execOnSource(t, "ALTER ROLE early NOLOGIN")
	require.Empty(t, listConditionNames(t, m.target))

	m.execOnSource(t, "SELECT setval('lagproof.restore_id', 7); ALTER ROLE early LOGIN")
	source := pgtest.Connect(t, m.sourceServer.DSN())
	require.NoError(t, schema.RecordRestoredAccess(t.Context(), source))
	m.execOnSource(t, "ALTER ROLE late NOLOGIN")
	require.NoError(t, schema.RecordRestoredAccess(t.Context(), source)) // A log store resumes the recovery.
	require.Equal(t, []string{"role:early:login"}, listConditionNames(t, m.target))
	require.Zero(t, pgtest.QueryValue[int](t, m.targetServer.DSN(),
		"SELECT count(*) FROM pg_roles WHERE rolname IN ('early', 'late') AND rolcanlogin"))
}
