package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
)

func startStreamingCluster(t *testing.T, schemaSQL string) (*testCluster, *testSite) {
	cluster := newTestCluster(t, 1, schemaSQL)
	cluster.startMigration()
	cluster.waitForCheckpoint(control.StateStreaming)
	return cluster, cluster.targets[0]
}

func TestDivergedRowsAreQuarantinedAndDoNotBlockTheStream(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, `
		CREATE TABLE berth (id int PRIMARY KEY, name text, hours int4range, size int, area int GENERATED ALWAYS AS (size * size) STORED UNIQUE,
			EXCLUDE USING gist (hours WITH &&));
		CREATE UNIQUE INDEX ON berth (lower(name)) WHERE id < 100;
		INSERT INTO berth VALUES (1), (2)`)
	pgtest.Exec(t, target.DSN(), `SET lagproof.agent = on;
		DELETE FROM berth WHERE id = 1;
		INSERT INTO berth VALUES (3, 'stale', NULL, NULL), (50, 'NORTH', NULL, NULL), (51, NULL, '[0,9)', NULL), (52, NULL, NULL, -2), (100, 'North', NULL, NULL);
		ALTER TABLE berth ADD CHECK (id <> 6)`)
	pgtest.Exec(t, cluster.source.DSN(), `
		UPDATE berth SET name = 'absent' WHERE id = 1; UPDATE berth SET name = 'north' WHERE id = 2;
		INSERT INTO berth VALUES (3, 'fresh', NULL, NULL), (4, NULL, '[5,6)', NULL), (5, NULL, NULL, 2), (6, NULL, NULL, NULL), (7, NULL, NULL, NULL)`)
	cluster.waitForCheckpoint(control.StateStreaming)

	require.Equal(t, "2north 3fresh 4 5 7 100North",
		pgtest.QueryValue[string](t, target.DSN(), "SELECT string_agg(concat(id, name), ' ' ORDER BY id) FROM berth"))
	require.Equal(t,
		[]string{
			"3stale duplicate_key", "50NORTH unique_conflict", "51 unique_conflict", "52 unique_conflict", "6 rejected",
		},
		pgtest.QueryValue[[]string](t, target.DSN(),
			`SELECT ARRAY(SELECT concat(row_values ->> 'id', row_values ->> 'name', ' ', reason) FROM lagproof.quarantine ORDER BY 1)`))
	require.EqualValues(t, 1, target.service.GetStatus().RowCounts.Missing)
}

func TestOnlyAChangeThatLeavesAnotherRowIsADeviation(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, `CREATE TABLE berth (id int PRIMARY KEY, name text);
		CREATE TABLE dock (id int PRIMARY KEY CHECK (id > 0)); INSERT INTO berth VALUES (1)`)
	const hasPositionSQL = "SELECT position IS NOT NULL FROM lagproof.position"
	pgtest.Exec(t, target.DSN(), "SET lagproof.agent = on; UPDATE berth SET id = 2; ALTER TABLE dock ADD CHECK (id < 9)")
	pgtest.Exec(t, cluster.source.DSN(), "DELETE FROM berth; INSERT INTO berth VALUES (2, 'north')")
	earlierPosition := cluster.waitForCheckpoint(control.StateStreaming)
	require.True(t, pgtest.QueryValue[bool](t, target.DSN(), hasPositionSQL))

	pgtest.Exec(t, cluster.source.DSN(), "INSERT INTO berth VALUES (3); INSERT INTO dock VALUES (9)")
	cluster.waitForCheckpoint(control.StateStreaming)
	// These matches precede the deviation. The last call returns once the one before it has been processed.
	for _, position := range []change.Position{earlierPosition - 1, earlierPosition, earlierPosition} {
		require.NoError(t, target.service.FinishResync(t.Context(), position))
	}
	cluster.waitForCheckpoint(control.StateStreaming)
	require.False(t, pgtest.QueryValue[bool](t, target.DSN(), hasPositionSQL))
	deviations, err := control.LoadDeviations(t.Context(), pgtest.Connect(t, target.DSN()))
	require.NoError(t, err)
	require.Len(t, deviations, 1)
	require.Equal(t, "dock", deviations[0].Table.Table)
}

func TestIndexThatFitsOnlyWithPglzIsBuilt(t *testing.T) {
	t.Parallel()
	requireIndexWithPglz(t, "CREATE INDEX route_stops ON route (stops)")
}

func TestUniqueConstraintThatFitsOnlyWithPglzIsBuilt(t *testing.T) {
	t.Parallel()
	requireIndexWithPglz(t, "ALTER TABLE route ADD CONSTRAINT route_stops UNIQUE (stops, id)")
}

func TestDeferrableUniqueConstraintThatFitsOnlyWithPglzIsBuilt(t *testing.T) {
	t.Parallel()
	requireIndexWithPglz(t, "ALTER TABLE route ADD CONSTRAINT route_stops UNIQUE NULLS NOT DISTINCT (stops, id) DEFERRABLE")
}

