package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/topology"
)

// batchQueueSize is small, because a batch holds at least one row of any size.
const batchQueueSize = 2

// ResyncError reports that no store will ever provide the change that a follower needs next.
type ResyncError struct {
	// Generation and Position are a transaction boundary from which Follow can resume.
	Generation uint64
	Position   change.Position
	Reason     string
	// IsFilled is true if the log resumes with a change.MarkerGapFill for the follower's position, so that no resync is
	// needed. That transaction has no ID, and counts as visible in every snapshot; the follower must discard its earlier ones.
	IsFilled bool
}

func (e *ResyncError) Error() string {
	return fmt.Sprintf("resync required: %s; the log resumes after position %d of generation %d",
		e.Reason, e.Position, e.Generation)
}

// Follow passes every change of generation that follows position after to handler, once and in order,
// across network failures, stores and epochs. The handler runs on the calling goroutine and may retain
// a batch. Follow returns only the error of handler or ctx, or a *ResyncError; each can interrupt a
// transaction between two fragments.
func (c *Client) Follow(
	ctx context.Context, after change.Position, generation uint64, handler func(batch []*change.Transaction) error,
) error {
	reader := &follower{Client: c, after: segment.Point{Generation: generation, Position: after}}
	return reader.followLog(ctx, nil, handler)
}

// FollowAndRetain is Follow for the node's applier; calls must not overlap. On a replica it reads through a buffer
// that keeps filling while handler blocks and between calls, and that shares one stream with the other replicas.
// It also keeps the newest blocks on the node's disk, for a promotion.
func (c *Client) FollowAndRetain(
	ctx context.Context, after change.Position, generation uint64, handler func(batch []*change.Transaction) error,
) error {
	reader := &follower{Client: c, after: segment.Point{Generation: generation, Position: after}, shouldReadAhead: true}
	return reader.followLog(ctx, c.retained.newWriter(), handler)
}

func (f *follower) followLog(
	ctx context.Context, writer *retainedWriter, handler func([]*change.Transaction) error,
) error {
	fetchCtx, cancel := context.WithCancelCause(ctx)
	fetchCtx, fetchWorker := stage.StartWorker(fetchCtx, stage.Transfer)
	defer fetchWorker.Stop()
	fetchWorker.Set(stage.WaitNetwork)
	var fetcher sync.WaitGroup
	defer fetcher.Wait()
	defer cancel(nil)
	batches := make(chan []*change.Transaction, batchQueueSize)
	var decoder segment.Decoder
	f.deliver = func(ctx context.Context, block segment.Block) error {
		defer fetchWorker.Set(fetchWorker.Set(stage.Computing))
		batch, err := decoder.DecodeBlock(block)
		if err == nil {
			fetchWorker.Set(stage.WaitOutput)
			err = host.SendValue(ctx, batches, batch)
		}
		if err == nil {
			fetchWorker.Set(stage.Disk)
			f.LastReceived.RecordPoint(block.End)
			writer.retainBlock(block)
		}
		return err
	}
	fetcher.Go(func() {
		defer close(batches)
		defer writer.closeAppender()
		host.RunWithRetry(fetchCtx, f.env.Logger, "follow the change log", func(ctx context.Context) error {
			err := f.callInEpoch(ctx, f.fetchNext)
			if _, needsResync := errors.AsType[*ResyncError](err); needsResync {
				cancel(err)
			}
			return err
		})
	})
	defer stage.Enter(ctx, stage.WaitInput)()
	worker := stage.GetWorker(ctx)
	for batch := range batches {
		if ctx.Err() != nil {
			break
		}
		worker.Set(stage.Computing)
		if err := handler(batch); err != nil {
			return err
		}
		worker.Set(stage.WaitInput)
	}
	return cmp.Or(ctx.Err(), context.Cause(fetchCtx))
}

// follower passes consecutive blocks to deliver.
type follower struct {
	*Client
	after   segment.Point // the end of the last block delivered
	deliver func(context.Context, segment.Block) error
	// shouldReadAhead makes a replica read through its buffer.
	shouldReadAhead bool
	// shouldDisconnect, unless nil, is called after each block from a store. True ends fetchBlocks with
	// errRouteChanged.
	shouldDisconnect func() bool
	// receiver is nil unless the follower requests previews.
	receiver *preview.Receiver
	// missingSince is when the follower first found that the leader cannot serve it.
	missingSince time.Time
}

// acceptBlock delivers a block from sender if it continues the previous one.
func (f *follower) acceptBlock(ctx context.Context, sender config.Node, block segment.Block) error {
	if block.After != f.after.Position || block.End.Generation != f.after.Generation {
		return fmt.Errorf("node %s sent the block after position %d; expected position %d",
			sender.Name, block.After, f.after.Position)
	}
	if block.End.Epoch < f.after.Epoch {
		return fmt.Errorf("node %s sent a block of epoch %d after one of epoch %d",
			sender.Name, block.End.Epoch, f.after.Epoch)
	}
	if err := f.deliver(ctx, block); err != nil {
		return err
	}
	f.after = block.End
	return nil
}

