package hasher

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// barrierCheckInterval is how often a waiter checks that its marker cannot have been lost in a failover.
const barrierCheckInterval = 2 * time.Second

var errBarrierLost = rpc.Errorf(rpc.CodeUnavailable,
	"PostgreSQL restarted, or the digest index was reopened, before the hasher reached a barrier")

// Barrier is a marker in the copy's WAL. Once the feed has passed it, the index contains every
// transaction that an earlier snapshot of the same server includes.
type Barrier struct {
	service         *Service
	marker          change.Marker
	passed          chan struct{}
	serverStartTime time.Time
	// index was open when the barrier was created. A later one may continue beyond the marker.
	index *digestindex.Index
}

// NewBarrier returns a barrier, which the caller must close.
func (s *Service) NewBarrier() *Barrier {
	barrier := &Barrier{service: s, marker: control.NewMarker(change.MarkerBarrier, nil), passed: make(chan struct{})}
	barrier.index, _ = s.index.Get()
	s.barriers.Store(barrier.marker.Token, barrier.passed)
	return barrier
}

// Close releases the barrier.
func (b *Barrier) Close() { b.service.barriers.Delete(b.marker.Token) }

// Emit writes the marker without waiting for a standby. A transaction of querier must commit before Wait.
func (b *Barrier) Emit(ctx context.Context, querier postgres.Querier) error {
	err := querier.QueryRow(ctx, `
		SELECT pg_postmaster_start_time() FROM set_config('synchronous_commit', 'local', true), lagproof.emit_marker($1, $2, '')`,
		b.marker.Token, string(b.marker.Kind)).Scan(&b.serverStartTime)
	if err != nil {
		return fmt.Errorf("emit a barrier marker: %w", err)
	}
	return nil
}

// Wait blocks until the feed has passed the emitted marker.
func (b *Barrier) Wait(ctx context.Context) error {
	for {
		select {
		case <-b.passed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(barrierCheckInterval):
		}
		var startTime time.Time
		if err := b.service.pool.QueryRow(ctx, "SELECT pg_postmaster_start_time()").Scan(&startTime); err != nil {
			return err
		}
		if index, _ := b.service.index.Get(); index != b.index || !startTime.Equal(b.serverStartTime) {
			return errBarrierLost
		}
	}
}

// WaitUntilCurrent blocks until the index contains every transaction that had committed before the call.
func (s *Service) WaitUntilCurrent(ctx context.Context) error {
	barrier := s.NewBarrier()
	defer barrier.Close()
	if err := barrier.Emit(ctx, s.pool); err != nil {
		return err
	}
	return barrier.Wait(ctx)
}

func (s *Service) passBarrier(token string) {
	if passed, isFound := s.barriers.LoadAndDelete(token); isFound {
		close(passed.(chan struct{}))
	}
}
