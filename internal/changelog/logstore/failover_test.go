package logstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

func TestParseStandbyCount(t *testing.T) {
	t.Parallel()
	for setting, expected := range map[string]int{
		"": 0, "*": 1, "a, b": 1, "2": 1, "any2": 1, "2 (a, b)": 2, " FIRST 3(a,b,c)": 3, `any 2 ("a", b)`: 2,
	} {
		require.Equal(t, expected, control.Standbys{Names: setting}.GetRequiredCount(), setting)
	}
}

func TestTransactionIsReleasedOnlyAfterTheStandbyFlushesIt(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	standby := primary.StartStandby(t)
	// The fence leaves synchronous_commit as it is in lagproof's own sessions.
	cluster := startMirroredSite(t, primary.DSN()+"&synchronous_commit=local&lagproof.agent=on")
	follower := cluster.StartFollower(1, 0)
	standby.RunWhileStopped(t, func() {
		cluster.InsertRows(10)
		cluster.WaitUntil("the store waits for the standby", func() bool {
			return cluster.stores[logtest.FirstStore].GetStatus().StandbyWaitSeconds > 0.5
		})
		require.Zero(t, cluster.stores[logtest.FirstStore].log.GetTail().Position)
	})
	follower.RequireRowsAfter(0)
}

func TestFailoverThatLosesTheSlotStartsAGeneration(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
	standby := primary.StartStandby(t)
	cluster := startMirroredSite(t, primary.GetFailoverDSN(standby))
	follower := cluster.StartFollower(1, 0)
	markerResult := make(chan error, 1)
	go func() {
		_, err := cluster.Client.WaitForMarker(cluster.Ctx, "never emitted")
		markerResult <- err
	}()
	cluster.InsertRows(10)
	lastPosition := follower.RequireRowsAfter(0).Position

	primary.FailOver(t, standby)
	resync := follower.RequireResync()
	require.EqualValues(t, 2, resync.Generation)
	require.Greater(t, resync.Position, lastPosition+protocol.GenerationStride)
	require.ErrorIs(t, <-markerResult, changelog.ErrMarkerLost)
	cluster.InsertRows(10)
	cluster.StartFollower(resync.Generation, resync.Position).RequireRowsAfter(10)
}

func TestFailoverWithSynchronizedSlotContinuesTheGeneration(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithVersion(18),
		pgtest.WithSetting("hot_standby_feedback", "on"))
	standby := primary.StartStandby(t)
	cluster := startMirroredSite(t, primary.GetFailoverDSN(standby))
	follower := cluster.StartFollower(1, 0)
	cluster.WaitUntil("the standby has the slot", func() bool {
		cluster.InsertRows(1)
		pgtest.Exec(t, primary.DSN(), "SELECT pg_log_standby_snapshot()")
		time.Sleep(200 * time.Millisecond)
		return pgtest.QueryValue[bool](t, standby.DSN(),
			"SELECT EXISTS (SELECT FROM pg_replication_slots WHERE synced AND NOT temporary)")
	})
	cluster.InsertRows(20000)
	primary.FailOver(t, standby)
	cluster.InsertRows(10)
	follower.RequireRowsAfter(0)
}

func TestLeaseOfSilentLeaderExpires(t *testing.T) {
	t.Parallel()
	dsn := logtest.StartDatabase(t, control.StatePrimary).DSN()
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: dsn})
	err := runWithLease(cluster.Ctx, postgres.Database{DSN: dsn}, func(_ context.Context, storedRange *lease) error {
		storedRange.mutex.Lock() // This stops the pings, as a paused process would.
		cluster.startStore(logtest.FirstStore)
		cluster.GetHead()
		storedRange.mutex.Unlock()
		require.Error(t, storedRange.writeAnchor(cluster.Ctx, anchor{}))
		return context.Canceled
	})
	require.Error(t, err)
	require.EqualValues(t, 1, cluster.LogMarker(change.MarkerBarrier))
}

func TestLogStoreIsNoSynchronousStandbyUnderAWildcard(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	cluster := startMirroredSite(t, primary.DSN())
	cluster.LogMarker(change.MarkerCheckpoint)
	pgtest.Exec(t, primary.DSN(), "ALTER SYSTEM SET synchronous_standby_names = '*'")
	pgtest.Exec(t, primary.DSN(), "SELECT pg_reload_conf()")
	waitForQuery := func(description, sql string, arguments ...any) {
		cluster.WaitUntil(description, func() bool {
			return pgtest.QueryValue[bool](t, primary.DSN(), sql, arguments...)
		})
	}
	waitForQuery("the setting is loaded", "SELECT current_setting('synchronous_standby_names') = '*'")
	pgtest.Exec(t, primary.DSN(), "CHECKPOINT") // The checkpointer makes commits wait once it has loaded the setting too.

	head, client, committed := cluster.GetHead(), pgtest.Connect(t, primary.DSN()), make(chan error, 1)
	go func() {
		_, err := client.Exec(t.Context(), "SET synchronous_commit = remote_write; INSERT INTO item VALUES (1)")
		committed <- err
	}()
	const isWaitingSQL = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	waitForQuery("the commit waits", isWaitingSQL)
	lsn := pgtest.QueryValue[string](t, primary.DSN(), "SELECT pg_current_wal_flush_lsn()::text")
	for range 2 {
		startTime := pgtest.QueryValue[string](t, primary.DSN(), "SELECT now()::text")
		waitForQuery("the store reports that it has received the commit",
			"SELECT count(*) > 0 FROM pg_stat_replication WHERE write_lsn >= $1::text::pg_lsn AND reply_time > "+
				"$2::text::timestamptz",
			lsn, startTime)
	}
	require.True(t, pgtest.QueryValue[bool](t, primary.DSN(), isWaitingSQL))
	require.Equal(t, head, cluster.GetHead())

	pgtest.Exec(t, primary.DSN(), "ALTER SYSTEM RESET synchronous_standby_names")
	pgtest.Exec(t, primary.DSN(), "SELECT pg_reload_conf()")
	require.NoError(t, <-committed)
}

func TestStoresLeaveADeposedPrimaryThatStillRuns(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
	standby := primary.StartStandby(t)
	cluster := startMirroredSite(t, primary.GetFailoverDSN(standby))
	hosttest.Start(t, cluster.Environments[logtest.FirstStore].WatchFailover)
	cluster.InsertRows(10)
	require.NoError(t, standby.AlterSystem(cluster.Ctx, "synchronous_standby_names", ""))
	require.NoError(t, standby.Promote(cluster.Ctx))
	cluster.WaitUntil("generation 2 begins", func() bool { return cluster.GetHead().Generation == 2 })
	start := cluster.GetHead()
	pgtest.Exec(t, standby.DSN(), "INSERT INTO item VALUES (11)")
	record, err := cluster.StartFollower(2, start.Position).Record.WaitUntil(cluster.Ctx, func(record logtest.FollowerRecord) bool {
		return len(record.Ids) > 0
	})
	require.NoError(t, err)
	require.Equal(t, []int{11}, record.Ids)
}
