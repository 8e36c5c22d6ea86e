package segment

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lagproof.dev/lagproof/internal/change"
)

// A tombstone is an empty file whose name preserves Log.deletedThrough across restarts.
const (
	deletedExtension    = ".deleted"
	tombstoneNameFormat = "%d" + deletedExtension
)

func (l *Log) getTombstonePath(position change.Position) string {
	return filepath.Join(l.directory, fmt.Sprintf(tombstoneNameFormat, position))
}

func (l *Log) loadTombstone(name string) error {
	var position change.Position
	if _, err := fmt.Sscanf(name, tombstoneNameFormat, &position); err != nil {
		return fmt.Errorf("%s is not a tombstone; move it out of the log directory: %w",
			filepath.Join(l.directory, name), err)
	}
	l.deletedThrough = max(l.deletedThrough, position)
	return nil
}

// DeleteSegments deletes the oldest segments while they end at or before position released, or the
// log is larger than maximumBytes. It keeps the last segment and the active ones. It returns the last
// position deleted, or zero. Calls must not overlap.
func (l *Log) DeleteSegments(released change.Position, maximumBytes int64) (deletedThrough change.Position, err error) {
	size := l.GetSize()
	var paths []string
	l.mutex.Lock()
	for last := l.getLastLocked(); last != nil; l.segments = l.segments[1:] {
		oldest := l.segments[0]
		if oldest == last || oldest.active || (oldest.end.Position > released && size <= maximumBytes) {
			break
		}
		paths, deletedThrough, size =
			append(paths, oldest.path), max(deletedThrough, oldest.end.Position), size-oldest.size
	}
	previous := l.deletedThrough
	l.deletedThrough = max(previous, deletedThrough)
	l.mutex.Unlock()

	// A full disk may refuse the tombstone, and needs the deletions all the more.
	if deletedThrough > previous {
		if err = os.WriteFile(l.getTombstonePath(deletedThrough), nil, 0o600); err == nil {
			paths = append(paths, l.getTombstonePath(previous))
		}
	}
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return deletedThrough, err
}

// FindGaps returns the parts of offered, which is ascending, that precede the last range of the log and
// that the log neither holds nor has deleted.
func (l *Log) FindGaps(offered []Range) []Range {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var gaps []Range
	after := l.deletedThrough
	for _, storedRange := range l.getRangesLocked() {
		for _, gap := range offered {
			gap.After, gap.Through = max(gap.After, after), min(gap.Through, storedRange.After)
			if gap.After < gap.Through {
				gaps = append(gaps, gap)
			}
		}
		after = max(after, storedRange.Through)
	}
	return gaps
}
