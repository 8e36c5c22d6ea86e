package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

func TestFailoverIsReportedIfItDiscardsACancelledCommit(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]bool{"standby is promoted at once": true, "standby catches up": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
			standby := primary.StartStandby(t)
			cluster := startMirroredSite(t, primary.GetFailoverDSN(standby))
			waitForRecords := func(description string, condition func(failoverRecord) bool) {
				for _, store := range cluster.stores {
					cluster.WaitUntil(description, func() bool { return condition(*store.failovers.record.Load()) })
				}
			}
			standby.RunWhileStopped(t, func() {
				client, committed := pgtest.Connect(t, primary.DSN()), make(chan error, 1)
				go func() { committed <- client.PgConn().Exec(t.Context(), "INSERT INTO item VALUES (1)").Close() }()
				cluster.WaitUntil("the commit is cancelled", func() bool {
					return pgtest.QueryValue[bool](t, primary.DSN(), `SELECT count(pg_cancel_backend(pid)) > 0
						FROM pg_stat_get_activity($1) WHERE wait_event = 'SyncRep'`, client.PgConn().PID())
				})
				require.NoError(t, <-committed)
				lsn := change.LSN(pgtest.QueryValue[int64](t, primary.DSN(), "SELECT pg_current_wal_flush_lsn() - '0/0'"))
				waitForRecords("the lag is recorded", func(record failoverRecord) bool { return record.FlushedLSN >= lsn })
				if isLost {
					// The record must survive the loss of the store's process together with the primary.
					cluster.stores[logtest.FirstStore].stop()
					primary.StopImmediately()
				}
			})
			if isLost {
				primary.FailOver(t, standby)
				cluster.startStore(logtest.FirstStore)
			}
			waitForRecords("no WAL is unreplicated", func(record failoverRecord) bool { return record.FlushedLSN == 0 })
			require.Equal(t, isLost, pgtest.QueryValue[bool](t, cluster.GetPrimaryDSN(), "SELECT count(*) = 0 FROM item"))
			for _, store := range cluster.stores {
				require.Equal(t, isLost, !store.GetStatus().LossyFailoverTime.IsZero())
			}
		})
	}
}

func TestFailedReadOfTheTimelineHistoryIsNoLossyFailover(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	standby := primary.StartStandby(t)
	lsn := change.LSN(pgtest.QueryValue[int64](t, primary.DSN(), "SELECT pg_current_wal_flush_lsn() - '0/0'"))
	pgtest.Exec(t, primary.DSN(), "INSERT INTO item VALUES (1)")
	primary.FailOver(t, standby)
	monitor := newFailoverMonitor(newTestCluster(t, hosttest.Site{Name: "a", DSN: standby.DSN()}).Environments[logtest.FirstStore])
	pending := failoverRecord{FlushedLSN: lsn, Timeline: 1}
	monitor.record.Store(&pending)
	connection := pgtest.Connect(t, standby.DSN())
	_, err := connection.Exec(t.Context(), "ALTER ROLE postgres NOLOGIN")
	require.NoError(t, err)
	monitor.observeServer(t.Context(), connection)
	require.Equal(t, pending, *monitor.record.Load())

	_, err = connection.Exec(t.Context(), "ALTER ROLE postgres LOGIN")
	require.NoError(t, err)
	monitor.observeServer(t.Context(), connection)
	require.Zero(t, *monitor.record.Load())
}
