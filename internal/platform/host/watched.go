package host

import (
	"context"
	"sync"
)

// Watched is a value that goroutines read, replace and wait on. The zero value is ready for use.
type Watched[T any] struct {
	mutex   sync.Mutex
	value   T
	changed chan struct{}
}

// Get returns the value and a channel that is closed by the next Update.
func (w *Watched[T]) Get() (T, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.value, w.changed
}

// Update modifies the value under a lock and wakes every waiter.
func (w *Watched[T]) Update(modify func(*T)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	modify(&w.value)
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

// WaitUntil blocks until the value satisfies condition, and returns it.
func (w *Watched[T]) WaitUntil(ctx context.Context, condition func(T) bool) (T, error) {
	for {
		value, changed := w.Get()
		if condition(value) {
			return value, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}
