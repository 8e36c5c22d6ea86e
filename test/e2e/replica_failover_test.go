package e2e

import (
	"slices"
	"testing"
	"time"

	"lagproof.dev/lagproof/internal/status"
	"lagproof.dev/lagproof/test/harness"
)

// The promoted server seals the checkpoints of the last match again, with other rows. The verifier must not take that
// match as the base of its next localization.
func TestDifferenceThatAFailoverRestoresIsLocalized(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"repair.mode=manual"}, Variables: []string{"shipments=500"}})
	cluster.WriteBypassingFence(0, "cloud-a", "UPDATE shipment SET weight_kg = weight_kg + 1 WHERE id = 1")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)

	cluster.InjectFault("kill", "cloud-a-0-standby", "--only=database")
	cluster.WriteBypassingFence(0, "cloud-a", "SET synchronous_commit = local; UPDATE shipment SET weight_kg = weight_kg - 1 WHERE id = 1")
	cluster.RequireMatch()
	cluster.RequireMatch()

	// The stall delays the log until the new digest index is complete, and breaks no connection.
	cluster.InjectFault("stall", "cloud-a", "--direction=in")
	failoverTime := time.Now()
	cluster.InjectFault("failover", "cloud-a-0")
	harness.WaitUntil(t, "cloud-a builds its digest index again", func() bool {
		var current status.Cluster
		cluster.Run("status", "--json").DecodeJSON(t, &current)
		return slices.ContainsFunc(current.Nodes, func(node status.Node) bool {
			return node.Name == "cloud-a-0" && node.Agent != nil && node.Agent.Scrub.ScrubbedAt.After(failoverTime)
		})
	})
	cluster.InjectFault("heal")

	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	cluster.MustRun("repair")
	cluster.RequireMatch()
}
