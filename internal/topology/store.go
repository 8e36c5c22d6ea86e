package topology

import (
	"context"
	"errors"
)

// Store gives access to the State.
type Store interface {
	// Get returns the latest state known to this process, without I/O, and a channel that is
	// closed when a later one is known. The state may be stale.
	Get() (State, <-chan struct{})
	// Advance makes state, which must have been stored once, the known one if it is later, and reports whether it was.
	Advance(state State) bool
	// Read returns the current state. It needs a quorum.
	Read(ctx context.Context) (State, error)
	// Update applies modify to a copy of the current state and stores it by compare-and-swap,
	// calling modify again if that copy was stale. An error from modify cancels the update; after
	// any other error the update may or may not take effect.
	Update(ctx context.Context, modify func(*State) error) (State, error)
	// CreateRecord stores an immutable record. It returns ErrRecordExists if key holds a different value.
	CreateRecord(ctx context.Context, key string, value []byte) error
	// ListRecords returns up to limit records whose keys start with prefix and sort after afterKey,
	// in key order. A limit of zero means no limit.
	ListRecords(ctx context.Context, prefix, afterKey string, limit int) ([]Record, error)
}

// Record is an immutable value of at most 1 MiB that the coordinator stores beside the State.
type Record struct {
	Key   string `json:"Key"`
	Value []byte `json:"Value"`
}

// ErrRecordExists reports that a record's key already holds a different value.
var ErrRecordExists = errors.New("a record with this key already exists")

// ErrChanged is the cause of the cancellation of a context made by CancelUnless.
var ErrChanged = errors.New("topology changed")

// WaitUntil blocks until the known state satisfies condition, and returns that state.
func WaitUntil(ctx context.Context, store Store, condition func(State) bool) (State, error) {
	for {
		state, changed := store.Get()
		if condition(state) {
			return state, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return state, ctx.Err()
		}
	}
}

// CancelUnless returns a context that is cancelled with ErrChanged once the known state fails condition.
func CancelUnless(ctx context.Context, store Store, condition func(State) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		if _, err := WaitUntil(ctx, store, func(state State) bool { return !condition(state) }); err == nil {
			cancel(ErrChanged)
		}
	}()
	return ctx, func() { cancel(nil) }
}
