package logstore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	targetBlockSize = 512 << 10
	// maxBlockDelay is how long a change waits for others to share its block and fsync. A marker never waits.
	maxBlockDelay = 40 * time.Millisecond
	// cutoverBlockDelay leaves the replicas less to apply while writes are paused.
	cutoverBlockDelay = 5 * time.Millisecond
	// mirrorTimeout is how long a durable block waits for the mirror before the mirror is marked stale.
	mirrorTimeout  = time.Second
	anchorInterval = time.Second
	// endedPreviewRetention is how long a follower that reconnects still learns how a preview has ended.
	endedPreviewRetention = time.Minute
	// An element holds at least one row of any size, so the queues of uncompressed data are short.
	stageQueueSize = 2
	writeQueueSize = 16
)

// pipeline moves the transactions of one slot connection through concurrent stages:
//
//	capture -> sequence and encode -> compress, wait for the standby -> append, fsync, wait for the mirror -> serve
//
// The mirror reads a block once it is appended, so the two fsyncs overlap. Whatever has not been
// appended when a stage fails is decoded again by the next pipeline.
type pipeline struct {
	*leader
	start   anchor
	stream  *capture.Stream
	inputs  chan pipelineInput
	pending chan pendingBlock
	blocks  chan segment.Block
	// skipped is the last transaction that was read while waiting for epoch_start.
	skipped atomic.Pointer[change.Cursor]

	// The block being built.
	builder     *segment.Builder
	requiredLSN change.LSN
	commitLSN   change.LSN
}

// pipelineInput has either a batch or an event.
type pipelineInput struct {
	batch []*change.Transaction
	event capture.PreviewEvent
}

// pendingBlock is a block that is being compressed.
type pendingBlock struct {
	result chan segment.Block
	// requiredLSN is the WAL that the synchronous standby must have before the block is released.
	requiredLSN change.LSN
	// commitLSN belongs to the last transaction of the block.
	commitLSN change.LSN
}

func (l *leader) runPipeline(ctx context.Context, start anchor, firstEpoch uint64) error {
	if known, _ := l.env.Topology.Get(); start.isAwaitingEpoch() {
		start.Attempt = max(start.Attempt, known.Cutover.Attempt)
	}
	continuity, inputs := make(chan struct{}), make(chan pipelineInput, stageQueueSize)
	group, ctx := errgroup.WithContext(ctx)
	p := &pipeline{
		leader: l, start: start, builder: &segment.Builder{},
		stream: capture.NewStream(capture.Options{
			Database: l.getCaptureDatabase(), Slot: l.slotName, SpoolDirectory: l.spoolDirectory,
			After: start.Cursor, OnContinuity: func() { close(continuity) }, IsUrgent: l.isCutoverPreparing,
			OnPreview: func(event capture.PreviewEvent) error {
				return host.SendValue(ctx, inputs, pipelineInput{event: event})
			},
		}),
		inputs:  inputs,
		pending: make(chan pendingBlock, stageQueueSize),
		blocks:  make(chan segment.Block, writeQueueSize),
	}
	l.activeStream.Store(p.stream)
	defer l.activeStream.Store(nil)
	defer l.state.Update(func(state *storeState) {
		state.isExtending, state.isMirrorInSync, state.preparedAttempt = false, false, 0
	})
	defer l.previews.RemoveEnded(0)
	defer l.previews.EndAll()

	group.Go(func() error {
		return p.stream.Run(ctx, func(batch []*change.Transaction) error {
			return host.SendValue(ctx, inputs, pipelineInput{batch: batch})
		})
	})
	group.Go(func() error {
		if _, err := host.ReceiveValue(ctx, continuity); err != nil {
			return err
		}
		if err := p.publishStart(ctx); err != nil {
			return err
		}
		group.Go(func() error { return p.buildBlocks(ctx, firstEpoch) })
		group.Go(func() error { return p.releaseBlocks(ctx) })
		group.Go(func() error {
			ctx, worker := stage.StartWorker(ctx, stage.Capture)
			defer worker.Stop()
			return p.writeBlocks(ctx, p.blocks, p.publishPoint)
		})
		return p.confirmSlot(ctx)
	})
	err := group.Wait()
	if errors.Is(err, capture.ErrUndecodable) {
		// A new generation lets every other row reach the replicas. The scrub names the row if it still exists.
		return fmt.Errorf("%w: %w", capture.ErrContinuity, err)
	}
	return err
}

