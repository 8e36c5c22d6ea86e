package coordinator

import (
	"context"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// RecoverFunc advances the topology of environment with what the databases of nodes hold. It passes the nodes that
// answered to checkAnswers, and returns an error if that does or if the topology still lacks an epoch.
type RecoverFunc func(
	ctx context.Context, environment *host.Environment, nodes []config.Node, checkAnswers func([]config.Node) error,
) error

// reliesOnOneDisk reports whether a start in mode compares no other member's log with this node's disk, which may be
// old. It is false for the first start of several members.
func reliesOnOneDisk(mode startMode, summary peerSummary, known topology.State) bool {
	return summary.peerCount == 0 || mode == startSingleMember || mode == startNewCluster && known.Revision > 0
}

// checkCopiesAnswer advances the known topology, and returns an error unless the agent or a log store of each copy that
// can be a primary has answered. A silent copy may have opened in a later epoch.
func (m *Member) checkCopiesAnswer(ctx context.Context) error {
	callContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	environment := m.environment
	state, _ := m.state.Get()
	isRequired := func(node config.Node) bool {
		known, _ := environment.Topology.Get()
		return known.Phase != topology.PhaseStopped && slices.Contains(known.Sites, node.Site) &&
			!slices.Contains(state.lostSites, node.Site)
	}
	nodes := slices.DeleteFunc(slices.Clone(environment.Config.Nodes), func(node config.Node) bool {
		return !isRequired(node) || !node.HasRole(config.RoleAgent) && !node.HasRole(config.RoleLogStore)
	})
	results := host.KnownTopologyEndpoint.CallAll(callContext, environment.Client, nodes, rpc.Empty{})
	for _, result := range results {
		environment.Topology.Advance(result.Response)
	}
	// The reports follow, because they need the run ID that this node may only now have learned.
	nodes = nil
	for _, result := range results {
		if result.Err == nil && isRequired(result.Node) {
			nodes = append(nodes, result.Node)
		}
	}
	ctx, cancelReports := context.WithTimeout(ctx, catchUpTimeout)
	defer cancelReports()
	return m.recoverTopology(ctx, environment, nodes, func(answeredNodes []config.Node) error {
		for _, store := range environment.Config.SelectNodes(config.RoleLogStore, "", "") {
			if isRequired(store) && !slices.ContainsFunc(answeredNodes, func(node config.Node) bool {
				return node.Shard == store.Shard && node.Site == store.Site
			}) {
				return fmt.Errorf("waiting for the agent or a log store of shard %s at site %s, or for its database, which "+
					"may know a later primary; if that site is permanently lost, run lagproof region remove %s --force-quorum",
					store.Shard, store.Site, store.Site)
			}
		}
		return nil
	})
}
