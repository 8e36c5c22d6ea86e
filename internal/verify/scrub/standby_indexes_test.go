package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestIndexCheckOnAStandbyYieldsToReplay(t *testing.T) {
	t.Parallel()
	for conflict, statements := range map[string][]string{
		"lock":     {"ALTER TABLE item ADD IF NOT EXISTS note text"},
		"snapshot": {"UPDATE behavior SET increment = 0", "VACUUM behavior"},
	} {
		t.Run(conflict, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, pgtest.WithSetting("max_standby_streaming_delay", "-1"))
			require.NoError(t, control.Install(t.Context(), pgtest.Connect(t, server.DSN()), control.StatePrimary))
			pgtest.Exec(t, server.DSN(), indexSessionSchema+"UPDATE behavior SET delay_seconds = 600")
			standby := server.StartStandby(t)
			require.NoError(t, standby.AlterSystem(t.Context(), "hot_standby_feedback", "off"))
			session := openTestSession(t, standby.DSN(), standby.Address())
			indexes, err := queryIndexes(t.Context(), session.conn, 0)
			require.NoError(t, err)
			checker := &standbyIndexChecker{comparer: &pageComparer{leader: pgtest.Connect(t, server.DSN()), standby: pgtest.Connect(t, standby.DSN())}}
			session.isBlocking = checker.isReplayBlocked

			result := make(chan error, 1)
			go func() { result <- session.checkIndex(t.Context(), indexes[0], &checkProgress{}) }()
			const isRunningSQL = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')"
			for len(result) == 0 && !pgtest.QueryValue[bool](t, standby.DSN(), isRunningSQL) {
				time.Sleep(10 * time.Millisecond)
			}
			for len(result) == 0 {
				for _, sql := range statements {
					pgtest.Exec(t, server.DSN(), sql)
				}
				time.Sleep(lockPollInterval)
			}
			require.ErrorIs(t, <-result, errYieldedLock)
		})
	}
}
