package backfill

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// chunkRetention is how long after the start of its read a chunk waits for its readers. It exceeds offerRetention and
// maxOfferAge together, so a reader that comes too late learns that and causes no second read.
const chunkRetention = 10 * time.Second

// relay is a target's cache of the chunks that the directory has assigned to it. The first request for a chunk starts
// its read, and every reader receives each message as soon as it has arrived.
type relay struct {
	env      *host.Environment
	supplier *rowSupplier

	mutex sync.Mutex
	// chunks is keyed by offer.ID, and includes the evicted ones until chunkRetention has passed.
	chunks map[string]*cachedChunk
	// retained has each *cachedChunk that is not evicted, oldest first. retainedBytes is the sum of their expected sizes.
	retained      list.List
	retainedBytes int64
}

// cachedChunk is one read. relay.mutex guards its fields.
type cachedChunk struct {
	expectedBytes int64
	// pendingSites may still read the chunk.
	pendingSites []string
	readerCount  int
	stopRead     func()
	// element and stream are nil once the chunk is evicted. Its running readers keep the stream.
	element *list.Element
	stream  *host.Watched[chunkStream]
}

type chunkStream struct {
	messages [][]byte
	hasEnded bool
	err      error
}

func newRelay(env *host.Environment) *relay {
	r := &relay{env: env, supplier: newRowSupplier(env), chunks: map[string]*cachedChunk{}}
	relayReadEndpoint.Handle(env.Server, func(ctx context.Context, request relayReadRequest, send func([]byte) error) error {
		ctx, worker := stage.StartSiteWorker(ctx, stage.Transfer, request.Read.Site)
		defer worker.Stop()
		worker.Set(stage.Sending)
		return r.sendChunk(ctx, request, send)
	})
	shareEndpoint.Handle(env.Server, (&shareRegistry{reports: map[shareRequest]shareReport{}}).recordReport)
	return r
}

func (r *relay) sendChunk(ctx context.Context, request relayReadRequest, send func([]byte) error) error {
	cached, watched := r.addReader(request)
	defer r.removeReader(cached)
	if watched == nil {
		return rpc.Errorf(codeChunkEvicted, "the relay no longer has chunk %s", request.Offer.ID)
	}
	for sentCount := 0; ; sentCount++ {
		restore := stage.Enter(ctx, stage.WaitNetwork)
		stream, err := watched.WaitUntil(ctx, func(stream chunkStream) bool {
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

// addReader returns a nil stream if the chunk has been evicted.
func (r *relay) addReader(request relayReadRequest) (*cachedChunk, *host.Watched[chunkStream]) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cached := r.chunks[request.Offer.ID]
	if cached == nil {
		cached = r.startRead(request)
	}
	stream := cached.stream
	cached.readerCount++
	cached.pendingSites = slices.DeleteFunc(cached.pendingSites, func(site string) bool { return site == request.Read.Site })
	if len(cached.pendingSites) == 0 {
		r.evictChunk(cached)
	}
	return cached, stream
}

func (r *relay) removeReader(cached *cachedChunk) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cached.readerCount--; cached.stream == nil {
		r.evictChunk(cached)
	}
}

func (r *relay) startRead(request relayReadRequest) *cachedChunk {
	ctx, cancel := context.WithCancel(context.Background())
	id, stream := request.Offer.ID, &host.Watched[chunkStream]{}
	cached := &cachedChunk{
		expectedBytes: request.Offer.ExpectedBytes, pendingSites: slices.Clone(request.Offer.ReaderSites),
		stopRead: cancel, stream: stream,
	}
	r.chunks[id], cached.element, r.retainedBytes = cached, r.retained.PushBack(cached), r.retainedBytes+cached.expectedBytes
	for r.retained.Len() > 1 && r.retainedBytes > getMaxBytesInFlight(r.env.Config.Copy) {
		r.evictChunk(r.retained.Front().Value.(*cachedChunk))
	}
	time.AfterFunc(chunkRetention, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.evictChunk(cached)
		delete(r.chunks, id)
	})
	go func() {
		err := r.readMessages(ctx, request, func(message []byte) error {
			stream.Update(func(stream *chunkStream) { stream.messages = append(stream.messages, message) })
			return nil
		})
		if err != nil && rpc.GetCode(err) == "" {
			err = rpc.Errorf(codeRelayFailed, "%v", err)
		}
		stream.Update(func(stream *chunkStream) { stream.hasEnded, stream.err = true, err })
	}()
	return cached
}

func (r *relay) readMessages(ctx context.Context, request relayReadRequest, receive func([]byte) error) error {
	if request.Read.Site = r.env.Node.Site; request.Offer.IsCatchUp {
		return r.supplier.sendRows(ctx, request, receive)
	}
	return readEndpoint.Receive(ctx, r.env.Client, findDonor(r.env), request.Read, receive)
}

// evictChunk lets the running readers of cached finish.
func (r *relay) evictChunk(cached *cachedChunk) {
	if cached.stream != nil {
		r.retained.Remove(cached.element)
		cached.element, cached.stream, r.retainedBytes = nil, nil, r.retainedBytes-cached.expectedBytes
	}
	if cached.readerCount == 0 {
		cached.stopRead()
	}
}
