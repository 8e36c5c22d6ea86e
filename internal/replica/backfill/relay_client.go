package backfill

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	membershipInterval = 500 * time.Millisecond
	memberPollInterval = 20 * time.Millisecond
)

// relayClient claims chunks from the directory, and reads them from the relays.
type relayClient struct {
	env   *host.Environment
	own   *relay
	epoch uint64
	// policy belongs to the goroutine of the current round.
	policy relayPolicy
	// proposalLimit is the result of computeProposalLimit for the remainingBytes of this copy.
	remainingBytes, proposalLimit atomic.Int64
	// slowTransferTime is when the blocks of a read from the donor last spent half of the target latency on the link.
	slowTransferTime atomic.Pointer[time.Time]

	mutex       sync.Mutex
	isPreparing bool
	floor       change.Position
	// unreported are the loaded ranges that no claim has had.
	unreported []tableRange
}

func newRelayClient(env *host.Environment, own *relay, epoch uint64) *relayClient {
	return &relayClient{env: env, own: own, epoch: epoch, policy: newRelayPolicy(), isPreparing: true}
}

// renewMembership runs until ctx ends, and then reports the last loaded ranges.
func (c *relayClient) renewMembership(ctx context.Context) {
	go c.updateProposalLimit(ctx)
	for ctx.Err() == nil {
		_, _ = c.claimChunks(ctx, claimRequest{})
		_ = host.Sleep(ctx, membershipInterval)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), memberLease)
	defer cancel()
	c.endPreparation()
	_, _ = c.claimChunks(ctx, claimRequest{})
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

// reportLoaded lets the directory send other targets to this one for the rows of loaded.
func (c *relayClient) reportLoaded(loaded ...tableRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreported = append(c.unreported, loaded...)
}

// waitForMembers waits for the other targets, so that they share the first chunks. floor is the latest barrier.
func (c *relayClient) waitForMembers(ctx context.Context, floor change.Position) error {
	c.endPreparation()
	for {
		if result, err := c.claimChunks(ctx, claimRequest{Floor: floor}); err != nil || !result.HasPreparingMember {
			return ctx.Err()
		}
		if err := host.Sleep(ctx, memberPollInterval); err != nil {
			return err
		}
	}
}

// claimChunks completes and sends request.
func (c *relayClient) claimChunks(ctx context.Context, request claimRequest) (claimResponse, error) {
	c.mutex.Lock()
	c.floor = max(c.floor, request.Floor)
	request.Site, request.Epoch, request.IsPreparing, request.Floor = c.env.Node.Site, c.epoch, c.isPreparing, c.floor
	request.Loaded, c.unreported = c.unreported, nil
	c.mutex.Unlock()
	result, err := claimEndpoint.Call(ctx, c.env.Client, findDonor(c.env), request)
	if err != nil {
		c.reportLoaded(request.Loaded...)
	}
	return result, err
}

// readChunk passes the messages of offered to receive. read lacks only the fields that offered has.
func (c *relayClient) readChunk(ctx context.Context, offered offer, read readRequest, receive func(message []byte) error) error {
	read.Range, read.ExpectedBytes, read.Exported = offered.Range, offered.ExpectedBytes, offered.Exported
	request := relayReadRequest{Offer: offered, Epoch: c.epoch, Read: read}
	if offered.RelaySite == c.env.Node.Site {
		return c.own.sendChunk(ctx, request, receive)
	}
	agent, _ := c.env.Config.FindAgent(c.env.Node.Shard, offered.RelaySite)
	return relayReadEndpoint.Receive(ctx, c.env.Client, agent, request, receive)
}

// isLinkFailure reports whether a call of a relay or the donor failed before the donor could answer.
func isLinkFailure(err error) bool {
	code := rpc.GetCode(err)
	return err != nil && (code == "" || code == codeRelayFailed)
}
