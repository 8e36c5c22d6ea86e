package throttle

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// For yieldDuration after the rate has delayed another read by more than minDelay, low-priority reads get
	// the rate divided by yieldDivisor.
	yieldDuration = 300 * time.Millisecond
	minDelay      = time.Millisecond
	yieldDivisor  = 5
)

// priorityLimiter shares one rate between two classes of reads. A plain token bucket would favour the class with
// more connections and larger requests.
type priorityLimiter struct {
	shared, lowPriority *Limiter
	// delayTime is nil until the rate has delayed a read of normal priority.
	delayTime atomic.Pointer[time.Time]
}

func newPriorityLimiter(getRate func() int64) *priorityLimiter {
	l := &priorityLimiter{shared: NewLimiter(getRate)}
	l.lowPriority = NewLimiter(func() int64 {
		if delayTime := l.delayTime.Load(); delayTime == nil || time.Since(*delayTime) > yieldDuration {
			return 0
		}
		return getRate() / yieldDivisor
	})
	return l
}

func (l *priorityLimiter) waitForBytes(ctx context.Context, byteCount int) error {
	startTime := time.Now()
	err := l.shared.WaitForBytes(ctx, byteCount)
	if now := time.Now(); now.Sub(startTime) > minDelay {
		l.delayTime.Store(&now)
	}
	return err
}

// waitForLowPriorityBytes pays in blocks, so that a large request also yields to a read that starts after it.
func (l *priorityLimiter) waitForLowPriorityBytes(ctx context.Context, byteCount int) error {
	const blockSize = 256 << 10
	for ; byteCount > 0 && l.shared.GetRate() > 0; byteCount -= blockSize {
		if err := l.lowPriority.WaitForBytes(ctx, min(byteCount, blockSize)); err != nil {
			return err
		}
		if err := l.shared.WaitForBytes(ctx, min(byteCount, blockSize)); err != nil {
			return err
		}
	}
	return nil
}
