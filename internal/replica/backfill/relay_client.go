package backfill

import (
	"context"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	membershipInterval = 500 * time.Millisecond
	memberPollInterval = 20 * time.Millisecond
	// A target uses its own relay for bypassDuration once the shared one has failed for bypassDelay.
	bypassDelay    = 2 * time.Second
	bypassDuration = 10 * time.Second
)

// relayClient claims and reads chunks through the shared relay, or through the node's own while that fails.
type relayClient struct {
	env    *host.Environment
	own    *relay
	shared config.Node
	// isSharedRemote is false if the node's own relay is the shared one.
	isSharedRemote bool
	epoch          uint64

	mutex       sync.Mutex
	isPreparing bool
	floor       change.Position
	// failureStart is zero unless every recent call of the shared relay has failed while the donor was reachable.
	failureStart time.Time
	bypassEnd    time.Time
}

// newRelayClient chooses the agent of the first target site as the shared relay.
func newRelayClient(env *host.Environment, own *relay, state topology.State) *relayClient {
	c := &relayClient{env: env, own: own, epoch: state.Epoch, isPreparing: true}
	index := slices.IndexFunc(state.Sites, func(site string) bool { return site != state.PrimarySite })
	if index >= 0 && state.Sites[index] != env.Node.Site {
		c.shared, c.isSharedRemote = env.Config.FindAgent(env.Node.Shard, state.Sites[index])
	}
	return c
}

// renewMembership runs until ctx ends.
func (c *relayClient) renewMembership(ctx context.Context) {
	for ctx.Err() == nil {
		_, _, _ = c.claimChunks(ctx, claimRequest{})
		_ = host.Sleep(ctx, membershipInterval)
	}
}

func (c *relayClient) beginPreparation() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPreparing = true
}

func (c *relayClient) endPreparation() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPreparing = false
}

// waitForMembers waits for the other targets, so that they share the first chunks. floor is the latest barrier.
func (c *relayClient) waitForMembers(ctx context.Context, floor change.Position) error {
	c.endPreparation()
	for {
		if result, _, err := c.claimChunks(ctx, claimRequest{Floor: floor}); err != nil || !result.HasPreparingMember {
			return ctx.Err()
		}
		if err := host.Sleep(ctx, memberPollInterval); err != nil {
			return err
		}
	}
}

// claimChunks completes and sends request. readChunk needs isRemote for each of the offers.
func (c *relayClient) claimChunks(ctx context.Context, request claimRequest) (_ claimResponse, isRemote bool, _ error) {
	c.mutex.Lock()
	c.floor = max(c.floor, request.Floor)
	request.Site, request.Epoch, request.IsPreparing, request.Floor = c.env.Node.Site, c.epoch, c.isPreparing, c.floor
	isRemote = c.isSharedRemote && time.Now().After(c.bypassEnd)
	c.mutex.Unlock()
	if !isRemote {
		result, err := c.own.claimChunks(ctx, request)
		return result, false, err
	}
	result, err := relayClaimEndpoint.Call(ctx, c.env.Client, c.shared, request)
	if err != nil {
		c.recordFailure(ctx)
	}
	return result, true, err
}

func (c *relayClient) readChunk(ctx context.Context, id string, isRemote bool, receive func(message []byte) error) error {
	request := relayReadRequest{Site: c.env.Node.Site, ID: id}
	if !isRemote {
		return c.own.sendChunk(ctx, request, receive)
	}
	err := relayReadEndpoint.Receive(ctx, c.env.Client, c.shared, request, receive)
	if isLinkFailure(err) {
		c.recordFailure(ctx)
	} else {
		c.forgetFailures()
	}
	return err
}

// isLinkFailure reports whether a call of the relay or the donor failed before the donor could answer.
func isLinkFailure(err error) bool {
	code := rpc.GetCode(err)
	return err != nil && (code == "" || code == codeRelayFailed)
}

func (c *relayClient) recordFailure(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case c.failureStart.IsZero():
		c.failureStart = time.Now()
	case time.Since(c.failureStart) > bypassDelay:
		c.bypassEnd = time.Now().Add(bypassDuration)
	}
}

// forgetFailures follows a read that the shared relay has served, and a failure to reach the donor directly. A bypass
// would not help then, and would send each chunk several times once the link is back.
func (c *relayClient) forgetFailures() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failureStart = time.Time{}
}
