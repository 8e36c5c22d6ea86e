package capture

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/spill"
)

const (
	// chunkSize is the size at which a chunk of messages is complete.
	chunkSize = 256 << 10
	// maxSpillSize bounds the disk space of one queue. It holds about 30 s of one-row transactions at 120,000 a second.
	maxSpillSize = 1 << 30
	// spillSpaceDivisor gives the fraction of the free disk space that one queue may take.
	spillSpaceDivisor = 4 * maxReaderCount
	maxChunkCount     = 16 << 10
	sizePrefixLength  = 4
)

// chunkBuilder concatenates messages, each after its big-endian 32-bit size.
type chunkBuilder struct{ buffer []byte }

// appendMessage reports whether the chunk is complete.
func (b *chunkBuilder) appendMessage(message []byte) bool {
	b.buffer = append(binary.BigEndian.AppendUint32(b.buffer, uint32(len(message))), message...)
	return len(b.buffer) >= chunkSize
}

// takeChunk returns the messages so far, which are valid until the next appendMessage unless isOwned is set.
func (b *chunkBuilder) takeChunk() (chunk []byte, isOwned bool) {
	chunk, b.buffer = b.buffer, b.buffer[:0]
	if isOwned = len(chunk) > 2*chunkSize; isOwned {
		b.buffer = nil // A large row is neither copied again nor kept.
	}
	return chunk, isOwned
}

// splitChunk yields the messages of a chunk that a chunkBuilder made.
func splitChunk(chunk []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(chunk) > 0 {
			end := sizePrefixLength + int(binary.BigEndian.Uint32(chunk))
			if !yield(chunk[sizePrefixLength:end:end]) {
				return
			}
			chunk = chunk[end:]
		}
	}
}

// messageQueue passes the messages of a reader to the decoder. Until its reader's turn, it overflows to disk.
type messageQueue struct {
	chunks     chan queuedChunk
	memory     *semaphore.Weighted
	memorySize int64
	// isFull is set while the reader waits for the decoder.
	isFull atomic.Bool
	// maySpill is cleared once the decoder reads this queue, which then only slows its reader.
	maySpill atomic.Bool

	// Only the reader uses these.
	builder     chunkBuilder
	disk        spill.Quota
	spilledSize int64
}

// queuedChunk has either data or an extent.
type queuedChunk struct {
	data   []byte
	extent spill.Extent
}

func newMessageQueue(directory string, memorySize int64) *messageQueue {
	queue := &messageQueue{
		chunks: make(chan queuedChunk, maxChunkCount), memory: semaphore.NewWeighted(memorySize), memorySize: memorySize,
		disk: spill.Quota{Directory: directory, MaxSize: maxSpillSize, FreeSpaceDivisor: spillSpaceDivisor},
	}
	queue.maySpill.Store(true)
	return queue
}

func (q *messageQueue) getWeight(data []byte) int64 { return min(int64(len(data)), q.memorySize) }

// appendMessage copies message. The decoder receives it when its chunk is complete or flushed.
func (q *messageQueue) appendMessage(ctx context.Context, message []byte) error {
	if q.builder.appendMessage(message) {
		return q.flushChunk(ctx)
	}
	return nil
}

func (q *messageQueue) flushChunk(ctx context.Context) error {
	data, isOwned := q.builder.takeChunk()
	if len(data) == 0 {
		return nil
	}
	if !q.memory.TryAcquire(q.getWeight(data)) {
		if extent, isSpilled := q.spillChunk(data); isSpilled {
			return q.sendChunk(ctx, queuedChunk{extent: extent})
		}
		q.isFull.Store(true)
		defer q.isFull.Store(false)
		if err := q.memory.Acquire(ctx, q.getWeight(data)); err != nil {
			return err
		}
	}
	if !isOwned {
		data = slices.Clone(data)
	}
	return q.sendChunk(ctx, queuedChunk{data: data})
}

func (q *messageQueue) spillChunk(data []byte) (extent spill.Extent, isSpilled bool) {
	if q.spilledSize += int64(len(data)); !q.maySpill.Load() || q.spilledSize > q.disk.GetSizeLimit() {
		return extent, false
	}
	return q.disk.Write(data)
}

func (q *messageQueue) sendChunk(ctx context.Context, chunk queuedChunk) error {
	if len(q.chunks) == cap(q.chunks) {
		q.isFull.Store(true)
		defer q.isFull.Store(false)
	}
	err := host.SendValue(ctx, q.chunks, chunk)
	if err != nil {
		chunk.extent.Release()
	}
	return err
}

// closeInput is the reader's last call.
func (q *messageQueue) closeInput() {
	q.disk.Close()
	close(q.chunks)
}

// receiveChunk waits for the next chunk, which nothing modifies later. It returns nil after the last one.
func (q *messageQueue) receiveChunk(ctx context.Context) ([]byte, error) {
	chunk, err := host.ReceiveValue(ctx, q.chunks)
	if chunk.extent.GetSize() > 0 {
		defer chunk.extent.Release()
		return chunk.extent.Read()
	}
	q.memory.Release(q.getWeight(chunk.data))
	return chunk.data, err
}

// discardChunks returns after closeInput.
func (q *messageQueue) discardChunks() {
	for chunk := range q.chunks {
		chunk.extent.Release()
	}
}
