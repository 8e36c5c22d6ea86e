package logstore

import (
	"cmp"
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// writeBlocks appends consecutive blocks until ctx ends, with one fsync for all that are
// waiting. It calls onDurable after each fsync that completes a transaction.
func (s *Service) writeBlocks(
	ctx context.Context, blocks <-chan segment.Block, onDurable func(context.Context, segment.Point) error,
) (err error) {
	writer := blockWriter{store: s}
	defer writer.close(&err)
	var durable segment.Point
	for worker := stage.GetWorker(ctx); ; {
		for count := 0; count == 0 || (len(blocks) > 0 && count < 4*writeQueueSize); count++ {
			worker.Set(stage.WaitInput)
			block, err := host.ReceiveValue(ctx, blocks)
			if err != nil {
				return err
			}
			worker.Set(stage.Disk)
			if err := writer.appendBlock(block); err != nil {
				return err
			}
		}
		if writer.end == durable {
			continue
		}
		s.state.Update(func(*storeState) {}) // Wakes the mirror's stream.
		if err := writer.appender.Sync(); err != nil {
			return fmt.Errorf("sync the change log: %w", err)
		}
		durable = writer.end
		if err := onDurable(ctx, durable); err != nil {
			return err
		}
	}
}

// blockWriter appends consecutive blocks to a store's log and indexes their markers.
type blockWriter struct {
	store    *Service
	appender *segment.Appender // nil before the first block
	end      segment.Point     // of the last complete transaction appended
}

func (w *blockWriter) appendBlock(block segment.Block) (err error) {
	if w.appender == nil {
		start := w.store.log.GetTail()
		if start.Generation != block.End.Generation || start.Position != block.After {
			start = segment.Point{Generation: block.End.Generation, Position: block.After}
		}
		w.appender, err = w.store.log.NewAppender(start)
	}
	if err == nil {
		err = w.appender.AppendBlock(block)
	}
	if err != nil {
		return fmt.Errorf("append to the change log: %w", err)
	}
	if !block.Partial {
		w.end = block.End
	}
	return w.store.markers.addBlock(block)
}

// close seals the segment, and reports a failure in err unless that already holds one.
func (w *blockWriter) close(err *error) {
	if w.appender != nil {
		*err = cmp.Or(*err, w.appender.Close())
	}
}
