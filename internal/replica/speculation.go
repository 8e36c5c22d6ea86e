package replica

import (
	"context"
	"sync"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/topology"
)

// startSpeculating lets pipeline write the large transactions that are still open on the primary, until stop is called.
func (s *Service) startSpeculating(ctx context.Context, pipeline *apply.Pipeline) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		s.logClient.WatchPreviews(ctx, func(open *preview.Preview) {
			// The target of a cutover creates a slot and opens its fence, both of which would wait for the transaction.
			speculationCtx, cancel := topology.CancelUnless(ctx, s.env.Topology, func(state topology.State) bool {
				return state.Cutover.Phase != topology.CutoverPreparing || state.Cutover.TargetSite != s.env.Node.Site
			})
			defer cancel()
			if err := pipeline.Speculate(speculationCtx, open); err != nil && ctx.Err() == nil {
				s.env.Logger.Info("a large transaction is not written before its commit",
					"xid", uint32(open.GetXID()), "reason", err.Error())
			}
		})
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

func (s *Service) logSpeculatedCommit(commit apply.Commit) {
	if commit.SpeculatedCount > 0 {
		s.env.Logger.Info("committed a large transaction that was written in advance", "position", commit.Row.AppliedPosition,
			"change_count", commit.Row.AppliedPosition-commit.Row.PreviousPosition, "early_change_count", commit.SpeculatedCount)
	}
}
