package capture

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/spill"
)

const xidSize = 4

// spool holds the changes of one uncommitted streamed transaction: the oldest in chunks on disk, and the rest in memory.
type spool struct {
	*spoolSet
	xid change.XID
	// relations has the Relation messages that a streamed transaction carries itself.
	relations relationCache
	files     spill.Writer
	chunks    []spoolChunk
	tail      spooledChanges
	// size and tailSize are sums of change.Change.GetSize. The first includes the changes that were rolled back.
	size, tailSize int
	// invalidChanges has an error for each subtransaction that must not commit.
	invalidChanges map[uint32]error

	// previewID is zero while the transaction has no preview, which otherwise has the first previewCount chunks.
	previewID    preview.ID
	previewCount int
	// nextPreviewSize is the size from which a new preview may start.
	nextPreviewSize int
}

// spooledChanges pairs each change with the ID of its transaction or subtransaction.
type spooledChanges struct {
	changes []change.Change
	xids    []uint32
}

// spoolChunk is one fragment on disk.
type spoolChunk struct {
	preview.Chunk
	// xidExtent is empty unless the chunk has a change of a subtransaction.
	xidExtent spill.Extent
	lastXID   uint32
}

func (c *spoolChunk) release() {
	c.Extent.Release()
	c.xidExtent.Release()
}

func (s *spool) addChange(xid uint32, row change.Change) error {
	s.tail.changes, s.tail.xids = append(s.tail.changes, row), append(s.tail.xids, xid)
	s.size, s.tailSize, s.memorySize = s.size+row.GetSize(), s.tailSize+row.GetSize(), s.memorySize+row.GetSize()
	if s.tailSize < 2*maxFragmentSize || s.size < s.largeSize && s.memorySize < maxSpoolMemorySize {
		return nil
	}
	// The newest changes stay in memory, where the rollback of a short subtransaction leaves the preview right.
	return s.writeChunks(maxFragmentSize)
}

// writeChunks moves changes to disk until at most keptSize of them remain in memory.
func (s *spool) writeChunks(keptSize int) error {
	writtenCount := 0
	for s.tailSize >= keptSize+maxFragmentSize || keptSize == 0 && s.tailSize > 0 {
		end, size := writtenCount, 0
		for ; end < len(s.tail.changes) && size < maxFragmentSize; end++ {
			size += s.tail.changes[end].GetSize()
		}
		if err := s.writeChunk(s.tail.changes[writtenCount:end], s.tail.xids[writtenCount:end]); err != nil {
			return fmt.Errorf("spool transaction %d: %w", uint32(s.xid), err)
		}
		writtenCount, s.tailSize, s.memorySize = end, s.tailSize-size, s.memorySize-size
	}
	s.tail.changes, s.tail.xids = slices.Delete(s.tail.changes, 0, writtenCount), slices.Delete(s.tail.xids, 0, writtenCount)
	return s.extendPreview()
}

func (s *spool) writeChunk(changes []change.Change, xids []uint32) (err error) {
	chunk := spoolChunk{Chunk: preview.Chunk{ChangeCount: len(changes)}, lastXID: xids[len(xids)-1]}
	data := segment.AppendChanges(s.buffer[:0], changes)
	if len(data) <= 2*maxFragmentSize {
		s.buffer = data
	}
	if s.isPreviewing() {
		data = segment.Compress(data)
		chunk.Digest = sha256.Sum256(data)
	}
	if chunk.Extent, err = s.files.Write(s.directory, data); err != nil {
		return err
	}
	if slices.ContainsFunc(xids, s.isSubtransaction) {
		data, _ = binary.Append(s.buffer[:0], binary.LittleEndian, xids) // The type has a fixed size.
		chunk.xidExtent, err = s.files.Write(s.directory, data)
	}
	s.chunks = append(s.chunks, chunk)
	return err
}

func (s *spool) isSubtransaction(xid uint32) bool { return xid != uint32(s.xid) }

// readChunk also returns the chunk's data. The xids are nil if all changes belong to the top-level transaction.
func (s *spool) readChunk(chunk spoolChunk) (read spooledChanges, data []byte, err error) {
	if data, err = chunk.Extent.Read(); err == nil {
		read.changes, err = s.chunkDecoder.DecodeChanges(data, chunk.ChangeCount, s.isPreviewing())
	}
	if err == nil && chunk.xidExtent.GetSize() > 0 {
		var encodedXIDs []byte
		encodedXIDs, err = chunk.xidExtent.Read()
		for encoded := range slices.Chunk(encodedXIDs, xidSize) {
			read.xids = append(read.xids, binary.LittleEndian.Uint32(encoded))
		}
	}
	if err != nil {
		return read, nil, fmt.Errorf("read the spool of transaction %d: %w", uint32(s.xid), err)
	}
	return read, data, nil
}

