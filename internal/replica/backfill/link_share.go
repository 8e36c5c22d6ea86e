package backfill

import (
	"context"
	"math"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// shareEndpoint records the bytes that a copy has left, and returns the most that a shard which the link limits has left at
// that site. The primary's agent of the first shard serves all shards.
const shareEndpoint rpc.Endpoint[shareRequest, int64] = "/backfill/share"

const (
	shareInterval = time.Second
	// shareLease is how long a report counts, so that a copy which has stalled limits no other.
	shareLease = 5 * time.Second
	// linkLimitLease is how long a slow transfer counts as evidence that the link limits a copy.
	linkLimitLease = 2 * time.Second
	// minFullShare is the share of the largest remainder from which a copy has no limit.
	minFullShare = 0.8
)

type shareRequest struct {
	Site           string `json:"site"`
	Shard          string `json:"shard"`
	RemainingBytes int64  `json:"remaining_bytes"`
	// IsLinkLimited is false for a copy that would gain nothing from the others' share of the link.
	IsLinkLimited bool `json:"is_link_limited"`
}

// shareRegistry serves shareEndpoint.
type shareRegistry struct {
	mutex sync.Mutex
	// reports is keyed by requests with only Site and Shard.
	reports map[shareRequest]shareReport
}

type shareReport struct {
	remainingBytes int64
	// changeTime is that of the first report of remainingBytes.
	changeTime time.Time
}

func (r *shareRegistry) recordReport(_ context.Context, request shareRequest) (maxRemainingBytes int64, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := shareRequest{Site: request.Site, Shard: request.Shard}
	if !request.IsLinkLimited {
		delete(r.reports, key)
	} else if r.reports[key].remainingBytes != request.RemainingBytes {
		r.reports[key] = shareReport{request.RemainingBytes, time.Now()}
	}
	for other, report := range r.reports {
		if other.Site == request.Site && time.Since(report.changeTime) < shareLease {
			maxRemainingBytes = max(maxRemainingBytes, report.remainingBytes)
		}
	}
	return maxRemainingBytes, nil
}

// computeProposalLimit returns how many of its own chunks a copy may transfer at once, or 0 for any number. Each chunk has
// a connection, and connections share a link equally. So shards get rates in proportion to their remainders, and the
// largest is not left to finish alone at the rate of its own servers.
func computeProposalLimit(remainingBytes, maxRemainingBytes int64) int64 {
	if float64(remainingBytes) >= minFullShare*float64(maxRemainingBytes) {
		return 0
	}
	return max(int64(math.Ceil(chunksPerWindow*float64(remainingBytes)/float64(maxRemainingBytes))), minChunksInFlight)
}

// updateProposalLimit runs until ctx ends. After a failed call there is no limit.
func (c *relayClient) updateProposalLimit(ctx context.Context) {
	shards := c.env.Config.Shards
	for len(shards) > 1 && host.Sleep(ctx, shareInterval) == nil {
		state, _ := c.env.Topology.Get()
		registry, _ := c.env.Config.FindAgent(shards[0].Name, state.PrimarySite)
		slowTime := c.slowTransferTime.Load()
		request := shareRequest{
			Site: c.env.Node.Site, Shard: c.env.Node.Shard, RemainingBytes: c.remainingBytes.Load(),
			IsLinkLimited: slowTime != nil && time.Since(*slowTime) < linkLimitLease,
		}
		maxRemainingBytes, _ := shareEndpoint.Call(ctx, c.env.Client, registry, request)
		c.proposalLimit.Store(computeProposalLimit(request.RemainingBytes, maxRemainingBytes))
	}
}
