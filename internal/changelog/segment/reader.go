package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sort"

	"lagproof.dev/lagproof/internal/change"
)

// ErrNotStored reports that the log does not hold the next position, at its tail or at a gap.
var ErrNotStored = errors.New("the log does not hold the next position")

// Reader returns the blocks of one generation in order. It is not safe for concurrent use.
type Reader struct {
	log        *Log
	generation uint64
	position   change.Position // the last position returned
	segment    *segment        // nil if no file is open
	scanner    *scanner
}

// NewReader returns a Reader of the changes of generation that follow position after.
func (l *Log) NewReader(generation uint64, after change.Position) *Reader {
	return &Reader{log: l, generation: generation, position: after}
}

// GetPosition returns the last position read.
func (r *Reader) GetPosition() change.Position { return r.position }

// ReadBlock returns a block that begins exactly after GetPosition, and whose transaction is complete
// in the log. After ErrNotStored it may be called again. If the segment is damaged, ReadBlock truncates
// it to its valid prefix, which leaves a gap, and returns ErrCorrupt.
func (r *Reader) ReadBlock() (Block, error) {
	if err := r.selectSegment(); err != nil {
		return Block{}, err
	}
	block, err := r.scanToPosition()
	if err != nil {
		failed := r.segment
		r.Close()
		r.log.mutex.Lock()
		defer r.log.mutex.Unlock()
		return Block{}, r.log.handleReadErrorLocked(failed, err)
	}
	r.position = block.End.Position
	return block, nil
}

func (r *Reader) scanToPosition() (Block, error) {
	for {
		header, err := r.scanner.readHeader()
		if err != nil {
			return Block{}, err
		}
		if header.End.Position <= r.position {
			continue
		}
		block, err := r.scanner.readPayload(header)
		if err != nil || block.After == r.position {
			return block, err
		}
		return TrimBlock(block, r.position)
	}
}

// selectSegment opens a segment that holds the next position, unless the open one does.
func (r *Reader) selectSegment() error {
	hasNext := func(s *segment) bool { return s.getRange().HasNext(r.generation, r.position) }
	r.log.mutex.Lock()
	defer r.log.mutex.Unlock()
	if r.segment != nil && hasNext(r.segment) {
		return nil
	}
	segmentIndex := slices.IndexFunc(r.log.segments, hasNext)
	if segmentIndex < 0 {
		return ErrNotStored
	}
	r.Close()
	selected := r.log.segments[segmentIndex]
	opened, err := openScanner(selected.path, os.O_RDONLY)
	if err != nil {
		return r.log.handleReadErrorLocked(selected, err)
	}
	r.segment, r.scanner = selected, opened
	if opened.start.Generation != r.generation || opened.start.Position != selected.after {
		r.Close()
		return r.log.handleReadErrorLocked(selected, fmt.Errorf("%w: the segment header does not match the file name",
			ErrCorrupt))
	}
	count := sort.Search(len(selected.index), func(i int) bool { return selected.index[i].position > r.position })
	if count > 0 {
		opened.next = selected.index[count-1]
	}
	return nil
}

// handleReadErrorLocked removes the unreadable part of a segment from the log if err shows damage.
func (l *Log) handleReadErrorLocked(failed *segment, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if errors.Is(err, ErrCorrupt) && slices.Contains(l.segments, failed) {
		failed.active = false
		err = errors.Join(err, l.recoverLocked(failed.path))
	}
	return fmt.Errorf("read %s: %w", failed.path, err)
}

// Close releases the open file.
func (r *Reader) Close() {
	if r.segment != nil {
		_ = r.scanner.file.Close() // The file is read-only, so an error loses nothing.
		r.segment, r.scanner = nil, nil
	}
}
