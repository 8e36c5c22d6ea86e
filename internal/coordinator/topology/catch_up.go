package topology

import (
	"context"
	"errors"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// KnownStateEndpoint, on every node, returns its Store.Get. It needs no quorum.
const KnownStateEndpoint rpc.Endpoint[rpc.Empty, State] = "/topology/known"

// CatchUp advances store to the latest state that any of nodes reports within timeout, and returns the
// result. It does not wait for the nodes of removed sites.
func CatchUp(ctx context.Context, store Store, client *rpc.Client, nodes []config.Node, timeout time.Duration) State {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	known, _ := store.Get()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node config.Node) bool { return !slices.Contains(known.Sites, node.Site) })
	for len(nodes) > 0 && ctx.Err() == nil {
		results := KnownStateEndpoint.CallAll(ctx, client, nodes, rpc.Empty{})
		nodes = nil
		for _, result := range results {
			// A call's idle timeout can be shorter than timeout.
			if store.Advance(result.Response); errors.Is(result.Err, rpc.ErrIdleTimeout) {
				nodes = append(nodes, result.Node)
			}
		}
	}
	state, _ := store.Get()
	return state
}
