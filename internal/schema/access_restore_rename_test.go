package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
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

	source, received := m.recordRestore(t), callEndpoint(t, m.target, schema.ReceivedAccessEndpoint)
	for range 2 {
		require.NoError(t, schema.RestoreAccess(t.Context(), source, received))
		require.Equal(t, expected, pgtest.QueryValue[string](t, m.sourceServer.DSN(), describeSQL))
	}
}
