package schema_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/access"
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

	// A backup of an earlier release has no record of the exported roles.
	m.execOnSource(t,
		"SELECT setval('lagproof.restore_id', 7); ALTER ROLE early LOGIN; DELETE FROM lagproof.exported_access")
	source := pgtest.Connect(t, m.sourceServer.DSN())
	require.NoError(t, access.RecordRestored(t.Context(), source))
	m.execOnSource(t, "ALTER ROLE late NOLOGIN")
	require.NoError(t, access.RecordRestored(t.Context(), source)) // A log store resumes the recovery.
	require.Equal(t, []string{"role:early:login"}, listConditionNames(t, m.target))
	require.Zero(t, pgtest.QueryValue[int](t, m.targetServer.DSN(),
		"SELECT count(*) FROM pg_roles WHERE rolname IN ('early', 'late') AND rolcanlogin"))
}

const (
	backupRolesSQL = `CREATE ROLE staff; CREATE ROLE former LOGIN IN ROLE staff; CREATE ROLE clerk LOGIN PASSWORD 'md5` +
		`00000000000000000000000000000000'; CREATE ROLE dropped LOGIN; CREATE ROLE untouched LOGIN`
	laterChangesSQL = `ALTER ROLE former NOLOGIN; REVOKE staff FROM former; ALTER ROLE clerk PASSWORD 'rotated';
		CREATE ROLE depot LOGIN PASSWORD 'secret' IN ROLE staff; DROP ROLE dropped;
		ALTER DATABASE postgres SET app.mode = strict`
	describeRolesSQL = `
		SELECT string_agg(concat_ws(' ', rolname, rolpassword, pg_has_role(oid, 'staff', 'MEMBER')), ', ' ORDER BY rolname)
			|| (SELECT count(*) FROM pg_db_role_setting WHERE 'app.mode=strict' = ANY (setconfig))
		FROM pg_authid WHERE rolcanlogin AND NOT rolsuper`
)

// restoreSource returns a migration whose source has lost laterChangesSQL, which the target has, and has not been
// fenced yet. expectedRoles is the result of describeRolesSQL before that loss.
func restoreSource(t *testing.T) (m *migration, expectedRoles string) {
	m = newMigration(t, backupRolesSQL)
	m.transferSchema(t)
	require.Empty(t, listConditionNames(t, m.target))
	restoreDisk := m.sourceServer.SaveDisk(t)
	m.execOnSource(t, "SELECT lagproof.confirm_start();"+laterChangesSQL)
	require.Empty(t, listConditionNames(t, m.target))
	expectedRoles = pgtest.QueryValue[string](t, m.sourceServer.DSN(), describeRolesSQL)
	restoreDisk()
	return m, expectedRoles
}

// recordRestore leaves the source as a log store does that has fenced it, and returns a connection to it.
func (m *migration) recordRestore(t *testing.T) *pgx.Conn {
	m.execOnSource(t, "SELECT setval('lagproof.restore_id', 7), setval('lagproof.accepted_epoch', 0)")
	source := pgtest.Connect(t, m.sourceServer.DSN())
	require.NoError(t, access.RecordRestored(t.Context(), source))
	return source
}

func (m *migration) reopenSource(t *testing.T) {
	m.execOnSource(t, "SELECT lagproof.confirm_start(), setval('lagproof.accepted_epoch', 1)")
}

func TestRestoredPrimaryRegainsItsRoleChanges(t *testing.T) {
	t.Parallel()
	for name, isReplicaReachable := range map[string]bool{"before it reopens": true, "when the replica returns": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, expectedRoles := restoreSource(t)
			source := m.recordRestore(t)
			if isReplicaReachable {
				received := callEndpoint(t, m.target, access.ReceivedEndpoint)
				require.NoError(t, access.Restore(t.Context(), source, received))
				require.Equal(t, expectedRoles, pgtest.QueryValue[string](t, m.sourceServer.DSN(), describeRolesSQL))
			}
			m.reopenSource(t)
			require.Empty(t, listConditionNames(t, m.target))
			require.Equal(t, expectedRoles, pgtest.QueryValue[string](t, m.sourceServer.DSN(), describeRolesSQL))
			require.Equal(t, expectedRoles, pgtest.QueryValue[string](t, m.targetServer.DSN(), describeRolesSQL))
		})
	}
}

func TestRoleChangeBetweenARestoreAndItsFenceIsKept(t *testing.T) {
	t.Parallel()
	m, _ := restoreSource(t)
	m.execOnSource(t, "ALTER ROLE untouched NOLOGIN; ALTER ROLE clerk PASSWORD 'md511111111111111111111111111111111'")
	received := callEndpoint(t, m.target, access.ReceivedEndpoint)
	// The password has changed in both histories, and the operator keeps the primary's.
	require.EqualError(t, access.Restore(t.Context(), m.recordRestore(t), received), access.ErrNotRestored.Error()+
		`: PASSWORD of role "clerk" (a later record lacks this value, so it was revoked unless you set it after the restore)`)
	m.reopenSource(t)
	require.Equal(t, []string{"role:clerk:password"}, listConditionNames(t, m.target))
	require.Contains(t, pgtest.QueryValue[string](t, m.sourceServer.DSN(), describeRolesSQL), "clerk md51111")
	for _, server := range []*pgtest.Server{m.sourceServer, m.targetServer} {
		require.NotRegexp(t, "untouched|former", pgtest.QueryValue[string](t, server.DSN(), describeRolesSQL))
	}
}

func TestRoleChangeThatCannotBeRestoredIsAnError(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ sourceSQL, targetSQL, expectedText string }{
		"value is missing": {
			"SELECT", "ALTER ROLE clerk PASSWORD 'own'", `PASSWORD of role "clerk" (no replica has its value)`,
		},
		"backup of an earlier release": {
			"DELETE FROM lagproof.exported_access", "SELECT", `LOGIN of role "former" (the backup does not show`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, _ := restoreSource(t)
			m.execOnSource(t, test.sourceSQL)
			pgtest.Exec(t, m.targetServer.DSN(), test.targetSQL)
			source, received := m.recordRestore(t), callEndpoint(t, m.target, access.ReceivedEndpoint)
			err := access.Restore(t.Context(), source, received)
			require.ErrorIs(t, err, access.ErrNotRestored)
			require.ErrorContains(t, err, test.expectedText)
			m.execOnSource(t, `ALTER ROLE former NOLOGIN; REVOKE staff FROM former; ALTER ROLE clerk PASSWORD 'rotated';
				DROP ROLE dropped`)
			require.NoError(t, access.Restore(t.Context(), source, received))
		})
	}
}
