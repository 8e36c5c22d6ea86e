package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

const advanceSQL = "UPDATE lagproof.position SET state = 'streaming', position = $1, applied_position = $1, " +
	"commit_time = now() - $2::interval"

func (f *fixture) getReadDSN(query string) string {
	return strings.Replace(f.getDSN(query), f.env.Node.GatewayAddress, f.env.Node.ReadAddress, 1)
}

func withReadTimeout(timeout time.Duration) func(*config.Gateway) {
	return func(settings *config.Gateway) { settings.ReadTimeout, settings.MaxStaleness = timeout, time.Minute }
}

func TestReadEndpointServesOnlyAConsistentCopyAndRefusesWrites(t *testing.T) {
	f := startFixture(t, withReadTimeout(testTimeout))
	requireLoginFailure(t, pgerrcode.CannotConnectNow, f.getReadDSN(""))
	agent := f.installFence(targetSite, control.StateCopying)
	requireLoginFailure(t, pgerrcode.CannotConnectNow, f.getReadDSN(""))

	executeSQL(t, agent, advanceSQL, 1, "0s")
	reader := pgtest.Connect(t, f.getReadDSN(""))
	require.Equal(t, 1, queryValue[int](t, reader, "SELECT position FROM lagproof.position"))
	requireSQLState(t, pgerrcode.ReadOnlySQLTransaction,
		trySQL(reader, "SET TRANSACTION READ WRITE; INSERT INTO item VALUES (1)"))

	result := startSQL(pgtest.Connect(t, f.getReadDSN("")), "SELECT pg_sleep(60)")
	f.waitForWaitEvent("PgSleep")
	executeSQL(t, agent, "UPDATE lagproof.position SET state = 'resync_required', position = NULL")
	requireSQLState(t, pgerrcode.CannotConnectNow, <-result)
	require.ErrorContains(t, trySQL(reader, "TABLE item"), "resync_required")
}

func TestReadEndpointKeepsTransactionsReadOnly(t *testing.T) {
	forEachMode(t, 1, func(t *testing.T, mode func(*config.Gateway)) {
		f := startFixture(t, mode, withReadTimeout(testTimeout))
		agent := f.installFence(targetSite, control.StateCopying)
		executeSQL(t, agent, `
			CREATE SEQUENCE public.number; GRANT ALL ON public.number TO PUBLIC;
			CREATE FUNCTION public.permit_writes() RETURNS text LANGUAGE sql
				RETURN set_config('default_transaction_read_only', 'off', false);
			CREATE VIEW public.permission AS SELECT public.permit_writes(); GRANT ALL ON public.permission TO PUBLIC`)
		executeSQL(t, agent, advanceSQL, 1, "0s")
		reader := pgtest.Connect(t, f.getReadDSN("default_transaction_read_only=off"))
		for _, prefix := range []string{
			"", "BEGIN READ WRITE", "start transaction isolation level serializable, read /**/ write",
			"SET TRANSACTION READ WRITE", "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE; COMMIT",
			"SET LOCAL transaction_read_only = off", "RESET transaction_read_only",
			"SET default_transaction_read_only TO 'f'; COMMIT",
			"SELECT set_config('default_transaction_read_only', 'off', false); COMMIT",
		} {
			requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(reader, prefix+"; SELECT nextval('number')"))
			executeSQL(t, reader, "ROLLBACK")
		}
		executeSQL(t, reader, "SET default_transaction_read_only = on; RESET default_transaction_read_only")
		require.NoError(t, reader.PgConn().ExecParams(t.Context(), "BEGIN READ WRITE", nil, nil, nil, nil).Read().Err)
		require.Equal(t, "on", queryValue[string](t, reader, "SHOW transaction_read_only"))
		require.Equal(t, "read write",
			queryValue[string](t, reader, "SELECT write FROM (SELECT read write FROM lower('READ WRITE') read) AS t"))
		executeSQL(t, reader, "COMMIT")

		for _, sql := range []string{"", "; COMMIT; SELECT nextval('number')", "; COMMIT; INSERT INTO item VALUES (1)"} {
			reader := pgtest.Connect(t, f.getReadDSN(""))
			requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(reader, "TABLE permission"+sql))
			require.Error(t, trySQL(reader, "SELECT nextval('number')"))
		}
		require.Zero(t, queryValue[int](t, reader, "SELECT count(*) FROM item"))
	})
}

