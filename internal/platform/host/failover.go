package host

import (
	"context"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/topology"
)

// WatchFailover runs postgres.WatchFailover on the node's own copy whenever the migration is running at its site.
func (e *Environment) WatchFailover(ctx context.Context) error {
	isRunning := func(state topology.State) bool { return state.IsRunningAt(e.Node.Site) }
	RunWithRetry(ctx, e.Logger, "watch for a failover", func(ctx context.Context) error {
		if _, err := topology.WaitUntil(ctx, e.Topology, isRunning); err != nil {
			return err
		}
		ctx, cancel := topology.CancelUnless(ctx, e.Topology, isRunning)
		defer cancel()
		return postgres.WatchFailover(ctx, e.GetDatabase(), e.Logger)
	})
	return nil
}