func TestStatementWithSeveralSubcommandsBuildsAnIndexThatFitsOnlyWithPglz(t *testing.T) {
	t.Parallel()
	requireIndexWithPglz(t, `INSERT INTO route SELECT generate_series(101, 200), stops FROM route;
		ALTER TABLE route ADD CONSTRAINT route_stops UNIQUE (stops, id), ADD note text DEFAULT 'old';
		UPDATE route SET note = 'new' WHERE id = 1; DELETE FROM route WHERE id > 1`)
}

func TestIndexOnARenamedColumnThatFitsOnlyWithPglzIsBuilt(t *testing.T) {
	t.Parallel()
	requireIndexWithPglz(t, `ALTER TABLE route RENAME stops TO path; ALTER TABLE route RENAME TO trip;
		ALTER TABLE trip ADD CONSTRAINT route_stops UNIQUE (path, id), ADD note text;
		ALTER TABLE trip RENAME TO route; ALTER TABLE route RENAME path TO stops`)
}

func requireIndexWithPglz(t *testing.T, statement string) {
	t.Helper()
	// pglz gives 2,405 bytes and LZ4 3,294. A B-tree entry holds 2,704.
	cluster, target := startStreamingCluster(t, `CREATE TABLE route (id int PRIMARY KEY, stops text);
		INSERT INTO route SELECT 1, string_agg('depot-' || left(md5(i::text), 2) || '/dock;', '' ORDER BY i)
		FROM generate_series(1, 1000) AS i`)
	require.Equal(t, "lz4", pgtest.QueryValue[string](t, target.DSN(), "SELECT pg_column_compression(stops) FROM route"))
	pgtest.Exec(t, cluster.source.DSN(), statement)
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, target.DSN(), "SELECT to_regclass('route_stops') IS NOT NULL")
	}, waitTimeout, 50*time.Millisecond)
	pgtest.Exec(t, cluster.source.DSN(), "INSERT INTO route SELECT generate_series(2, 100), stops FROM route")
	cluster.requireExactReplication()
}

func TestLargeTransactionIsAtomicAcrossARestart(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, "CREATE TABLE item (id int PRIMARY KEY, body text)")
	pgtest.Exec(t, cluster.source.DSN(),
		"INSERT INTO item SELECT n, repeat('x', 100) FROM generate_series(1, 100000) AS n; "+
			"DELETE FROM item WHERE id % 2 = 0")
	reader := pgtest.Connect(t, target.DSN())
	target.waitForStatus(t, func(replica.Status) (hasBegun bool) {
		require.NoError(t, reader.QueryRow(t.Context(), "SELECT pg_relation_size('item') > 0").Scan(&hasBegun))
		return hasBegun
	})
	target.stopService()
	require.Contains(t, []int{0, 50000}, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM item"))
	target.startService(t)
	cluster.requireExactReplication()
}

func TestSnapshotOlderThanTruncateOrDDLReadsNoPosition(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t,
		"CREATE TYPE colour AS ENUM ('red'); CREATE TABLE item AS SELECT 1 AS id")
	for _, statement := range []string{
		"TRUNCATE item",
		"DROP TABLE item; CREATE TABLE item (colour colour); INSERT INTO item VALUES ('red')",
		"ALTER TYPE colour RENAME VALUE 'red' TO 'blue'",
	} {
		reader := pgtest.Connect(t, target.DSN())
		_, err := reader.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		require.NoError(t, err)
		pgtest.Exec(t, cluster.source.DSN(), statement)
		cluster.requireExactReplication()
		require.ErrorIs(t, reader.QueryRow(t.Context(), "SELECT position FROM lagproof.position").Scan(nil),
			pgx.ErrNoRows, statement)
		// The transaction now holds a lock on lagproof.position, for which the next statement would wait.
		require.NoError(t, reader.Close(t.Context()))
	}
}

func TestRestoredAndWipedTargetsRecover(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, randomSchemaSQL)
	target := cluster.targets[0]
	restoreEmptyDisk := target.SaveDisk(t)
	cluster.startMigration()
	cluster.waitForCheckpoint(control.StateStreaming)
	writeTransaction := cluster.newRandomWriter(1)
	for _, restoreDisk := range []func(){target.SaveDisk(t), restoreEmptyDisk} {
		for range 100 {
			require.NoError(t, writeTransaction())
		}
		cluster.waitForCheckpoint(control.StateStreaming)
		restoreDisk()
		cluster.requireExactReplication()
	}
}

