package digestindex

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"
)

const (
	minSlotCount    = 16
	bufferEntrySize = 24
)

// rowBuffer maps row keys to encoded rows. An empty value is an absent row. It is an open-addressing
// table without pointers, so the garbage collector does not scan it. The zero value is empty.
type rowBuffer struct {
	// A slot holds the hash tag of a key and, in its low half, the index of the entry plus one.
	slots   []uint64
	entries []bufferEntry
	data    []byte
}

// bufferEntry locates in rowBuffer.data a key, followed by its value and spareLength unused bytes.
type bufferEntry struct {
	offset, keyLength, valueLength uint32
	// undoSegment is the low half of the number of the last segment with an undo record of the key.
	undoSegment uint32
	// runNumber is the low half of the number of the run that has, or will have, the operand of an entry that is not loaded.
	runNumber   uint32
	spareLength uint8
	// isLoaded is false until the value includes what the store has. It is then empty or an operand.
	isLoaded bool
	// isDirty is true if the active write set has changed the value.
	isDirty bool
}

func getHashTag(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

func getEntryIndex(slot uint64) int { return int(uint32(slot)) - 1 }

func (b *rowBuffer) getSize() int {
	return 8*len(b.slots) + bufferEntrySize*cap(b.entries) + cap(b.data)
}

func (b *rowBuffer) getKey(entryIndex int) []byte {
	entry := &b.entries[entryIndex]
	return b.data[entry.offset:][:entry.keyLength]
}

// getValue returns a slice that is valid until the next setValue of the entry.
func (b *rowBuffer) getValue(entryIndex int) []byte {
	entry := &b.entries[entryIndex]
	return b.data[entry.offset+entry.keyLength:][:entry.valueLength]
}

func (b *rowBuffer) getSlot(position uint32) *uint64 {
	return &b.slots[position&uint32(len(b.slots)-1)]
}

// findSlot returns the slot of key, whose hash tag is tag, or the empty slot where it belongs. A nil
// key matches any with that tag.
func (b *rowBuffer) findSlot(key []byte, tag uint32) *uint64 {
	for position := tag; ; position++ {
		slot := b.getSlot(position)
		if *slot == 0 || uint32(*slot>>32) == tag && (key == nil || bytes.Equal(key, b.getKey(getEntryIndex(*slot)))) {
			return slot
		}
	}
}

// findKey returns the index of the entry in the slot of findSlot, or -1.
func (b *rowBuffer) findKey(key []byte, tag uint32) int {
	if len(b.slots) == 0 {
		return -1
	}
	return getEntryIndex(*b.findSlot(key, tag))
}

// addKey returns the entry of key. A new entry has an empty value, and spareLength bytes for one.
func (b *rowBuffer) addKey(key []byte, tag uint32, spareLength uint8) (entryIndex int, isNew bool) {
	if 4*len(b.entries) >= 3*len(b.slots) {
		b.growSlots()
	}
	slot := b.findSlot(key, tag)
	if isNew = *slot == 0; isNew {
		b.entries = append(b.entries, bufferEntry{
			offset: uint32(len(b.data)), keyLength: uint32(len(key)), spareLength: spareLength,
		})
		b.data = append(append(b.data, key...), make([]byte, spareLength)...)
		*slot = uint64(tag)<<32 | uint64(len(b.entries))
	}
	return getEntryIndex(*slot), isNew
}

// setValue copies value into the space of the entry if it fits, and otherwise moves the entry to the end of the data.
func (b *rowBuffer) setValue(entryIndex int, value []byte) {
	entry := &b.entries[entryIndex]
	spareLength := int(entry.valueLength) + int(entry.spareLength) - len(value)
	if spareLength >= 0 {
		copy(b.data[entry.offset+entry.keyLength:], value)
	} else {
		key := b.getKey(entryIndex)
		entry.offset = uint32(len(b.data))
		b.data = append(append(b.data, key...), value...)
	}
	entry.valueLength, entry.spareLength = uint32(len(value)), uint8(min(max(0, spareLength), math.MaxUint8))
}

// loadValue completes an entry that is not loaded with stored, its value in the runs up to lastNumber.
func (b *rowBuffer) loadValue(entryIndex int, stored []byte, lastNumber uint64) {
	entry := &b.entries[entryIndex]
	if entry.isLoaded {
		return
	}
	if entry.valueLength > 0 && int32(entry.runNumber-uint32(lastNumber)) > 0 {
		stored = appendCombined(nil, b.getValue(entryIndex), stored)
	}
	if isOperand(stored) {
		stored = appendCombined(nil, stored, nil)
	}
	entry.isLoaded = true
	b.setValue(entryIndex, stored)
}

func (b *rowBuffer) growSlots() {
	oldSlots := b.slots
	b.slots = make([]uint64, max(minSlotCount, 2*len(oldSlots)))
	for _, slot := range oldSlots {
		if slot == 0 {
			continue
		}
		position := uint32(slot >> 32)
		for *b.getSlot(position) != 0 {
			position++
		}
		*b.getSlot(position) = slot
	}
}
