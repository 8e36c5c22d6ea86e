package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/test/harness"
)

func TestOldPrimaryIsConfirmedIfTheTargetIsLostBeforeItOpens(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{ShardCount: 2, InitSQL: promotionSchemaSQL})
	fixture := &cutoverFixture{Cluster: cluster, t: t, source: "onprem", target: "cloud-a"}
	suspended := fixture.runUntilStep("open", "10m")
	harness.WaitUntil(t, "the source is demoted", func() bool {
		return fixture.readFence(0, "onprem").Mode == fence.ModeReplica && fixture.readFence(1, "onprem").Mode == fence.ModeReplica
	})
	for _, node := range []string{"1", "1-standby", "0", "0-standby", "gateway", "coordinator"} {
		cluster.InjectFault("kill", "cloud-a-"+node)
	}
	suspended.stopCommand()
	<-suspended.result
	harness.WaitUntil(t, "only --accept-data-loss is missing", func() bool {
		return strings.Contains(cluster.Run("promote", "--to", "onprem").Stderr, "nothing was changed")
	})
	require.NotContains(t, cluster.MustRun("promote", "--to", "onprem", "--accept-data-loss").Stdout, "no other survivor")
}
