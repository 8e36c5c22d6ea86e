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
	"lagproof.dev/lagproof/internal/observe/bottleneck"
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

const (
	// responseTimeout bounds the wait for the coordinator and the nodes.
	responseTimeout = 3 * time.Second
	// silentResponseTimeout applies instead to one whose previous call has timed out.
	silentResponseTimeout = 300 * time.Millisecond
)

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

	Versions Versions `json:"versions,omitzero"`
	// FreeBytes is the free space of the data directory. A failure to read it counts as none.
	FreeBytes   *uint64             `json:"free_bytes,omitempty"`
	Coordinator *coordinator.Status `json:"coordinator,omitempty"`
	Gateway     *gateway.Status     `json:"gateway,omitempty"`
	LogStore    *changelog.Status   `json:"log_store,omitempty"`
	Agent       *AgentReport        `json:"agent,omitempty"`
	Stages      bottleneck.Report   `json:"stages,omitzero"`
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

// Collector collects the status repeatedly. A node that stalls delays only the first result, so that the reports of
// the others stay fresh. The zero value is ready for concurrent use.
type Collector struct {
	// timedOutResults has the last result of each callee, if that was a timeout.
	timedOutResults sync.Map
}

// coordinatorKey is the key of the coordinator in Collector.timedOutResults. That of a node is its name.
type coordinatorKey struct{}

// callUnlessSilent returns the result of call. If the previous call for key timed out, it returns that result after
// silentResponseTimeout, and call continues in the background.
func callUnlessSilent[Result any](
	ctx context.Context, collector *Collector, key any, call func(context.Context) Result,
) Result {
	var shortTimeout <-chan time.Time
	previous, isSilent := collector.timedOutResults.Load(key)
	if isSilent {
		ctx, shortTimeout = context.WithoutCancel(ctx), time.After(silentResponseTimeout)
	}
	results := make(chan Result, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, responseTimeout)
		defer cancel()
		result := call(ctx)
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			collector.timedOutResults.Store(key, result)
		} else {
			collector.timedOutResults.Delete(key)
		}
		results <- result
	}()
	select {
	case result := <-results:
		return result
	case <-shortTimeout:
		return previous.(Result)
	}
}

// Collect is Collector.Collect for a single result.
func Collect(ctx context.Context, configuration *config.Config, client *rpc.Client, store topology.Store) *Cluster {
	return new(Collector).Collect(ctx, configuration, client, store)
}

// Collect asks the coordinator for the topology and, at the same time, every node of the participating
// sites for its report. It needs no quorum, and reports each failure in the result.
func (c *Collector) Collect(
	ctx context.Context, configuration *config.Config, client *rpc.Client, store topology.Store,
) *Cluster {
	known, _ := store.Get()
	nodes := make([]Node, len(configuration.Nodes))
	var group sync.WaitGroup
	for index, configured := range configuration.Nodes {
		if !slices.Contains(known.Sites, configured.Site) {
			continue
		}
		group.Go(func() {
			nodes[index] = callUnlessSilent(ctx, c, configured.Name, func(ctx context.Context) Node {
				// The machines of a retired site may no longer exist.
				ctx, cancel := topology.CancelUnless(ctx, store, func(state topology.State) bool {
					return slices.Contains(state.Sites, configured.Site)
				})
				defer cancel()
				return fetchReport(ctx, client, configured, known.Revision)
			})
		})
	}
	hasQuorum := callUnlessSilent(ctx, c, coordinatorKey{}, func(ctx context.Context) bool {
		_, err := store.Read(ctx)
		return err == nil
	})
	group.Wait()

	state, _ := store.Get()
	for _, node := range nodes {
		if node.State != nil && node.State.Supersedes(state) {
			state = *node.State
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node Node) bool { return !slices.Contains(state.Sites, node.Site) })
	return Summarize(configuration, state, hasQuorum, nodes, time.Now())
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
