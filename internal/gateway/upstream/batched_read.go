package upstream

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// batchedRead answers concurrent logins together. With round trips for each, they would delay the monitor connection's
// check of the fence, and so every open session.
type batchedRead[T any] struct {
	// runningMutex is held during a read.
	runningMutex sync.Mutex

	mutex sync.Mutex
	// pending has not started, or is nil.
	pending *roleBatch[T]
}

// roleBatch is one read. It is immutable once done is closed.
type roleBatch[T any] struct {
	roleNames map[string]bool
	done      chan struct{}
	values    map[string]T
	err       error
}

// readForRole returns the value of roleName from a call of read that starts after this one.
func (r *batchedRead[T]) readForRole(
	ctx context.Context, roleName string, read func(ctx context.Context, roleNames []string) (map[string]T, error),
) (value T, err error) {
	r.mutex.Lock()
	if r.pending == nil {
		r.pending = &roleBatch[T]{roleNames: map[string]bool{}, done: make(chan struct{})}
		go r.runPendingBatch(context.WithoutCancel(ctx), read)
	}
	batch := r.pending
	batch.roleNames[roleName] = true
	r.mutex.Unlock()
	select {
	case <-batch.done:
	case <-ctx.Done():
		return value, ctx.Err()
	}
	if len(batch.roleNames) > 1 && pgerrcode.IsDataException(postgres.GetSQLState(batch.err)) {
		// One name is invalid in the database's encoding.
		values, err := read(ctx, []string{roleName})
		return values[roleName], err
	}
	return batch.values[roleName], batch.err
}

func (r *batchedRead[T]) runPendingBatch(ctx context.Context, read func(context.Context, []string) (map[string]T, error)) {
	r.runningMutex.Lock()
	defer r.runningMutex.Unlock()
	r.mutex.Lock()
	batch := r.pending
	r.pending = nil
	r.mutex.Unlock()
	batch.values, batch.err = read(ctx, slices.Collect(maps.Keys(batch.roleNames)))
	close(batch.done)
}
