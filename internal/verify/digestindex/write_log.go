package digestindex

import (
	"bytes"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

const (
	// maxWriteLogSize holds about 800,000 writes of narrow rows, which is over six seconds at 120,000 a second.
	maxWriteLogSize = 128 << 20
	// keyEventOverhead approximates the size of a keyEvent and its element of writeLog.lastEvents.
	keyEventOverhead = 144
	noEvent          = -1
)

type eventKind uint8

const (
	// eventUpdated is an update that kept the key.
	eventUpdated eventKind = iota
	eventRemoved
	// eventMoved is an update to another key, whose eventAdded follows directly.
	eventMoved
	eventAdded
)

// keyEvent is one write to one key.
type keyEvent struct {
	key string
	// previous and next are the numbers of the adjacent events of key, or noEvent.
	previous, next int
	// digest, count, isQueued and hasDuplicate are those of the entry of key before the write.
	digest                 rowhash.Digest
	count                  int64
	isQueued, hasDuplicate bool
	kind                   eventKind
	xid                    change.XID
	// partialImage is the image of an update that kept out-of-line values, and otherwise nil.
	partialImage rowhash.Image
}

func (e *keyEvent) getSize() int { return keyEventOverhead + len(e.key) + len(e.partialImage) }

// writeLog holds the recent writes of the feed to one table. Any number of scans share it, so a write costs the same
// with one scan or many, and a merge costs one lookup for each of its rows. It is not safe for concurrent use.
type writeLog struct {
	// start is the number of events[0].
	start      int
	events     []keyEvent
	lastEvents map[string]int
	size       int
	// trackedKeys, if not nil, limits the log to the rows that had these keys.
	trackedKeys map[string]bool
}

// changedKey describes a key that a transaction outside a snapshot has changed.
type changedKey struct {
	// visibleRow is the index entry before the first such change, without its image.
	visibleRow row
	// isUpdatedInPlace is true if each change was an update that kept the key.
	isUpdatedInPlace bool
	// If a current row still has values of the row in the snapshot, currentKey is its key, and image is its image with
	// those columns unknown.
	currentKey []byte
	image      rowhash.Image
}

func newWriteLog(trackedKeys map[string]bool) *writeLog {
	return &writeLog{lastEvents: map[string]int{}, trackedKeys: trackedKeys}
}

func (l *writeLog) getEnd() int                   { return l.start + len(l.events) }
func (l *writeLog) getEvent(number int) *keyEvent { return &l.events[number-l.start] }

func (l *writeLog) addWrite(write *keyedWrite) {
	newEvent := func(kind eventKind, key []byte, before *row) keyEvent {
		event := keyEvent{
			key: string(key), kind: kind, xid: write.operation.xid,
			digest: before.digest, count: before.count, isQueued: before.isQueued, hasDuplicate: before.hasDuplicate,
		}
		if write.operation.isPartial && kind != eventAdded {
			event.partialImage = slices.Clone(write.operation.image)
		}
		return event
	}
	switch {
	case write.oldKey == nil:
		l.addEvents(newEvent(eventAdded, write.newKey, &write.replacedRow))
	case write.newKey == nil:
		l.addEvents(newEvent(eventRemoved, write.oldKey, &write.oldRow))
	case bytes.Equal(write.oldKey, write.newKey):
		l.addEvents(newEvent(eventUpdated, write.oldKey, &write.oldRow))
	default:
		l.addEvents(newEvent(eventMoved, write.oldKey, &write.oldRow), newEvent(eventAdded, write.newKey, &write.replacedRow))
	}
}

// addEvents takes the events of one write. Beyond maxWriteLogSize it discards the oldest.
func (l *writeLog) addEvents(events ...keyEvent) {
	if l.trackedKeys != nil && !slices.ContainsFunc(events, l.isTracked) {
		return
	}
	for _, event := range events {
		event.previous, event.next = l.findLastEvent(event.key), noEvent
		if event.previous != noEvent {
			l.getEvent(event.previous).next = l.getEnd()
		}
		l.lastEvents[event.key] = l.getEnd()
		l.events, l.size = append(l.events, event), l.size+event.getSize()
	}
	for l.size > maxWriteLogSize {
		l.discardBefore(l.start + 1)
	}
}

func (l *writeLog) isTracked(event keyEvent) bool {
	return l.trackedKeys[event.key] || l.findLastEvent(event.key) != noEvent
}

func (l *writeLog) findLastEvent(key string) int {
	if number, isFound := l.lastEvents[key]; isFound {
		return number
	}
	return noEvent
}

func (l *writeLog) discardBefore(number int) {
	for ; l.start < number; l.start++ {
		event := &l.events[0]
		if event.next == noEvent {
			delete(l.lastEvents, event.key)
		}
		l.size -= event.getSize()
		*event, l.events = keyEvent{}, l.events[1:]
	}
}

// selectKeys returns a log with the events from start on that concern the rows of keys.
func (l *writeLog) selectKeys(start int, keys map[string]bool) *writeLog {
	selected := newWriteLog(keys)
	for events := l.events[start-l.start:]; len(events) > 0; {
		eventCount := 1
		if events[0].kind == eventMoved {
			eventCount = 2
		}
		selected.addEvents(events[:eventCount]...)
		events = events[eventCount:]
	}
	return selected
}

// findChange describes the events of key from start on that readSnapshot lacks. It returns nil if there is none.
func (l *writeLog) findChange(key []byte, start int, readSnapshot *snapshot.Snapshot) *changedKey {
	number, isFound := l.lastEvents[string(key)]
	first, isUpdatedInPlace := noEvent, true
	for ; isFound && number >= start; number = l.getEvent(number).previous {
		if event := l.getEvent(number); !readSnapshot.IsVisible(event.xid) {
			first, isUpdatedInPlace = number, isUpdatedInPlace && event.kind == eventUpdated
		}
	}
	if first == noEvent {
		return nil
	}
	event := l.getEvent(first)
	changed := &changedKey{isUpdatedInPlace: isUpdatedInPlace, visibleRow: row{
		digest: event.digest, count: event.count, isQueued: event.isQueued, hasDuplicate: event.hasDuplicate,
	}}
	changed.currentKey, changed.image = l.followRow(first)
	return changed
}

// followRow follows the row that event number changes, and returns changedKey.currentKey and changedKey.image. A
// transaction that writes a row waited for the previous writer, so no later event is visible in an earlier snapshot.
func (l *writeLog) followRow(number int) (currentKey []byte, image rowhash.Image) {
	for {
		event := l.getEvent(number)
		if event.partialImage == nil {
			return nil, nil
		}
		if image = rowhash.AppendMerged(nil, event.partialImage, image); !image.HasUnknownColumn() {
			return nil, nil
		}
		if event.kind == eventMoved {
			event = l.getEvent(number + 1)
		}
		if number = event.next; number == noEvent {
			return []byte(event.key), image
		}
	}
}
