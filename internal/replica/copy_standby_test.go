package replica_test

import (
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
)

const standbyChunkCounter = "lagproof_copy_standby_chunks_total"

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
	target.waitForStatus(t, func(replica.Status) bool { return cluster.source.readCounter(t, standbyChunkCounter) > 0 })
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
	target.waitForStatus(t, func(replica.Status) bool { return cluster.source.readCounter(t, standbyChunkCounter) > 0 })
	cluster.setCopyRate(250_000)
	target.waitForState(t, control.StateStreaming)
	stopWrites()
	cluster.requireExactReplication()
}

func TestCopyContinuesOnThePrimaryAfterARecoveryConflict(t *testing.T) {
	t.Parallel()
	// Each chunk is larger than the socket buffers, so its statement runs for as long as the rate is low.
	cluster := newTestCluster(t, 1, `
		CREATE TABLE item (id int PRIMARY KEY, revision int, noise bytea);
		ALTER TABLE item ALTER noise SET STORAGE EXTERNAL;
		INSERT INTO item SELECT generate_series(1, 80), 0, string_agg(sha512(int4send(n)), '')
		FROM generate_series(1, 8000) AS n;
		ANALYZE item`, pgtest.WithSetting("max_standby_streaming_delay", "0"))
	standby := cluster.addSourceStandby()
	cluster.Config.Copy.Workers = 1
	cluster.setCopyRate(1000)
	cluster.startMigration()
	waitUntilTrue(t, standby.DSN(), "SELECT EXISTS (SELECT FROM pg_stat_progress_copy WHERE tuples_processed > 0)")
	causeConflict := func() bool {
		pgtest.Exec(t, cluster.source.DSN(), "UPDATE item SET revision = revision + 1")
		pgtest.Exec(t, cluster.source.DSN(), "VACUUM (PROCESS_TOAST off) item")
		return pgtest.QueryValue[bool](t, standby.DSN(), "SELECT sum(confl_snapshot) > 0 FROM pg_stat_database_conflicts")
	}
	cluster.setCopyRate(2 << 20)
	cluster.targets[0].waitForStatus(t, func(replica.Status) bool { return causeConflict() })
	cluster.setCopyRate(0)
	cluster.requireExactReplication()
}
