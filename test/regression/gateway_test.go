package regression

import (
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/test/harness"
)

const gatewayNode = "onprem-gateway"

var relationIDsPattern = regexp.MustCompile(`(relkind \| relfrozenxid *\n[-+]+\n) *\d+ \| r +\| +\d+`)

// TestSuiteGivesTheSameOutputThroughTheGateway runs PostgreSQL's core suite on two migrating sources.
func TestSuiteGivesTheSameOutputThroughTheGateway(t *testing.T) {
	directory := createWorkDirectory(t)
	var runs sync.WaitGroup
	for _, name := range []string{"direct", "gateway"} {
		cluster := startRegressionCluster(t)
		dsn := cluster.GetDSN(0, "onprem")
		if name == "gateway" {
			dsn = cluster.GetGatewayDSN(0)
		}
		// Concurrent scripts would see each other's objects at different times in the two runs.
		command := newRegressCommand(t, cluster, dsn, filepath.Join(directory, name),
			"--max-connections=1", "--schedule="+getSchedulePath())
		runs.Go(func() {
			// The fence and the log change some outputs in both runs, so the suite's own verdict does not count.
			output, _ := command.CombinedOutput()
			assert.NoError(t, os.WriteFile(filepath.Join(directory, name+".log"), output, 0o600))
		})
	}
	runs.Wait()

	paths, err := filepath.Glob(filepath.Join(directory, "direct", "results", "*.out"))
	require.NoError(t, err)
	require.NotEmpty(t, paths, "see the logs in %s", directory)
	var differingNames []string
	for _, path := range paths {
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		actual, _ := os.ReadFile(filepath.Join(directory, "gateway", "results", filepath.Base(path)))
		if maskIDs(actual) != maskIDs(expected) {
			differingNames = append(differingNames, filepath.Base(path))
		}
	}
	require.Empty(t, differingNames, "of %d outputs in %s", len(paths), directory)
	t.Logf("%d outputs are identical", len(paths))
	require.NoError(t, os.RemoveAll(directory))
}

// maskIDs hides the object ID and transaction ID that the script rules prints if a fence trigger keeps a table from
// becoming a view.
func maskIDs(output []byte) string { return relationIDsPattern.ReplaceAllString(string(output), "$1") }

// startRegressionCluster gives the shard the name of its database at the gateway, because the suite reconnects to
// current_database().
func startRegressionCluster(t *testing.T) *harness.Cluster {
	cluster := harness.Start(t, harness.Options{InitSQL: "SELECT 1", Arguments: []string{
		"--postgres-setting", "autovacuum=off", "--postgres-setting", "hot_standby_feedback=off",
	}})
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	configuration.Shards[0].Database = getDatabaseName(t, cluster)
	require.NoError(t, statefile.WriteEncoded(cluster.ConfigPath, configuration.Encode))
	cluster.InjectFault("kill", gatewayNode)
	cluster.InjectFault("start", gatewayNode)
	cluster.MustRun("start")
	cluster.RequireMatch()
	// The snapshot of a scrub would keep VACUUM from marking pages visible, which changes query plans.
	cluster.MustRun("pause")
	return cluster
}
