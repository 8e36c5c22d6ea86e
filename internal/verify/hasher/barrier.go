package hasher

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digest"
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
	// With needsSummary, the feed sets summary to the digests at the marker before it closes passed.
	needsSummary bool
	summary      digest.Checkpoint
}

// NewBarrier returns a barrier, which the caller must close.
func (s *Service) NewBarrier() *Barrier { return s.registerBarrier(&Barrier{}) }

func (s *Service) registerBarrier(barrier *Barrier) *Barrier {
	barrier.service, barrier.marker, barrier.passed = s, control.NewMarker(change.MarkerBarrier, nil), make(chan struct{})
	barrier.index, _ = s.index.Get()
	s.barriers.Store(barrier.marker.Token, barrier)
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
func (s *Service) WaitUntilCurrent(ctx context.Context) error { return s.NewBarrier().emitAndWait(ctx) }

// emitAndWait also closes the barrier.
func (b *Barrier) emitAndWait(ctx context.Context) error {
	defer b.Close()
	if err := b.Emit(ctx, b.service.pool); err != nil {
		return err
	}
	return b.Wait(ctx)
}

func (f *feed) passBarrier(ctx context.Context, token string) (err error) {
	registered, isFound := f.service.barriers.LoadAndDelete(token)
	if !isFound {
		return nil
	}
	barrier := registered.(*Barrier)
	if barrier.needsSummary {
		if err = f.refreshFingerprints(ctx); err == nil {
			barrier.summary, err = f.index.Summarize(*f.fingerprints)
		}
		if err != nil {
			barrier.summary.PendingReason = err.Error()
		}
	}
	close(barrier.passed)
	return err
}
