package fence_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestUnstampedWritesWaitForAConfirmationAfterARestart(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true, Epoch: 3}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "SELECT setval('lagproof.confirmation_deadline', 9e18::bigint)")
		writeAfterRestart := func(latestEpoch uint64) error {
			database.Restart(t)
			agent, writer, result := database.connectAgent(), database.connect("application"), make(chan error, 1)
			go func() { result <- execute(writer, insertSQL) }()
			require.Eventually(t, func() bool {
				return len(result) > 0 ||
					pgtest.QueryValue[bool](t, database.DSN(),
						"SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
			}, testTimeout, 10*time.Millisecond)
			require.NoError(t, fence.ConfirmStart(t.Context(), agent, latestEpoch))
			isConfirmed, err := fence.IsStartConfirmed(t.Context(), agent)
			require.NoError(t, err)
			require.Equal(t, latestEpoch == 3, isConfirmed)
			return <-result
		}
		require.NoError(t, writeAfterRestart(3))
		requireRefusal(t, writeAfterRestart(4))
		requireRefusal(t, execute(database.connect("application"), insertSQL))
		require.Equal(t, 1, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}

// A restored server's clock can pass through the second of the last write that it has recorded.
func TestUnstampedWriteIsRefusedInARecordedSecondIfTheStartIsRejected(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true, Epoch: 3}, func(t *testing.T, database fixture) {
		require.NoError(t, fence.ConfirmStart(t.Context(), database.connectAgent(), 4))
		writer := database.connect("application")
		for range 3 {
			pgtest.Exec(t, database.DSN(),
				"SELECT setval('lagproof.unstamped_window', date_part('epoch', clock_timestamp())::bigint << 32)")
			requireRefusal(t, execute(writer, insertSQL))
		}
	})
}

func TestUnstampedWritesResumeAfterARestartWithoutAnAgent(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		database.Restart(t)
		writer := database.connect("application")
		require.NoError(t, execute(writer, "SET statement_timeout = '1s'"))
		require.Eventually(t, func() bool {
			return postgres.GetSQLState(execute(writer, insertSQL)) != pgerrcode.QueryCanceled
		}, testTimeout, time.Millisecond)
		require.Equal(t, 1, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}

func TestSupersedingAPrimaryInvalidatesItsAdmittedReads(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		admittedCount, err := new(control.ResyncCountReader).ReadCount(t.Context(), database.connectAgent())
		require.NoError(t, err)
		database.setState(fence.State{Mode: fence.ModeReplica, Epoch: 2, Phase: fence.PhaseSuperseded})
		count, err := new(control.ResyncCountReader).ReadCount(t.Context(), database.connectAgent())
		require.NoError(t, err)
		require.Greater(t, count, admittedCount)
	})
}

func TestDemotedPrimaryHasNoCommitTimeUntilItAppliesATransaction(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		database.setState(fence.State{Mode: fence.ModeReplica, Epoch: 2, Phase: fence.PhaseCommitted})
		require.True(t, pgtest.QueryValue[bool](t, database.DSN(),
			"SELECT state = 'streaming' AND commit_time IS NULL FROM lagproof.position"))
	})
}
