package logstore

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	refillInterval = 2 * time.Second
	// peerTimeout bounds a call to the other store of the site.
	peerTimeout = time.Second
	// mirrorCatchUpLag is the lag, in commit time, below which the leader waits for a stale mirror again.
	mirrorCatchUpLag = 200 * time.Millisecond
)

// mirrorLeader appends the blocks of the site's leader until its stream ends.
func (s *Service) mirrorLeader(ctx context.Context) error {
	peer, err := protocol.CallFirst(ctx, s.env.Client, protocol.DescribeEndpoint, s.peers, protocol.DescribeRequest{ShouldWaitForLeader: true})
	if err != nil {
		return err
	}
	request := protocol.FollowRequest{After: s.log.GetTail(), IncludesUnserved: true}
	if !peer.Response.CanServe(request.After) {
		request.After = peer.Response.GetResumePoint()
	}
	acknowledge := func(ctx context.Context, point segment.Point) error {
		served, err := protocol.MirroredEndpoint.Call(ctx, s.env.Client, peer.Node, point)
		if err != nil {
			return err
		}
		s.state.Update(func(state *storeState) {
			state.head = point
			if served.Position < point.Position {
				state.head = served
			}
			if point.Position >= served.Position {
				state.lastError, state.followedEpoch = nil, peer.Response.Head.Epoch
			}
		})
		return nil
	}
	if err := acknowledge(ctx, request.After); err != nil {
		return err
	}

	blocks := make(chan segment.Block, writeQueueSize)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := s.writeBlocks(ctx, blocks, acknowledge)
		if ctx.Err() == nil {
			s.state.Update(func(state *storeState) { state.lastError = err })
		}
		return err
	})
	group.Go(func() error {
		err := protocol.ReceiveBlocks(ctx, s.env.Client, peer.Node, request, func(block segment.Block) error {
			return host.SendValue(ctx, blocks, block)
		})
		if err == nil {
			err = errors.New("the leader stopped extending the log")
		}
		return err
	})
	return group.Wait()
}

// handleMirrored records that point is durable on the mirror, and returns the head.
func (s *Service) handleMirrored(_ context.Context, point segment.Point) (head segment.Point, err error) {
	s.state.Update(func(state *storeState) {
		head, state.mirrored = state.head, point
		lag := time.Duration(head.Cursor.CommitMicroseconds-point.Cursor.CommitMicroseconds) * time.Microsecond
		if state.isExtending && point.Generation == head.Generation &&
			(point.Position >= head.Position || lag < mirrorCatchUpLag) {
			state.isMirrorInSync = true
		}
	})
	return head, nil
}

// describeStores returns a zero description for a store that does not answer.
func (s *Service) describeStores(
	ctx context.Context, stores []config.Node, timeout time.Duration,
) []rpc.Result[protocol.Description] {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return protocol.DescribeEndpoint.CallAll(ctx, s.env.Client, stores, protocol.DescribeRequest{})
}

// refillGaps restores redundancy after corruption or a takeover by a stale store: it copies the ranges
// that only the other store holds and that a copy may still need.
func (s *Service) refillGaps(ctx context.Context) error {
	if err := host.Sleep(ctx, refillInterval); err != nil || s.getState().role == changelog.RoleIdle {
		return err
	}
	for _, peer := range s.describeStores(ctx, s.peers, peerTimeout) {
		// An idle mirror otherwise learns that its last block is served only from the next one.
		if tail := s.log.GetTail(); peer.Response.IsExtending && peer.Response.Head == tail {
			s.state.Update(func(state *storeState) { state.head = protocol.SelectLater(state.head, tail) })
		}
		for _, gap := range s.log.FindGaps(peer.Response.Ranges) {
			if err := s.copyRange(ctx, peer.Node, gap); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Service) copyRange(ctx context.Context, peer config.Node, gap segment.Range) (err error) {
	writer := blockWriter{store: s}
	defer writer.close(&err)
	request := protocol.FollowRequest{
		After: segment.Point{Generation: gap.Generation, Position: gap.After}, Through: gap.Through,
		IncludesUnserved: true,
	}
	return protocol.ReceiveBlocks(ctx, s.env.Client, peer, request, writer.appendBlock)
}
