package segment

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"lagproof.dev/lagproof/internal/change"
)

const (
	// A sealed segment's name holds its generation and range, so that Open need not read it.
	sealedNameFormat = "%06d-%020d-%020d.segment"
	activeNameFormat = "%06d-%020d" + activeExtension
	activeExtension  = ".active"

	indexIntervalBytes = 64 << 10
)

// location is the start of a block in a segment file.
type location struct {
	offset   int64
	position change.Position // the last position before the block
	chain    chainHash       // the chain hash before the block
}

// segment describes one file. Log.mutex guards every field once the segment is in Log.segments.
type segment struct {
	path   string
	after  change.Position
	end    Point // Epoch and Cursor are zero in a sealed segment that this process has not read
	size   int64 // bytes through end
	active bool  // an Appender owns the file
	// index holds sparse locations in ascending order. Without it, a seek reads every block header.
	index []location
}

func (s *segment) getRange() Range {
	return Range{Generation: s.end.Generation, After: s.after, Through: s.end.Position}
}

// extendTo records that the file is valid up to next, where a transaction ends at end.
func (s *segment) extendTo(end Point, next location) {
	s.end, s.size = end, next.offset
	if len(s.index) == 0 || next.offset-s.index[len(s.index)-1].offset >= indexIntervalBytes {
		s.index = append(s.index, next)
	}
}

// renameToSealed names the file after its range. Its content must already be durable.
func (s *segment) renameToSealed() error {
	path := filepath.Join(filepath.Dir(s.path), fmt.Sprintf(sealedNameFormat, s.end.Generation,
		s.after, s.end.Position))
	if err := os.Rename(s.path, path); err != nil {
		return err
	}
	s.path = path
	return nil
}

// scanner reads the blocks of one segment file in order.
type scanner struct {
	file  *os.File
	start Point
	next  location
}

func openScanner(path string, flag int) (*scanner, error) {
	file, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return nil, err
	}
	result := &scanner{file: file}
	header := make([]byte, segmentHeaderSize)
	if err = result.readAt(header, 0); err == nil {
		result.start, err = parseSegmentHeader(header)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", path, err), file.Close())
	}
	result.next = getFirstLocation(header, result.start)
	return result, nil
}

func getFirstLocation(segmentHeader []byte, start Point) location {
	return location{
		offset: int64(segmentHeaderSize), position: start.Position, chain: extendChain(chainHash{}, segmentHeader),
	}
}

func (s *scanner) readAt(buffer []byte, offset int64) error {
	_, err := s.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the file ends inside the record at offset %d", ErrCorrupt, offset)
	}
	return err
}

// readHeader verifies the next block's header and advances past the whole block.
func (s *scanner) readHeader() (blockHeader, error) {
	var stored [storedHeaderSize]byte
	if err := s.readAt(stored[:], s.next.offset); err != nil {
		return blockHeader{}, err
	}
	chain := extendChain(s.next.chain, stored[:blockHeaderSize])
	if chain != chainHash(stored[blockHeaderSize:]) {
		return blockHeader{}, fmt.Errorf("%w: chain hash mismatch at offset %d", ErrCorrupt, s.next.offset)
	}
	header := parseBlockHeader(stored[:])
	s.next = location{
		offset: s.next.offset + storedHeaderSize + header.payloadSize, position: header.End.Position, chain: chain,
	}
	return header, nil
}

// readPayload completes the header that readHeader returned last.
func (s *scanner) readPayload(header blockHeader) (Block, error) {
	payload := make([]byte, header.payloadSize)
	if err := s.readAt(payload, s.next.offset-header.payloadSize); err != nil {
		return Block{}, err
	}
	return header.attachPayload(payload)
}

// recoverSegment truncates a file to its longest valid prefix that ends at a transaction boundary,
// and seals it. If the segment header is invalid, it removes the file and returns ErrCorrupt.
func recoverSegment(path string) (result *segment, err error) {
	blocks, err := openScanner(path, os.O_RDWR)
	if errors.Is(err, ErrCorrupt) {
		return nil, errors.Join(err, os.Remove(path))
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, blocks.file.Close()) }()

	result = &segment{path: path, after: blocks.start.Position}
	result.extendTo(blocks.start, blocks.next)
	for {
		header, err := blocks.readHeader()
		if err == nil {
			_, err = blocks.readPayload(header)
		}
		if errors.Is(err, ErrCorrupt) {
			break
		} else if err != nil {
			return nil, err
		}
		if !header.Partial {
			result.extendTo(header.End, blocks.next)
		}
	}
	if err := errors.Join(blocks.file.Truncate(result.size), blocks.file.Sync()); err != nil {
		return nil, err
	}
	return result, result.renameToSealed()
}