func (s *spool) extendPreview() error {
	if s.previewID == 0 {
		if !s.isPreviewing() || !s.mayPreview() || s.size < max(s.largeSize, s.nextPreviewSize) {
			return nil
		}
		// Waiting for twice the size bounds the work that repeated rollbacks waste.
		s.previewID, s.previewCount, s.nextPreviewSize = preview.ID(rand.Uint64()|1), 0, 2*s.size
	}
	for ; s.previewCount < len(s.chunks); s.previewCount++ {
		if err := s.emitEvent(PreviewEvent{ID: s.previewID, XID: s.xid, Chunk: new(s.chunks[s.previewCount].Chunk)}); err != nil {
			return err
		}
	}
	return nil
}

func (s *spool) endPreview(hasCommitted bool) error {
	id := s.previewID
	if s.previewID, s.previewCount = 0, 0; id == 0 {
		return nil
	}
	return s.emitEvent(PreviewEvent{ID: id, XID: s.xid, HasCommitted: hasCommitted})
}

// abortSubtransaction removes the changes since subtransaction xid began, whose IDs are xid or later.
func (s *spool) abortSubtransaction(xid uint32) error {
	isAborted := func(other uint32) bool { return s.isSubtransaction(other) && int32(other-xid) >= 0 }
	for {
		for last := len(s.tail.xids) - 1; last >= 0 && isAborted(s.tail.xids[last]); last-- {
			size := s.tail.changes[last].GetSize()
			s.tail.changes, s.tail.xids = slices.Delete(s.tail.changes, last, last+1), s.tail.xids[:last]
			s.tailSize, s.memorySize = s.tailSize-size, s.memorySize-size
		}
		last := len(s.chunks) - 1
		if len(s.tail.xids) > 0 || last < 0 || !isAborted(s.chunks[last].lastXID) {
			return nil
		}
		if err := s.endPreview(false); err != nil {
			return err
		}
		read, _, err := s.readChunk(s.chunks[last])
		if err != nil {
			return err
		}
		s.chunks[last].release()
		s.tail, s.chunks = read, s.chunks[:last]
		for index := range read.changes {
			s.tailSize += read.changes[index].GetSize()
		}
		s.memorySize += s.tailSize
	}
}

// replayChanges passes the changes to output, except those of aborted subtransactions. It frees the disk space as it proceeds.
func (s *spool) replayChanges(output *assembler) error {
	abortedXIDs, err := s.selectAborted(slices.Collect(maps.Keys(s.invalidChanges)))
	if err != nil {
		return err
	}
	for xid, err := range s.invalidChanges {
		if !s.isSubtransaction(xid) || !slices.Contains(abortedXIDs, xid) {
			return err
		}
	}
	for len(s.chunks) > 0 {
		chunk := s.chunks[0]
		read, data, err := s.readChunk(chunk)
		if err != nil {
			return err
		}
		chunk.release()
		s.chunks = s.chunks[1:]
		changes, err := s.omitAborted(read)
		var compressed *change.CompressedChanges
		switch {
		case err != nil:
		case len(changes) < chunk.ChangeCount:
			err = s.endPreview(false)
		case s.isPreviewing():
			compressed = &change.CompressedChanges{ChangeCount: len(changes), Data: data}
		}
		if err == nil {
			err = output.addFragment(changes, compressed)
		}
		if err != nil {
			return err
		}
	}
	changes, err := s.omitAborted(s.tail)
	for index := 0; index < len(changes) && err == nil; index++ {
		err = output.addChange(changes[index])
	}
	return err
}

// omitAborted asks the server, which does not send the abort of every subtransaction.
func (s *spool) omitAborted(spooled spooledChanges) ([]change.Change, error) {
	var xids []uint32
	for index, xid := range spooled.xids {
		if s.isSubtransaction(xid) && (index == 0 || xid != spooled.xids[index-1]) {
			xids = append(xids, xid)
		}
	}
	abortedXIDs, err := s.selectAborted(xids)
	if err != nil {
		return nil, fmt.Errorf("check the subtransactions of transaction %d: %w", uint32(s.xid), err)
	}
	if len(abortedXIDs) == 0 {
		return spooled.changes, nil
	}
	kept := spooled.changes[:0]
	for index, xid := range spooled.xids {
		if _, isAborted := slices.BinarySearch(abortedXIDs, xid); !isAborted {
			kept = append(kept, spooled.changes[index])
		}
	}
	return kept, nil
}
