package status

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/observe/servermonitor"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/repair"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/hasher"
	"lagproof.dev/lagproof/internal/verify/scrub"
)

// responseTimeout bounds the wait for the coordinator and the nodes.
const responseTimeout = 3 * time.Second

// NodeEndpoint returns the Report of one node.
const NodeEndpoint rpc.Endpoint[Request, Report] = "/status"

// Request asks a node for its Report.
type Request struct {
	// Revision is that of the topology which the caller knows.
	Revision int64 `json:"Revision"`
}

// Report holds the status of each service that a node runs.
type Report struct {
	// State is set if the node knows a later topology than the caller.
	State *topology.State `json:"-" cbor:"state"`
	// Membership is that of the configuration which the node loaded.
	Membership Membership `json:"-" cbor:"membership"`

	Versions    Versions            `json:"versions,omitzero"`
	Coordinator *coordinator.Status `json:"coordinator,omitempty"`
	Gateway     *gateway.Status     `json:"gateway,omitempty"`
	LogStore    *changelog.Status   `json:"log_store,omitempty"`
	Agent       *AgentReport        `json:"agent,omitempty"`
}

// AgentReport holds the status of the services of a copy's agent.
type AgentReport struct {
	Schema  schema.Status        `json:"schema"`
	Replica replica.Status       `json:"replica"`
	Hasher  hasher.Status        `json:"hasher"`
	Scrub   scrub.Status         `json:"scrub"`
	Verify  verify.Status        `json:"verify"`
	Repair  repair.Status        `json:"repair"`
	Cutover cutover.Status       `json:"cutover"`
	Server  servermonitor.Status `json:"server"`
	// PacingRate is the limit in bytes per second that the application's load puts on reads of the copy, or 0.
	PacingRate int64 `json:"pacing_bytes_per_second"`
}

// Node is the Report of a node, or the reason why there is none.
type Node struct {
	Name  string `json:"name"`
	Site  string `json:"site"`
	Shard string `json:"shard,omitempty"`
	Error string `json:"error,omitempty"`
	// HasTimedOut is true if Error is the end of responseTimeout.
	HasTimedOut bool `json:"has_timed_out,omitempty"`
	// HasOtherProtocol is true if the node runs, and Error is its refusal of the caller's protocol version.
	HasOtherProtocol bool `json:"has_other_protocol,omitempty"`
	Report
}

// Collect asks the coordinator for the topology and, at the same time, every node of the participating
// sites for its report. It needs no quorum, and reports each failure in the result.
func Collect(ctx context.Context, configuration *config.Config, client *rpc.Client, store topology.Store) *Cluster {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	known, _ := store.Get()
	nodes := make([]Node, len(configuration.Nodes))
	var group sync.WaitGroup
	for index, configured := range configuration.Nodes {
		if !slices.Contains(known.Sites, configured.Site) {
			continue
		}
		group.Go(func() {
			// The machines of a retired site may no longer exist.
			callContext, cancelCall := topology.CancelUnless(ctx, store, func(state topology.State) bool {
				return slices.Contains(state.Sites, configured.Site)
			})
			defer cancelCall()
			nodes[index] = fetchReport(callContext, client, configured, known.Revision)
		})
	}
	_, quorumErr := store.Read(ctx)
	group.Wait()

	state, _ := store.Get()
	for _, node := range nodes {
		if node.State != nil && node.State.Supersedes(state) {
			state = *node.State
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node Node) bool { return !slices.Contains(state.Sites, node.Site) })
	return Summarize(configuration, state, quorumErr == nil, nodes, time.Now())
}

func fetchReport(ctx context.Context, client *rpc.Client, configured config.Node, knownRevision int64) Node {
	report, err := NodeEndpoint.Call(ctx, client, configured, Request{Revision: knownRevision})
	node := Node{Name: configured.Name, Site: configured.Site, Shard: configured.Shard, Report: report}
	if err != nil {
		node.Error, node.HasTimedOut = err.Error(), errors.Is(err, context.DeadlineExceeded)
		node.HasOtherProtocol = errors.Is(err, rpc.ErrOtherProtocol)
	}
	return node
}
