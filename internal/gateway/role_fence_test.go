package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func TestRoleChangesNeedTheCurrentEpoch(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		current := f.connectClient()
		executeSQL(t, current, "CREATE ROLE clerk; CREATE ROLE auditor")
		f.installFence(sourceSite, control.StatePrimary)
		f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
		stale := pgtest.Connect(t, f.getDSN("lagproof.epoch=7"))
		const countSQL = `SELECT (SELECT count(*) FROM pg_roles WHERE rolname = 'added' OR rolname = 'clerk' AND rolcanlogin)
			+ (SELECT count(*) FROM pg_auth_members WHERE member = 'clerk'::regrole)`
		for _, sql := range []string{
			"CREATE ROLE added", "ALTER USER clerk LOGIN", "GRANT auditor TO clerk", "DROP ROLE auditor",
			"DO $$ BEGIN IF true THEN CREATE ROLE added; END IF; END $$",
			"DO $$ BEGIN EXECUTE format('CREATE ROLE %I', 'added'); END $$",
		} {
			requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(stale, sql))
			requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(stale, "BEGIN; "+sql+"; COMMIT"))
			err := stale.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err
			requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, err)
			require.Zero(t, queryValue[int](t, stale, countSQL), sql)
		}

		executeSQL(t, current, "BEGIN")
		requireSQLState(t, pgerrcode.DivisionByZero, trySQL(current, "SELECT 1 / 0"))
		requireSQLState(t, pgerrcode.InFailedSQLTransaction, trySQL(current, "CREATE ROLE added"))
		executeSQL(t, current, "ROLLBACK; CREATE ROLE added")
		executeSQL(t, current, "BEGIN")
		executeSQL(t, current, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; ALTER USER clerk LOGIN; COMMIT")
		require.NoError(
			t, current.PgConn().ExecParams(t.Context(), "GRANT auditor TO clerk", nil, nil, nil, nil).Read().Err,
		)
		executeSQL(t, current, "CREATE ROLE manager CREATEROLE; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC")
		executeSQL(t, current, "SET ROLE manager")
		executeSQL(t, current, "CREATE ROLE managed")
		require.Equal(t, 3, queryValue[int](t, stale, countSQL))
	})
}
