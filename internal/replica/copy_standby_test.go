package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	standbyChunkCounter = "lagproof_copy_standby_chunks_total"
	itemSchemaSQL       = "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 100)"
)

func (c *testCluster) startPausedCopy() {
	c.setPaused(true)
	c.startMigration()
	c.targets[0].waitForStatus(c.t, func(status replica.Status) bool {
		return status.Copy != nil && status.Copy.Phase == backfill.PhasePaused
	})
}

func (c *testCluster) waitForStandbyChunks(chunkCount float64) {
	c.targets[0].waitForStatus(c.t, func(replica.Status) bool {
		return c.source.readCounter(c.t, standbyChunkCounter) >= chunkCount
	})
}

func (c *testCluster) addSourceStandby() *pgtest.Server {
	standby := c.source.StartStandby(c.t)
	c.Config.Shards[0].Copies[c.source.env.Node.Site] = c.source.GetFailoverDSN(standby)
	return standby
}

// A chunk from the delayed standby would lack the update, which the copy has applied by then.
func TestCopyReadsNoChunkFromAStandbyThatIsBehindTheLog(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, randomSchemaSQL)
	target, standby := cluster.targets[0], cluster.addSourceStandby()
	cluster.useShortRounds()
	cluster.setCopyRate(10_000)
	cluster.startMigration()
	cluster.waitForStandbyChunks(1)
	cluster.setPaused(true)
	cluster.setCopyRate(0)
	target.waitForStatus(t, func(status replica.Status) bool { return status.Copy.Phase == backfill.PhasePaused })

	pgtest.Exec(t, standby.DSN(), "SELECT pg_wal_replay_pause()")
	waitUntilTrue(t, standby.DSN(), "SELECT pg_get_wal_replay_pause_state() = 'paused'")
	pgtest.Exec(t, cluster.source.DSN(), "UPDATE item SET revision = 1")
	cluster.setPaused(false)
	cluster.requireExactReplication()
}

func TestCopyFromAStandbyConvergesUnderRandomWrites(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, randomSchemaSQL)
	cluster.addSourceStandby()
	cluster.useShortRounds()
	cluster.setCopyRate(10_000)
	stopWrites := cluster.startWrites(cluster.newRandomWriter(11))
	cluster.startMigration()
	target := cluster.targets[0]
	cluster.waitForStandbyChunks(1)
	cluster.setCopyRate(250_000)
	target.waitForState(t, control.StateStreaming)
	stopWrites()
	cluster.requireExactReplication()
}

func TestCopyContinuesOnThePrimaryAfterARecoveryConflict(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, itemSchemaSQL, pgtest.WithSetting("max_standby_streaming_delay", "0"))
	standby := cluster.addSourceStandby()
	cluster.startPausedCopy()
	// The lock on the index blocks the standby's read while that holds its lock on the table.
	locker := pgtest.Connect(t, cluster.source.DSN())
	takeLock := func(statement string) {
		_, err := locker.Exec(t.Context(), statement+"; SELECT pg_switch_wal()")
		require.NoError(t, err)
	}
	takeLock("BEGIN; REINDEX INDEX item_pkey")
	cluster.setPaused(false)
	waitUntilTrue(t, standby.DSN(), "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	takeLock("LOCK TABLE item")
	waitUntilTrue(t, standby.DSN(), "SELECT sum(confl_lock + confl_deadlock) > 0 FROM pg_stat_database_conflicts")
	_, err := locker.Exec(t.Context(), "ROLLBACK")
	require.NoError(t, err)
	cluster.requireExactReplication()
	require.Zero(t, cluster.source.readCounter(t, standbyChunkCounter))
}

// The statistics make the table's rows look alike, so the range with the large ones is refused at first.
func TestRangeThatExceedsTheBufferIsSplit(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE TABLE item (id int PRIMARY KEY, noise bytea);
		INSERT INTO item SELECT n, repeat('x', 1000)::bytea FROM generate_series(1, 6000) AS n;
		ALTER TABLE item ALTER noise SET STORAGE EXTERNAL;
		INSERT INTO item SELECT n, repeat('y', 1 << 20)::bytea FROM generate_series(6001, 6030) AS n;
		ANALYZE item`)
	cluster.addSourceStandby()
	cluster.Config.Copy.Workers, cluster.Config.Copy.ChunkSize = 1, 1<<20
	cluster.startMigration()
	cluster.requireExactReplication()
	require.NotZero(t, cluster.source.readCounter(t, standbyChunkCounter))
	require.LessOrEqual(t, pgtest.QueryValue[int](t, cluster.targets[0].DSN(),
		"SELECT max(count) FROM (SELECT count(*) FROM item WHERE id > 6000 GROUP BY xmin::text) AS chunks"), 5)
}

// A backend that waits to write to its client ignores recovery conflicts, and so stops the standby's replay.
func TestStalledTargetKeepsNoSnapshotOnAStandby(t *testing.T) {
	t.Parallel()
	// The table exceeds the socket buffers.
	cluster := newTestCluster(t, 1, `
		CREATE TABLE item (id int PRIMARY KEY, noise bytea);
		ALTER TABLE item ALTER noise SET STORAGE EXTERNAL;
		INSERT INTO item SELECT generate_series(1, 120), string_agg(sha512(int4send(n)), '')
		FROM generate_series(1, 8000) AS n;
		ANALYZE item`)
	standby := cluster.addSourceStandby()
	cluster.Config.Copy.Workers = 1
	cluster.startPausedCopy()
	locker := pgtest.Connect(t, cluster.targets[0].DSN())
	_, err := locker.Exec(t.Context(), "BEGIN; LOCK TABLE item IN SHARE MODE")
	require.NoError(t, err)
	cluster.setPaused(false)
	cluster.waitForStandbyChunks(2)
	waitUntilTrue(t, cluster.targets[0].DSN(), "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	waitUntilTrue(t, standby.DSN(),
		"SELECT count(backend_xmin) = 0 FROM pg_stat_activity WHERE application_name LIKE '%copy reader'")
	_, err = locker.Exec(t.Context(), "ROLLBACK")
	require.NoError(t, err)
	cluster.requireExactReplication()
}

func TestCopyReadsNoStandbyThatCommitsWaitFor(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(
		t, 1, itemSchemaSQL+"; CREATE ROLE strict; ALTER ROLE strict SET synchronous_commit = remote_apply",
	)
	cluster.addSourceStandby()
	cluster.startMigration()
	cluster.requireExactReplication()
	require.Zero(t, cluster.source.readCounter(t, standbyChunkCounter))
}
