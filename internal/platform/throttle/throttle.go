// Package throttle limits a flow of bytes to a rate that can change at any time, and finds the rate at which
// a database can be read without slowing its application.
package throttle

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// burstsPerSecond keeps each wait short, so that a new rate takes effect promptly.
const burstsPerSecond = 20

// Limiter is a token bucket. It is safe for concurrent use.
type Limiter struct {
	getRate func() int64
	mutex   sync.Mutex
	bucket  *rate.Limiter
}

// NewLimiter returns a limiter for which getRate returns the permitted bytes per second, or 0 for no limit.
func NewLimiter(getRate func() int64) *Limiter {
	return &Limiter{getRate: getRate, bucket: rate.NewLimiter(rate.Inf, 0)}
}

// GetRate returns the permitted bytes per second, or 0 if there is no limit.
func (l *Limiter) GetRate() int64 { return l.getRate() }

// WaitForBytes blocks until byteCount more bytes are within the rate.
func (l *Limiter) WaitForBytes(ctx context.Context, byteCount int) error {
	defer stage.Enter(ctx, stage.WaitPacing)()
	for bytesPerSecond := l.getRate(); byteCount > 0 && bytesPerSecond > 0; bytesPerSecond = l.getRate() {
		burst := int(max(bytesPerSecond/burstsPerSecond, 1))
		if err := host.Sleep(ctx, l.reserve(bytesPerSecond, burst, min(byteCount, burst))); err != nil {
			return err
		}
		byteCount -= burst
	}
	return nil
}

// reserve takes byteCount tokens and returns the time until they are available.
func (l *Limiter) reserve(bytesPerSecond int64, burst, byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bucket.SetLimit(rate.Limit(bytesPerSecond))
	l.bucket.SetBurst(burst)
	return l.bucket.ReserveN(time.Now(), byteCount).Delay()
}
