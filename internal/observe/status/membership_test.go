package status

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/coordinator"
)

func TestConfigurationWithoutAShardOrAGatewayBlocksACutover(t *testing.T) {
	f := newFixture(t, 2)
	listBlockers := func(membership Membership) string {
		node := Node{Name: "driver", Report: Report{Coordinator: &coordinator.Status{}, Membership: membership}}
		return strings.Join(Summarize(f.config, f.state, true, []Node{node}, time.Now()).Blockers, "\n")
	}
	current := NewMembership(f.config)
	require.NotContains(t, listBlockers(current), "configuration")
	require.NotContains(t, listBlockers(Membership{}), "configuration", "a node of an earlier release")
	require.Contains(t, listBlockers(Membership{Shards: current.Shards[:1], Gateways: current.Gateways}),
		"node driver runs with a configuration of the shards [shard0]")
	require.Contains(t, listBlockers(Membership{Shards: current.Shards, Gateways: current.Gateways[1:]}),
		"lacks gateway "+current.Gateways[0])
	f.state.Shards = []string{"shard0", "shard1", "shard2"}
	require.Contains(t, listBlockers(current), "lacks shard shard2")
}

func TestPrimaryIsUnknownWithoutAQuorumOrACopy(t *testing.T) {
	f := newFixture(t, 1)
	nodes := []Node{{Name: "member", Report: Report{Coordinator: &coordinator.Status{}}}}
	require.Empty(t, Summarize(f.config, f.state, false, nodes, time.Now()).PrimarySite)
	require.Equal(t, "onprem", Summarize(f.config, f.state, true, nodes, time.Now()).PrimarySite)
	require.Equal(t, "onprem", Summarize(f.config, f.state, false, append(nodes, *f.nodes["cloud-a-0"]), time.Now()).PrimarySite)
}
