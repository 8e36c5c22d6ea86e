package capture

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/jackc/pglogrepl"
)

const (
	// A message of a streamed transaction starts with its type and the XID of its subtransaction.
	streamedPrefixSize = 5
	spoolBufferSize    = 256 << 10
	// replayWindowSize bounds the messages whose subtransactions are checked in one query.
	replayWindowSize = 4 << 20
)

// spoolSet keeps the messages of each uncommitted streamed transaction in an unlinked file, each
// message after its big-endian 32-bit size.
type spoolSet struct {
	directory string
	files     map[uint32]*os.File // by XID
	writer    *bufio.Writer
	current   *os.File // the file of the stream block being received, if any
}

func newSpoolSet(directory string) spoolSet {
	return spoolSet{
		directory: directory, files: map[uint32]*os.File{}, writer: bufio.NewWriterSize(nil, spoolBufferSize),
	}
}

// createUnlinkedFile returns a file whose space is freed when it is closed or the process ends.
func createUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *spoolSet) isReceiving() bool { return s.current != nil }

func (s *spoolSet) startBlock(xid uint32, isFirstBlock bool) error {
	if isFirstBlock != (s.files[xid] == nil) {
		return errMessageOrder
	}
	if isFirstBlock {
		file, err := createUnlinkedFile(s.directory)
		if err != nil {
			return fmt.Errorf("spool transaction %d: %w", xid, err)
		}
		s.files[xid] = file
	}
	s.current = s.files[xid]
	s.writer.Reset(s.current)
	return nil
}

func (s *spoolSet) appendMessage(message []byte) error {
	// A bufio.Writer repeats its first error, so the second write reports a failure of the first.
	_, _ = s.writer.Write(binary.BigEndian.AppendUint32(s.writer.AvailableBuffer(), uint32(len(message))))
	_, err := s.writer.Write(message)
	return err
}

func (s *spoolSet) stopBlock() error {
	s.current = nil
	return s.writer.Flush()
}

func (s *spoolSet) discardSpool(xid uint32) {
	if file := s.files[xid]; file != nil {
		_ = file.Close() // The content is no longer needed.
		delete(s.files, xid)
	}
}

func (s *spoolSet) close() {
	for xid := range s.files {
		s.discardSpool(xid)
	}
}

// replaySpool passes the messages of transaction xid to handle, except the changes of aborted subtransactions.
func (s *spoolSet) replaySpool(
	xid uint32, selectAborted func([]uint32) ([]uint32, error), handle func(pglogrepl.MessageType, []byte) error,
) error {
	if s.files[xid] == nil {
		return errMessageOrder
	}
	window := spoolWindow{
		reader: bufio.NewReaderSize(io.NewSectionReader(s.files[xid], 0, math.MaxInt64), spoolBufferSize),
	}
	for {
		if err := window.readMessages(); err != nil || len(window.messages) == 0 {
			return err
		}
		abortedXIDs, err := selectAborted(window.listSubtransactions(xid))
		if err != nil {
			return fmt.Errorf("check the subtransactions of transaction %d: %w", xid, err)
		}
		for _, message := range window.messages {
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
}

// spoolWindow is a bounded run of consecutive messages of a spool file.
type spoolWindow struct {
	reader   *bufio.Reader
	buffer   []byte
	messages [][]byte
}

func (w *spoolWindow) readMessages() error {
	w.buffer, w.messages = w.buffer[:0], w.messages[:0]
	var prefix [4]byte
	for len(w.buffer) < replayWindowSize {
		if _, err := io.ReadFull(w.reader, prefix[:]); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		start, size := len(w.buffer), int(binary.BigEndian.Uint32(prefix[:]))
		w.buffer = slices.Grow(w.buffer, size)[:start+size]
		if _, err := io.ReadFull(w.reader, w.buffer[start:]); err != nil {
			return err
		}
		w.messages = append(w.messages, w.buffer[start:])
	}
	return nil
}

func (w *spoolWindow) listSubtransactions(topLevelXID uint32) []uint32 {
	var xids []uint32
	for _, message := range w.messages {
		if xid := binary.BigEndian.Uint32(message[1:]); xid != topLevelXID {
			xids = append(xids, xid)
		}
	}
	slices.Sort(xids)
	return slices.Compact(xids)
}
