package changelog

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/spill"
)

const (
	// bufferMemorySize is how many bytes a blockBuffer keeps in memory. An applier without lag causes no disk writes.
	bufferMemorySize = 32 << 20
	// minEntrySize is the least that a block counts towards a limit, which bounds the number of entries.
	minEntrySize = 16 << 10
	// readerLeaseDuration is how long a buffer keeps blocks for another replica after that has reported its position.
	readerLeaseDuration = 30 * time.Second
)

var errBufferClosed = errors.New("the read-ahead buffer is closed")

// blockBuffer holds consecutive blocks for the node's applier and for other replicas. Nothing depends on its content:
// the stores retain every block until all appliers have committed it. It is safe for concurrent use with one appender.
type blockBuffer struct {
	disk    *spill.Quota
	changes host.Watched[struct{}]

	mutex       sync.Mutex
	entries     []bufferEntry
	storedRange segment.Range
	// completePosition is the end of the last block that ends a transaction.
	completePosition change.Position
	size, memorySize int64
	// sizeLimit covers memory and disk together.
	sizeLimit int64
	// The applier has received the log through readPosition, and committed it through appliedPosition.
	readPosition, appliedPosition change.Position
	leases                        map[string]readerLease // by site
	closeCause                    error
}

type bufferEntry struct {
	endPosition change.Position
	size        int64
	// Either block or extent is set.
	block  *segment.Block
	extent spill.Extent
}

type readerLease struct {
	position change.Position
	expiry   time.Time
}

func newBlockBuffer(start segment.Point, disk *spill.Quota) *blockBuffer {
	return &blockBuffer{
		disk: disk, sizeLimit: max(disk.GetSizeLimit(), bufferMemorySize), readPosition: start.Position, leases: map[string]readerLease{},
		storedRange: segment.Range{Generation: start.Generation, After: start.Position, Through: start.Position},
	}
}

// updateState calls modify under the lock, evicts the blocks that are no longer needed and wakes every waiter.
func (b *blockBuffer) updateState(modify func()) {
	defer b.changes.Update(func(*struct{}) {})
	b.mutex.Lock()
	defer b.mutex.Unlock()
	modify()
	neededPosition := b.appliedPosition
	for _, lease := range b.leases {
		if time.Now().Before(lease.expiry) {
			neededPosition = min(neededPosition, lease.position)
		}
	}
	for len(b.entries) > 0 {
		// The block that ends at neededPosition stays, because a reader's history is compared with it.
		oldest := b.entries[0]
		isNeeded := oldest.endPosition >= neededPosition && b.size < b.sizeLimit
		if b.closeCause == nil && (isNeeded || oldest.endPosition > b.readPosition) {
			return
		}
		if oldest.block != nil {
			b.memorySize -= oldest.size
		}
		oldest.extent.Release()
		b.entries[0] = bufferEntry{}
		b.entries, b.size, b.storedRange.After = b.entries[1:], b.size-oldest.size, oldest.endPosition
	}
}

// waitUntil returns once condition, which runs under the lock, is true, or the buffer is closed.
func (b *blockBuffer) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		_, changed := b.changes.Get()
		b.mutex.Lock()
		isSatisfied, err := condition(), b.closeCause
		b.mutex.Unlock()
		if isSatisfied || err != nil {
			return err
		}
		if _, err := host.ReceiveValue(ctx, changed); err != nil {
			return err
		}
	}
}

// appendBlock waits for free space and adds block, which must follow the previous one.
func (b *blockBuffer) appendBlock(ctx context.Context, block segment.Block) error {
	if err := b.waitUntil(ctx, func() bool { return b.size < b.sizeLimit }); err != nil {
		return err
	}
	entry := bufferEntry{endPosition: block.End.Position, size: max(minEntrySize, int64(len(block.Payload)))}
	b.mutex.Lock()
	shouldSpill := b.memorySize >= bufferMemorySize
	b.mutex.Unlock()
	if shouldSpill {
		entry.extent, _ = b.disk.Write(block.AppendEncoding(nil))
	}
	sizeLimit := max(b.disk.GetSizeLimit(), bufferMemorySize)
	b.updateState(func() {
		if entry.extent.GetSize() == 0 {
			entry.block, b.memorySize = &block, b.memorySize+entry.size
		}
		b.entries, b.size, b.sizeLimit = append(b.entries, entry), b.size+entry.size, sizeLimit
		b.storedRange.Through = entry.endPosition
		if !block.Partial {
			b.completePosition = entry.endPosition
		}
	})
	return nil
}