func (p *pipeline) publishStart(ctx context.Context) error {
	if err := p.lease.writeAnchor(ctx, p.start); err != nil {
		return err
	}
	if isNewGeneration := p.start.Generation > 1 && p.start.Cursor.XID == 0; isNewGeneration {
		if err := recovery.ReopenFence(ctx, p.env.GetDatabase(), p.start.Point); err != nil {
			return err
		}
	}
	p.state.Update(func(state *storeState) {
		state.preparedAttempt, state.lastError = p.start.Attempt, nil
		if !p.start.isAwaitingEpoch() {
			state.head, state.isExtending, state.followedEpoch = p.start.Point, true, p.start.Epoch
		}
	})
	return nil
}

func (p *pipeline) buildBlocks(ctx context.Context, firstEpoch uint64) error {
	sequence := sequencer{point: p.start.Point, firstEpoch: firstEpoch, abortEndLSN: p.abortEndLSN}
	defer func() { p.abortEndLSN = sequence.abortEndLSN }()
	sequence.emit = func(fragment *change.Transaction) error { return p.addFragment(ctx, fragment) }

	var deadline <-chan time.Time
	for {
		var err error
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-deadline:
			err = p.flushBlock(ctx)
		case input := <-p.inputs:
			if input.batch != nil {
				err = p.sequenceBatch(ctx, &sequence, input.batch)
			} else {
				p.recordPreviewEvent(input.event, sequence.point.Position)
			}
		}
		switch {
		case err != nil:
			return err
		case p.builder.GetSize() == 0:
			deadline = nil
		case deadline == nil:
			deadline = time.After(p.getBlockDelay())
		}
	}
}

// recordPreviewEvent takes the position of the last transaction that precedes event.
func (s *Service) recordPreviewEvent(event capture.PreviewEvent, position change.Position) {
	if event.Chunk != nil {
		event.Chunk.After = position
		s.previews.AddChunk(event.ID, event.XID, *event.Chunk)
		return
	}
	if !event.HasCommitted {
		position = 0
	}
	s.previews.End(event.ID, position)
	time.AfterFunc(endedPreviewRetention, func() { s.previews.RemoveEnded(position) })
}

func (s *Service) isCutoverPreparing() bool {
	known, _ := s.env.Topology.Get()
	return known.Cutover.Phase == topology.CutoverPreparing
}

func (p *pipeline) getBlockDelay() time.Duration {
	if p.isCutoverPreparing() {
		return cutoverBlockDelay
	}
	return maxBlockDelay
}

func (p *pipeline) sequenceBatch(ctx context.Context, sequence *sequencer, batch []*change.Transaction) error {
	for _, fragment := range batch {
		if err := sequence.addFragment(fragment); err != nil {
			return err
		}
		if sequence.point.Generation == 0 && !fragment.HasMore {
			p.skipped.Store(new(fragment.GetCursor()))
		}
	}
	if !p.builder.HasMarker() {
		return nil
	}
	return p.flushBlock(ctx)
}

func (p *pipeline) addFragment(ctx context.Context, fragment *change.Transaction) error {
	if fragment.HasMore {
		if err := p.flushBlock(ctx); err != nil {
			return err
		}
	}
	p.builder.AddFragment(fragment)
	p.requiredLSN, p.commitLSN = max(fragment.EndLSN, p.abortEndLSN), fragment.CommitLSN
	if !fragment.HasMore && p.builder.GetSize() < targetBlockSize {
		return nil
	}
	return p.flushBlock(ctx)
}

func (p *pipeline) flushBlock(ctx context.Context) error {
	builder := p.builder
	if builder.GetSize() == 0 {
		return nil
	}
	// Growing the payload would cost more than encoding it.
	p.builder = segment.NewBuilder(min(builder.GetSize(), targetBlockSize) * 9 / 8)
	pending := pendingBlock{result: make(chan segment.Block, 1), requiredLSN: p.requiredLSN, commitLSN: p.commitLSN}
	go func() { pending.result <- builder.BuildBlock() }()
	return host.SendValue(ctx, p.pending, pending)
}

