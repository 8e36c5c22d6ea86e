package changelog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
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
	primary := startDatabase(t, control.StatePrimary)
	standby := primary.StartStandby(t)
	// The fence leaves synchronous_commit as it is in lagproof's own sessions.
	cluster := startMirroredSite(t, primary.DSN()+"&synchronous_commit=local&lagproof.agent=on")
	follower := cluster.startFollower(1, 0)
	standby.RunWhileStopped(t, func() {
		cluster.insertRows(10)
		cluster.waitUntil("the store waits for the standby", func() bool {
			return cluster.stores[firstStore].GetStatus().StandbyWaitSeconds > 0.5
		})
		require.Zero(t, cluster.stores[firstStore].log.GetTail().Position)
	})
	follower.requireRowsAfter(0)
}

func TestFailoverThatLosesTheSlotStartsAGeneration(t *testing.T) {
	t.Parallel()
	primary := startDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
	standby := primary.StartStandby(t)
	cluster := startMirroredSite(t, primary.GetFailoverDSN(standby))
	follower := cluster.startFollower(1, 0)
	markerResult := make(chan error, 1)
	go func() {
		_, err := cluster.client.WaitForMarker(cluster.ctx, "never emitted")
		markerResult <- err
	}()
	cluster.insertRows(10)
	lastPosition := follower.requireRowsAfter(0).position

	primary.FailOver(t, standby)
	resync := follower.requireResync()
	require.EqualValues(t, 2, resync.Generation)
	require.Greater(t, resync.Position, lastPosition+generationStride)
	require.ErrorIs(t, <-markerResult, ErrMarkerLost)
	cluster.insertRows(10)
	cluster.startFollower(resync.Generation, resync.Position).requireRowsAfter(10)
}

func TestFailoverWithSynchronizedSlotContinuesTheGeneration(t *testing.T) {
	t.Parallel()
	primary := startDatabase(t, control.StatePrimary, pgtest.WithVersion(18),
		pgtest.WithSetting("hot_standby_feedback", "on"))
	standby := primary.StartStandby(t)
	cluster := startMirroredSite(t, primary.GetFailoverDSN(standby))
	follower := cluster.startFollower(1, 0)
	cluster.waitUntil("the standby has the slot", func() bool {
		cluster.insertRows(1)
		pgtest.Exec(t, primary.DSN(), "SELECT pg_log_standby_snapshot()")
		time.Sleep(200 * time.Millisecond)
		return pgtest.QueryValue[bool](t, standby.DSN(),
			"SELECT EXISTS (SELECT FROM pg_replication_slots WHERE synced AND NOT temporary)")
	})
	cluster.insertRows(20000)
	primary.FailOver(t, standby)
	cluster.insertRows(10)
	follower.requireRowsAfter(0)
}

func TestLeaseOfSilentLeaderExpires(t *testing.T) {
	t.Parallel()
	dsn := startDatabase(t, control.StatePrimary).DSN()
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: dsn})
	err := runWithLease(cluster.ctx, postgres.Database{DSN: dsn}, func(_ context.Context, storedRange *lease) error {
		storedRange.mutex.Lock() // This stops the pings, as a paused process would.
		cluster.startStore(firstStore)
		cluster.getHead()
		storedRange.mutex.Unlock()
		require.Error(t, storedRange.writeAnchor(cluster.ctx, anchor{}))
		return context.Canceled
	})
	require.Error(t, err)
	require.EqualValues(t, 1, cluster.logMarker(change.MarkerBarrier))
}

func TestLogStoreIsNoSynchronousStandbyUnderAWildcard(t *testing.T) {
	t.Parallel()
	primary := startDatabase(t, control.StatePrimary)
	cluster := startMirroredSite(t, primary.DSN())
	cluster.logMarker(change.MarkerCheckpoint)
	pgtest.Exec(t, primary.DSN(), "ALTER SYSTEM SET synchronous_standby_names = '*'")
	pgtest.Exec(t, primary.DSN(), "SELECT pg_reload_conf()")
	waitForQuery := func(description, sql string, arguments ...any) {
		cluster.waitUntil(description, func() bool {
			return pgtest.QueryValue[bool](t, primary.DSN(), sql, arguments...)
		})
	}
	waitForQuery("the setting is loaded", "SELECT current_setting('synchronous_standby_names') = '*'")
	pgtest.Exec(t, primary.DSN(), "CHECKPOINT") // The checkpointer makes commits wait once it has loaded the setting too.

	head, client, committed := cluster.getHead(), pgtest.Connect(t, primary.DSN()), make(chan error, 1)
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
	require.Equal(t, head, cluster.getHead())

	pgtest.Exec(t, primary.DSN(), "ALTER SYSTEM RESET synchronous_standby_names")
	pgtest.Exec(t, primary.DSN(), "SELECT pg_reload_conf()")
	require.NoError(t, <-committed)
}

func TestStoresLeaveADeposedPrimaryThatStillRuns(t *testing.T) {
	t.Parallel()
	primary := startDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
	standby := primary.StartStandby(t)
	cluster := startMirroredSite(t, primary.GetFailoverDSN(standby))
	hosttest.Start(t, cluster.Environments[firstStore].WatchFailover)
	cluster.insertRows(10)
	require.NoError(t, standby.AlterSystem(cluster.ctx, "synchronous_standby_names", ""))
	require.NoError(t, standby.Promote(cluster.ctx))
	cluster.waitUntil("generation 2 begins", func() bool { return cluster.getHead().Generation == 2 })
	start := cluster.getHead()
	pgtest.Exec(t, standby.DSN(), "INSERT INTO item VALUES (11)")
	record, err := cluster.startFollower(2, start.Position).record.WaitUntil(cluster.ctx, func(record followerRecord) bool {
		return len(record.ids) > 0
	})
	require.NoError(t, err)
	require.Equal(t, []int{11}, record.ids)
}
