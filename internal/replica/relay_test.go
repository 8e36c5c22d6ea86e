package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
