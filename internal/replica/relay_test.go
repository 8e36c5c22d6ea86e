package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	// incompressibleTableSQL stores incompressibleByteCount bytes of digests.
	incompressibleTableSQL = `
		CREATE TABLE item (id int PRIMARY KEY, noise bytea, padding text DEFAULT repeat('.', 500));
		INSERT INTO item SELECT n / 20, string_agg(sha256(int4send(n)), '') FROM generate_series(0, 79999) AS n GROUP BY 1`
	incompressibleByteCount = 80000 * 32
)

func (s *testSite) readCounter(t testing.TB, name string) float64 {
	families, err := s.env.Metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.FailNow(t, "no such metric", name)
	return 0
}

func newRelayCluster(t *testing.T) *testCluster {
	cluster := newTestCluster(t, 3, incompressibleTableSQL)
	cluster.useShortRounds()
	cluster.Config.Copy.ChunkSize = 128 << 10
	return cluster
}

func TestRowsLeaveTheSourceOnceAndCompressed(t *testing.T) {
	t.Parallel()
	cluster := newRelayCluster(t)
	cluster.startMigration()
	cluster.requireExactReplication()
	require.InEpsilon(t, incompressibleByteCount, cluster.source.readCounter(t, "lagproof_copy_sent_bytes_total"), 0.1)
}

func TestStoppedTargetDelaysNoOtherAndResumes(t *testing.T) {
	t.Parallel()
	cluster := newRelayCluster(t)
	cluster.setCopyRate(2 << 20)
	cluster.startMigration()
	stopped := cluster.targets[2]
	stopped.waitForCopiedRows(t, 2400)
	stopped.stopService()
	cluster.setCopyRate(0)
	cluster.targets[1].waitForCopiedRows(t, 4000)
	stopped.startService(t)
	cluster.requireExactReplication()
	require.Less(t, cluster.source.readCounter(t, "lagproof_copy_sent_bytes_total"), 1.6*incompressibleByteCount,
		"loaded chunks must not be read again")
}

const suppliedRowCounter = "lagproof_copy_supplied_rows_total"

func TestTargetThatSkippedChunksReadsThemFromAFasterOne(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 2, incompressibleTableSQL)
	cluster.useShortRounds()
	fast, slow := cluster.targets[0], cluster.targets[1]
	cluster.setCopyRate(300_000)
	cluster.startMigration()
	slow.waitForCopiedRows(t, 100)
	slow.stopService()
	cluster.setCopyRate(0)
	fast.waitForState(t, control.StateStreaming)
	sentBytes := cluster.source.readCounter(t, "lagproof_copy_sent_bytes_total")
	pgtest.Exec(t, cluster.source.DSN(), "UPDATE item SET padding = 'changed' WHERE id % 50 = 0; DELETE FROM item WHERE id % 70 = 0")
	slow.startService(t)
	cluster.requireExactReplication()
	require.Greater(t, fast.readCounter(t, suppliedRowCounter), 2000.0)
	require.Less(t, cluster.source.readCounter(t, "lagproof_copy_sent_bytes_total")-sentBytes, 0.1*incompressibleByteCount)
}

func TestCatchUpUnderWritesEndsWithExactRows(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 2, documentSchemaSQL)
	cluster.useShortRounds()
	fast, slow := cluster.targets[0], cluster.targets[1]
	cluster.setCopyRate(200_000)
	cluster.startMigration()
	slow.waitForCopiedRows(t, 100)
	slow.stopService()
	// The fast target still loads while it supplies the first rows.
	fast.waitForCopiedRows(t, 900)
	slow.startService(t)
	for step := 0; slow.service.GetStatus().State != control.StateStreaming && step < 2000; step++ {
		pgtest.Exec(t, cluster.source.DSN(), fmt.Sprintf(`
			UPDATE document SET revision = revision + 1 WHERE id %% 331 = %[1]d * 7 %% 331;
			DELETE FROM document WHERE id = %[1]d * 37 %% 3000;
			INSERT INTO document VALUES (%[1]d * 41 %% 3000, -1) ON CONFLICT DO NOTHING`, step))
		if fast.readCounter(t, suppliedRowCounter) > 500 {
			cluster.setCopyRate(0)
		}
	}
	cluster.setCopyRate(0)
	cluster.requireExactReplication()
	require.Positive(t, fast.readCounter(t, suppliedRowCounter))
}

// A row from a replica that has not reached the floor would lack a change that the reader has skipped.
func TestReplicaBehindTheFloorSuppliesNoRow(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 2, incompressibleTableSQL)
	cluster.Config.Copy.ChunkSize = 256 << 10
	lagging, slow := cluster.targets[0], cluster.targets[1]
	cluster.setCopyRate(600_000)
	cluster.startMigration()
	slow.waitForCopiedRows(t, 100)
	slow.stopService()
	cluster.setCopyRate(0)
	lagging.waitForState(t, control.StateStreaming)
	lagging.stopService()
	pgtest.Exec(t, cluster.source.DSN(), "UPDATE item SET padding = repeat(',', 500) WHERE id % 3 = 0")
	slow.startService(t)
	slow.waitForState(t, control.StateStreaming)
	require.Zero(t, lagging.readCounter(t, suppliedRowCounter))
	lagging.startService(t)
	cluster.requireExactReplication()
}
