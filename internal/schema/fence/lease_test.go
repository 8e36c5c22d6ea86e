package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func (f fixture) observeEpoch(epoch uint64) fence.Observation {
	observation, err := fence.WaitUntilOpen(f.t.Context(), f.connectAgent(), epoch, 0, 0)
	require.NoError(f.t, err)
	return observation
}

func TestAnnouncedAttemptIsPendingUntilTheFenceRecordsIt(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		for _, attempt := range []uint64{2, 1} {
			require.NoError(t, fence.AnnounceAttempt(t.Context(), database.connectAgent(), attempt))
		}
		database.Restart(t)
		require.EqualValues(t, 2, database.observeEpoch(1).PendingAttempt)
		database.setState(fence.State{Mode: fence.ModeOpen, Epoch: 1, Attempt: 2, Phase: fence.PhaseAborted})
		require.Zero(t, database.observeEpoch(1).PendingAttempt)
	})
}

func TestRevocationTerminatesTheClientsThatItMaySignalOnce(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "GRANT pg_signal_backend TO lagproof")
		monitor, err := postgres.Connect(t.Context(),
			postgres.Database{DSN: database.GetRoleDSN("lagproof", "secret")}, "gateway")
		require.NoError(t, err)
		defer postgres.Close(monitor)
		agent, superuser := database.connectAgent(), database.connect("superuser")
		writer, reader := database.connect("application"), database.connect("lagproof")
		require.NoError(t, execute(writer, "BEGIN;"+insertSQL))
		require.NoError(t, execute(superuser, "BEGIN;"+insertSQL))

		require.NoError(t, fence.RevokeEpoch(t.Context(), database.connectAgent(), 2, true))
		require.Error(t, execute(writer, "COMMIT"))
		require.Error(t, execute(reader, "TABLE item"))
		require.Error(t, execute(monitor, "SELECT"))
		requireRefusal(t, execute(superuser, insertSQL))
		require.Zero(t, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
		require.True(t, database.observeEpoch(1).IsSuperseded)

		operator := database.connect("application")
		require.NoError(t, fence.RevokeEpoch(t.Context(), agent, 2, true))
		require.NoError(t, execute(operator, "TABLE item"))
	})
}
