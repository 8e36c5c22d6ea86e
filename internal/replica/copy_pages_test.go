package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	fetchedRowCounter = "lagproof_copy_fetched_rows_total"
	// In documentSchemaSQL each tenth row has a TOAST value, and the middle and the start of the heap have free space.
	documentSchemaSQL = `
		CREATE TABLE document (id int PRIMARY KEY, revision int DEFAULT 0, title text, body text) WITH (autovacuum_enabled = off);
		ALTER TABLE document ALTER body SET STORAGE EXTERNAL;
		INSERT INTO document SELECT n, 0, repeat('t', 300), repeat(n || ',', (n % 10 = 0)::int * 600) FROM generate_series(1, 3000) AS n;
		DELETE FROM document WHERE id BETWEEN 20 AND 100 OR id BETWEEN 2000 AND 2200`
)

func startSlowDocumentCopy(t *testing.T) (*testCluster, *testSite) {
	cluster := newTestCluster(t, 1, documentSchemaSQL)
	pgtest.Exec(t, cluster.source.DSN(), "VACUUM ANALYZE document")
	cluster.useShortRounds()
	cluster.setCopyRate(100_000)
	cluster.startMigration()
	cluster.targets[0].waitForCopiedRows(t, 150)
	return cluster, cluster.targets[0]
}

func (s *testSite) waitForAppliedPosition(t *testing.T, position change.Position) {
	waitUntilTrue(t, s.DSN(), fmt.Sprint("SELECT applied_position >= ", position, " FROM lagproof.position"))
}

// The updates move unread rows into pages that have been read or lie beyond the end, and read rows into unread pages.
func TestRowsThatMoveBetweenRangesArriveOnceWhileTheLogIsApplied(t *testing.T) {
	t.Parallel()
	cluster, target := startSlowDocumentCopy(t)
	for _, condition := range []string{"id BETWEEN 2500 AND 2590", "id <= 200", "id > 2700"} {
		pgtest.Exec(t, cluster.source.DSN(), "UPDATE document SET revision = 1 WHERE "+condition)
	}
	target.waitForAppliedPosition(t, cluster.emitMarker(control.NewMarker(change.MarkerCheckpoint, nil)))
	require.Less(t, target.service.GetStatus().Copy.CopiedRowCount, int64(2000))
	cluster.setCopyRate(0)
	cluster.requireExactReplication()
	require.InDelta(t, 300, target.readCounter(t, fetchedRowCounter), 100)
}

func TestVacuumFullKeepsTheLoadedRows(t *testing.T) {
	t.Parallel()
	cluster, target := startSlowDocumentCopy(t)
	const versionSQL = "SELECT xmin::text FROM document WHERE id = 1"
	waitUntilTrue(t, target.DSN(), "SELECT EXISTS ("+versionSQL+")")
	loadedVersion := pgtest.QueryValue[string](t, target.DSN(), versionSQL)
	// The rewrite moves the rows after 100 into pages that have been read.
	pgtest.Exec(t, cluster.source.DSN(), "VACUUM FULL document")
	pgtest.Exec(t, cluster.source.DSN(), "UPDATE document SET revision = 1 WHERE id % 20 = 0")
	cluster.setCopyRate(0)
	cluster.requireExactReplication()
	require.Equal(t, loadedVersion, pgtest.QueryValue[string](t, target.DSN(), versionSQL))
}

func TestCopyResumesFromMergedRanges(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `CREATE TABLE item (id int PRIMARY KEY, noise bytea);
		INSERT INTO item SELECT n, sha512(int4send(n)) FROM generate_series(1, 40000) AS n`)
	target := cluster.targets[0]
	cluster.Config.Copy.ChunkSize = 8 << 10
	cluster.setCopyRate(2_000_000)
	cluster.startMigration()
	target.waitForCopiedRows(t, 30000)
	target.stopService()
	require.Less(t, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM lagproof.copy_chunk"), 256)
	target.startService(t)
	cluster.requireExactReplication()
	require.InEpsilon(t, 40000*64, cluster.source.readCounter(t, "lagproof_copy_sent_bytes_total"), 0.3)
}

func TestTableWithABRINIndexKeepsItsPhysicalOrder(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `CREATE TABLE reading (id uuid PRIMARY KEY, number int);
		INSERT INTO reading SELECT md5(n::text)::uuid, n FROM generate_series(1, 60000) AS n;
		CREATE INDEX ON reading USING brin (number)`)
	cluster.Config.Copy.ChunkSize = 256 << 10
	cluster.startMigration()
	cluster.requireExactReplication()
	require.Less(t, pgtest.QueryValue[int](t, cluster.targets[0].DSN(), `
		SELECT max(abs(number - ordinal)) FROM (SELECT number, row_number() OVER (ORDER BY ctid) AS ordinal FROM reading) AS stored`), 200)
}

func TestTargetThatCannotLoadDelaysNoOther(t *testing.T) {
	t.Parallel()
	cluster := newRelayCluster(t)
	waitUntilBlocked, release := cluster.createBlockingTable("a_blocking", 1)
	cluster.startMigration()
	waitUntilBlocked()
	for _, target := range cluster.targets[1:] {
		target.waitForStatus(t, func(status replica.Status) bool { return status.State == control.StateStreaming })
	}
	release()
	cluster.requireExactReplication()
}

// A delete that was applied before the chunk with its row commits would find nothing, and the row would stay.
func TestApplierDoesNotPassAChunkInFlight(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE TABLE item (id int PRIMARY KEY CHECK (id < 3000 OR pg_advisory_xact_lock_shared(1) IS NOT NULL));
		INSERT INTO item SELECT generate_series(1, 3000)`)
	target := cluster.targets[0]
	lockHolder := pgtest.Connect(t, target.DSN())
	_, err := lockHolder.Exec(t.Context(), "SELECT pg_advisory_lock(1)")
	require.NoError(t, err)
	cluster.useShortRounds()
	cluster.startMigration()
	target.waitForCopiedRows(t, 1)
	waitUntilTrue(t, target.DSN(), "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
	pgtest.Exec(t, cluster.source.DSN(), "DELETE FROM item WHERE id = 2999")
	// An applier that did not wait would pass several barriers in this time.
	time.Sleep(2 * time.Second)
	require.NoError(t, lockHolder.Close(t.Context()))
	cluster.requireExactReplication()
}
