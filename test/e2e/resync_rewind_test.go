package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// A match of a replica's earlier disk must not end the resync of a disk that lacks the repaired rows.
func TestReplicaRewoundToBeforeItsResyncReportsNoPositionUntilRepaired(t *testing.T) {
	t.Parallel()
	cluster := startWithoutRepair(t, "--postgres-bin", pgtest.GetBinDirectory(t, 15))
	cluster.InjectFault("snapshot", "cloud-c-0")
	for _, node := range sourceLogStores {
		cluster.InjectFault("kill", node, "--only", "process")
	}
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "UPDATE shipment SET status = 'never logged' WHERE id = 1")
	preventGapFill(t, cluster)
	cluster.InjectFault("failover", "onprem-0")
	for _, node := range sourceLogStores {
		cluster.InjectFault("start", node)
	}
	cluster.WaitForMatch()
	cluster.RequireMatch()

	cluster.InjectFault("rewind", "cloud-c-0")
	cluster.InjectFault("start", "cloud-c-0")
	var status string
	harness.WaitUntil(t, "the replica reports a position of the new generation", func() bool {
		status = pgtest.QueryValue[string](t, cluster.GetDSN(0, "cloud-c"), `SELECT coalesce(min(status), '')
			FROM shipment, lagproof.position WHERE id = 1 AND generation = 2 AND position IS NOT NULL`)
		return status != ""
	})
	require.Equal(t, "never logged", status)
	cluster.RequireMatch()
}
