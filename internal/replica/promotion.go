package replica

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// cancelAtPromotion returns a context that ends when a promotion begins. The applier then rolls back a transaction
// whose end it will never receive, and releases its locks.
func (s *Service) cancelAtPromotion(ctx context.Context) (context.Context, context.CancelFunc) {
	initial, _ := s.env.Topology.Get()
	return topology.CancelUnless(ctx, s.env.Topology, func(state topology.State) bool {
		return !state.IsPromoting() || state.Cutover.Attempt == initial.Cutover.Attempt
	})
}

// leaveGeneration handles the end of the log of a streaming copy. One that is exactly where a promotion ended the
// generation has missed nothing, and continues in the next. Any other withdraws its position at once.
func (s *Service) leaveGeneration(ctx context.Context, conn *pgx.Conn) error {
	row, err := control.ReadPosition(ctx, conn)
	if err != nil {
		return err
	}
	state, _ := s.env.Topology.Get()
	if start, isFound := state.FindPromotion(s.env.Node.Shard, row.Generation); isFound {
		if plan := start.Promotion.Shards[s.env.Node.Shard]; row.AppliedPosition == plan.FinalPosition {
			return apply.SkipToPosition(ctx, conn, control.StateStreaming, plan.NextGeneration, plan.StartPosition)
		}
	}
	return beginResync(ctx, conn)
}