// The gateway observes no state other than streaming here, as if it had been suspended throughout the resync.
func TestReadEndpointDiscardsRowsReadDuringAnUnobservedResync(t *testing.T) {
	forEachMode(t, 1, func(t *testing.T, mode func(*config.Gateway)) {
		f := startFixture(t, mode, withReadTimeout(testTimeout))
		agent := f.installFence(targetSite, control.StateCopying)
		executeSQL(t, agent, advanceSQL, 1, "0s")
		reader := pgtest.Connect(t, f.getReadDSN(""))
		executeSQL(t, reader, "BEGIN; TABLE item")

		executeSQL(t, agent, "SELECT lagproof.invalidate_reads()")
		executeSQL(t, agent, "INSERT INTO public.item VALUES (1)")
		results, err := reader.PgConn().Exec(t.Context(), "TABLE item").ReadAll()
		requireSQLState(t, pgerrcode.CannotConnectNow, err)
		require.Empty(t, results)

		time.Sleep(control.StateMaxAge)
		require.Equal(t, 1, queryValue[int](t, pgtest.Connect(t, f.getReadDSN("")), "SELECT count(*) FROM item"))
	})
}

func TestReadEndpointWaitsForTheMinimumPosition(t *testing.T) {
	f := startFixture(t, withReadTimeout(testTimeout))
	agent := f.installFence(targetSite, control.StateCopying)
	executeSQL(t, agent, advanceSQL, 1, "0s")
	reader := pgtest.Connect(t, f.getReadDSN(""))
	executeSQL(t, reader, "SET lagproof.min_position = 5")
	result := startSQL(agent, "SELECT pg_sleep(0.3); UPDATE lagproof.position SET position = 5, applied_position = 5")
	require.Equal(t, 5, queryValue[int](t, reader, "SELECT position FROM lagproof.position"))
	require.NoError(t, <-result)
}

func TestReadEndpointRefusesAfterTheReadTimeout(t *testing.T) {
	forEachMode(t, 1, checkRefusalAfterTheReadTimeout)
}

func checkRefusalAfterTheReadTimeout(t *testing.T, mode func(*config.Gateway)) {
	f := startFixture(t, mode, withReadTimeout(50*time.Millisecond))
	agent := f.installFence(targetSite, control.StateCopying)
	executeSQL(t, agent, advanceSQL, 1, "1h")
	requireLoginFailure(t, pgerrcode.CannotConnectNow, f.getReadDSN(""))
	requireLoginFailure(t, pgerrcode.InvalidParameterValue, f.getReadDSN("lagproof.max_staleness=soon"))
	reader := pgtest.Connect(t, f.getReadDSN("options=-c%20lagproof.max_staleness%3D2h"))
	executeSQL(t, reader, "SET lagproof.min_position = 5")
	require.ErrorContains(t, trySQL(reader, "TABLE item"), "below lagproof.min_position = 5")
	executeSQL(t, reader, "RESET lagproof.min_position")
	executeSQL(t, reader, "TABLE item")

	executeSQL(t, agent, advanceSQL, 1, "-1h")
	executeSQL(t, reader, "SET lagproof.max_staleness = '10ms'")
	require.ErrorContains(t, trySQL(reader, "TABLE item"), "behind the primary",
		"a primary clock in the future hides no stall")

	executeSQL(t, agent, "UPDATE lagproof.position SET commit_time = NULL")
	time.Sleep(control.StateMaxAge)
	require.ErrorContains(t, trySQL(reader, "TABLE item"), "has not yet applied a transaction")
}

func TestReadTimeoutHoldsWhileTheApplierLocksThePosition(t *testing.T) {
	f := startFixture(t, withReadTimeout(50*time.Millisecond))
	agent := f.installFence(targetSite, control.StateCopying)
	executeSQL(t, agent, advanceSQL, 1, "0s")
	reader := pgtest.Connect(t, f.getReadDSN(""))
	executeSQL(t, agent, "BEGIN; LOCK lagproof.position")
	time.Sleep(control.StateMaxAge)
	require.ErrorContains(t, trySQL(reader, "TABLE item"), "is applying a schema change")
	requireLoginFailure(t, pgerrcode.CannotConnectNow, f.getReadDSN(""))
	executeSQL(t, agent, "COMMIT")
	executeSQL(t, reader, "TABLE item")
}

