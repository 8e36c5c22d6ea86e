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

// reliesOnOneDisk reports whether a start in mode compares no other member's log with this node's disk, which may be
// old. It is false for the first start of several members.
func reliesOnOneDisk(mode startMode, summary peerSummary, known topology.State) bool {
	return summary.peerCount == 0 || mode == startSingleMember || mode == startNewCluster && known.Revision > 0
}

// checkCopiesAnswer advances the known topology, and returns an error unless the agent or a log store of each copy that
// can be a primary has answered. A silent copy may have opened in a later epoch.
func (m *Member) checkCopiesAnswer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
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
	results := host.KnownTopologyEndpoint.CallAll(ctx, environment.Client, nodes, rpc.Empty{})
	for _, result := range results {
		environment.Topology.Advance(result.Response)
	}
	for _, store := range environment.Config.SelectNodes(config.RoleLogStore, "", "") {
		if isRequired(store) && !slices.ContainsFunc(results, func(result rpc.Result[topology.State]) bool {
			return result.Err == nil && result.Node.Shard == store.Shard && result.Node.Site == store.Site
		}) {
			return fmt.Errorf("waiting for the agent or a log store of shard %s at site %s, which may know a later "+
				"primary; if that site is permanently lost, run lagproof region remove %s --force-quorum",
				store.Shard, store.Site, store.Site)
		}
	}
	return nil
}