// fetchBlocks reads from one store until that has nothing more to offer.
func (f *follower) fetchBlocks(ctx context.Context, state topology.State) error {
	if isDiscarded(state, f.shard, f.after.Position+1) {
		// The stores of the lost site still hold these changes, and would serve them.
		return f.requestResync(ctx, state, segment.Point{},
			fmt.Sprintf("a promotion discarded the changes after position %d", f.after.Position))
	}
	request := protocol.FollowRequest{After: f.after, Site: f.env.Node.Site}
	request.After.Epoch = max(f.after.Epoch, state.Epoch)
	if f.after.Cursor.XID == 0 {
		request.LastReceivedPoint = f.LastReceived.GetPoint(f.after.Generation, state.Epoch)
	}
	sites, finalPosition := f.findOwners(state)
	request.Through = finalPosition
	store, err := f.locateStore(ctx, state, f.listStores(sites...), request)
	if err != nil {
		return err
	}
	f.missingSince, request.Previews = time.Time{}, f.receiver.GetHoldings()
	receive := protocol.FollowEndpoint.ReceiveStriped
	if store.Site == f.env.Node.Site {
		receive = protocol.FollowEndpoint.Receive
	}
	err = receive(ctx, f.env.Client, store, request, f.receiver.NewParser(func(block segment.Block) error {
		err := f.acceptBlock(ctx, store, block)
		if err == nil && f.shouldDisconnect != nil && f.shouldDisconnect() {
			return errRouteChanged
		}
		return err
	}))
	if rpc.GetCode(err) == protocol.CodeDiverged && store.Site == state.PrimarySite {
		return f.reportDivergence(ctx, state, err.Error())
	}
	return err
}

// findOwners returns the sites whose stores may provide the next change, and the end of its epoch if
// that is over. A former primary that returned with an old disk may have logged beyond that end.
func (f *follower) findOwners(state topology.State) (sites []string, finalPosition change.Position) {
	for _, start := range state.EpochStarts {
		if finalPosition := start.FinalPositions[f.shard]; f.after.Position < finalPosition {
			return []string{state.PrimarySite, start.PreviousSite}, finalPosition
		}
	}
	if state.Cutover.Phase == topology.CutoverPreparing {
		return []string{state.PrimarySite, state.Cutover.TargetSite}, 0
	}
	return []string{state.PrimarySite}, 0
}

// locateStore returns a store that can serve request, or a *ResyncError if none ever will.
func (f *follower) locateStore(
	ctx context.Context, state topology.State, stores []config.Node, request protocol.FollowRequest,
) (config.Node, error) {
	first, err := protocol.CallFirst(ctx, f.env.Client, protocol.DescribeEndpoint, stores,
		protocol.DescribeRequest{
			ShouldWaitForLeader: true, MinEpoch: request.After.Epoch, After: request.After,
			LastReceivedPoint: request.LastReceivedPoint,
		})
	if err != nil || first.Response.CanServe(request.After) {
		return first.Node, err
	}

	leader := first.Response
	if err := f.findGapFill(ctx, first.Node, leader); err != nil {
		return config.Node{}, err
	}
	var delayCause error // why a store may still provide the change
	for _, result := range protocol.DescribeEndpoint.CallAll(ctx, f.env.Client, stores, protocol.DescribeRequest{}) {
		// request.Through is set if the change is of an earlier epoch, which that epoch's site holds.
		mayStoreChange := result.Node.Site == first.Node.Site ||
			request.Through != 0 && slices.Contains(state.Sites, result.Node.Site)
		switch {
		case result.Response.CanServe(request.After):
			return result.Node, nil
		case result.Response.HasNext(request.After):
			delayCause = fmt.Errorf("node %s does not serve it yet", result.Node.Name)
		case result.Err != nil && mayStoreChange:
			delayCause = result.Err
		}
	}
	if f.missingSince.IsZero() {
		f.missingSince = time.Now()
	}
	shouldWait := time.Since(f.missingSince) < f.env.Config.Log.MissingStoreTimeout
	reason := fmt.Sprintf("no log store holds position %d of generation %d", f.after.Position+1, f.after.Generation)
	switch generation := leader.Head.Generation; {
	case ctx.Err() != nil:
		err = ctx.Err()
	case generation > f.after.Generation:
		err = newResyncError(leader, f.describeGenerationEnd())
	case shouldWait && (delayCause != nil || generation < f.after.Generation):
		err = errors.Join(fmt.Errorf("the leader lacks position %d", f.after.Position+1), delayCause)
	case generation < f.after.Generation:
		err = f.reportDivergence(ctx, state, reason)
	default:
		err = newResyncError(leader, reason)
	}
	return config.Node{}, err
}

// reportDivergence makes the leader abandon a generation whose positions are no longer unique.
func (f *follower) reportDivergence(ctx context.Context, state topology.State, reason string) error {
	return f.requestResync(ctx, state, f.after, reason)
}

// requestResync returns a *ResyncError with the leader's resume point. diverged is protocol.DescribeRequest.Diverged.
func (f *follower) requestResync(
	ctx context.Context, state topology.State, diverged segment.Point, reason string,
) error {
	request := protocol.DescribeRequest{ShouldWaitForLeader: true, MinEpoch: state.Epoch, Diverged: diverged}
	leader, err := protocol.CallFirst(ctx, f.env.Client, protocol.DescribeEndpoint, f.listStores(state.PrimarySite), request)
	if err != nil {
		return err
	}
	return newResyncError(leader.Response, reason)
}

func newResyncError(leader protocol.Description, reason string) error {
	resume := leader.GetResumePoint()
	return &ResyncError{Generation: resume.Generation, Position: resume.Position, Reason: reason}
}
