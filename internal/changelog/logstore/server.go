package logstore

import (
	"cmp"
	"context"
	"errors"

	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
)

func (s *Service) registerEndpoints() {
	protocol.FollowEndpoint.HandleStriped(s.env.Server, s.handleFollow)
	protocol.DescribeEndpoint.Handle(s.env.Server, s.handleDescribe)
	protocol.MarkerEndpoint.Handle(s.env.Server, s.handleMarker)
	protocol.PrepareEndpoint.Handle(s.env.Server, s.handlePrepare)
	protocol.AcknowledgeEndpoint.Handle(s.env.Server, s.retention.handleAcknowledgement)
	protocol.MirroredEndpoint.Handle(s.env.Server, s.handleMirrored)
}

func (state storeState) describeHead() protocol.Description {
	return protocol.Description{Head: state.head, IsExtending: state.isExtending, FollowedEpoch: state.followedEpoch}
}

func (s *Service) handleDescribe(ctx context.Context, request protocol.DescribeRequest) (result protocol.Description, err error) {
	s.recordFollower(request.After)
	s.recordFollower(request.LastReceivedPoint)
	if request.Diverged.Generation != 0 {
		s.recordDivergence(request.Diverged)
	}
	_, err = s.state.WaitUntil(ctx, func(state storeState) bool {
		result = state.describeHead()
		result.Tail, result.Ranges = s.log.GetTail(), s.log.GetRanges()
		isLeader := state.isExtending && state.head.Epoch >= request.MinEpoch &&
			state.head.Generation > request.Diverged.Generation
		return !request.ShouldWaitForLeader || isLeader || result.CanServe(request.After)
	})
	return result, err
}

func (s *Service) recordFollower(point segment.Point) {
	if point.Cursor.XID != 0 {
		s.state.Update(func(state *storeState) { state.furthestFollower = protocol.SelectLater(state.furthestFollower, point) })
	}
}

func (s *Service) recordDivergence(point segment.Point) {
	s.state.Update(func(state *storeState) { state.diverged = protocol.SelectLater(state.diverged, point) })
}

func (s *Service) handlePrepare(ctx context.Context, attempt uint64) (rpc.Empty, error) {
	_, err := s.state.WaitUntil(ctx, func(state storeState) bool { return state.preparedAttempt >= attempt })
	return rpc.Empty{}, err
}

func (s *Service) handleFollow(ctx context.Context, request protocol.FollowRequest, send func([]byte) error) error {
	reader := s.log.NewReader(request.After.Generation, request.After.Position)
	defer reader.Close()
	s.recordFollower(request.After)
	_, worker := stage.StartSiteWorker(ctx, stage.Transfer, cmp.Or(request.Site, s.env.Node.Site))
	defer worker.Stop()
	after := request.After
	sender := preview.NewSender(&s.previews, request.Previews, after.Position, send)
	for ; request.Through == 0 || after.Position < request.Through; after.Position = reader.GetPosition() {
		worker.Set(stage.Disk)
		state, changed := s.state.Get()
		block, err := segment.Block{}, segment.ErrNotStored
		if request.IncludesUnserved || after.Position < state.head.Position {
			block, err = reader.ReadBlock()
		}
		if err == nil && after.Position == request.After.Position {
			err = cmp.Or(s.checkHistory(request.After), s.checkHistory(request.LastReceivedPoint))
		}
		switch {
		case err == nil:
			worker.Set(stage.Sending)
			err = sender.SendBlock(block)
		case errors.Is(err, segment.ErrCorrupt):
			s.env.Logger.Error("removed the damaged part of a log segment", "error", err.Error())
		case errors.Is(err, segment.ErrNotStored):
			if !state.describeHead().WillAppend(after) {
				return nil
			}
			worker.Set(stage.WaitInput)
			err = sender.SendChunkOrWait(ctx, changed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHistory compares a follower's last transaction with the one that the log holds at its position.
// They differ only if the primary and this store have both returned to an earlier state.
func (s *Service) checkHistory(follower segment.Point) error {
	if follower.Cursor.XID == 0 {
		return nil
	}
	reader := s.log.NewReader(follower.Generation, follower.Position-1)
	defer reader.Close()
	block, err := reader.ReadBlock()
	if errors.Is(err, segment.ErrNotStored) {
		return nil
	} else if err != nil {
		return err
	}
	err = protocol.CompareHistory(block, follower)
	if rpc.GetCode(err) == protocol.CodeDiverged {
		s.recordDivergence(follower)
	}
	return err
}