// writeWithoutCapture runs sql on the source and loses the slot before it has decoded anything of it.
func (c *testCluster) writeWithoutCapture(sql string) {
	c.stopLogStore()
	pgtest.Exec(c.t, c.source.DSN(), sql)
	pgtest.Exec(c.t, c.source.DSN(), "VACUUM FULL lagproof.marker") // The log cannot fill such a gap.
	slotName := control.GetSlotName(control.SlotLog, c.source.env.GetOwnCopyIdentity())
	require.NoError(c.t, capture.DropSlot(c.t.Context(), pgtest.Connect(c.t, c.source.DSN()), slotName))
	c.stopLogStore = hosttest.Start(c.t, c.logStore.Run)
	require.Eventually(c.t, func() bool { return c.logStore.GetStatus().Generation > 1 },
		waitTimeout, 10*time.Millisecond)
}

func TestLostSlotLeadsToResyncWithTheCurrentSchema(t *testing.T) {
	t.Parallel()
	for name, isDuringCopy := range map[string]bool{"while streaming": false, "during the copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, randomSchemaSQL)
			target := cluster.targets[0]
			cluster.useShortRounds()
			cluster.setCopyRate(50_000)
			cluster.startMigration()
			target.waitForCopiedRows(t, 210)
			if !isDuringCopy {
				cluster.setCopyRate(0)
				target.waitForState(t, control.StateStreaming)
			}
			stalePosition := cluster.emitMarker(control.NewMarker(change.MarkerCheckpoint, nil))
			cluster.writeWithoutCapture("ALTER TABLE item ADD note text DEFAULT 'missed'")
			cluster.setCopyRate(0)
			target.waitForStatus(t, func(status replica.Status) bool {
				return status.State == control.StateResyncRequired && status.Generation > 1
			})

			if !isDuringCopy {
				require.Equal(t, 1, pgtest.QueryValue[int](t, target.DSN(), "SELECT value FROM lagproof.resync_count"))
			}

			pgtest.Exec(t, cluster.source.DSN(), "UPDATE item SET note = 'logged' WHERE id < 9")
			position := cluster.waitForCheckpoint(control.StateResyncRequired)
			require.NoError(t, target.service.FinishResync(t.Context(), stalePosition))
			require.True(t, pgtest.QueryValue[bool](t, target.DSN(), "SELECT position IS NULL FROM lagproof.position"))
			// The applier ignores a checkpoint that was logged before it started.
			for ; ; position = cluster.waitForCheckpoint(control.StateResyncRequired) {
				require.NoError(t, target.service.FinishResync(t.Context(), position))
				if pgtest.QueryValue[bool](t, target.DSN(), "SELECT position IS NOT NULL FROM lagproof.position") {
					break
				}
			}
			cluster.requireExactReplication()
			require.True(t, pgtest.QueryValue[bool](t, target.DSN(), "SELECT to_regclass('item_code_key') IS NOT NULL"))
		})
	}
}

func TestHoldStopsTheApplierAtItsMarker(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, "CREATE TABLE item (id int PRIMARY KEY)")
	marker := control.NewMarker(change.MarkerCheckpoint, nil)
	breakpoint := target.service.SetBreakpoint(marker.Token)
	defer breakpoint.Release()
	expectedPosition := cluster.emitMarker(marker)
	pgtest.Exec(t, cluster.source.DSN(), "INSERT INTO item VALUES (1)")
	cluster.emitMarker(control.NewMarker(change.MarkerCheckpoint, nil))

	position, err := breakpoint.Wait(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedPosition, position)
	require.Never(t, func() bool { return target.service.GetStatus().AppliedPosition != position },
		300*time.Millisecond, 10*time.Millisecond)
	breakpoint.Release()
	cluster.requireExactReplication()
}

func TestGapInTheLogCancelsABreakpoint(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, "CREATE TABLE item (id int PRIMARY KEY)")
	breakpoint := target.service.SetBreakpoint(control.NewMarker(change.MarkerCheckpoint, nil).Token)
	defer breakpoint.Release()
	cluster.writeWithoutCapture("INSERT INTO item VALUES (1)")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := breakpoint.Wait(ctx)
	require.ErrorIs(t, err, replica.ErrBreakpointCanceled)
}

func TestPausedCopyLoadsNothing(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, randomSchemaSQL)
	target := cluster.targets[0]
	cluster.useShortRounds()
	cluster.setCopyRate(50_000)
	cluster.startMigration()
	target.waitForCopiedRows(t, 1)
	cluster.setPaused(true)
	cluster.setCopyRate(0)
	paused := target.waitForStatus(t, func(status replica.Status) bool {
		return status.Copy.Phase == backfill.PhasePaused
	})
	require.Less(t, paused.Copy.CopiedBytes, paused.Copy.TotalBytes)
	require.Never(
		t, func() bool { return target.service.GetStatus().Copy.CopiedRowCount != paused.Copy.CopiedRowCount },
		300*time.Millisecond, 10*time.Millisecond,
	)
	cluster.setPaused(false)
	cluster.requireExactReplication()
}
