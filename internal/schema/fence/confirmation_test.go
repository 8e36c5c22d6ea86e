package fence_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// startWaitingWrite returns the result of an insert that is waiting for the confirmation.
func (f fixture) startWaitingWrite(setup string) <-chan error {
	writer, result := f.connect("application"), make(chan error, 1)
	go func() { result <- execute(writer, setup+insertSQL) }()
	require.Eventually(f.t, func() bool {
		return len(result) > 0 || pgtest.QueryValue[bool](f.t, f.DSN(),
			"SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	}, testTimeout, 10*time.Millisecond)
	require.Empty(f.t, result, "the write after %q did not wait", setup)
	return result
}

func TestEveryWriteWaitsForAConfirmationAfterARestart(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true, Epoch: 3}, func(t *testing.T, database fixture) {
		for _, setup := range []string{"", "SET lagproof.epoch = 3;"} {
			database.Restart(t)
			result := database.startWaitingWrite(setup)
			require.NoError(t, fence.ConfirmStart(t.Context(), database.connectAgent()))
			require.NoError(t, <-result)
		}
		database.Restart(t)
		result := database.startWaitingWrite("SET lagproof.epoch = 3;")
		require.NoError(t, fence.RevokeEpoch(t.Context(), database.connectAgent(), 4, false))
		requireRefusal(t, <-result)
		requireRefusal(t, execute(database.connect("application"), insertSQL))
		require.Equal(t, 2, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}

// A restored server's clock can pass through the second of the last write that it has recorded.
func TestUnstampedWriteWaitsInARecordedSecondAfterARestart(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true, Epoch: 3}, func(t *testing.T, database fixture) {
		database.Restart(t)
		writer := database.connect("application")
		require.NoError(t, execute(writer, "SET statement_timeout = '300ms'"))
		for range 3 {
			pgtest.Exec(t, database.DSN(),
				"SELECT setval('lagproof.unstamped_window', date_part('epoch', clock_timestamp())::bigint << 32)")
			require.Equal(t, pgerrcode.QueryCanceled, postgres.GetSQLState(execute(writer, insertSQL)))
		}
	})
}

func TestWritesAfterARestartWithoutALogStoreFailWithTheRemedy(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		database.Restart(t)
		stamped := database.startWaitingWrite("SET lagproof.epoch = 1;")
		writer := database.connect("application")
		for _, err := range []error{execute(writer, insertSQL), <-stamped} {
			requireRefusal(t, err)
			refusal, _ := errors.AsType[*pgconn.PgError](err)
			require.Contains(t, refusal.Hint, "SELECT lagproof.confirm_start()")
		}
		require.Equal(t, pgerrcode.InsufficientPrivilege,
			postgres.GetSQLState(execute(writer, "SELECT lagproof.confirm_start()")))
		require.NoError(t, execute(database.connect("lagproof"), "SELECT lagproof.confirm_start()"))
		require.NoError(t, execute(writer, insertSQL))
		require.Equal(t, 1, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}

func TestUnstampedWriteIsAcceptedAfterARestartWithAnEarlierClock(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true, Epoch: 2}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(),
			"SELECT setval('lagproof.open_time', lagproof.convert_to_microseconds(now() + interval '1 hour'))")
		database.Restart(t)
		require.NoError(t, fence.ConfirmStart(t.Context(), database.connectAgent()))
		require.NoError(t, execute(database.connect("application"), insertSQL))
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
