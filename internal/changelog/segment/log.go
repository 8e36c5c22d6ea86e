package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	maxSegmentSize = 64 << 20
	// minSegmentsPerLog keeps the retention cap accurate when it is small.
	minSegmentsPerLog = 16
)

// ChooseSegmentSize returns the argument of Open for a log that is limited to maxLogSize bytes.
func ChooseSegmentSize(maxLogSize int64) int64 {
	return min(maxSegmentSize, maxLogSize/minSegmentsPerLog)
}

// Range is the positions (After, Through] of one generation.
type Range struct {
	Generation uint64          `json:"generation"`
	After      change.Position `json:"after"`
	Through    change.Position `json:"through"`
}

// HasNext reports whether the range holds the change that follows position in generation.
func (r Range) HasNext(generation uint64, position change.Position) bool {
	return r.Generation == generation && r.After <= position && position < r.Through
}

// Log is a directory of segments. It is safe for concurrent use.
//
// Segments may leave gaps: positions that another site logged, or that were lost to damage. They may
// also overlap, because a position of a generation always holds the same change.
type Log struct {
	directory    string
	segmentBytes int64

	mutex    sync.Mutex
	segments []*segment // ordered by their first position
	// deletedThrough is the last position of any segment that DeleteSegments has removed.
	deletedThrough change.Position
}

// Open recovers the log in directory, which it creates if necessary. An Appender starts a new
// segment at the first transaction boundary beyond segmentBytes.
func Open(directory string, segmentBytes int64) (*Log, error) {
	if err := statefile.CreateDirectory(directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	log := &Log{directory: directory, segmentBytes: segmentBytes}
	for _, entry := range entries {
		if err := log.loadFile(entry); err != nil {
			return nil, err
		}
	}
	// The log continues from the last segment's end point, which only its content provides.
	for last := log.getLastLocked(); last != nil && last.index == nil; last = log.getLastLocked() {
		if err := log.recoverLocked(last.path); err != nil {
			return nil, err
		}
	}
	return log, nil
}

func (l *Log) loadFile(entry fs.DirEntry) error {
	loaded := &segment{path: filepath.Join(l.directory, entry.Name())}
	switch filepath.Ext(entry.Name()) {
	case activeExtension:
		return l.recoverLocked(loaded.path)
	case deletedExtension:
		return l.loadTombstone(entry.Name())
	}
	if _, err := fmt.Sscanf(
		entry.Name(), sealedNameFormat, &loaded.end.Generation, &loaded.after, &loaded.end.Position,
	); err != nil {
		return fmt.Errorf("%s is not a segment; move it out of the log directory: %w", loaded.path, err)
	}
	info, err := entry.Info()
	if err != nil {
		return err
	}
	loaded.size = info.Size()
	l.insertLocked(loaded)
	return nil
}

// recoverLocked replaces the segment at path by the valid part of its file, if there is one.
func (l *Log) recoverLocked(path string) error {
	l.forgetLocked(path)
	recovered, err := recoverSegment(path)
	if errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("recover segment: %w", err)
	}
	l.insertLocked(recovered)
	return nil
}

func (l *Log) forgetLocked(path string) {
	l.segments = slices.DeleteFunc(l.segments, func(s *segment) bool { return s.path == path })
}

func (l *Log) insertLocked(inserted *segment) {
	l.forgetLocked(inserted.path)
	index, _ := slices.BinarySearchFunc(l.segments, inserted.after+1, func(s *segment, after change.Position) int {
		return cmp.Compare(s.after, after)
	})
	l.segments = slices.Insert(l.segments, index, inserted)
}

func (l *Log) getLastLocked() *segment {
	var last *segment
	for _, candidate := range l.segments {
		if last == nil || candidate.end.Position >= last.end.Position {
			last = candidate
		}
	}
	return last
}

// GetTail returns the last transaction boundary written, or the zero Point if there is no segment.
func (l *Log) GetTail() Point {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := l.getLastLocked(); last != nil {
		return last.end
	}
	return Point{}
}

// GetRanges returns the maximal contiguous ranges that the log holds, in ascending order.
func (l *Log) GetRanges() []Range {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getRangesLocked()
}

func (l *Log) getRangesLocked() []Range {
	var ranges []Range
	for _, s := range l.segments {
		last := len(ranges) - 1
		if last >= 0 && ranges[last].Generation == s.end.Generation && ranges[last].Through >= s.after {
			ranges[last].Through = max(ranges[last].Through, s.end.Position)
		} else {
			ranges = append(ranges, s.getRange())
		}
	}
	return ranges
}

// GetRecentRanges returns the ranges of the newest segments that together hold at least byteCount
// bytes, in ascending order.
func (l *Log) GetRecentRanges(byteCount int64) []Range {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var ranges []Range
	for index := len(l.segments) - 1; index >= 0 && byteCount > 0; index-- {
		ranges = append(ranges, l.segments[index].getRange())
		byteCount -= l.segments[index].size
	}
	slices.Reverse(ranges)
	return ranges
}

// GetSize returns the size of all segments in bytes.
func (l *Log) GetSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var size int64
	for _, s := range l.segments {
		size += s.size
	}
	return size
}
