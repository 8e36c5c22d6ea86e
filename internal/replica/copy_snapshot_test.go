package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestCopyEndsAlthoughEveryToastedRowKeepsChangingItsKey(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE TABLE item (id int PRIMARY KEY, body text);
		ALTER TABLE item ALTER body SET STORAGE EXTERNAL;
		INSERT INTO item SELECT n, repeat(n || ',', 2000) FROM generate_series(1, 2) AS n`)
	cluster.useShortRounds()
	writer := pgtest.Connect(t, cluster.source.DSN())
	stopWrites := cluster.startWrites(func() error {
		time.Sleep(5 * time.Millisecond)
		_, err := writer.Exec(context.Background(), "UPDATE item SET id = id + 2")
		return err
	})
	cluster.startMigration()
	cluster.targets[0].waitForState(t, control.StateStreaming)
	stopWrites()
	cluster.requireExactReplication()
}

func TestKeylessTableIsLoadedInPageRangesUnderWritesAndARestart(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(
		t, 1, randomSchemaSQL+"; INSERT INTO event SELECT n % 20 FROM generate_series(1, 20000) AS n",
	)
	target := cluster.targets[0]
	cluster.useShortRounds()
	cluster.setCopyRate(20_000)
	stopWrites := cluster.startWrites(cluster.newRandomWriter(5))
	cluster.startMigration()
	target.waitForCopiedRows(t, 1)
	target.stopService()
	require.Less(t, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM event"), 19000)
	cluster.setCopyRate(0)
	target.startService(t)
	target.waitForState(t, control.StateStreaming)
	stopWrites()
	cluster.requireExactReplication()
}

func TestPageRangesOfAKeylessTableLeaveTheSourceOnce(t *testing.T) {
	t.Parallel()
	cluster := newRelayCluster(t)
	pgtest.Exec(t, cluster.source.DSN(), "ALTER TABLE item DROP CONSTRAINT item_pkey")
	cluster.startMigration()
	cluster.requireExactReplication()
	require.InEpsilon(t, incompressibleByteCount, cluster.source.readCounter(t, "lagproof_copy_sent_bytes_total"), 0.1)
}

// The load takes 16 s at this rate, so that it outlasts the wait for the applier on a busy machine too.
func TestLogIsAppliedWhileAKeylessTableLoads(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, randomSchemaSQL+"; INSERT INTO event SELECT n % 20 FROM generate_series(1, 240000) AS n")
	target := cluster.targets[0]
	cluster.useShortRounds()
	stopWrites := cluster.startWrites(cluster.newRandomWriter(3))
	cluster.setCopyRate(150_000)
	cluster.startMigration()
	target.waitForCopiedRows(t, 2000)
	// The last rows are not loaded yet, and the first ones are.
	pgtest.Exec(t, cluster.source.DSN(), `DELETE FROM event WHERE ctid = ANY (ARRAY(SELECT ctid FROM event ORDER BY ctid DESC LIMIT 9000));
		UPDATE event SET kind = 99 WHERE kind = 7`)
	cluster.waitUntilApplied(t)
	require.True(t, pgtest.QueryValue[bool](t, target.DSN(), "SELECT count(*) < 230000 AND max(kind) = 99 FROM event"))
	cluster.setCopyRate(0)
	target.waitForState(t, control.StateStreaming)
	stopWrites()
	cluster.requireExactReplication()
}
