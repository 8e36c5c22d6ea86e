package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// errCopyFailed hides the cause, because only the permanent slot can show that a stream cannot continue.
var errCopyFailed = errors.New("a temporary copy of the slot failed")

// chain is a sequence of readers of one run of the server, ordered by startLSN. The decoder reads the first, the head. It
// moves to a later one after a transaction that both have, which that reader must repeat like any new connection.
type chain struct {
	*Stream
	server  inspector
	workers sync.WaitGroup
	// permanentSlotMutex keeps an advance of the permanent slot from failing the start of its walsender.
	permanentSlotMutex sync.Mutex

	readersMutex sync.Mutex
	readers      []*reader
}

// readChain feeds messages from the permanent slot and its successors, none of which starts before firstCopyTime.
func (s *Stream) readChain(ctx context.Context, messages *decoder, firstCopyTime time.Time) error {
	c := &chain{Stream: s, server: inspector{database: s.options.Database}}
	ctx, fail := context.WithCancelCause(ctx)
	defer c.close()
	defer fail(nil)
	first, err := c.openPermanentReader(ctx, messages.getResumeCursor().CommitLSN)
	if err != nil {
		return err
	}
	c.readers = []*reader{first}
	s.decodedLSN.Store(uint64(first.startLSN))
	messages.spools.selectAborted = func(xids []uint32) ([]uint32, error) { return c.server.selectAborted(ctx, xids) }
	messages.recentXID = c.server.nextXID
	messages.handleStart()

	planner := &planner{chain: c, nextCopyTime: firstCopyTime, backlogStartLSN: first.startLSN, restartPoints: make(chan struct{}, 1)}
	c.workers.Go(func() { planner.run(ctx) })
	c.workers.Go(func() { s.logRestartPoints(ctx, planner.restartPoints) })
	c.workers.Go(func() { fail(wrapCopyError(c.advancePermanentSlot(ctx))) })
	for head := first; ; {
		if err := c.decodeStretch(ctx, head, messages); err != nil {
			// A reader on a replica can end at a streamed commit without changes, which its successor need not repeat.
			if head.kind != permanentWalSender || errors.Is(err, errStretchEnded) {
				err = wrapCopyError(err)
			}
			return cmp.Or(context.Cause(ctx), err)
		}
		if err := messages.restart(); err != nil {
			return err
		}
		if head = c.dropReadersBefore(messages.output.last.CommitLSN); s.tuning.onHandover != nil {
			s.tuning.onHandover(head.kind)
		}
	}
}

func wrapCopyError(err error) error { return fmt.Errorf("%w: %s", errCopyFailed, err.Error()) }

// decodeStretch returns nil after a transaction that a later reader has too.
func (c *chain) decodeStretch(ctx context.Context, head *reader, messages *decoder) error {
	head.queue.maySpill.Store(false)
	for worker := stage.GetWorker(ctx); ; {
		worker.Set(stage.WaitInput)
		if c.isBehind.Load() {
			worker.Set(stage.WaitDatabase)
		}
		chunk, err := head.queue.receiveChunk(ctx)
		if chunk == nil {
			if err == nil {
				err = head.err
			}
			return err
		}
		worker.Set(stage.Computing)
		endLSN, hasEnded := change.LSN(head.endLSN.Load()), false
		for message := range splitChunk(chunk) {
			if err := messages.decodeMessage(message); err != nil {
				return err
			}
			if hasEnded = messages.output.last.CommitLSN >= endLSN && !messages.inTransaction; hasEnded {
				break
			}
		}
		c.isSpooling.Store(!hasEnded && uint64(messages.spools.getMaxSize()/c.options.getSizeFactor()) >= c.tuning.minStretchSize/2)
		if c.isSpooling.Load() && head.getFrontLSN() > endLSN {
			c.dropOvertakenReaders()
		}
		c.decodedLSN.Store(max(c.decodedLSN.Load(), uint64(messages.decodedLSN)))
		if err := messages.output.flushBatch(); err != nil || hasEnded {
			return err
		}
	}
}

func (c *chain) listReaders() []*reader {
	c.readersMutex.Lock()
	defer c.readersMutex.Unlock()
	return slices.Clone(c.readers)
}

// appendReader takes ownership of next, which must start after every other reader.
func (c *chain) appendReader(next *reader) {
	c.readersMutex.Lock()
	defer c.readersMutex.Unlock()
	c.readers[len(c.readers)-1].endLSN.Store(uint64(next.startLSN))
	c.readers = append(c.readers, next)
}

// dropReadersBefore makes the last reader that has the transaction at commitLSN the head, and returns it.
func (c *chain) dropReadersBefore(commitLSN change.LSN) *reader {
	c.readersMutex.Lock()
	defer c.readersMutex.Unlock()
	for len(c.readers) > 1 && c.readers[1].startLSN <= commitLSN {
		c.workers.Go(c.readers[0].close)
		c.readers = slices.Delete(c.readers, 0, 1)
	}
	return c.readers[0]
}

// dropOvertakenReaders removes the readers that start inside a large transaction which the head is streaming. The one that
// took over at its commit would decode all of it again.
func (c *chain) dropOvertakenReaders() {
	c.readersMutex.Lock()
	defer c.readersMutex.Unlock()
	for head := c.readers[0]; len(c.readers) > 1 && c.readers[1].startLSN < head.getFrontLSN(); {
		if !head.extendTo(c.readers[1].endLSN.Load()) {
			return
		}
		c.workers.Go(c.readers[1].close)
		c.readers = slices.Delete(c.readers, 1, 2)
	}
}

// close must be called after the context of the readers has ended.
func (c *chain) close() {
	c.workers.Wait()
	for _, reader := range c.readers {
		reader.close()
	}
	c.server.close()
}
