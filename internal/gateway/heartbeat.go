package gateway

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// heartbeatInterval is the minimum delay between two commits of requestHeartbeat.
const heartbeatInterval = time.Second

// requestHeartbeat makes the primary commit a marker, without waiting for it. A replica of an idle primary can show that
// it is current only by applying a new commit, and the primary's agent, which otherwise makes those, may be down.
func (s *shard) requestHeartbeat() {
	primary := s.primary.route.Load()
	if state, _ := s.service.env.Topology.Get(); state.Phase != topology.PhaseRunning ||
		primary.transactions.GetStatistics().IsPaused || primary.hasRecentHeartbeat.Swap(true) {
		return
	}
	go func() {
		defer primary.hasRecentHeartbeat.Store(false)
		ctx, cancel := context.WithTimeout(primary.lifetime, max(s.service.settings.ReadTimeout, heartbeatInterval))
		defer cancel()
		// After a failure the waiting reads report the staleness.
		_ = primary.copy.RunWrites(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			return control.EmitMarker(ctx, connection, control.NewMarker(change.MarkerBarrier, nil))
		})
		_ = host.Sleep(primary.lifetime, heartbeatInterval)
	}()
}
