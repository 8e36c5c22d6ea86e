package changelog

import (
	"context"
	"errors"
	"sync"

	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/spill"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// readAheadDivisor gives the size limit of a replica's buffer as a fraction of log.max_size.
	readAheadDivisor = 8
	// freeSpaceDivisor leaves most of the disk to the digest index: the buffer and the previews each stop at this
	// fraction of the free space.
	freeSpaceDivisor = 4
)

func newDiskQuota(env *host.Environment, maxSize int64) *spill.Quota {
	return &spill.Quota{
		Directory: env.Node.DataDirectory, MaxSize: maxSize, FreeSpaceDivisor: freeSpaceDivisor,
		OnError: func(err error) { env.Logger.Warn("limiting the log's read-ahead to memory", "error", err.Error()) },
	}
}

// WatchPreviews calls handle on a new goroutine for each preview that FollowAndRetain receives. It returns once ctx
// has ended and all those calls have returned.
func (c *Client) WatchPreviews(ctx context.Context, handle func(*preview.Preview)) {
	c.previews.Watch(ctx, handle)
}

// readAhead fills a buffer in the background. It ends with its epoch, because only the next epoch's topology says
// where the log of the former primary ends.
type readAhead struct {
	epoch  uint64
	buffer *blockBuffer
	stop   context.CancelFunc
	router *router
}

// readBuffer delivers the blocks of the node's buffer, which it replaces if that cannot continue from f.after.
func (f *follower) readBuffer(ctx context.Context, state topology.State) error {
	current, isReusable := f.readAhead.Load(), false
	if current != nil && current.epoch == state.Epoch {
		isReusable = current.buffer.seekApplier(f.after.Generation, f.after.Position)
	}
	if !isReusable {
		current = f.startReadAhead(context.WithoutCancel(ctx), state, f.after)
	}
	for ctx.Err() == nil {
		block, err := current.buffer.readBlock(ctx, f.after.Position)
		if err == nil {
			err = f.acceptBlock(ctx, f.env.Node, block)
		}
		if err != nil && ctx.Err() == nil {
			f.replaceReadAhead(nil)
		}
		if errors.Is(err, errBufferClosed) {
			return nil
		} else if err != nil {
			return err
		}
		current.buffer.seekApplier(f.after.Generation, f.after.Position)
	}
	return ctx.Err()
}

func (c *Client) replaceReadAhead(next *readAhead) {
	previous := c.readAhead.Swap(next)
	if previous != nil {
		previous.stop()
	}
}

func (c *Client) startReadAhead(ctx context.Context, initial topology.State, after segment.Point) *readAhead {
	ctx, stop := topology.CancelUnless(ctx, c.env.Topology, func(state topology.State) bool {
		return state.Epoch == initial.Epoch && state.IsRunningAt(c.env.Node.Site)
	})
	buffer := newBlockBuffer(after, newDiskQuota(c.env, int64(c.env.Config.Log.GetMinSizeLimit())/readAheadDivisor))
	started := &readAhead{epoch: initial.Epoch, buffer: buffer, stop: stop}
	started.router = newRouter(c, initial.Epoch, buffer, after)
	c.replaceReadAhead(started)
	go func() {
		var monitor sync.WaitGroup
		defer monitor.Wait()
		defer stop()
		monitor.Go(func() {
			host.RunWithRetry(ctx, c.env.Logger, "monitor the log relay", started.router.monitorRelay)
		})
		closeCause := errBufferClosed
		host.RunWithRetry(ctx, c.env.Logger, "read the change log ahead", func(ctx context.Context) error {
			err := started.router.fetchBlocks(ctx)
			if errors.Is(err, errBufferFull) {
				return buffer.waitUntil(ctx, func() bool {
					return !buffer.isFullLocked() && buffer.size < buffer.sizeLimit
				})
			}
			if _, needsResync := errors.AsType[*ResyncError](err); !needsResync {
				return err
			}
			if buffer.getStatus().hasUnread {
				// A missing store may have returned by the time that the applier reaches the gap.
				return buffer.waitUntilRead(ctx)
			}
			closeCause = err
			stop()
			return nil
		})
		buffer.close(closeCause)
		c.previews.Clear()
	}()
	return started
}
