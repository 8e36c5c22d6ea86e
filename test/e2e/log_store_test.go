package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

var sourceLogStores = []string{"onprem-0", "onprem-0-standby"}

// startWithoutRepair starts a cluster in which a change that the log loses or repeats stays visible.
func startWithoutRepair(t *testing.T, arguments ...string) *harness.Cluster {
	return harness.StartVerified(t, harness.Options{Settings: []string{"repair.mode=manual"}, Arguments: arguments})
}

func requireGeneration(t *testing.T, replicaDSN string, expected int) {
	t.Helper()
	require.Equal(t, expected, pgtest.QueryValue[int](t, replicaDSN, "SELECT generation FROM lagproof.position"))
}

// waitForReplication waits until a replica has applied a transaction that commits after the call.
func waitForReplication(t *testing.T, replicaDSN string) {
	t.Helper()
	startTime := time.Now()
	harness.WaitUntil(t, "the replica applies a new transaction", func() bool {
		return pgtest.QueryValue[bool](t, replicaDSN, "SELECT commit_time > $1 FROM lagproof.position", startTime)
	})
	t.Logf("replication resumed after %s", time.Since(startTime).Round(time.Millisecond))
}

func TestReplicationContinuesWithoutEitherLogStore(t *testing.T) {
	t.Parallel()
	cluster := startWithoutRepair(t)
	replicaDSN, load := cluster.GetDSN(0, "cloud-b"), cluster.StartLoad(200)
	for _, node := range sourceLogStores {
		cluster.InjectFault("snapshot", node, "--only", "process")
	}
	// The survivor of each fault is the leader, so every fault after the first hits the leader.
	for _, fault := range []string{"kill", "pause", "rewind", "wipe"} {
		for _, node := range sourceLogStores {
			t.Log(fault, node)
			cluster.InjectFault(fault, node, "--only", "process")
			waitForReplication(t, replicaDSN)
			cluster.InjectFault("start", node, "--only", "process")
			cluster.RequireMatch()
		}
	}
	summary := load.StopAndVerify()
	require.Zero(t, summary.RefusedCount+summary.UnknownCount, summary.FirstError)
	require.Empty(t, cluster.ListMismatches())
	requireGeneration(t, replicaDSN, 1)
}

// limitFileSize makes every write of a node beyond maxSize fail, as on a full disk.
func limitFileSize(t *testing.T, cluster *harness.Cluster, nodeName string, maxSize uint64) {
	status := cluster.GetDevStatus()
	for _, node := range status.Nodes {
		if node.Name == nodeName && node.PID > 0 {
			require.NoError(t, unix.Prlimit(node.PID, unix.RLIMIT_FSIZE,
				&unix.Rlimit{Cur: maxSize, Max: unix.RLIM_INFINITY}, nil))
			return
		}
	}
	t.Fatalf("node %s is not running", nodeName)
}

// damageActiveSegment restarts a store with one bit of its newest segment flipped, and a torn write after it.
func damageActiveSegment(t *testing.T, cluster *harness.Cluster, nodeName string) {
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	node, _ := configuration.FindNode(nodeName)
	cluster.InjectFault("kill", nodeName, "--only", "process")
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.active"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content[:len(content)-3], 0o600))
	cluster.InjectFault("start", nodeName, "--only", "process")
}

func TestBacklogSurvivesFullDiskAndDamagedSegment(t *testing.T) {
	t.Parallel()
	cluster := startWithoutRepair(t)
	replicaDSN, load := cluster.GetDSN(0, "cloud-b"), cluster.StartLoad(200)
	cluster.InjectFault("partition", "cloud-c")
	load.WaitForCommits(300)
	damageActiveSegment(t, cluster, "onprem-0")
	waitForReplication(t, replicaDSN)

	limitFileSize(t, cluster, "onprem-0-standby", 0)
	load.WaitForCommits(300)
	waitForReplication(t, replicaDSN)
	limitFileSize(t, cluster, "onprem-0-standby", unix.RLIM_INFINITY)

	cluster.InjectFault("heal")
	load.StopAndVerify()
	require.Empty(t, cluster.ListMismatches())
	require.NotContains(t, cluster.ReadLog("cloud-c-0"), "resync")
}

func TestCopyBeyondTheRetentionCapResyncs(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"log.max_size=1MiB"}})
	cluster.InjectFault("partition", "cloud-c")
	load := cluster.StartLoad(300)
	harness.WaitUntil(t, "both stores delete segments that cloud-c needs", func() bool {
		return strings.Contains(cluster.ReadLog("onprem-0"), "log.max_size") &&
			strings.Contains(cluster.ReadLog("onprem-0-standby"), "log.max_size")
	})
	cluster.InjectFault("heal")
	cluster.RequireMatch()
	require.Contains(t, cluster.ReadLog("cloud-c-0"), "no log store holds position")
	summary := load.StopAndVerify()
	require.Zero(t, summary.RefusedCount+summary.UnknownCount, summary.FirstError)
	requireGeneration(t, cluster.GetDSN(0, "cloud-c"), 1)
}
