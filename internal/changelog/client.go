// Package changelog reads a shard's change log from its stores or from a relay, across failures and epochs.
// Package logstore writes and serves it.
package changelog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/lastreceived"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const acknowledgementInterval = 2 * time.Second

// ErrMarkerLost reports that a new generation began during WaitForMarker, so the marker may never be logged.
var ErrMarkerLost = errors.New("the change log restarted before the marker was logged")

// Client reads the log of one shard from whichever store holds it. It is safe for concurrent use.
type Client struct {
	env          *host.Environment
	shard        string
	LastReceived *lastreceived.Tracker
	retained     *retainedLog
	previews     *preview.Receiver

	mutex     sync.Mutex
	positions map[protocol.Consumer]change.Position

	// readAhead is nil until the first call of FollowAndRetain.
	readAhead atomic.Pointer[readAhead]
}

// NewClient returns a Client of the node's own shard. It performs no I/O.
func NewClient(env *host.Environment) *Client {
	return NewShardClient(env, env.Node.Shard)
}

// NewShardClient returns a Client of any shard. It performs no I/O.
func NewShardClient(env *host.Environment, shard string) *Client {
	return &Client{
		env: env, shard: shard, LastReceived: lastreceived.New(env, shard), retained: &retainedLog{env: env},
		positions: map[protocol.Consumer]change.Position{}, previews: preview.NewReceiver(newDiskQuota(env, math.MaxInt64)),
	}
}

// listStores returns the shard's stores at the given sites.
func (c *Client) listStores(sites ...string) []config.Node {
	stores := c.env.Config.SelectNodes(config.RoleLogStore, c.shard, "")
	return slices.DeleteFunc(stores, func(store config.Node) bool { return !slices.Contains(sites, store.Site) })
}

// callInEpoch calls action, and calls it again if a cutover interrupts it.
func (c *Client) callInEpoch(ctx context.Context, action func(context.Context, topology.State) error) error {
	for {
		initial, _ := c.env.Topology.Get()
		epochCtx, cancel := topology.CancelUnless(ctx, c.env.Topology, func(state topology.State) bool {
			return state.Epoch == initial.Epoch
		})
		err := action(epochCtx, initial)
		isInterrupted := epochCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !isInterrupted {
			return err
		}
	}
}

// GetHead returns the end of the log. It waits until a store reads the primary's slot, so a marker
// that is emitted afterwards is logged after the result, unless the slot is lost.
func (c *Client) GetHead(ctx context.Context) (head Head, err error) {
	err = c.callInEpoch(ctx, func(ctx context.Context, state topology.State) error {
		request := protocol.DescribeRequest{ShouldWaitForLeader: true, MinEpoch: state.Epoch}
		leader, err := protocol.CallFirst(ctx, c.env.Client, protocol.DescribeEndpoint, c.listStores(state.PrimarySite), request)
		head = NewHead(leader.Response.Head)
		if err != nil {
			return fmt.Errorf("wait for a log store of site %s to read its slot: %w", state.PrimarySite, err)
		}
		return nil
	})
	return head, err
}

// EmitFunc writes marker to the WAL of the primary, and commits it.
type EmitFunc func(ctx context.Context, marker change.Marker) error

// LogMarker emits marker and returns its position in the log. timeout covers both steps, because a
// marker is never logged if the slot is lost before it is decoded.
func (c *Client) LogMarker(
	ctx context.Context, marker change.Marker, timeout time.Duration, emit EmitFunc,
) (change.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := emit(ctx, marker); err != nil {
		return 0, err
	}
	return c.WaitForMarker(ctx, marker.Token)
}

// WaitForMarker returns the position of a recent or future marker. A marker that is emitted while the
// slot is lost is never logged and does not always cause ErrMarkerLost, so ctx needs a deadline.
func (c *Client) WaitForMarker(ctx context.Context, token string) (position change.Position, err error) {
	var primarySites []string
	err = c.callInEpoch(ctx, func(ctx context.Context, state topology.State) error {
		primarySites = append(primarySites, state.PrimarySite)
		result, err := protocol.CallFirst(ctx, c.env.Client, protocol.MarkerEndpoint, c.listStores(primarySites...), token)
		position = result.Response
		return err
	})
	if rpc.GetCode(err) == protocol.CodeMarkerLost {
		return 0, ErrMarkerLost
	} else if err != nil {
		return 0, fmt.Errorf("wait for a marker in the change log: %w", err)
	}
	return position, nil
}

// PrepareSlot waits until this site, the target of the current cutover attempt, has a slot from which
// to continue the log. The stores create the slot on seeing the attempt, and drop it if it aborts.
func (c *Client) PrepareSlot(ctx context.Context) error {
	state, _ := c.env.Topology.Get()
	if state.Cutover.Phase != topology.CutoverPreparing || state.Cutover.TargetSite != c.env.Node.Site {
		return fmt.Errorf("site %s is not the target of a cutover in progress", c.env.Node.Site)
	}
	_, err := protocol.CallFirst(ctx, c.env.Client, protocol.PrepareEndpoint, c.listStores(c.env.Node.Site), state.Cutover.Attempt)
	if err != nil {
		return fmt.Errorf("wait for the log slot of site %s: %w", c.env.Node.Site, err)
	}
	return nil
}

// Acknowledge records that a consumer of this node will not read position or earlier again, even
// after a crash. It does not block; Run reports it to the stores.
func (c *Client) Acknowledge(consumer protocol.Consumer, position change.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.positions[consumer] = position
	if current := c.readAhead.Load(); current != nil && consumer == ConsumerApplier {
		current.buffer.setAppliedPosition(position)
		c.previews.SetAppliedPosition(position)
	}
}

// Run sends the acknowledgements until ctx ends. It repeats them, because a store can miss or lose them.
func (c *Client) Run(ctx context.Context) error {
	var saver sync.WaitGroup
	defer saver.Wait()
	defer c.replaceReadAhead(nil)
	saver.Go(func() { c.LastReceived.SaveUntilDone(ctx) })
	for host.Sleep(ctx, acknowledgementInterval) == nil {
		c.mutex.Lock()
		request := protocol.Acknowledgement{Site: c.env.Node.Site, Positions: maps.Clone(c.positions)}
		c.mutex.Unlock()
		if state, _ := c.env.Topology.Get(); len(request.Positions) > 0 && state.IsRunningAt(request.Site) {
			// A failure only delays the deletion of segments.
			protocol.AcknowledgeEndpoint.CallAll(ctx, c.env.Client, c.listStores(state.PrimarySite), request)
		}
	}
	return nil
}

// Consumers. A store keeps the log for the applier of every replica and the hasher of the primary.
const (
	ConsumerApplier protocol.Consumer = "applier"
	ConsumerHasher  protocol.Consumer = "hasher"
)
