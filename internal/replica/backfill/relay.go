package backfill

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
)

const (
	// chunkRetention is how long after the start of its read a chunk waits for the members that have not received it.
	chunkRetention = 10 * time.Second
	// memberLease is how long a claim makes its site a member.
	memberLease = 3 * time.Second
	// maxPreparationWait is how long targets wait for one that cannot load yet.
	maxPreparationWait = 20 * time.Second
)

// relay makes each chunk leave the primary's site once. It reads the chunk that any target proposes, keeps it in memory
// for a few seconds and offers it to the others. It waits for none of them: one that is slower skips chunks, and
// proposes them itself later.
type relay struct {
	env *host.Environment

	mutex   sync.Mutex
	members map[string]member
	// chunks are in the order of their proposals. cachedBytes is the sum of their expected sizes.
	chunks      []*cachedChunk
	cachedBytes int64
}

// member is the last claim of a site.
type member struct {
	epoch       uint64
	floor       change.Position
	leaseExpiry time.Time
	// preparationStart is zero unless the site is preparing.
	preparationStart time.Time
}

// cachedChunk is one read of the donor. relay.mutex guards its maps and readerCount.
type cachedChunk struct {
	offer
	epoch uint64
	// offeredSites have been offered the chunk or cannot use it. pendingSites may still read it.
	offeredSites, pendingSites map[string]bool
	readerCount                int
	isEvicted                  bool
	stopRead, stopExpiry       func()
	stream                     host.Watched[chunkStream]
}

type chunkStream struct {
	messages [][]byte
	hasEnded bool
	err      error
}

func newRelay(env *host.Environment) *relay {
	r := &relay{env: env, members: map[string]member{}}
	relayClaimEndpoint.Handle(env.Server, r.claimChunks)
	relayReadEndpoint.Handle(env.Server, func(ctx context.Context, request relayReadRequest, send func([]byte) error) error {
		ctx, worker := stage.StartSiteWorker(ctx, stage.Transfer, request.Site)
		defer worker.Stop()
		worker.Set(stage.Sending)
		return r.sendChunk(ctx, request, send)
	})
	return r
}

func (r *relay) claimChunks(_ context.Context, request claimRequest) (result claimResponse, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordMember(request)
	for site, other := range r.members {
		if time.Now().After(other.leaseExpiry) {
			delete(r.members, site)
		} else if site != request.Site && time.Since(other.preparationStart) < maxPreparationWait {
			result.HasPreparingMember = true
		}
	}
	if len(request.Proposals) == 0 {
		return result, nil
	}
	unseen := r.takeUnseenOffers(request)
	result.Offers = unseen
	for _, proposal := range request.Proposals {
		// The site proposes again once it knows how far the others have come in this table.
		if !slices.ContainsFunc(unseen, func(other offer) bool {
			return other.Table == proposal.Table.Name && other.Range.End > proposal.Range.Start
		}) {
			result.Offers = append(result.Offers, r.startRead(request, proposal))
		}
	}
	return result, nil
}

func (r *relay) recordMember(request claimRequest) {
	updated := r.members[request.Site]
	updated.epoch, updated.floor, updated.leaseExpiry = request.Epoch, request.Floor, time.Now().Add(memberLease)
	if !request.IsPreparing {
		updated.preparationStart = time.Time{}
	} else if updated.preparationStart.IsZero() {
		updated.preparationStart = time.Now()
	}
	r.members[request.Site] = updated
}

func (r *relay) takeUnseenOffers(request claimRequest) (offers []offer) {
	for _, cached := range slices.Clone(r.chunks) {
		if cached.offeredSites[request.Site] {
			continue
		}
		cached.offeredSites[request.Site] = true
		isCurrent := cached.Floor >= request.MinFloor || cached.Exported != nil
		if cached.epoch == request.Epoch && isCurrent && cached.ExpectedBytes <= request.MaxChunkBytes {
			offers = append(offers, cached.offer)
		} else {
			r.removePendingSite(cached, request.Site)
		}
	}
	return offers
}

