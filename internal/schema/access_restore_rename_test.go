package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/access"
)

func TestRestoredPrimaryRepeatsTheRenamesOfItsRoles(t *testing.T) {
	t.Parallel()
	const describeSQL = `
		SELECT string_agg(concat_ws(' ', rolname, rolcanlogin, rolpassword, pg_has_role(oid, 'staff', 'MEMBER'),
			has_table_privilege(oid, 'waybill', 'SELECT'), has_table_privilege(oid, 'waybill', 'INSERT'),
			(SELECT setconfig FROM pg_db_role_setting WHERE setrole = oid)), ', ' ORDER BY rolname)
		FROM pg_authid WHERE oid >= 16384`
	m := newMigration(t, `CREATE ROLE staff; CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE staff;
		ALTER ROLE clerk SET app.mode = strict; CREATE ROLE trainee LOGIN PASSWORD 'md500000000000000000000000000000000';
		CREATE TABLE waybill (id int); ALTER TABLE waybill OWNER TO clerk; GRANT SELECT ON waybill TO trainee`)
	m.transferSchema(t)
	require.Empty(t, listConditionNames(t, m.target))
	restoreDisk := m.sourceServer.SaveDisk(t)
	m.execOnSource(t, `SELECT lagproof.confirm_start(); ALTER ROLE clerk RENAME TO depot; ALTER ROLE depot PASSWORD 'rotated';
		ALTER ROLE trainee RENAME TO clerk; CREATE ROLE trainee; CREATE ROLE reporter LOGIN IN ROLE staff`)
	callEndpoint(t, m.target, schema.CheckCutoverEndpoint)
	expected := pgtest.QueryValue[string](t, m.sourceServer.DSN(), describeSQL)
	restoreDisk()

	source, received := m.recordRestore(t), callEndpoint(t, m.target, access.ReceivedEndpoint)
	for range 2 {
		require.NoError(t, access.Restore(t.Context(), source, received))
		require.Equal(t, expected, pgtest.QueryValue[string](t, m.sourceServer.DSN(), describeSQL))
	}
}

func TestRestoreNamesARenameThatItCannotOrderAgainstReplayedDDL(t *testing.T) {
	t.Parallel()
	const describeSQL = `
		SELECT string_agg(concat_ws(' ', rolname, rolcanlogin), ', ' ORDER BY rolname) FROM pg_roles WHERE oid >= 16384`
	for name, test := range map[string]struct{ laterSQL, replayedRoleName, expectedRoles, expectedCondition string }{
		"reused old name": {
			laterSQL: "CREATE ROLE clerk LOGIN", replayedRoleName: "clerk",
			expectedRoles: "clerk t, reporter t", expectedCondition: "role:depot",
		},
		"new name": {
			replayedRoleName: "depot", expectedRoles: "clerk t, depot f", expectedCondition: "role:depot:login",
		},
		"old name that is not reused": {replayedRoleName: "clerk", expectedRoles: "depot t, reporter t"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMigration(t, "CREATE ROLE clerk LOGIN; CREATE TABLE waybill (id int); GRANT SELECT ON waybill TO clerk")
			m.transferSchema(t)
			require.Empty(t, listConditionNames(t, m.target))
			restoreDisk := m.sourceServer.SaveDisk(t)
			m.execOnSource(t,
				"SELECT lagproof.confirm_start(); CREATE ROLE reporter LOGIN; ALTER ROLE clerk RENAME TO depot;"+test.laterSQL)
			callEndpoint(t, m.target, schema.CheckCutoverEndpoint)
			restoreDisk()

			source, received := m.recordRestore(t), callEndpoint(t, m.target, access.ReceivedEndpoint)
			m.execOnSource(t, `UPDATE lagproof.fence SET mode = 'held';
				SELECT lagproof.create_missing_role('`+test.replayedRoleName+`'); UPDATE lagproof.fence SET mode = 'open'`)
			for range 2 {
				if err := access.Restore(t.Context(), source, received); test.expectedCondition == "" {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, access.ErrNotRestored)
					require.ErrorContains(t, err, `the rename of role "clerk" to "depot"`)
				}
				require.Equal(t, test.expectedRoles, pgtest.QueryValue[string](t, m.sourceServer.DSN(), describeSQL))
			}
			if test.expectedCondition != "" {
				m.reopenSource(t)
				require.Contains(t, listConditionNames(t, m.target), test.expectedCondition)
			}
		})
	}
}

func TestRestoredPrimaryRepeatsARenameAfterAnEarlierRestore(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE ROLE clerk LOGIN; CREATE TABLE waybill (id int); ALTER TABLE waybill OWNER TO clerk")
	m.transferSchema(t)
	require.Empty(t, listConditionNames(t, m.target))
	m.execOnSource(t, "SELECT setval('lagproof.restore_id', 3)")
	require.Empty(t, listConditionNames(t, m.target))
	restoreDisk := m.sourceServer.SaveDisk(t)
	m.execOnSource(t, "SELECT lagproof.confirm_start(); ALTER ROLE clerk RENAME TO depot")
	callEndpoint(t, m.target, schema.CheckCutoverEndpoint)
	restoreDisk()

	source, received := m.recordRestore(t), callEndpoint(t, m.target, access.ReceivedEndpoint)
	require.NoError(t, access.Restore(t.Context(), source, received))
	require.Equal(t, "depot",
		pgtest.QueryValue[string](t, m.sourceServer.DSN(), "SELECT tableowner::text FROM pg_tables WHERE tablename = 'waybill'"))
}
