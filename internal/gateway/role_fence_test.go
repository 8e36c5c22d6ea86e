package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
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
		for _, assignment := range []string{
			"LOCAL transaction_isolation = 'serializable'", "transaction_deferrable = on",
			"LOCAL TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SESSION TRANSACTION DEFERRABLE",
		} {
			executeSQL(t, current, "BEGIN; SET "+assignment+"; ALTER USER clerk LOGIN; COMMIT")
		}
		require.NoError(
			t, current.PgConn().ExecParams(t.Context(), "GRANT auditor TO clerk", nil, nil, nil, nil).Read().Err,
		)
		executeSQL(t, current, "CREATE ROLE manager CREATEROLE; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC")
		executeSQL(t, current, "SET ROLE manager")
		executeSQL(t, current, "CREATE ROLE managed")
		require.Equal(t, 3, queryValue[int](t, stale, countSQL))
	})
}

func TestFenceCannotCloseBetweenTheCheckAndTheRoleChange(t *testing.T) {
	forEachMode(t, 1, func(t *testing.T, option func(*config.Gateway)) {
		t.Parallel()
		server := pgtest.Start(t, pgtest.WithVersion(18))
		f := startGateway(t, server, server.DSN(), server.CreateDatabase(t), option)
		f.installFence(sourceSite, control.StatePrimary)
		f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
		client, direct := f.connectClient(), pgtest.Connect(t, f.getCopyDSN(sourceSite))
		const (
			roleSQL  = "SELECT pg_advisory_xact_lock(1); CREATE ROLE late"
			closeSQL = "SELECT lagproof.set_fence((true, 'closed', 1, 1, 'closed', 0, 0))"
		)
		for _, queries := range [][2]string{
			{"", roleSQL},
			{"", "BEGIN ISOLATION LEVEL SERIALIZABLE;" + roleSQL + "; COMMIT"},
			{"BEGIN", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;" + roleSQL + "; COMMIT"},
			{"BEGIN", "COMMIT;" + roleSQL},
			{"", "DO $$ BEGIN COMMIT; PERFORM pg_advisory_xact_lock(1); CREATE ROLE late; END $$"},
		} {
			executeSQL(t, direct, "SELECT pg_advisory_lock(1)")
			executeSQL(t, client, queries[0])
			result := startSQL(client, queries[1])
			require.Eventually(t, func() bool {
				return queryValue[bool](t, direct, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
			}, time.Minute, 10*time.Millisecond)
			requireSQLState(t, pgerrcode.LockNotAvailable, trySQL(direct, "SET LOCAL lock_timeout = 1;"+closeSQL))
			executeSQL(t, direct, "SELECT pg_advisory_unlock(1)")
			require.NoError(t, <-result, queries)
			executeSQL(t, direct, `DROP ROLE late; SET LOCAL lagproof.agent = on; SET LOCAL lock_timeout = '1min';
				ALTER SEQUENCE lagproof.accepted_epoch CACHE 1`)
		}

		t.Log("the Query commits as without the check, also if the schema has not been upgraded")
		for _, setup := range []string{"", "DROP FUNCTION lagproof.check_fence_in_plan"} {
			executeSQL(t, direct, "SET lagproof.agent = on;"+setup)
			for _, sql := range []string{
				"CREATE ROLE added", "DO $$ BEGIN CREATE ROLE added; COMMIT; END $$", "BEGIN; CREATE ROLE added; COMMIT",
				"BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE ROLE added; COMMIT",
			} {
				executeSQL(t, client, sql)
				require.EqualValues(t, 'I', client.PgConn().TxStatus(), sql)
				executeSQL(t, direct, "DROP ROLE added")
			}
		}

		t.Log("only the second check fails")
		executeSQL(t, direct, `CREATE FUNCTION lagproof.check_fence_in_plan() RETURNS void LANGUAGE plpgsql IMMUTABLE
			AS 'BEGIN RAISE read_only_sql_transaction; END'`)
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(client, "CREATE ROLE added"))
		require.False(t, queryValue[bool](t, client, "SELECT to_regrole('added') IS NOT NULL"))

		t.Log("the fence closes inside the client's transaction")
		executeSQL(t, client, "BEGIN")
		executeSQL(t, direct, closeSQL)
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction,
			trySQL(client, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; CREATE ROLE added; COMMIT"))
		require.False(t, queryValue[bool](t, direct, "SELECT to_regrole('added') IS NOT NULL"))
	})
}
