package coordinator

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/topologybackup"
	"lagproof.dev/lagproof/internal/topology"
)

// copyConfiguration returns the configuration for the nodes that start later. A goroutine of a stopped node can still
// read the previous one.
func (c *testCluster) copyConfiguration() *config.Config {
	c.configuration = new(*c.configuration)
	c.configuration.Nodes = slices.Clone(c.configuration.Nodes)
	return c.configuration
}

func TestOnlyMemberWithAnEmptyDiskFollowsTheFences(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.updateState(func(state *topology.State) {
		state.Phase, state.Controls.CopyRate = topology.PhaseRunning, 9
		state.Cutover = topology.Cutover{Attempt: 1, Phase: topology.CutoverPreparing, SourceSite: "site0", TargetSite: "site1"}
	})
	cluster.waitForCachedCopyRate(1, 9)
	cluster.wipeNode(0)
	cluster.nodes[1].stop()
	cluster.copyConfiguration().Nodes[1].Roles = []config.Role{config.RoleAgent, config.RoleLogStore}
	var fenceAttempt atomic.Uint64
	fenceAttempt.Store(2)
	cluster.createReport = func() topologybackup.Report {
		return topologybackup.Report{Fence: fence.State{
			Mode: fence.ModeOpen, Epoch: 2, Attempt: fenceAttempt.Load(), Phase: fence.PhaseCommitted,
		}}
	}
	cluster.startNode(1)
	cluster.startNode(0)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.Contains(collector, cluster.nodes[0].member.GetStatus().LastError, "is ahead of epoch 1")
	}, testTimeout, pollInterval)

	fenceAttempt.Store(1)
	require.EqualValues(t, 9, cluster.readCopyRate())
	state, _ := cluster.client.Get()
	require.EqualValues(t, 2, state.Epoch)
	require.Equal(t, "site1", state.PrimarySite)
}

func TestOnlyMemberThatMovedPublishesItsPeerAddress(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	for _, node := range cluster.nodes {
		node.stop()
	}
	cluster.copyConfiguration().Nodes[0].EtcdPeerAddress = hosttest.ReserveAddress(t)
	cluster.startNode(1)
	cluster.startNode(0)
	cluster.waitForMembers()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		state, _ := cluster.nodes[0].member.state.Get()
		assert.Equal(collector, []string{getPeerURL(cluster.configuration.Nodes[0]).String()},
			state.instance.server.Cluster().Members()[0].PeerURLs)
	}, testTimeout, pollInterval)
}
