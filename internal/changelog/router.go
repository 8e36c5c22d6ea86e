package changelog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	routeSampleInterval = 250 * time.Millisecond
	failedPollDelay     = time.Second
	// fullBufferTimeout is how long a stream stays open while the buffer is full. TCP probes a closed window with
	// exponential backoff, so a stream that was blocked for long can resume seconds late.
	fullBufferTimeout = 500 * time.Millisecond
)

var (
	errRouteChanged = errors.New("the route of the change log has changed")
	errBufferFull   = errors.New("the read-ahead buffer is full")
)

// router fills a buffer from the relay or from the stores, as its routePolicy decides.
type router struct {
	client   *Client
	epoch    uint64
	buffer   *blockBuffer
	follower follower
	// tail is follower.after, for other goroutines.
	tail  host.Watched[segment.Point]
	route host.Watched[route]
}

// route is the zero value while the node has no relay.
type route struct {
	relay  config.Node
	policy routePolicy
}

func newRouter(client *Client, epoch uint64, buffer *blockBuffer, after segment.Point) *router {
	r := &router{client: client, epoch: epoch, buffer: buffer}
	r.follower = follower{Client: client, after: after, deliver: r.appendBlock, shouldDisconnect: r.isRelayed, receiver: client.previews}
	return r
}

func (r *router) appendBlock(ctx context.Context, block segment.Block) error {
	ctx, cancel := context.WithTimeoutCause(ctx, fullBufferTimeout, errBufferFull)
	defer cancel()
	if err := r.buffer.appendBlock(ctx, block); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	r.tail.Update(func(tail *segment.Point) { *tail = block.End })
	return nil
}

func (r *router) isRelayed() bool {
	current, _ := r.route.Get()
	return current.policy.isRelayed
}

// fetchBlocks reads from a store, and then from the relay for as long as the policy prefers that. At least one block
// comes from a store, so each call makes progress whatever the policy decides, and a store checks the node's history.
func (r *router) fetchBlocks(ctx context.Context) error {
	state, _ := r.client.env.Topology.Get()
	if err := r.follower.fetchBlocks(ctx, state); !errors.Is(err, errRouteChanged) {
		return err
	}
	relayCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_, _ = r.route.WaitUntil(relayCtx, func(current route) bool { return !current.policy.isRelayed })
	}()
	current, _ := r.route.Get()
	if !current.policy.isRelayed {
		return nil
	}
	logger := r.client.env.Logger.With("relay", current.relay.Name)
	logger.Info("reading the change log from the relay", "position", r.follower.after.Position)
	request := relayFollowRequest{Epoch: r.epoch, After: r.follower.after, Previews: r.client.previews.GetHoldings()}
	err := relayFollowEndpoint.ReceiveStriped(relayCtx, r.client.env.Client, current.relay, request,
		r.client.previews.NewParser(func(block segment.Block) error {
			return r.follower.acceptBlock(relayCtx, current.relay, block)
		}))
	if errors.Is(err, errBufferFull) {
		return err
	}
	reason := "the relay is behind, or the topology has changed"
	if relayCtx.Err() == nil && err != nil {
		reason = err.Error()
		r.route.Update(func(current *route) { current.policy.bypassRelay(time.Now()) })
	}
	if ctx.Err() == nil {
		logger.Info("reading the change log from the stores", "position", r.follower.after.Position, "reason", reason)
	}
	return nil
}

// findRelaySite returns the first replica. There is no relay during a cutover, whose pause an extra hop would extend.
func findRelaySite(state topology.State) string {
	index := slices.IndexFunc(state.Sites, func(site string) bool { return site != state.PrimarySite })
	if index < 0 || state.Cutover.Phase == topology.CutoverPreparing {
		return ""
	}
	return state.Sites[index]
}

// monitorRelay passes samples to the policy until the topology names another relay.
func (r *router) monitorRelay(ctx context.Context) error {
	env := r.client.env
	initial, _ := env.Topology.Get()
	site := findRelaySite(initial)
	ctx, cancel := topology.CancelUnless(ctx, env.Topology, func(state topology.State) bool {
		return findRelaySite(state) == site
	})
	defer cancel()
	agents := env.Config.SelectNodes(config.RoleAgent, r.client.shard, site)
	if site == "" || site == env.Node.Site || len(agents) == 0 {
		<-ctx.Done()
		return nil
	}

	// Each node is polled by its own goroutine, so that one which does not respond delays no sample.
	var latest host.Watched[routeSample]
	var pollers sync.WaitGroup
	defer pollers.Wait()
	pollers.Go(func() { r.pollRelay(ctx, agents[0], &latest) })
	for _, store := range r.client.listStores(initial.PrimarySite) {
		pollers.Go(func() { r.pollStore(ctx, store, &latest) })
	}
	r.route.Update(func(current *route) { current.relay = agents[0] })
	defer r.route.Update(func(current *route) { *current = route{} })
	for host.Sleep(ctx, routeSampleInterval) == nil {
		sample, _ := latest.Get()
		status := r.buffer.getStatus()
		sample.time, sample.position, sample.isBufferFull = time.Now(), status.storedRange.Through, status.isFull
		if sample.relay.Generation != status.storedRange.Generation {
			sample.relay = segment.Range{}
		}
		r.route.Update(func(current *route) { current.policy.addSample(sample) })
	}
	return nil
}

func (r *router) pollRelay(ctx context.Context, relay config.Node, latest *host.Watched[routeSample]) {
	pollUntilDone(ctx, func() error {
		report := relayReport{
			Epoch: r.epoch, Site: r.client.env.Node.Site, Position: r.buffer.getStatus().storedRange.Through,
		}
		storedRange, err := relayReportEndpoint.Call(ctx, r.client.env.Client, relay, report)
		latest.Update(func(sample *routeSample) { sample.relay, sample.relayTime = storedRange, time.Now() })
		return err
	})
}

// pollStore also reports the node's last transaction, from which a store detects that the primary has lost it.
func (r *router) pollStore(ctx context.Context, store config.Node, latest *host.Watched[routeSample]) {
	pollUntilDone(ctx, func() error {
		tail, _ := r.tail.Get()
		response, err := protocol.DescribeEndpoint.Call(ctx, r.client.env.Client, store, protocol.DescribeRequest{After: tail})
		latest.Update(func(sample *routeSample) { sample.head = max(sample.head, response.Head.Position) })
		return err
	})
}

func pollUntilDone(ctx context.Context, poll func() error) {
	for ctx.Err() == nil {
		delay := routeSampleInterval
		if err := poll(); err != nil {
			delay = failedPollDelay
		}
		_ = host.Sleep(ctx, delay)
	}
}
