package capture

import (
	"errors"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

const (
	// largeTransactionSize is spoolSet.largeSize, in bytes.
	largeTransactionSize = 16 << 20
	// replicaSizeFactor keeps an applier's largest batch from counting as a large transaction.
	replicaSizeFactor = 4
	// maxSpoolMemorySize is the size of all spools' changes in memory from which even a small transaction moves to disk.
	maxSpoolMemorySize = 96 << 20
	// maxMemorySpoolCount bounds the spools that keep changes in memory, each of which retains whole chunks of messages.
	maxMemorySpoolCount = 32
)

// PreviewEvent extends or ends the preview of an open transaction.
type PreviewEvent struct {
	ID  preview.ID
	XID change.XID
	// Chunk is nil at the end. Its After is not set.
	Chunk *preview.Chunk
	// HasCommitted is set at the end if the transaction has just been delivered, and began with the preview's changes.
	HasCommitted bool
}

// spoolSet holds the uncommitted streamed transactions.
type spoolSet struct {
	directory string
	// largeSize is the size from which a transaction moves to disk and gets a preview.
	largeSize     int
	selectAborted func(xids []uint32) ([]uint32, error)
	// emitEvent is nil if nobody needs previews.
	emitEvent func(PreviewEvent) error
	// mayPreview is false while the server can still send a transaction that has been delivered.
	mayPreview func() bool

	spools  map[uint32]*spool // by XID
	current *spool            // that of the stream block being received, if any
	// memorySize is the sum of spool.tailSize.
	memorySize   int
	chunkDecoder segment.Decoder
	buffer       []byte
}

// isPreviewing also says whether chunks are compressed.
func (s *spoolSet) isPreviewing() bool { return s.emitEvent != nil }

// getMaxSize returns the bytes of the largest spool.
func (s *spoolSet) getMaxSize() (size int) {
	for _, open := range s.spools {
		size = max(size, open.size)
	}
	return size
}

func (s *spoolSet) startBlock(xid change.XID, isFirstBlock bool) error {
	if isFirstBlock != (s.spools[uint32(xid)] == nil) {
		return errMessageOrder
	}
	if isFirstBlock {
		s.spools[uint32(xid)] = &spool{spoolSet: s, xid: xid, relations: relationCache{}, invalidChanges: map[uint32]error{}}
	}
	s.current = s.spools[uint32(xid)]
	return nil
}

func (s *spoolSet) stopBlock() error {
	stopped := s.current
	if s.current = nil; len(s.spools) <= maxMemorySpoolCount && s.memorySize < maxSpoolMemorySize {
		return nil
	}
	return stopped.writeChunks(0)
}

// removeSpool ends the preview of transaction xid, if it has one.
func (s *spoolSet) removeSpool(xid uint32, hasCommitted bool) error {
	removed := s.spools[xid]
	if removed == nil {
		return nil
	}
	removed.files.Close()
	for _, chunk := range removed.chunks {
		chunk.release()
	}
	s.memorySize -= removed.tailSize
	delete(s.spools, xid)
	return removed.endPreview(hasCommitted)
}

// removeAll leaves the set ready for another reader.
func (s *spoolSet) removeAll() (err error) {
	for xid := range s.spools {
		err = errors.Join(err, s.removeSpool(xid, false))
	}
	s.current = nil
	return err
}
