package e2e

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestAgentWithAFullDiskStopsAtSIGTERM(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("--tmpfs needs root")
	}
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE payment (id serial PRIMARY KEY)", Arguments: []string{"--tmpfs"},
	})
	cluster.InjectFault("fill", "cloud-b-0", "--only", "process")
	harness.WaitUntil(t, "the digest index waits for space", func() bool {
		pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "INSERT INTO payment DEFAULT VALUES")
		return strings.Contains(cluster.ReadLog("cloud-b-0"), "storage is waiting for free disk space")
	})
	nodes := cluster.GetDevStatus().Nodes
	pid := nodes[slices.IndexFunc(nodes, func(node devcluster.NodeStatus) bool { return node.Name == "cloud-b-0" })].PID
	require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
	harness.WaitUntil(t, "the agent has exited", func() bool { return syscall.Kill(pid, 0) != nil })
	require.NotContains(t, cluster.ReadLog("cloud-b-0"), "panic")
}
