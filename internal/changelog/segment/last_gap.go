package segment

import "slices"

// FindLastGap returns the end of the generation before the last, and the first stored range of the last. The Cursor of end
// is zero if this process has not read its segment.
func (l *Log) FindLastGap() (end Point, next Range, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, earlier := range slices.Backward(l.segments) {
		if earlier.end.Generation < l.getLastLocked().end.Generation {
			return earlier.end, l.segments[index+1].getRange(), true
		}
	}
	return Point{}, Range{}, false
}