// readBlock waits for the block that begins exactly after position.
func (b *blockBuffer) readBlock(ctx context.Context, position change.Position) (block segment.Block, err error) {
	if err := b.waitUntil(ctx, func() bool { return b.storedRange.Through > position }); err != nil {
		return block, err
	}
	entry, err := b.findEntry(position)
	switch {
	case err != nil:
	case entry.block != nil:
		block = *entry.block
	default:
		block, err = readSpilledBlock(entry.extent)
	}
	if err != nil || block.After == position {
		return block, err
	}
	return segment.TrimBlock(block, position)
}

func readSpilledBlock(extent spill.Extent) (segment.Block, error) {
	encoding, err := extent.Read()
	if err != nil {
		return segment.Block{}, err
	}
	return segment.ParseBlock(encoding)
}

func (b *blockBuffer) findEntry(after change.Position) (bufferEntry, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.storedRange.HasNext(b.storedRange.Generation, after) {
		return bufferEntry{}, fmt.Errorf("the read-ahead buffer does not hold position %d", after+1)
	}
	return b.entries[sort.Search(len(b.entries), func(i int) bool { return b.entries[i].endPosition > after })], nil
}

// seekApplier makes position the applier's read position, and reports whether the buffer continues from there.
func (b *blockBuffer) seekApplier(generation uint64, position change.Position) (isStored bool) {
	b.updateState(func() {
		isInRange := b.storedRange.After <= position && position <= b.storedRange.Through
		isStored = b.closeCause == nil && b.storedRange.Generation == generation && isInRange
		b.readPosition = position
	})
	return isStored
}

func (b *blockBuffer) setAppliedPosition(position change.Position) {
	b.updateState(func() { b.appliedPosition = position })
}

func (b *blockBuffer) renewLease(site string, position change.Position) {
	lease := readerLease{position: position, expiry: time.Now().Add(readerLeaseDuration)}
	b.updateState(func() { b.leases[site] = lease })
}

// bufferStatus is the zero value for a closed buffer.
type bufferStatus struct {
	storedRange       segment.Range
	isFull, hasUnread bool
}

func (b *blockBuffer) getStatus() bufferStatus {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.closeCause != nil {
		return bufferStatus{}
	}
	return bufferStatus{
		storedRange: b.storedRange, isFull: b.isFullLocked(), hasUnread: b.readPosition < b.storedRange.Through,
	}
}

func (b *blockBuffer) isFullLocked() bool {
	// A full buffer has space for a moment after each block that the applier reads.
	isNearLimit := b.size >= b.sizeLimit-b.sizeLimit/8
	isMostlyUnread := b.readPosition <= b.storedRange.After+(b.storedRange.Through-b.storedRange.After)/2
	return isNearLimit && isMostlyUnread
}

// getCompleteRanges returns what the buffer holds without an incomplete last transaction: one range or none.
func (b *blockBuffer) getCompleteRanges() []segment.Range {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.completePosition <= b.storedRange.After {
		return nil
	}
	return []segment.Range{
		{Generation: b.storedRange.Generation, After: b.storedRange.After, Through: b.completePosition},
	}
}

func (b *blockBuffer) waitUntilRead(ctx context.Context) error {
	return b.waitUntil(ctx, func() bool { return b.readPosition >= b.storedRange.Through })
}

// close discards every block and makes readers fail with cause. Only the appender may call it.
func (b *blockBuffer) close(cause error) {
	b.updateState(func() { b.closeCause = cause })
	b.disk.Close()
}
