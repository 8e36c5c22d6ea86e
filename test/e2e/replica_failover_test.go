package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/test/harness"
)

// continueWithoutStandby makes cloud-a commit what its standby will lack, as an HA manager without a strict mode does.
func continueWithoutStandby(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "ALTER SYSTEM SET synchronous_standby_names = ''")
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "SELECT pg_reload_conf()")
	cluster.InjectFault("kill", "cloud-a-0-standby", "--only=database")
}

// failOverAndRebuildIndex promotes the standby of cloud-a, which then applies the lost positions with a complete index.
func failOverAndRebuildIndex(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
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
}

// The promoted server seals the checkpoints of the last match again, with other rows. The verifier must not take that
// match as the base of its next localization.
func TestDifferenceThatAFailoverRestoresIsLocalized(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		Settings: []string{"repair.mode=manual"}, Variables: []string{"shipments=500"},
	})
	cluster.WriteBypassingFence(0, "cloud-a", "UPDATE shipment SET weight_kg = weight_kg + 1 WHERE id = 1")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)

	continueWithoutStandby(t, cluster)
	cluster.WriteBypassingFence(0,
		"cloud-a", "SET synchronous_commit = local; UPDATE shipment SET weight_kg = weight_kg - 1 WHERE id = 1")
	cluster.RequireMatch()
	cluster.RequireMatch()

	failOverAndRebuildIndex(t, cluster)
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	cluster.MustRun("repair")
	cluster.RequireMatch()
}

// The promoted server seals the checkpoint of the last localization again, without the differences. That localization
// has either ended, or recorded only some of them over a slow link.
func TestDifferencesThatAFailoverRemovesAreClosed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE item (id integer PRIMARY KEY, amount integer); " +
			"INSERT INTO item SELECT generate_series(1, 30000), 0;",
		Settings: []string{"repair.mode=manual", "verify.checkpoint_interval=1h"},
	})
	hasOpenMismatch := func() bool {
		return slices.ContainsFunc(cluster.ListMismatches(), func(mismatch harness.Mismatch) bool {
			return !mismatch.IsRepaired
		})
	}
	for _, condition := range []string{"id = 1", "true"} {
		continueWithoutStandby(t, cluster)
		cluster.RequireMatch()
		cluster.InjectFault("bandwidth", "cloud-a", "5KB", "--direction=out")
		cluster.WriteBypassingFence(0,
			"cloud-a", "SET synchronous_commit = local; UPDATE item SET amount = 1 WHERE "+condition)
		cluster.Verify().RequireExit(t, harness.ExitMismatch)
		harness.WaitUntil(t, "a difference is localized", hasOpenMismatch)

		cluster.InjectFault("partition", "cloud-a")
		failOverAndRebuildIndex(t, cluster)
		cluster.RequireMatch()
		harness.WaitUntil(t, "every mismatch is closed", func() bool { return !hasOpenMismatch() })
	}
}

func TestFailoverOfAReplicaToItsSynchronousStandbyKeepsItsPosition(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: "CREATE TABLE item (id integer PRIMARY KEY)"})
	readState := func(site string) []int64 {
		return pgtest.QueryValue[[]int64](t, cluster.GetDSN(0, site),
			"SELECT ARRAY[position, (SELECT count(*) FROM item)] FROM lagproof.position")
	}
	cluster.InjectFault("kill", "cloud-a-0-standby", "--only=database")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO item SELECT generate_series(1, 100)")
	harness.WaitUntil(t, "cloud-b has the rows, and the applier of cloud-a commits", func() bool {
		return readState("cloud-b")[1] == 100 && (readState("cloud-a")[1] == 100 || pgtest.QueryValue[bool](t,
			cluster.GetDSN(0, "cloud-a"), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')"))
	})
	before := readState("cloud-a")
	cluster.InjectFault("kill", "cloud-a-0", "--only=database")
	cluster.InjectFault("kill", "cloud-a-0", "--only=process")
	cluster.InjectFault("failover", "cloud-a-0", "--only=database")
	after := readState("cloud-a")
	require.GreaterOrEqual(t, after[0], before[0])
	require.GreaterOrEqual(t, after[1], before[1])

	cluster.InjectFault("start", "cloud-a-0")
	cluster.WaitForMatch()
	require.Empty(t, cluster.ListMismatches())
	cluster.RequireIdenticalCopies()
}
