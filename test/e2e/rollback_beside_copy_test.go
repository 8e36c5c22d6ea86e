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

// The source's gateway runs throughout with a configuration that lacks the new region.
func TestRollbackDoesNotWaitForARegionThatIsCopying(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{InitSQL: `CREATE TABLE item (id serial PRIMARY KEY, body text);
		INSERT INTO item (body) SELECT md5(random()::text) FROM generate_series(1, 50000)`})
	cluster.MustRun("region", "remove", "cloud-c")
	var completeConfig config.Config
	editSitesConfig(t, cluster, func(configuration *config.Config) { completeConfig = *configuration })
	editSitesConfig(t, cluster, func(configuration *config.Config) {
		configuration.Sites = configuration.Sites[:3]
		configuration.Nodes = slices.DeleteFunc(configuration.Nodes, func(node config.Node) bool { return node.Site == "cloud-c" })
		delete(configuration.Shards[0].Copies, "cloud-c")
	})
	cluster.InjectFault("kill", "onprem-gateway")
	cluster.InjectFault("start", "onprem-gateway")
	require.NoError(t, statefile.WriteEncoded(cluster.ConfigPath, completeConfig.Encode))
	cluster.MustRun("start")
	cluster.RequireMatch()
	client := pgtest.Connect(t, cluster.GetGatewayDSN(0))
	cluster.CutOver("cloud-a")

	cluster.MustRun("throttle", "--copy", "1KiB")
	cluster.MustRun("region", "add", "cloud-c")
	harness.WaitUntil(t, "the copy blocks a cutover that is no rollback", func() bool {
		stderr := cluster.Run("cutover", "--to", "cloud-b", "--dry-run").RequireExit(t, harness.ExitRefused).Stderr
		return strings.Contains(stderr, "cloud-c: the initial copy")
	})
	cluster.MustRun("cutover", "--to", "onprem", "--dry-run", "--timeout", harness.Timeout.String())
	result := cluster.MustRun("cutover", "--to", "onprem", "--timeout", harness.Timeout.String())
	require.Contains(t, result.Stderr, "without the sites that are still copying: cloud-c")
	_, err := client.Exec(t.Context(), "UPDATE item SET body = 'later' WHERE id % 100 = 0")
	require.NoError(t, err)
	require.NotContains(t, cluster.MustRun("report", "--cutover", "--json").Stdout, `"site": "cloud-c"`)

	cluster.MustRun("throttle", "--copy", "0")
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
}
