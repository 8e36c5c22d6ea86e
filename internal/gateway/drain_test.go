package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const longTransactionSQL = "SELECT pg_sleep(1)"

// startDrain begins an attempt, and returns the result of its drain.
func (f *fixture) startDrain(maxPause time.Duration) <-chan error {
	require.NoError(f.t, f.prepareAttempt(targetSite))
	state, _ := f.Topology.Get()
	result := make(chan error, 1)
	go func() {
		_, err := gateway.DrainEndpoint.Call(f.t.Context(), f.env.Client, f.env.Node, gateway.DrainRequest{
			Attempt: state.Cutover.Attempt, MaxPause: maxPause, PrecedesHold: true,
		})
		result <- err
	}()
	return result
}

func runShortTransactions(t *testing.T, connection *pgx.Conn) {
	for range 20 {
		executeSQL(t, connection, "SELECT 1")
	}
}

func TestDrainHoldsOnlySessionsThatRunLongTransactions(t *testing.T) {
	runInBothModes(t, 4, func(t *testing.T, f *fixture) {
		long, short := f.connectClient(), f.connectClient()
		executeSQL(t, long, longTransactionSQL)
		runShortTransactions(t, short)
		executeSQL(t, long, "BEGIN")
		f.waitForStatus(func(status gateway.ShardStatus) bool { return len(status.LongRunningProcessIDs) == 1 })

		drained := f.startDrain(testTimeout)
		runShortTransactions(t, short)
		require.Empty(t, drained)
		executeSQL(t, long, "COMMIT")
		require.NoError(t, <-drained)

		held := startSQL(long, "SELECT 1 / (current_database() = 'test1')::int")
		runShortTransactions(t, short)
		require.NoError(t, f.holdAttempt(testTimeout))
		require.Empty(t, held)
		f.decideAttempt(topology.CutoverCommitted)
		require.NoError(t, <-held, "the held transaction runs on the target")
	})
}

func TestDrainHoldsNewSessionsOfARoleThatRunsLongTransactionsUntilTheAbort(t *testing.T) {
	f := startFixture(t)
	ended := f.connectClient()
	executeSQL(t, ended, longTransactionSQL)
	require.NoError(t, ended.Close(t.Context()))
	require.NoError(t, <-f.startDrain(testTimeout))
	held := startSQL(f.connectClient(), "SELECT 1")
	require.Never(t, func() bool { return len(held) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	f.decideAttempt(topology.CutoverAborted)
	require.NoError(t, <-held)
}

func TestHoldFailsEarlyForALongTransactionOfASessionThatMostlyRunsShortOnes(t *testing.T) {
	f := startFixture(t)
	shared := f.connectClient()
	runShortTransactions(t, shared)
	executeSQL(t, shared, longTransactionSQL)
	executeSQL(t, shared, "BEGIN")
	require.NoError(t, <-f.startDrain(testTimeout))
	require.ErrorContains(t, f.holdAttempt(900*time.Millisecond), "did not finish within 400ms")
}

func TestSessionThatBlockedAHoldIsDrainedFirst(t *testing.T) {
	runInBothModes(t, 4, func(t *testing.T, f *fixture) {
		outer, inner := f.connectClient(), f.connectClient()
		runShortTransactions(t, outer)
		executeSQL(t, outer, "BEGIN")
		require.Equal(t, rpc.CodeRefused, rpc.GetCode(f.beginAttempt(targetSite, 50*time.Millisecond)))
		f.decideAttempt(topology.CutoverAborted)

		drained := f.startDrain(testTimeout)
		runShortTransactions(t, inner)
		require.Empty(t, drained)
		executeSQL(t, outer, "COMMIT")
		require.NoError(t, <-drained)
		held := startSQL(outer, "BEGIN")
		require.NoError(t, f.holdAttempt(testTimeout))
		f.decideAttempt(topology.CutoverCommitted)
		require.NoError(t, <-held)
	})
}

func TestOpeningThatBlockedAHoldIsDrainedFirstOnEverySession(t *testing.T) {
	runInBothModes(t, 4, func(t *testing.T, f *fixture) {
		first, second := f.connectClient(), f.connectClient()
		require.NoError(t, f.prepareAttempt(targetSite))
		runShortTransactions(t, first)
		executeSQL(t, first, "BEGIN; SELECT 'outer', 1")
		require.Equal(t, rpc.CodeRefused, rpc.GetCode(f.holdAttempt(50*time.Millisecond)))
		f.decideAttempt(topology.CutoverAborted)

		drained := f.startDrain(testTimeout)
		executeSQL(t, second, "BEGIN; SELECT 'inner' AS kind; COMMIT")
		require.Empty(t, drained)
		executeSQL(t, first, "COMMIT")
		require.NoError(t, <-drained)
		held := startSQL(second, "BEGIN; SELECT 'another outer', 22")
		runShortTransactions(t, first)
		require.NoError(t, f.holdAttempt(testTimeout))
		f.decideAttempt(topology.CutoverCommitted)
		require.NoError(t, <-held)
	})
}

func TestDrainHoldsDDLExceptThatOfASessionWithTemporaryTables(t *testing.T) {
	f := startFixture(t)
	migrator, reporter := f.connectClient(), f.connectClient()
	runShortTransactions(t, migrator)
	require.NoError(t, <-f.startDrain(testTimeout))
	runShortTransactions(t, migrator)
	held := startSQL(migrator, "CREATE TABLE added AS SELECT 1 / (current_database() = 'test1')::int")
	executeSQL(t, reporter, "CREATE TEMPORARY TABLE scratch ()")
	executeSQL(t, reporter, "DROP TABLE scratch")
	require.NoError(t, f.holdAttempt(testTimeout))
	f.decideAttempt(topology.CutoverCommitted)
	require.NoError(t, <-held, "the statement runs on the target")
}
