package changelog

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/host"
)

const retainedLogRetryDelay = 5 * time.Second

// retainedLog holds the newest blocks that a replica's applier has received. If the primary's site is lost, it is the
// only source from which another replica can reach the same position. A failure to write it never stops the applier.
type retainedLog struct {
	env *host.Environment

	mutex sync.Mutex
	log   *segment.Log // nil until it has been opened
}

// RegisterRetainedLog serves the blocks that FollowAndRetain keeps or has read ahead.
func (c *Client) RegisterRetainedLog() {
	c.registerRelay()
	protocol.DescribeRetainedEndpoint.Handle(c.env.Server, func(context.Context, protocol.DescribeRequest) (protocol.Description, error) {
		log, err := c.retained.openLog()
		if err != nil {
			return protocol.Description{}, err
		}
		// Blocks move from the buffer to the log, so reading the buffer first misses none.
		var ranges []segment.Range
		if current := c.readAhead.Load(); current != nil {
			ranges = current.buffer.getCompleteRanges()
		}
		return protocol.Description{
			Head: c.LastReceived.GetLatest(), Tail: log.GetTail(), Ranges: append(log.GetRanges(), ranges...),
		}, nil
	})
	protocol.FollowRetainedEndpoint.Handle(c.env.Server, c.sendRetainedBlocks)
}

func (r *retainedLog) getMaxSize() int64 {
	return int64(min(r.env.Config.Log.ReplicaSize, r.env.Config.Log.GetMinSizeLimit()))
}

func (r *retainedLog) openLog() (_ *segment.Log, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.log == nil {
		directory := filepath.Join(r.env.Node.DataDirectory, "retained-log")
		r.log, err = segment.Open(directory, segment.ChooseSegmentSize(r.getMaxSize()))
	}
	return r.log, err
}

func (c *Client) sendRetainedBlocks(ctx context.Context, request protocol.FollowRequest, send func([]byte) error) error {
	log, err := c.retained.openLog()
	if err != nil {
		return err
	}
	generation := request.After.Generation
	reader := log.NewReader(generation, request.After.Position)
	defer func() { reader.Close() }()
	sender := preview.NewSender(nil, nil, request.After.Position, send)
	for reader.GetPosition() < request.Through {
		block, err := reader.ReadBlock()
		if errors.Is(err, segment.ErrNotStored) {
			current := c.readAhead.Load()
			if current == nil || !current.buffer.getStatus().storedRange.HasNext(generation, reader.GetPosition()) {
				return nil
			}
			block, err = current.buffer.readBlock(ctx, reader.GetPosition())
			reader.Close()
			reader = log.NewReader(generation, block.End.Position)
		}
		if err == nil {
			err = sender.SendBlock(block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retainedWriter appends the consecutive blocks of one follower. A nil *retainedWriter discards them.
type retainedWriter struct {
	*retainedLog
	appender *segment.Appender // nil before the first block and after a failure
	// isInsideTransaction is set after a partial block, at which no segment can start.
	isInsideTransaction bool
	retryTime           time.Time
	deletion            rate.Sometimes
}

func (r *retainedLog) newWriter() *retainedWriter {
	return &retainedWriter{retainedLog: r, deletion: rate.Sometimes{Interval: time.Second}}
}

func (w *retainedWriter) retainBlock(block segment.Block) {
	if w == nil {
		return
	}
	if w.appender != nil || !w.isInsideTransaction && time.Now().After(w.retryTime) {
		if err := w.appendBlock(block); err != nil {
			w.env.Logger.Warn("the retained log has a gap, across which a promotion needs a resync",
				"error", err.Error())
			w.closeAppender()
			w.retryTime = time.Now().Add(retainedLogRetryDelay)
		}
	}
	w.isInsideTransaction = block.Partial
}

func (w *retainedWriter) appendBlock(block segment.Block) error {
	log, err := w.openLog()
	if err != nil {
		return err
	}
	w.deletion.Do(func() { _, err = log.DeleteSegments(0, w.getMaxSize()) })
	if err == nil && w.appender == nil {
		w.appender, err = log.NewAppender(segment.Point{Generation: block.End.Generation, Position: block.After})
	}
	if err != nil {
		return err
	}
	return w.appender.AppendBlock(block)
}

func (w *retainedWriter) closeAppender() {
	if w != nil && w.appender != nil {
		_ = w.appender.Close() // The log keeps the valid prefix of the segment.
		w.appender = nil
	}
}
