package host

import (
	"context"
	"errors"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// KnownTopologyEndpoint, on every node, returns its topology.Store.Get. It needs no quorum.
const KnownTopologyEndpoint rpc.Endpoint[rpc.Empty, topology.State] = "/topology/known"

// shardCatchUpTimeout covers a new connection across a wide-area link. Clients wait for it if a site is cut off.
const shardCatchUpTimeout = time.Second

// CatchUpWithShard is CatchUpTopology with the nodes of shard and of the coordinator.
func (e *Environment) CatchUpWithShard(ctx context.Context, shard string) topology.State {
	nodes := slices.DeleteFunc(slices.Clone(e.Config.Nodes), func(node config.Node) bool {
		return node.Shard != shard && !node.HasRole(config.RoleCoordinator)
	})
	return CatchUpTopology(ctx, e.Topology, e.Client, nodes, shardCatchUpTimeout)
}

// CatchUpTopology advances store to the latest state that any of nodes reports within timeout, and returns the
// result. It does not wait for the nodes of removed sites.
func CatchUpTopology(
	ctx context.Context, store topology.Store, client *rpc.Client, nodes []config.Node, timeout time.Duration,
) topology.State {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	known, _ := store.Get()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node config.Node) bool {
		return !slices.Contains(known.Sites, node.Site)
	})
	for len(nodes) > 0 && ctx.Err() == nil {
		results := KnownTopologyEndpoint.CallAll(ctx, client, nodes, rpc.Empty{})
		nodes = nil
		for _, result := range results {
			// A call's idle timeout can be shorter than timeout.
			store.Advance(result.Response)
			if errors.Is(result.Err, rpc.ErrIdleTimeout) {
				nodes = append(nodes, result.Node)
			}
		}
	}
	state, _ := store.Get()
	return state
}
