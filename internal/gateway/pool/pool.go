// Package pool limits and reuses the connections to one server, and can be paused and drained.
//
// Connections are interchangeable only within one key, while the limit applies to all keys together.
// The pool does no I/O: a caller that receives a permit without a connection opens one itself.
package pool

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/gateway/spinlock"
)

// reuseWindow is how much longer than another request a request may wait because only the other one
// can reuse an idle connection. Strict arrival order would reconnect on most handoffs between keys.
const reuseWindow = 50 * time.Millisecond

// ErrClosed is the result of a request to a closed pool.
var ErrClosed = errors.New("connection pool is closed")

// Connection is a pooled connection. Close must not block or call the pool.
type Connection interface {
	comparable
	Close()
}

// Grant is a permit to use one connection, unless Err is set. Connection is the zero value if the holder
// must open one. The holder returns the permit with Release or ReleasePermit.
type Grant[C Connection] struct {
	Connection C
	Err        error
}

// Request is a queued request. It receives exactly one Grant for each Enqueue, and is then reusable.
type Request[C Connection] struct {
	// Owner, if set, is resumed after each Grant, with its Connection. Resume must not block or call the pool.
	Owner      interface{ Resume(granted C) }
	EnqueuedAt time.Time
	// IsTransferred makes Enqueue keep EnqueuedAt, and so the order of the closed pool that the request left.
	IsTransferred bool

	// A channel would be one more cache miss for each queued transaction.
	grant     Grant[C]
	isPending atomic.Bool
	answered  sync.WaitGroup
}

// IsPending reports whether WaitForGrant would block.
func (r *Request[C]) IsPending() bool { return r.isPending.Load() }

// WaitForGrant returns the answer to the last Enqueue.
func (r *Request[C]) WaitForGrant() (grant Grant[C]) {
	r.answered.Wait()
	grant, r.grant = r.grant, Grant[C]{}
	return grant
}

func (r *Request[C]) answer(grant Grant[C]) {
	r.grant = grant
	r.isPending.Store(false)
	if r.answered.Done(); r.Owner != nil {
		r.Owner.Resume(grant.Connection)
	}
}

// Statistics is a snapshot of a pool's counters.
type Statistics struct {
	ActiveCount  int
	WaitingCount int
	IsPaused     bool
}

type idleConnection[K comparable, C Connection] struct {
	key        K
	connection C
	// isExpiring is set by CloseUnused.
	isExpiring bool
}

// Pool grants at most size permits at a time, and retains at most 2*size connections, active ones included.
type Pool[K comparable, C Connection] struct {
	size int

	mutex       spinlock.Mutex
	activeCount int
	// idle is ordered from least to most recently used.
	idle []idleConnection[K, C]
	// queues holds no empty queue.
	queues   map[K][]*Request[C]
	isPaused bool
	isClosed bool
	// drained is closed when activeCount reaches 0. It is nil while nobody waits for that.
	drained chan struct{}
	// backlog is set during a pause, and slowStart shortly after it.
	backlog   backlog
	slowStart *slowStart
}

// New returns a paused pool of size permits.
func New[K comparable, C Connection](size int) *Pool[K, C] {
	return &Pool[K, C]{size: size, queues: map[K][]*Request[C]{}, isPaused: true}
}

// TryAcquire returns a permit if one is available without waiting.
func (p *Pool[K, C]) TryAcquire(key K) (connection C, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isPaused || p.activeCount >= p.size || len(p.queues) > 0 || !p.isBelowSlowStartLimitLocked() {
		return connection, false
	}
	return p.takePermitLocked(key), true
}

// Enqueue requests a permit.
func (p *Pool[K, C]) Enqueue(key K, request *Request[C]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := p.queues[key]
	index := len(queue)
	if request.IsTransferred {
		index = sort.Search(len(queue), func(index int) bool { return queue[index].EnqueuedAt.After(request.EnqueuedAt) })
	} else {
		request.EnqueuedAt = time.Now()
	}
	request.isPending.Store(true)
	request.answered.Add(1)
	if p.isClosed {
		request.answer(Grant[C]{Err: ErrClosed})
		return
	}
	p.queues[key] = slices.Insert(queue, index, request)
	p.dispatchLocked()
}

// Withdraw answers request with err if it is still queued.
func (p *Pool[K, C]) Withdraw(key K, request *Request[C], err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.queues[key], request); index >= 0 {
		p.setQueueLocked(key, slices.Delete(p.queues[key], index, index+1))
		request.answer(Grant[C]{Err: err})
	}
}

// ExpireRequests answers with err the requests that were enqueued at or before deadline.
func (p *Pool[K, C]) ExpireRequests(deadline time.Time, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, queue := range p.queues {
		for len(queue) > 0 && !queue[0].EnqueuedAt.After(deadline) {
			queue[0].answer(Grant[C]{Err: err})
			queue = queue[1:]
		}
		p.setQueueLocked(key, queue)
	}
}

// Release returns a permit together with a reusable connection.
func (p *Pool[K, C]) Release(key K, connection C) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.returnPermitLocked()
	p.addIdleLocked(key, connection)
	p.dispatchLocked()
}

