package changelog

import (
	"context"
	"errors"
	"sync"

	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/topology"
)

// readAheadDivisor gives the size limit of a replica's buffer as a fraction of log.max_size.
const readAheadDivisor = 8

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
	buffer := newBlockBuffer(after, &spillWriter{
		directory: c.env.Node.DataDirectory, logger: c.env.Logger,
		maxSize: int64(c.env.Config.Log.GetMinSizeLimit()) / readAheadDivisor,
	})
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
	}()
	return started
}
