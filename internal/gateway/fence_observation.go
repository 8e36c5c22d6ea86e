package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/schema/control"
)

// The fence refuses only writes, so a gateway that missed a cutover or a promotion would go on reading the former
// primary. It therefore polls the fence, and after a stall checks it again before it admits or answers anything.

// fenceObservation is what a route last learned from its server's fence.
type fenceObservation struct {
	// mutex lets concurrent callers share one check.
	mutex        sync.Mutex
	checkTime    atomic.Pointer[time.Time]
	isSuperseded atomic.Bool
}

func (o *fenceObservation) isExpired() bool {
	checkTime := o.checkTime.Load()
	return checkTime == nil || time.Since(*checkTime) > control.FenceMaxAge
}

// checkFence pauses current if its fence refuses its epoch. It does nothing if a check began within maxAge.
func (s *shard) checkFence(ctx context.Context, current *route, maxAge time.Duration) {
	oldest := time.Now().Add(-maxAge)
	current.fence.mutex.Lock()
	defer current.fence.mutex.Unlock()
	if checkTime := current.fence.checkTime.Load(); checkTime != nil && checkTime.After(oldest) {
		return
	}
	checkTime := time.Now()
	isOpen, err := current.copy.WaitForFence(ctx, current.epoch, 0, 0)
	if err != nil && !errors.Is(err, upstream.ErrFormerPrimary) {
		// A failed monitor connection, as during a password rotation, must not stop the open sessions.
		checkTime = time.Now()
	} else if !isOpen {
		s.routing.Update(func(*routingState) { current.setPaused(true) })
		if current.copy.IsSuperseded(ctx, current.epoch) {
			current.fence.isSuperseded.Store(true)
		}
	}
	current.fence.checkTime.Store(&checkTime)
}

func (s *session) renewFenceObservation(current *route) {
	// Other sessions share the result, so the end of this one must not fail it.
	s.endpoint.shard.checkFence(context.WithoutCancel(s.ctx), current, control.FenceMaxAge)
}

// confirmPrimaryLocked returns an error if a resync may have changed the rows of the collected responses. The server's
// handler calls it.
func (s *session) confirmPrimaryLocked() error {
	source := s.server
	if s.permit == nil {
		return nil
	}
	if source.route.fence.isExpired() {
		source.Socket.Detach()
		s.isConfirming = true
		s.mutex.Unlock()
		s.renewFenceObservation(source.route)
		s.mutex.Lock()
		s.isConfirming = false
	}
	if source.route.fence.isSuperseded.Load() {
		return newFatalError(pgerrcode.ConnectionFailure,
			"a promotion has replaced site %s as the primary", source.route.site)
	}
	return nil
}
