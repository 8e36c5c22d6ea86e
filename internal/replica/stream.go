package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/reconcile"
)

const (
	divergenceLogInterval  = 30 * time.Second
	clearDeviationsTimeout = 10 * time.Second
)

var errFinishRequested = errors.New("the end of the resync was requested")

// finishRequest asks the applier to stop and move the copy to control.StateStreaming.
type finishRequest struct {
	// matchedPosition is a checkpoint at which the copy equalled the primary.
	matchedPosition change.Position
	result          chan error
}

// FinishResync returns the copy to control.StateStreaming because it equalled the primary at the checkpoint
// matchedPosition. It does nothing if the applier has started since that checkpoint was logged;
// the caller repeats it for later checkpoints. On a streaming copy it clears the deviations through matchedPosition.
func (s *Service) FinishResync(ctx context.Context, matchedPosition change.Position) error {
	if current := s.GetStatus().State; current != control.StateStreaming && current != control.StateResyncRequired {
		return rpc.Errorf(rpc.CodeRefused, "a copy in state %q has no resync to finish", current)
	}
	request := &finishRequest{matchedPosition: matchedPosition, result: make(chan error, 1)}
	for requests := s.finishRequests; ; requests = nil {
		select {
		case requests <- request:
		case err := <-request.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// streamLog applies the log from start until it fails, has a gap, or its resync ends.
func (s *Service) streamLog(ctx context.Context, conn *pgx.Conn, start control.PositionRow) error {
	var request *finishRequest
	streamCtx, cancel := s.cancelAtPromotion(ctx)
	defer cancel()
	group, groupCtx := errgroup.WithContext(streamCtx)
	group.Go(func() error { return s.applyLog(groupCtx, start) })
	group.Go(func() error {
		if start.State == control.StateStreaming {
			return s.clearDeviations(groupCtx, conn)
		}
		// The match of a position that is already in the log may be that of a disk which has been replaced since.
		head, err := s.logClient.GetHead(groupCtx)
		if err != nil {
			return err
		}
		request = s.receiveFinishRequest(groupCtx, max(start.AppliedPosition, head.Position))
		return errFinishRequested
	})
	err := group.Wait()
	switch gap, isGap := errors.AsType[*changelog.ResyncError](err); {
	case isGap && start.State == control.StateStreaming:
		// Skipping a gap needs the primary, so the next call does that.
		err = s.leaveGeneration(ctx, conn)
	case isGap:
		err = waitForGateways(ctx, conn, start)
		if err == nil {
			err = s.copier.SkipGap(ctx, conn, start.State, gap)
			s.cancelBreakpoints()
		}
	case request != nil:
		err = s.endResync(ctx, conn, start.State)
	case streamCtx.Err() != nil:
		err = nil
	}
	if request != nil {
		request.result <- err
	}
	return err
}

// clearDeviations answers the requests to a streaming copy until ctx ends or an error occurs.
func (s *Service) clearDeviations(ctx context.Context, conn *pgx.Conn) error {
	for stalePosition := change.Position(0); ; {
		request := s.receiveFinishRequest(ctx, stalePosition)
		if request == nil {
			return ctx.Err()
		}
		request.result <- nil
		if stalePosition == 0 {
			// The first match may be that of a disk which has been replaced since.
			stalePosition = request.matchedPosition
			continue
		}
		// A cancelled query would close conn, which streamLog uses next.
		queryCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clearDeviationsTimeout)
		err := control.ClearDeviations(queryCtx, conn, request.matchedPosition)
		cancel()
		if err != nil {
			return err
		}
	}
}

// receiveFinishRequest returns the first request with a match after stalePosition, or nil when ctx ends.
func (s *Service) receiveFinishRequest(ctx context.Context, stalePosition change.Position) *finishRequest {
	for {
		select {
		case request := <-s.finishRequests:
			if request.matchedPosition > stalePosition && request.matchedPosition <= s.GetStatus().AppliedPosition {
				return request
			}
			request.result <- nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Service) applyLog(ctx context.Context, start control.PositionRow) error {
	s.logClient.Acknowledge(changelog.ConsumerApplier, start.AppliedPosition)
	ctx, worker := stage.StartWorker(ctx, stage.Apply)
	defer worker.Stop()
	divergenceLog := rate.Sometimes{Interval: divergenceLogInterval}
	options := apply.Options{Database: s.env.GetStageDatabase(stage.Apply), Config: s.env.Config.Apply, Start: start, OnCommit: func(commit apply.Commit) {
		s.publishCommit(commit)
		s.logClient.Acknowledge(changelog.ConsumerApplier, commit.Row.AppliedPosition)
		s.logSpeculatedCommit(commit)
		if counts := commit.Counts; counts.Missing+counts.Quarantined > 0 && start.State == control.StateStreaming {
			divergenceLog.Do(func() {
				s.env.Logger.Warn("the applier found diverged rows",
					"position", commit.Row.AppliedPosition, "missing_row_count", counts.Missing,
					"quarantined_row_count", counts.Quarantined)
			})
		}
	}}
	options.SlotName = control.GetSlotName(control.SlotHasher, s.env.GetOwnCopyIdentity())
	options.RecompressedTokens, options.IndexBuilder = s.recompressedTokens, s.builder
	options.OnBlocked = func(message string) { s.status.Update(func(status *Status) { status.LastError = message }) }
	options.DropReleasedIndex = func(ctx context.Context, conn *pgx.Conn, index change.TableName) (bool, error) {
		return reconcile.DropReleasedIndex(ctx, s.env, conn, index)
	}
	runErr := apply.Run(ctx, options, func(ctx context.Context, pipeline *apply.Pipeline) error {
		defer s.startSpeculating(ctx, pipeline)()
		return s.feedPipeline(ctx, pipeline, start)
	})
	missing, _ := errors.AsType[*change.MissingColumnError](runErr)
	s.env.MissingColumn.Store(missing)
	return runErr
}

// feedPipeline follows the log from start, and across each gap that the log has filled.
func (s *Service) feedPipeline(ctx context.Context, pipeline *apply.Pipeline, start control.PositionRow) error {
	isInsideTransaction := false
	var filter primaryRepairFilter
	handle := func(fragments []*change.Transaction) error {
		for _, fragment := range fragments {
			// A pause inside a transaction would keep its locks.
			if !isInsideTransaction {
				if err := s.env.WaitUntilResumed(ctx); err != nil {
					return err
				}
			}
			isInsideTransaction = fragment.HasMore
			fragment = filter.filterFragment(fragment)
			if err := s.preserveRows(ctx, pipeline, fragment); err != nil {
				return err
			}
			if err := pipeline.Append(fragment); err != nil {
				return err
			}
			if err := s.waitAtBreakpoint(ctx, pipeline, fragment); err != nil {
				return err
			}
		}
		return nil
	}
	for position, generation := start.AppliedPosition, start.Generation; ; {
		err := s.logClient.FollowAndRetain(ctx, position, generation, handle)
		gap, isGap := errors.AsType[*changelog.ResyncError](err)
		if !isGap {
			return err
		}
		// The copy's position at the end of the log decides whether it has missed anything.
		if drainError := pipeline.Drain(); drainError != nil || !gap.IsFilled || isInsideTransaction {
			return cmp.Or(drainError, err)
		}
		position, generation = gap.Position, gap.Generation
		pipeline.ExpectPosition(position)
		s.cancelBreakpoints()
	}
}
