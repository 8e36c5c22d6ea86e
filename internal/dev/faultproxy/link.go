// Package faultproxy relays TCP connections over simulated wide-area links that can be cut, stalled, delayed
// and capped, each direction by itself.
package faultproxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Conditions are the faults of one direction of a link. The zero value is a healthy link.
type Conditions struct {
	// IsCut closes every connection that uses the link, and each new one.
	IsCut bool `json:"cut"`
	// IsStalled holds all data, and the end of a connection, without an error at either end.
	IsStalled bool `json:"stalled"`
	// Delay is added to every byte. A change also applies to the bytes in transit.
	Delay time.Duration `json:"delay_nanoseconds"`
	// BytesPerSecond caps all the link's connections together; 0 is unlimited.
	BytesPerSecond int64 `json:"bytes_per_second"`
}

// Link is one direction of the network between two sites. It is safe for concurrent use.
type Link struct {
	limiter   *rate.Limiter
	byteCount atomic.Int64

	mutex      sync.Mutex
	conditions Conditions
	// cut is closed while conditions.IsCut.
	cut chan struct{}
}

// NewLink returns a healthy link.
func NewLink() *Link {
	return &Link{limiter: rate.NewLimiter(rate.Inf, 2*readBufferBytes), cut: make(chan struct{})}
}

// Update changes the link's conditions.
func (l *Link) Update(modify func(*Conditions)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasCut := l.conditions.IsCut
	modify(&l.conditions)
	switch {
	case l.conditions.IsCut && !wasCut:
		close(l.cut)
	case !l.conditions.IsCut && wasCut:
		l.cut = make(chan struct{})
	}
	limit := rate.Inf
	if l.conditions.BytesPerSecond > 0 {
		limit = rate.Limit(l.conditions.BytesPerSecond)
	}
	l.limiter.SetLimit(limit)
}

// GetConditions returns the link's current conditions.
func (l *Link) GetConditions() Conditions {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.conditions
}

// GetByteCount returns the number of bytes that the link has delivered.
func (l *Link) GetByteCount() int64 { return l.byteCount.Load() }

// waitForCut returns once l or other is cut, or ctx ends.
func (l *Link) waitForCut(ctx context.Context, other *Link) {
	select {
	case <-ctx.Done():
	case <-l.getCutChannel():
	case <-other.getCutChannel():
	}
}

func (l *Link) getCutChannel() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.cut
}