// ReleasePermit returns a permit whose connection is closed or stays with its user.
func (p *Pool[K, C]) ReleasePermit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.returnPermitLocked()
	p.dispatchLocked()
}

// AddIdle adds a connection that has no permit.
func (p *Pool[K, C]) AddIdle(key K, connection C) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addIdleLocked(key, connection)
}

// RemoveIdle forgets connection if it is idle, and reports whether it was.
func (p *Pool[K, C]) RemoveIdle(connection C) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idleCount := len(p.idle)
	p.idle = slices.DeleteFunc(p.idle, func(entry idleConnection[K, C]) bool { return entry.connection == connection })
	return len(p.idle) < idleCount
}

// TakeIdle removes and returns every idle connection.
func (p *Pool[K, C]) TakeIdle() (connections []C) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range p.idle {
		connections = append(connections, entry.connection)
	}
	p.idle = nil
	return connections
}

// CloseUnused closes the connections that have been idle since the previous call.
func (p *Pool[K, C]) CloseUnused() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 && p.idle[0].isExpiring {
		p.closeOldestLocked()
	}
	for index := range p.idle {
		p.idle[index].isExpiring = true
	}
}

// SetPaused stops or resumes the granting of permits. A closed pool stays paused.
func (p *Pool[K, C]) SetPaused(isPaused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isPaused && !isPaused {
		p.beginSlowStartLocked()
	} else if !p.isPaused && isPaused {
		p.backlog.activeCount = p.activeCount
	}
	p.isPaused = isPaused || p.isClosed
	p.dispatchLocked()
}

// WaitUntilDrained blocks until no permit is held.
func (p *Pool[K, C]) WaitUntilDrained(ctx context.Context) error {
	p.mutex.Lock()
	if p.drained == nil {
		p.drained = make(chan struct{})
	}
	drained := p.drained
	p.dispatchLocked()
	p.mutex.Unlock()
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close closes idle connections now and active ones on release, and answers all requests with ErrClosed.
func (p *Pool[K, C]) Close() {
	p.mutex.Lock()
	p.isClosed, p.isPaused = true, true
	for len(p.idle) > 0 {
		p.closeOldestLocked()
	}
	p.mutex.Unlock()
	p.ExpireRequests(time.Now(), ErrClosed)
}

// GetStatistics returns the current counters.
func (p *Pool[K, C]) GetStatistics() Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := Statistics{ActiveCount: p.activeCount, IsPaused: p.isPaused}
	for _, queue := range p.queues {
		statistics.WaitingCount += len(queue)
	}
	return statistics
}

func (p *Pool[K, C]) dispatchLocked() {
	for !p.isPaused && p.activeCount < p.size && len(p.queues) > 0 && p.isBelowSlowStartLimitLocked() {
		key := p.chooseKeyLocked()
		queue := p.queues[key]
		p.setQueueLocked(key, queue[1:])
		queue[0].answer(Grant[C]{Connection: p.takePermitLocked(key)})
	}
	if p.activeCount == 0 && p.drained != nil {
		close(p.drained)
		p.drained = nil
	}
}

// chooseKeyLocked returns the key of the oldest request. A request that would evict a connection counts
// as younger by reuseWindow.
func (p *Pool[K, C]) chooseKeyLocked() (chosen K) {
	var earliest time.Time
	for key, queue := range p.queues {
		if len(p.queues) == 1 {
			return key
		}
		enqueuedAt := queue[0].EnqueuedAt
		if p.isFullLocked() && p.findIdleLocked(key) < 0 {
			enqueuedAt = enqueuedAt.Add(reuseWindow)
		}
		if earliest.IsZero() || enqueuedAt.Before(earliest) {
			chosen, earliest = key, enqueuedAt
		}
	}
	return chosen
}

func (p *Pool[K, C]) setQueueLocked(key K, queue []*Request[C]) {
	if len(queue) == 0 {
		delete(p.queues, key)
	} else {
		p.queues[key] = queue
	}
}

func (p *Pool[K, C]) takePermitLocked(key K) (connection C) {
	if index := p.findIdleLocked(key); index >= 0 {
		connection = p.idle[index].connection
		p.idle = slices.Delete(p.idle, index, index+1)
	} else if p.isFullLocked() {
		p.closeOldestLocked()
	}
	p.activeCount++
	return connection
}

func (p *Pool[K, C]) findIdleLocked(key K) int {
	for index := len(p.idle) - 1; index >= 0; index-- {
		if p.idle[index].key == key {
			return index
		}
	}
	return -1
}

func (p *Pool[K, C]) isFullLocked() bool { return p.activeCount+len(p.idle) >= 2*p.size }

func (p *Pool[K, C]) addIdleLocked(key K, connection C) {
	mustEvict := p.isClosed || p.isFullLocked()
	p.idle = append(p.idle, idleConnection[K, C]{key: key, connection: connection})
	if mustEvict {
		p.closeOldestLocked()
	}
}

func (p *Pool[K, C]) closeOldestLocked() {
	p.idle[0].connection.Close()
	p.idle = slices.Delete(p.idle, 0, 1)
}
