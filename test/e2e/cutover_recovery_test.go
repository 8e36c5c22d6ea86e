package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/test/harness"
)

// Shard 0 has voted when every coordinator node dies, so no timeout may reopen it.
func TestVotedShardWaitsForTheCoordinatorOrAForcedDecision(t *testing.T) {
	t.Parallel()
	fixture := startCutoverFixture(t)
	suspended := fixture.runUntilStep("vote", "5s")
	harness.WaitUntil(t, "shard 0 has voted", func() bool {
		return fixture.readFence(0, "onprem").Phase == fence.PhaseVoted
	})
	for _, site := range harness.Sites {
		fixture.InjectFault("kill", site+"-coordinator")
	}
	suspended.stopCommand()
	(<-suspended.result).RequireExit(t, harness.ExitFailure)
	harness.WaitUntil(t, "shard 1, which has not voted, reopens by itself", func() bool {
		return fixture.isGatewayAdmitting(1)
	})
	suspended.resume()
	require.False(t, fixture.isGatewayAdmitting(0))
	voted := fixture.readFence(0, "onprem")
	require.Equal(t, fence.PhaseVoted, voted.Phase)

	require.Contains(t, fixture.MustRun("force-decision", "--dry-run").Stdout, "would be aborted")
	require.Equal(t, voted, fixture.readFence(0, "onprem"))
	fixture.MustRun("force-decision")
	fixture.waitUntilWritable()
	id := pgtest.QueryValue[int64](t, fixture.GetGatewayDSN(0), "SELECT id FROM write_probe()")
	harness.WaitUntil(t, "replication continues without a coordinator", func() bool {
		return pgtest.QueryValue[bool](t, fixture.GetDSN(0, "cloud-c"),
			"SELECT EXISTS (SELECT FROM probe WHERE id = $1)", id)
	})

	for _, site := range harness.Sites {
		fixture.InjectFault("start", site+"-coordinator")
	}
	fixture.CutOver("cloud-a")
	require.Contains(t, fixture.Run("force-decision").RequireExit(t, harness.ExitRefused).Stderr, "has a quorum")
	fixture.stopAndVerify()
}

// The driver and the etcd leader are in the source site, so a commit here would prove that the
// partition spares etcd's peer traffic.
func TestSourceIsolatedAfterItsVoteStaysClosedUntilItLearnsTheAbort(t *testing.T) {
	t.Parallel()
	fixture := startCutoverFixture(t)
	suspended := fixture.runUntilStep("vote", "5s")
	fixture.InjectFault("partition", "onprem")
	suspended.resume()
	harness.WaitUntil(t, "the source fails to reach a quorum after the maximum pause", func() bool {
		return strings.Contains(fixture.ReadLog("onprem-0"), "enforce the cutover pause limit")
	})
	suspended.stopCommand()
	(<-suspended.result).RequireExit(t, harness.ExitFailure)
	require.Equal(t, fence.PhaseVoted, fixture.readFence(0, "onprem").Phase)
	require.Equal(t, fence.ModeReplica, fixture.readFence(0, "cloud-a").Mode)

	fixture.InjectFault("heal")
	fixture.waitUntilWritable()
	require.Equal(t, "onprem", fixture.source)
	fixture.stopAndVerify()
}

// The old primary is cloud-b, because a local cluster rewinds only a server without a standby.
func TestOldPrimaryRestoredFromAnOldDiskIsFencedAndResynchronized(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{})
	editSitesConfig(t, cluster, func(configuration *config.Config) {
		configuration.Sites[2].Durability = config.DurabilitySingleDisk
	})
	cluster.CutOver("cloud-b")
	cluster.InjectFault("snapshot", "cloud-b-0")
	load := cluster.StartLoad(100)
	cluster.CutOver("cloud-a")
	cluster.InjectFault("rewind", "cloud-b-0")
	cluster.InjectFault("start", "cloud-b-0")
	requireFenceRefusal(t, cluster.GetDSN(0, "cloud-b"))
	restoredDSN := harness.AddEpochOption(cluster.GetDSN(0, "cloud-b"), 2)
	harness.WaitUntil(t, "the agent fences the restored database", func() bool {
		return pgtest.QueryValue[fence.Phase](t, restoredDSN,
			"SELECT phase FROM lagproof.fence") == fence.PhaseSuperseded
	})
	requireFenceRefusal(t, restoredDSN)
	cluster.WaitForMatch()
	cluster.CutOver("cloud-b")
	require.Empty(t, load.StopAndVerify().FirstError)
}

func TestLostSiteCanBeRemovedAfterAnotherMemberRestarted(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{})
	cluster.InjectFault("kill", "cloud-b-coordinator")
	cluster.InjectFault("kill", "cloud-a-coordinator")
	cluster.InjectFault("start", "cloud-a-coordinator")
	cluster.Run("region", "remove", "cloud-b", "--timeout", "1s").RequireExit(t, harness.ExitRefused)

	cluster.MustRun("region", "remove", "cloud-b", "--force-quorum")
	require.Contains(t, cluster.MustRun("audit").Stdout, "force_quorum")
	cluster.CutOver("cloud-a")
}
