package capture

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"lagproof.dev/lagproof/internal/platform/spill"
)

const (
	// A message of a streamed transaction starts with its type and the XID of its subtransaction.
	streamedPrefixSize = 5
	// replayWindowSize bounds the messages whose subtransactions are checked in one query.
	replayWindowSize = 4 << 20
)

// spool holds the chunks of one uncommitted streamed transaction.
type spool struct {
	files   spill.Writer
	extents []spill.Extent
	size    int
}

// spoolSet keeps the messages of the uncommitted streamed transactions on disk.
type spoolSet struct {
	directory string
	spools    map[uint32]*spool // by XID
	builder   chunkBuilder
	current   *spool // that of the stream block being received, if any
}

func newSpoolSet(directory string) spoolSet {
	return spoolSet{directory: directory, spools: map[uint32]*spool{}}
}

func (s *spoolSet) isReceiving() bool { return s.current != nil }

// getMaxSize returns the bytes of the largest spool.
func (s *spoolSet) getMaxSize() (size int) {
	for _, open := range s.spools {
		size = max(size, open.size)
	}
	return size
}

func (s *spoolSet) startBlock(xid uint32, isFirstBlock bool) error {
	if isFirstBlock != (s.spools[xid] == nil) {
		return errMessageOrder
	}
	if isFirstBlock {
		s.spools[xid] = &spool{}
	}
	s.current = s.spools[xid]
	return nil
}

func (s *spoolSet) appendMessage(message []byte) error {
	if s.builder.appendMessage(message) {
		return s.writeChunk()
	}
	return nil
}

func (s *spoolSet) writeChunk() error {
	chunk, _ := s.builder.takeChunk()
	if len(chunk) == 0 {
		return nil
	}
	extent, err := s.current.files.Write(s.directory, chunk)
	if err != nil {
		return fmt.Errorf("spool a streamed transaction: %w", err)
	}
	s.current.extents, s.current.size = append(s.current.extents, extent), s.current.size+len(chunk)
	return nil
}

func (s *spoolSet) stopBlock() error {
	defer func() { s.current = nil }()
	return s.writeChunk()
}

func (s *spoolSet) discardSpool(xid uint32) {
	if discarded := s.spools[xid]; discarded != nil {
		discarded.files.Close()
		for _, extent := range discarded.extents {
			extent.Release()
		}
		delete(s.spools, xid)
	}
}

// discardAll leaves the set ready for another reader.
func (s *spoolSet) discardAll() {
	for xid := range s.spools {
		s.discardSpool(xid)
	}
	s.current, s.builder = nil, chunkBuilder{}
}

// replaySpool passes the messages of transaction xid to handle, except the changes of aborted subtransactions. It frees
// the disk space as it proceeds.
func (s *spoolSet) replaySpool(
	xid uint32, selectAborted func([]uint32) ([]uint32, error), handle func(pglogrepl.MessageType, []byte) error,
) error {
	replayed := s.spools[xid]
	if replayed == nil {
		return errMessageOrder
	}
	for len(replayed.extents) > 0 {
		messages, err := replayed.takeWindow()
		if err != nil {
			return fmt.Errorf("read the spool of transaction %d: %w", xid, err)
		}
		abortedXIDs, err := selectAborted(listSubtransactions(messages, xid))
		if err != nil {
			return fmt.Errorf("check the subtransactions of transaction %d: %w", xid, err)
		}
		for _, message := range messages {
			kind := pglogrepl.MessageType(message[0])
			_, isAborted := slices.BinarySearch(abortedXIDs, binary.BigEndian.Uint32(message[1:]))
			if isAborted && kind != pglogrepl.MessageTypeRelation {
				continue
			}
			if err := handle(kind, message[streamedPrefixSize:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeWindow removes and returns about replayWindowSize bytes of the oldest messages.
func (s *spool) takeWindow() (messages [][]byte, err error) {
	for size := 0; size < replayWindowSize && len(s.extents) > 0; s.extents = s.extents[1:] {
		chunk, err := s.extents[0].Read()
		if err != nil {
			return nil, err
		}
		s.extents[0].Release()
		messages, size = slices.AppendSeq(messages, splitChunk(chunk)), size+len(chunk)
	}
	return messages, nil
}

func listSubtransactions(messages [][]byte, topLevelXID uint32) []uint32 {
	var xids []uint32
	for _, message := range messages {
		if xid := binary.BigEndian.Uint32(message[1:]); xid != topLevelXID {
			xids = append(xids, xid)
		}
	}
	slices.Sort(xids)
	return slices.Compact(xids)
}
