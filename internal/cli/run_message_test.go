package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
)

func TestRunNamesTheFlagThatRemovesEachRemainingFence(t *testing.T) {
	t.Parallel()
	installed := uninstall.RemovalFacts{Fence: &fence.State{}}
	lines := formatRemovalFacts(&session{config: &config.Config{SourceSite: "onprem"}},
		topology.State{Phase: topology.PhaseStopped, PrimarySite: "cloud-a", Sites: []string{"cloud-a", "cloud-b"}},
		[]rpc.Result[uninstall.RemovalFacts]{
			{Node: config.Node{Site: "cloud-a", Shard: "0"}},
			{Node: config.Node{Site: "cloud-a", Shard: "1"}, Response: installed},
			{Node: config.Node{Site: "onprem", Shard: "0"}, Response: installed},
			{Node: config.Node{Site: "cloud-b", Shard: "0"}, Response: installed},
			{Node: config.Node{Site: "cloud-b", Shard: "1"}, Err: errors.New("connection refused")},
			{Node: config.Node{Site: "cloud-c", Shard: "0"}, Response: installed},
		})
	require.Equal(t, []string{
		"cloud-a/1 still has lagproof's objects; run lagproof uninstall again",
		"onprem/0 keeps its fence; lagproof uninstall --unfence-old-primary removes it",
		"cloud-b/0 keeps its fence; lagproof uninstall --unfence-replicas removes it",
		"cloud-b/1 could not be checked: connection refused",
		"cloud-c/0 keeps its fence; lagproof uninstall --unfence-replicas --allow-unverified removes it",
	}, lines)
}
