package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestCopyEndsAlthoughAppendsOutpaceIt(t *testing.T) {
	t.Parallel()
	const appendSQL = "INSERT INTO item (body) SELECT repeat('x', 1000) FROM generate_series(1, 100)"
	cluster := newTestCluster(
		t, 1, "CREATE TABLE item (id serial PRIMARY KEY, body text);"+appendSQL+";"+appendSQL+";"+appendSQL,
	)
	cluster.useShortRounds()
	cluster.setCopyRate(200_000)
	cluster.startMigration()
	cluster.targets[0].waitForCopiedRows(t, 1)
	writer := pgtest.Connect(t, cluster.source.DSN())
	stopWrites := hosttest.Start(t, func(ctx context.Context) (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, err = writer.Exec(context.Background(), appendSQL)
		}
		return err
	})
	cluster.targets[0].waitForState(t, control.StateStreaming)
	stopWrites()
	cluster.requireExactReplication()
}

// A chunk that was read after the statement would be altered a second time by its replay.
func TestTableAlteredInTheMiddleOfARound(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"rewrite": "ALTER TABLE item ALTER revision TYPE int USING revision + 1",
		"swapped columns": "ALTER TABLE item RENAME revision TO spare; ALTER TABLE item RENAME code TO revision; " +
			"ALTER TABLE item RENAME spare TO code",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, randomSchemaSQL)
			cluster.useShortRounds()
			cluster.Config.Copy.RoundDuration = time.Hour
			cluster.setCopyRate(50_000)
			cluster.startMigration()
			cluster.targets[0].waitForCopiedRows(t, 210)
			pgtest.Exec(t, cluster.source.DSN(), statement)
			cluster.setCopyRate(0)
			cluster.requireExactReplication()
		})
	}
}

// Both indexes of badge exist during the copy. Its rows are loaded after the updates and before the applier reaches
// them, because that waits in table brake. The first update then conflicts with the other row.
func TestCopyThatLostARowToAUniqueConflictNeedsAResync(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE TABLE badge (id int PRIMARY KEY, serial_number text NOT NULL UNIQUE);
		ALTER TABLE badge REPLICA IDENTITY USING INDEX badge_serial_number_key;
		INSERT INTO badge VALUES (1, 'a'), (2, 'b');
		CREATE TABLE brake (id int PRIMARY KEY CHECK (id > 0 OR pg_advisory_xact_lock_shared(3) IS NOT NULL));
		INSERT INTO brake SELECT generate_series(1, 10000); CREATE INDEX ON brake (id)`)
	target := cluster.targets[0]
	cluster.useOneSmallWindow()
	cluster.Config.Apply.BatchSize, cluster.Config.Apply.Connections = 1, 1
	waitUntilBlocked, release := cluster.createBlockingTable("a_blocking", 1)
	cluster.startMigration()
	waitUntilBlocked()
	lockHolder := pgtest.Connect(t, target.DSN())
	_, err := lockHolder.Exec(t.Context(), "SELECT pg_advisory_lock(3)")
	require.NoError(t, err)
	for _, id := range []string{"-1", "-2"} {
		pgtest.Exec(t, cluster.source.DSN(), "INSERT INTO brake VALUES ("+id+")")
	}
	for _, clause := range []string{"id = 5 WHERE id = 1", "id = 6 WHERE id = 5", "id = 5 WHERE id = 2"} {
		pgtest.Exec(t, cluster.source.DSN(), "UPDATE badge SET "+clause)
	}
	release()
	waitUntilTrue(t, target.DSN(), "SELECT count(*) = 2 FROM badge")
	require.NoError(t, lockHolder.Close(t.Context()))

	status := target.waitForStatus(t, func(status replica.Status) bool { return status.State != control.StateCopying })
	require.Equal(t, control.StateResyncRequired, status.State)
}

// A commit that waits for a synchronous standby is in the log but in no snapshot. The copy must not move past
// it, or a chunk that it reads afterwards would lack that transaction for good.
func TestCopyWaitsUntilALoggedCommitIsVisible(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, randomSchemaSQL)
	target, standby := cluster.targets[0], cluster.source.StartStandby(t)
	cluster.useShortRounds()
	cluster.setCopyRate(50_000)
	cluster.startMigration()
	target.waitForCopiedRows(t, 1)
	cluster.setPaused(true)
	target.waitForStatus(t, func(status replica.Status) bool { return status.Copy.Phase == backfill.PhasePaused })

	pgtest.Exec(t, standby.DSN(), "SELECT pg_wal_replay_pause()")
	waitUntilTrue(t, standby.DSN(), "SELECT pg_get_wal_replay_pause_state() = 'paused'")
	writer, commitResult := pgtest.Connect(t, cluster.source.DSN()), make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), "SET synchronous_commit = remote_apply; UPDATE item SET revision = 1")
		commitResult <- err
	}()
	waitUntilTrue(t, cluster.source.DSN(),
		"SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'remote_apply')")
	cluster.setCopyRate(0)
	cluster.setPaused(false)
	target.waitForStatus(t, func(status replica.Status) bool {
		return status.Copy == nil || status.Copy.Phase != backfill.PhasePaused
	})
	// A copy that did not wait would read the remaining chunks in this time.
	time.Sleep(2 * time.Second)

	pgtest.Exec(t, standby.DSN(), "SELECT pg_wal_replay_resume()")
	require.NoError(t, <-commitResult)
	cluster.requireExactReplication()
}

func waitUntilTrue(t *testing.T, dsn, query string) {
	conn := pgtest.Connect(t, dsn)
	require.Eventually(t, func() (isTrue bool) {
		return conn.QueryRow(t.Context(), query).Scan(&isTrue) == nil && isTrue
	}, waitTimeout, 10*time.Millisecond, query)
}

func TestCopyYieldsToABusySourceAndResumesWhenItIsIdle(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(
		t, 1,
		"CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item SELECT n, repeat('x', "+
			"1000) FROM generate_series(1, 20000) AS n",
	)
	// At this rate the copy would outlast waitTimeout.
	cluster.Config.Pacing.MinRate = 20_000
	var stopFunctions []func()
	for range 8 {
		client := pgtest.Connect(t, cluster.source.DSN())
		stopFunctions = append(stopFunctions, hosttest.Start(t, func(ctx context.Context) (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = client.Exec(context.Background(), "SELECT pg_sleep(0.05)")
			}
			return err
		}))
	}
	cluster.startMigration()
	cluster.targets[0].waitForStatus(t, func(status replica.Status) bool {
		return status.Copy != nil && status.Copy.Phase == backfill.PhaseRows
	})
	time.Sleep(2 * time.Second)
	require.Equal(t, backfill.PhaseRows, cluster.targets[0].service.GetStatus().Copy.Phase)
	const snapshotCountSQL = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'lagproof copy reader' " +
		"AND backend_xmin IS NOT NULL"
	require.Less(t, pgtest.QueryValue[int](t, cluster.source.DSN(), snapshotCountSQL), cluster.Config.Copy.Workers)

	for _, stop := range stopFunctions {
		stop()
	}
	cluster.requireExactReplication()
}