func TestEveryTransactionOfAReadEndpointIsChecked(t *testing.T) {
	forEachMode(t, 4, func(t *testing.T, mode func(*config.Gateway)) {
		f := startFixture(t, mode, withReadTimeout(0))
		agent := f.installFence(targetSite, control.StateCopying)
		executeSQL(t, agent, advanceSQL, 1, "0s")
		dsn := f.getReadDSN("lagproof.max_staleness=1h")
		chained, pipelined, idle := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		executeSQL(t, chained, "BEGIN; TABLE item")
		executeSQL(t, agent, "SELECT pg_advisory_lock(1)")
		pipeline := pipelined.PgConn().StartPipeline(t.Context())
		sendBatches(t, pipeline, "SELECT pg_advisory_xact_lock(1)")
		f.waitForWaitEvent("advisory")
		executeSQL(t, agent, advanceSQL, 2, "2h")
		waitUntil(t, func() bool { return trySQL(idle, "TABLE item") != nil })

		t.Run("chain", func(t *testing.T) {
			executeSQL(t, chained, "TABLE item")
			executeSQL(t, chained, "COMMIT AND CHAIN")
			for _, sql := range []string{"TABLE item", "ROLLBACK; BEGIN; TABLE item"} {
				requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(chained, sql))
			}
			executeSQL(t, chained, "ROLLBACK; BEGIN")
			requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(chained, "SELECT $1::int", 1))
			executeSQL(t, chained, "ROLLBACK")
			requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(chained, "BEGIN; TABLE item"))
			executeSQL(t, chained, "ROLLBACK")
		})
		t.Run("pipeline", func(t *testing.T) {
			sendBatches(t, pipeline, "TABLE item")
			// The round trip gives the gateway time to forward that batch behind the blocked one.
			require.Error(t, trySQL(idle, "TABLE item"))
			executeSQL(t, agent, "SELECT pg_advisory_unlock(1)")
			requireSQLState(t, pgerrcode.CannotConnectNow, pipeline.Close())
		})
	})
}

func TestQueuedReadIsCheckedAgainWhenItGetsItsConnection(t *testing.T) {
	f := startFixture(t, withPoolSize(1), withReadTimeout(0))
	agent := f.installFence(targetSite, control.StateCopying)
	executeSQL(t, agent, advanceSQL, 5, "0s")
	dsn := f.getReadDSN("lagproof.min_position=5&lagproof.max_staleness=1h")
	blocker, queued, idle := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	executeSQL(t, blocker, "BEGIN")
	result := startSQL(queued, "TABLE item")
	time.Sleep(5 * control.StateMaxAge)
	// A failover of the replica can have this effect.
	executeSQL(t, agent, advanceSQL, 3, "0s")
	time.Sleep(control.StateMaxAge)
	requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(idle, "TABLE item"))
	executeSQL(t, blocker, "COMMIT")
	requireSQLState(t, pgerrcode.CannotConnectNow, <-result)
}

func TestFunctionCannotMakeAReadEndpointWritable(t *testing.T) {
	f := startFixture(t)
	f.UpdateTopology(func(state *topology.State) { state.PrimarySite, state.Epoch = targetSite, 2 })
	f.waitForStatus(func(status gateway.ShardStatus) bool { return status.Epoch == 2 && !status.IsHeld })
	pgtest.Exec(t, f.getCopyDSN(targetSite), `CREATE SEQUENCE number;
		CREATE FUNCTION reset_mode() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RESET transaction_read_only; END $$;
		CREATE FUNCTION set_mode(value text) RETURNS text RETURN set_config('default_transaction_read_only', value, false)`)
	for _, sql := range []string{
		"SELECT reset_mode(); SELECT nextval('number')", "SELECT set_mode('off'); COMMIT; SELECT nextval('number'), set_mode('on')",
	} {
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(pgtest.Connect(t, f.getReadDSN("")), sql))
	}
	require.False(t, pgtest.QueryValue[bool](t, f.getCopyDSN(targetSite), "SELECT is_called FROM number"))
}