// startRead begins after every barrier that a member has reported, so the latest of them is the chunk's floor.
func (r *relay) startRead(request claimRequest, proposal readRequest) offer {
	cached := &cachedChunk{
		offer: offer{
			ID: rand.Text(), Table: proposal.Table.Name, Layout: proposal.getLayout(), Range: proposal.Range,
			ExpectedBytes: proposal.ExpectedBytes, Exported: proposal.Exported,
		},
		epoch: request.Epoch, offeredSites: map[string]bool{request.Site: true}, pendingSites: map[string]bool{},
	}
	for site, next := range r.members {
		if next.epoch == request.Epoch {
			cached.Floor, cached.pendingSites[site] = max(cached.Floor, next.floor), true
		}
	}
	if proposal.Exported != nil {
		cached.Floor = proposal.Exported.Floor
	}
	ctx, cancel := context.WithCancel(context.Background())
	evict := func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.evictChunk(cached)
	}
	expiry := time.AfterFunc(chunkRetention, evict)
	cached.stopRead, cached.stopExpiry = cancel, func() { expiry.Stop() }
	r.chunks, r.cachedBytes = append(r.chunks, cached), r.cachedBytes+cached.ExpectedBytes
	for len(r.chunks) > 1 && r.cachedBytes > 2*getMaxBytesInFlight(r.env.Config.Copy) {
		r.evictChunk(r.chunks[0])
	}
	proposal.Site = r.env.Node.Site
	go func() {
		err := readEndpoint.Receive(ctx, r.env.Client, findDonor(r.env), proposal, func(message []byte) error {
			cached.stream.Update(func(stream *chunkStream) { stream.messages = append(stream.messages, message) })
			return nil
		})
		if err != nil && rpc.GetCode(err) == "" {
			err = rpc.Errorf(codeRelayFailed, "%v", err)
		}
		cached.stream.Update(func(stream *chunkStream) { stream.hasEnded, stream.err = true, err })
	}()
	return cached.offer
}

func (r *relay) removePendingSite(cached *cachedChunk, site string) {
	if delete(cached.pendingSites, site); len(cached.pendingSites) == 0 {
		r.evictChunk(cached)
	}
}

// evictChunk lets the running readers of cached finish.
func (r *relay) evictChunk(cached *cachedChunk) {
	if !cached.isEvicted {
		cached.isEvicted, r.cachedBytes = true, r.cachedBytes-cached.ExpectedBytes
		r.chunks = slices.DeleteFunc(r.chunks, func(next *cachedChunk) bool { return next == cached })
		cached.stopExpiry()
	}
	if cached.readerCount == 0 {
		cached.stopRead()
	}
}

// sendChunk forwards each message as soon as it has arrived.
func (r *relay) sendChunk(ctx context.Context, request relayReadRequest, send func([]byte) error) error {
	cached := r.addReader(request)
	if cached == nil {
		return rpc.Errorf(codeChunkEvicted, "the relay no longer has chunk %s", request.ID)
	}
	defer r.removeReader(cached)
	for sentCount := 0; ; sentCount++ {
		restore := stage.Enter(ctx, stage.WaitNetwork)
		stream, err := cached.stream.WaitUntil(ctx, func(stream chunkStream) bool {
			return stream.hasEnded || len(stream.messages) > sentCount
		})
		restore()
		switch {
		case err != nil:
			return err
		case stream.err != nil || sentCount == len(stream.messages):
			return stream.err
		}
		if err := send(stream.messages[sentCount]); err != nil {
			return err
		}
	}
}

func (r *relay) addReader(request relayReadRequest) *cachedChunk {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.chunks, func(cached *cachedChunk) bool { return cached.ID == request.ID })
	if index < 0 {
		return nil
	}
	cached := r.chunks[index]
	cached.readerCount++
	r.removePendingSite(cached, request.Site)
	return cached
}

func (r *relay) removeReader(cached *cachedChunk) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cached.readerCount--; cached.isEvicted {
		r.evictChunk(cached)
	}
}
