package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/access"
)

func TestRestoreNamesTheRoleChangesThatItCannotRepeat(t *testing.T) {
	t.Parallel()
	const contractorSQL = "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'contractor'"
	for name, test := range map[string]struct{ unexportedSQL, laterSQL, expectedCondition, expectedError string }{
		"unexported login": {
			unexportedSQL: "ALTER ROLE contractor LOGIN", laterSQL: "ALTER ROLE contractor NOLOGIN CREATEDB",
			expectedCondition: "role:contractor:login", expectedError: `LOGIN of role "contractor" (a later record`,
		},
		"unexported removal of a limit": {
			unexportedSQL:     "ALTER ROLE auditor CONNECTION LIMIT -1",
			laterSQL:          "ALTER ROLE auditor CONNECTION LIMIT 0 CREATEDB",
			expectedCondition: "role:auditor:connection_limit", expectedError: `role "auditor" (a later record`,
		},
		"renamed owner with an unexported change": {
			unexportedSQL: "ALTER ROLE clerk CREATEDB", laterSQL: "ALTER ROLE clerk RENAME TO depot", expectedCondition: "role:depot",
			expectedError: `CREATEDB of role "clerk" (a later record`,
		},
		"expiry without a record": {
			unexportedSQL: "SELECT", laterSQL: "ALTER ROLE clerk VALID UNTIL '2020-01-01'",
			expectedError: `VALID UNTIL of role "clerk"`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMigration(t, `CREATE ROLE contractor; CREATE ROLE clerk LOGIN; CREATE ROLE auditor CONNECTION LIMIT 0;
				CREATE TABLE waybill (id int); ALTER TABLE waybill OWNER TO clerk`)
			m.transferSchema(t)
			require.Empty(t, listConditionNames(t, m.target))
			m.execOnSource(t, test.unexportedSQL)
			restoreDisk := m.sourceServer.SaveDisk(t)
			m.execOnSource(t, "SELECT lagproof.confirm_start();"+test.laterSQL)
			callEndpoint(t, m.target, schema.CheckCutoverEndpoint)
			restoreDisk()
			received := callEndpoint(t, m.target, access.ReceivedEndpoint)
			if test.expectedCondition == "" {
				m.execOnSource(t, "DELETE FROM lagproof.exported_access")
				require.ErrorContains(t, access.Restore(t.Context(), m.recordRestore(t), received), test.expectedError)
				return
			}
			err := access.Restore(t.Context(), m.recordRestore(t), received)
			require.ErrorIs(t, err, access.ErrNotRestored)
			require.ErrorContains(t, err, test.expectedError)
			m.reopenSource(t) // The operator accepts the loss.
			require.Contains(t, listConditionNames(t, m.target), test.expectedCondition)
			require.False(t, pgtest.QueryValue[bool](t, m.targetServer.DSN(), contractorSQL))
			require.Zero(t, pgtest.QueryValue[int](t, m.targetServer.DSN(),
				"SELECT rolconnlimit FROM pg_roles WHERE rolname = 'auditor'"))
		})
	}
}
