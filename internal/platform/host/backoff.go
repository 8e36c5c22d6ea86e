package host

import (
	"context"
	"time"
)

// Backoff is a delay that starts at Min and doubles after each use, up to Max.
type Backoff struct {
	Min, Max time.Duration

	doubled time.Duration
}

// GetDelay returns the duration of the next Sleep.
func (b *Backoff) GetDelay() time.Duration { return max(b.Min, b.doubled) }

// Advance returns GetDelay and doubles it.
func (b *Backoff) Advance() time.Duration {
	delay := b.GetDelay()
	b.doubled = min(2*delay, b.Max)
	return delay
}

// Sleep waits for the result of Advance, or returns the error of ctx if that ends first.
func (b *Backoff) Sleep(ctx context.Context) error { return Sleep(ctx, b.Advance()) }

// Reset sets the delay to Min.
func (b *Backoff) Reset() { b.doubled = 0 }
