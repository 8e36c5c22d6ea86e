package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/test/harness"
)

func waitUntilSlotsAreDropped(t *testing.T, dsn string) {
	t.Helper()
	harness.WaitUntil(t, "the removed site retains no WAL", func() bool {
		return pgtest.QueryValue[int](t, dsn,
			"SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'") == 0
	})
}

// editSitesConfig changes the file that later commands and restarted nodes read.
func editSitesConfig(t *testing.T, cluster *harness.Cluster, modify func(*config.Config)) {
	t.Helper()
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	modify(configuration)
	require.NoError(t, statefile.WriteEncoded(cluster.ConfigPath, configuration.Encode))
}

func TestRegionIsAddedOnlyWhenEveryNodeKnowsIt(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	restartPrimaryAgent := func() {
		cluster.InjectFault("kill", "onprem-0", "--only", "process")
		cluster.InjectFault("start", "onprem-0")
	}
	cluster.MustRun("region", "remove", "cloud-c")
	var completeConfig config.Config
	editSitesConfig(t, cluster, func(configuration *config.Config) { completeConfig = *configuration })
	editSitesConfig(t, cluster, func(configuration *config.Config) {
		configuration.Sites = configuration.Sites[:3]
		configuration.Nodes = slices.DeleteFunc(configuration.Nodes, func(node config.Node) bool {
			return node.Site == "cloud-c"
		})
		delete(configuration.Shards[0].Copies, "cloud-c")
	})
	restartPrimaryAgent()
	cluster.MustRun("start")
	cluster.RequireMatch()
	load := cluster.StartLoad(100)

	require.NoError(t, statefile.WriteEncoded(cluster.ConfigPath, completeConfig.Encode))
	refusal := cluster.Run("region", "add", "cloud-c", "--timeout", "3s").RequireExit(t, harness.ExitRefused)
	require.Contains(t, refusal.Stderr, "node onprem-0 runs with a configuration that lacks site cloud-c")
	restartPrimaryAgent()
	cluster.MustRun("region", "add", "cloud-c")
	require.Empty(t, load.StopAndVerify().FirstError)
	require.Empty(t, cluster.ListMismatches())
}

func TestFinishRetiresTheOldSite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{})
	cluster.Run("finish").RequireExit(t, harness.ExitRefused)
	cluster.CutOver("cloud-a")
	var membership struct {
		CoordinatorMembers []string `json:"coordinator_members"`
	}
	cluster.MustRun("finish", "--json").DecodeJSON(t, &membership)
	require.Equal(t, []string{"cloud-a-coordinator", "cloud-b-coordinator", "cloud-c-coordinator"},
		membership.CoordinatorMembers)
	requireFenceRefusal(t, cluster.GetDSN(0, "onprem"))
	waitUntilSlotsAreDropped(t, cluster.GetDSN(0, "onprem"))

	// The coordinator must tolerate the loss of a member besides that of the old site.
	for _, node := range []string{
		"onprem-0", "onprem-0-standby", "onprem-gateway", "onprem-coordinator", "cloud-b-coordinator",
	} {
		cluster.InjectFault("kill", node)
	}
	pgtest.Exec(t, cluster.GetEndpoints().Shards[0].Copies["cloud-a"].Gateway,
		"INSERT INTO shipment VALUES (-1, 'late', 'Busan', 'Durban', 'booked', 5)")
	cluster.RequireMatch()
	require.Equal(
		t, 1, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-c"), "SELECT count(*) FROM shipment WHERE id = -1"),
	)
	cluster.MustRun("finish")
	auditLog := cluster.MustRun("audit").Stdout
	require.Contains(t, auditLog, "cutover_committed")
	require.Contains(t, auditLog, "finish")
}

func TestLostRegionIsRemovedAndAddedAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{})
	load := cluster.StartLoad(100)
	cluster.InjectFault("wipe", "cloud-b-0")
	cluster.InjectFault("wipe", "cloud-b-coordinator")
	cluster.Run("cutover", "--to", "cloud-a", "--timeout", "0s").RequireExit(t, harness.ExitRefused)
	cluster.Run("region", "remove", "onprem").RequireExit(t, harness.ExitRefused)
	cluster.MustRun("region", "remove", "cloud-b")
	cluster.MustRun("region", "remove", "cloud-c")
	waitUntilSlotsAreDropped(t, cluster.GetDSN(0, "cloud-c"))
	cluster.CutOver("cloud-a")
	require.Contains(t, cluster.MustRun("audit").Stdout, "region_remove")

	// cloud-b returns empty, and cloud-c with rows of the previous epoch.
	cluster.Run("region", "add", "cloud-b", "--timeout", "2s").RequireExit(t, harness.ExitRefused)
	cluster.InjectFault("start", "cloud-b-0")
	cluster.InjectFault("start", "cloud-b-coordinator")
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-b"), "CREATE TABLE unrelated ()")
	require.Contains(
		t, cluster.Run("region", "add", "cloud-b").RequireExit(t, harness.ExitRefused).Stderr, "is not empty",
	)
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-b"), "DROP TABLE unrelated")
	cluster.MustRun("region", "add", "cloud-b")
	cluster.MustRun("region", "add", "cloud-c")
	cluster.WaitForMatch()
	require.Empty(t, load.StopAndVerify().FirstError)
}

func TestSingleSiteHasNoVerdictUntilAnotherIsAdded(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: "CREATE TABLE item (id int PRIMARY KEY)"})
	cluster.CutOver("cloud-a")
	cluster.MustRun("region", "remove", "cloud-b")
	cluster.MustRun("region", "remove", "cloud-c")
	cluster.MustRun("finish")
	harness.WaitUntil(t, "status shows no match", func() bool {
		return !strings.Contains(cluster.MustRun("status").Stdout, "match")
	})
	require.Contains(t, cluster.MustRun("status").Stdout, "no other site takes part")
	for _, command := range []string{"verify", "report"} {
		result := cluster.Run(command, "--timeout", harness.Timeout.String()).RequireExit(t, harness.ExitRefused)
		require.Contains(t, result.Stdout, "nothing to compare")
		require.NotContains(t, result.Stdout, `"match"`)
	}
	cluster.MustRun("region", "add", "cloud-b")
	cluster.WaitForMatch()
}
