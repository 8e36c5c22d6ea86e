package gateway

import (
	"context"
	"io"
	"slices"
	"sync"
)

// maxSessionLogins is maxPooledLogins for session mode.
const maxSessionLogins = 64

// loginSlots is a semaphore that alternates between the newest and the oldest waiter. In arrival order no login would
// complete while clients time out and retry, and in reverse order clients that reconnect at once would starve the others.
type loginSlots struct {
	mutex     sync.Mutex
	freeCount int
	waiters   []chan struct{}
	// isOldestNext selects the waiter for the next free slot.
	isOldestNext bool
}

// acquireSlot returns false if ctx ends first.
func (l *loginSlots) acquireSlot(ctx context.Context) bool {
	granted := make(chan struct{})
	l.mutex.Lock()
	l.waiters = append(l.waiters, granted)
	l.dispatchLocked()
	l.mutex.Unlock()
	select {
	case <-granted:
		return true
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.waiters, granted)
	if index >= 0 {
		l.waiters = slices.Delete(l.waiters, index, index+1)
	}
	return index < 0
}

func (l *loginSlots) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freeCount++
	l.dispatchLocked()
}

func (l *loginSlots) dispatchLocked() {
	if len(l.waiters) == 0 || l.freeCount == 0 {
		return
	}
	index := len(l.waiters) - 1
	if l.isOldestNext {
		index = 0
	}
	close(l.waiters[index])
	l.waiters, l.freeCount, l.isOldestNext = slices.Delete(l.waiters, index, index+1), l.freeCount-1, !l.isOldestNext
}

// openFirstServer opens the connection of the session's login, unless the client has left meanwhile.
func (s *session) openFirstServer(current *route, key profileKey) (*server, error) {
	if !s.endpoint.loginSlots.acquireSlot(s.ctx) {
		return nil, context.Cause(s.ctx)
	}
	defer s.endpoint.loginSlots.releaseSlot()
	if s.socket.HasHungUp() {
		s.terminate(io.EOF)
		return nil, io.EOF
	}
	if !s.isPooled {
		return current.openServer(s.ctx, key, nil, &s.socket)
	}
	for evictionCount := 0; ; evictionCount++ {
		opened, err := current.openServer(s.ctx, key, nil, nil)
		if !isOverLimit(err) || evictionCount == maxEvictionCount || !s.evictIdleServer(current, key.Value().credentials.Role) {
			return opened, err
		}
	}
}