// releaseBlocks passes on a block once the primary and its standby can prove that they hold its changes.
func (p *pipeline) releaseBlocks(ctx context.Context) error {
	ctx, worker := stage.StartWorker(ctx, stage.Capture)
	defer worker.Stop()
	var loggedLSN, recordEndLSN change.LSN
	for {
		worker.Set(stage.WaitInput)
		pending, err := host.ReceiveValue(ctx, p.pending)
		if err != nil {
			return err
		}
		if pending.commitLSN >= loggedLSN {
			worker.Set(stage.WaitDatabase)
			err := p.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) (err error) {
				loggedLSN, recordEndLSN, err = recovery.RecordLoggedLSN(ctx, querier)
				return err
			})
			if err != nil {
				return err
			}
		}
		worker.Set(stage.WaitStandby)
		if err := p.waitForStandby(ctx, max(pending.requiredLSN, recordEndLSN)); err != nil {
			return fmt.Errorf("wait for the synchronous standby: %w", err)
		}
		worker.Set(stage.WaitOutput)
		if err := host.SendValue(ctx, p.blocks, <-pending.result); err != nil {
			return err
		}
	}
}

// publishPoint serves the log through a locally durable point, once the mirror has it or is marked stale.
func (p *pipeline) publishPoint(ctx context.Context, point segment.Point) error {
	defer stage.Enter(ctx, stage.WaitStandby)()
	mirrorCtx, cancel := context.WithTimeout(ctx, mirrorTimeout)
	defer cancel()
	_, timeoutError := p.state.WaitUntil(mirrorCtx, func(state storeState) bool {
		return !state.isMirrorInSync || state.mirrored.Position >= point.Position
	})
	if timeoutError != nil {
		if err := p.lease.writeAnchor(ctx, newAnchor(point)); err != nil {
			return err
		}
		p.env.Logger.Warn("the log mirror is stale; continuing without it", "position", point.Position)
	}
	p.state.Update(func(state *storeState) {
		state.head, state.isExtending, state.isMirrorInSync = point, true, state.isMirrorInSync && timeoutError == nil
		state.followedEpoch = point.Epoch
	})
	return nil
}

// confirmSlot advances the anchor and then the slot, so that the primary can discard WAL.
func (p *pipeline) confirmSlot(ctx context.Context) error {
	for next := p.start; ; {
		if err := host.Sleep(ctx, anchorInterval); err != nil {
			return err
		}
		if state := p.getState(); state.isExtending {
			if err := p.checkFollowers(ctx, state); err != nil {
				return err
			}
			next = newAnchor(state.head)
		} else if skipped := p.skipped.Load(); skipped != nil {
			next.Cursor = *skipped
		}
		if err := p.lease.writeAnchor(ctx, next); err != nil {
			return err
		}
		p.stream.Confirm(next.Cursor)
	}
}

// checkFollowers returns capture.ErrContinuity if a follower holds a transaction that this log never will.
func (p *pipeline) checkFollowers(ctx context.Context, state storeState) error {
	if ahead := state.furthestFollower; ahead.Position > state.head.Position &&
		ahead.Generation == state.head.Generation && ahead.Epoch == state.head.Epoch {
		var isInWAL bool
		err := p.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) error {
			return querier.QueryRow(ctx, "SELECT $1::text::pg_lsn < pg_current_wal_flush_lsn()",
				ahead.Cursor.CommitLSN.String()).Scan(&isInWAL)
		})
		if err != nil {
			return err
		}
		if !isInWAL || ahead.Cursor.CommitLSN <= state.head.Cursor.CommitLSN {
			p.recordDivergence(ahead)
		}
	}
	return p.checkDivergence(state.head.Generation)
}

// checkDivergence returns capture.ErrContinuity if a follower is known to contradict generation.
func (s *Service) checkDivergence(generation uint64) error {
	if diverged := s.getState().diverged; generation != 0 && diverged.Generation >= generation {
		return fmt.Errorf("%w: a follower holds another transaction at position %d",
			capture.ErrContinuity, diverged.Position)
	}
	return nil
}
