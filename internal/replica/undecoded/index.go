package undecoded

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

const (
	// maxJournalLength bounds the changes that an index remembers. A replica that is further behind gets every entry.
	maxJournalLength = 1 << 18
	encodedEntrySize = 32
)

// digest identifies the value of one key, and is zero for an absent key. The first two words hash the content. The third
// hashes a large object's owner, grants and comment, or counts a table's equal rows.
type digest [3]uint64

func newDigest(hash [sha256.Size]byte, thirdWord uint64) digest {
	return digest{binary.BigEndian.Uint64(hash[:]), binary.BigEndian.Uint64(hash[8:]), thirdWord}
}

func (d digest) isZero() bool { return d == digest{} }

func (d digest) add(other digest) digest {
	return digest{d[0] + other[0], d[1] + other[1], d[2] + other[2]}
}

func (d digest) subtract(other digest) digest {
	return digest{d[0] - other[0], d[1] - other[1], d[2] - other[2]}
}

func (d digest) encodeContent() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d[0]), d[1])
}

// cursor names a state of one index.
type cursor struct {
	IndexID uint64 `json:"index_id"`
	Version uint64 `json:"version"`
}

// indexChanges leads from an earlier cursor to Cursor.
type indexChanges struct {
	Cursor cursor `json:"cursor"`
	// IsComplete is true if Entries has every key, and otherwise it has the changed ones.
	IsComplete bool   `json:"is_complete"`
	Entries    []byte `json:"entries"`
	Sum        digest `json:"sum"`
}

func (c indexChanges) decodeEntries() map[uint64]digest {
	entries := make(map[uint64]digest, len(c.Entries)/encodedEntrySize)
	for entry := range slices.Chunk(c.Entries[:len(c.Entries)/encodedEntrySize*encodedEntrySize], encodedEntrySize) {
		readWord := func(index int) uint64 { return binary.BigEndian.Uint64(entry[8*index:]) }
		entries[readWord(0)] = digest{readWord(1), readWord(2), readWord(3)}
	}
	return entries
}

// index has the digest of each key of one collection on this copy. It is safe for concurrent use.
type index struct {
	mutex   sync.Mutex
	entries map[uint64]digest
	sum     digest
	cursor  cursor
	// journal has the keys of the latest changes, the last of which led to cursor.
	journal []uint64
	// differences has the primary's digest, as of primaryCursor, of each key that has another digest here. It is nil
	// until the first call of followPrimary.
	differences   map[uint64]digest
	primaryCursor cursor
}

func newIndex() *index {
	return &index{entries: map[uint64]digest{}, cursor: cursor{IndexID: rand.Uint64() | 1}}
}

// update sets the digests of changed, atomically. With isComplete it also removes every other key.
func (x *index) update(changed map[uint64]digest, isComplete bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if isComplete {
		for key := range x.entries {
			if _, isListed := changed[key]; !isListed {
				x.setLocked(key, digest{})
			}
		}
	}
	for key, value := range changed {
		x.setLocked(key, value)
	}
}

// addToEntries is update for increments of the digests.
func (x *index) addToEntries(increments map[uint64]digest) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for key, increment := range increments {
		x.setLocked(key, x.entries[key].add(increment))
	}
}

func (x *index) setLocked(key uint64, value digest) {
	previous := x.entries[key]
	if previous == value {
		return
	}
	if x.sum = x.sum.add(value).subtract(previous); value.isZero() {
		delete(x.entries, key)
	} else {
		x.entries[key] = value
	}
	if len(x.journal) == maxJournalLength {
		x.journal = slices.Delete(x.journal, 0, maxJournalLength/2)
	}
	x.journal = append(x.journal, key)
	x.cursor.Version++
	if expected, isDifferent := x.differences[key]; !isDifferent && x.differences != nil {
		x.differences[key] = previous
	} else if expected == value {
		delete(x.differences, key)
	}
}

// indexState summarizes an index at one moment.
type indexState struct {
	sum                         digest
	cursor, primaryCursor       cursor
	entryCount, differenceCount int
}

func (x *index) getState() indexState {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return indexState{x.sum, x.cursor, x.primaryCursor, len(x.entries), len(x.differences)}
}

// listChanges returns what has changed after since.
func (x *index) listChanges(since cursor) indexChanges {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	changeCount := x.cursor.Version - since.Version
	changes := indexChanges{
		Cursor: x.cursor, Sum: x.sum, IsComplete: since.IndexID != x.cursor.IndexID || changeCount > uint64(len(x.journal)),
	}
	keys := maps.Keys(x.entries)
	if !changes.IsComplete {
		keys = slices.Values(x.journal[len(x.journal)-int(changeCount):])
	}
	for key := range keys {
		value := x.entries[key]
		for _, word := range [...]uint64{key, value[0], value[1], value[2]} {
			changes.Entries = binary.BigEndian.AppendUint64(changes.Entries, word)
		}
	}
	return changes
}

// followPrimary updates the differences. changes is the primary's result of listChanges for primaryCursor.
func (x *index) followPrimary(changes indexChanges) error {
	changed := changes.decodeEntries()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if changes.IsComplete || x.differences == nil {
		x.differences = map[uint64]digest{}
		for key := range x.entries {
			if _, isListed := changed[key]; !isListed {
				x.differences[key] = digest{}
			}
		}
	}
	for key, value := range changed {
		if x.entries[key] == value {
			delete(x.differences, key)
		} else {
			x.differences[key] = value
		}
	}
	sum := x.sum
	for key, value := range x.differences {
		sum = sum.add(value).subtract(x.entries[key])
	}
	if x.primaryCursor = changes.Cursor; sum != changes.Sum {
		x.differences, x.primaryCursor = nil, cursor{}
		return fmt.Errorf("the primary's changes lead to the sum %x; expected %x", sum, changes.Sum)
	}
	return nil
}

// listDifferences returns the keys whose digest is not the primary's, in order, and those of them that the primary has.
func (x *index) listDifferences() (keys, primaryKeys []uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	keys = slices.Sorted(maps.Keys(x.differences))
	return keys, slices.DeleteFunc(slices.Clone(keys), func(key uint64) bool { return x.differences[key].isZero() })
}

// listAgreedEntries returns the entries that are not known to differ from the primary's.
func (x *index) listAgreedEntries() map[uint64]digest {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	entries := maps.Clone(x.entries)
	for key := range x.differences {
		delete(entries, key)
	}
	return entries
}

func (x *index) forgetPrimary() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.differences, x.primaryCursor = nil, cursor{}
}
