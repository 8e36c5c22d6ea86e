package digestindex

import (
	"runtime"
	"slices"
)

const (
	// maxRowCacheSize is about two million narrow rows, and includes the memory of the run store. The cache
	// exceeds it by what one write set adds.
	maxRowCacheSize = 200 << 20
	partitionBits   = 6
	// prefetchLength is the number of lookups whose cache misses overlap.
	prefetchLength = 32
)

// lookup is a row key and, once claimed, its entry in the row cache. The entry is current until the next eviction.
type lookup struct {
	key        []byte
	partition  *rowBuffer
	entryIndex int32
	// tag and partitionIndex are computed while key is in the CPU cache.
	tag            uint32
	partitionIndex uint8
	// expectedLength is the space that a new entry reserves for its value.
	expectedLength uint8
}

func newLookup(rowKey []byte, expectedLength uint8) lookup {
	return lookup{
		key: rowKey, tag: getHashTag(rowKey), partitionIndex: rowKey[keyHashOffset] >> (8 - partitionBits),
		expectedLength: expectedLength,
	}
}

func (l lookup) getEntry() *bufferEntry { return &l.partition.entries[l.entryIndex] }

func (l lookup) getValue() []byte { return l.partition.getValue(int(l.entryIndex)) }

// rowCache holds the rows that are not yet in the store, and recently used ones that are. It evicts
// whole partitions in rotation, which needs no bookkeeping for each row.
type rowCache struct {
	maxSize    int
	partitions [1 << partitionBits]*rowBuffer
	// evicted keeps the partitions of the last eviction, whose dirty rows the store may not have yet.
	evicted [1 << partitionBits]*rowBuffer
	// evictionCount is the number of partitions that were evicted.
	evictionCount int
	// dirtyCount and dirtySize describe the dirty entries, and movedSize is the space that moved entries have taken.
	dirtyCount, dirtySize, movedSize int
}

func newRowCache() rowCache {
	cache := rowCache{maxSize: maxRowCacheSize}
	for index := range cache.partitions {
		cache.partitions[index] = &rowBuffer{}
	}
	return cache
}

// addKeys gives each lookup its entry. It returns, in the storage of lookups, those whose value must be
// read from the store. Concurrent calls must use different partitions.
func (c *rowCache) addKeys(lookups []*lookup) []*lookup {
	misses := lookups[:0]
	for targets := range slices.Chunk(lookups, prefetchLength) {
		var window [prefetchLength]lookup
		for index, added := range targets {
			added.partition = c.partitions[added.partitionIndex]
			window[index] = *added
		}
		prefetchSlots(window[:len(targets)])
		for _, added := range targets {
			entryIndex, isNew := added.partition.addKey(added.key, added.tag, added.expectedLength)
			added.entryIndex = int32(entryIndex)
			if isNew {
				c.restoreEvicted(added)
			}
			if !added.getEntry().isLoaded {
				misses = append(misses, added)
			}
		}
	}
	return misses
}

// prefetchSlots loads into the CPU cache the first slot of each lookup and what it refers to. The loads
// of each loop are independent, so their misses overlap, whereas those of consecutive probes do not.
func prefetchSlots(window []lookup) {
	var loadedBits uint64
	for _, added := range window {
		loadedBits |= uint64(added.key[0])
		if len(added.partition.slots) > 0 {
			loadedBits |= *added.partition.getSlot(added.tag)
		}
	}
	runtime.KeepAlive(loadedBits)
	for index := range window {
		window[index].entryIndex = int32(window[index].partition.findKey(nil, window[index].tag))
	}
	prefetchEntries(window)
}

// prefetchEntries ignores a lookup with a negative entryIndex.
func prefetchEntries(window []lookup) {
	var loadedBits uint32
	for _, fetched := range window {
		if fetched.entryIndex >= 0 {
			loadedBits |= fetched.getEntry().offset
		}
	}
	for _, fetched := range window {
		if fetched.entryIndex >= 0 {
			entry, data := fetched.getEntry(), fetched.partition.data
			loadedBits |= uint32(data[entry.offset] | data[entry.offset+entry.keyLength+entry.valueLength-1])
		}
	}
	runtime.KeepAlive(loadedBits)
}

func (c *rowCache) restoreEvicted(added *lookup) {
	evicted := c.evicted[added.partitionIndex]
	if evicted == nil {
		return
	}
	if entryIndex := evicted.findKey(added.key, added.tag); entryIndex >= 0 {
		added.partition.setValue(int(added.entryIndex), evicted.getValue(entryIndex))
		entry, old := added.getEntry(), &evicted.entries[entryIndex]
		entry.isLoaded, entry.runNumber = old.isLoaded, old.runNumber
	}
}

func (c *rowCache) writeValue(fetched lookup, value []byte) {
	if entry := fetched.getEntry(); !entry.isDirty {
		entry.isDirty = true
		c.dirtyCount++
		c.dirtySize += len(fetched.key) + len(value)
	}
	previousSize := len(fetched.partition.data)
	fetched.partition.setValue(int(fetched.entryIndex), value)
	c.movedSize += len(fetched.partition.data) - previousSize
}

// getUnflushedSize returns the memory that the active write set needs for rows.
func (c *rowCache) getUnflushedSize() int {
	return bufferEntrySize*c.dirtyCount + c.dirtySize + c.movedSize
}

func (c *rowCache) getSize() (size int) {
	for index := range c.partitions {
		size += c.partitions[index].getSize()
	}
	return size
}

// takeDirtyRows returns a copy of the dirty entries, without slots, marks them clean, and evicts
// partitions down to maxSize. The rows of the previous call must be in the store.
func (c *rowCache) takeDirtyRows(maxSize int) *rowBuffer {
	dirty := &rowBuffer{entries: make([]bufferEntry, 0, c.dirtyCount), data: make([]byte, 0, c.dirtySize)}
	for partitionIndex := 0; len(dirty.entries) < c.dirtyCount; partitionIndex++ {
		partition := c.partitions[partitionIndex]
		for index := range partition.entries {
			if entry := &partition.entries[index]; entry.isDirty {
				entry.isDirty = false
				dirty.entries = append(dirty.entries, bufferEntry{
					offset: uint32(len(dirty.data)), keyLength: entry.keyLength, valueLength: entry.valueLength,
				})
				dirty.data = append(dirty.data, partition.data[entry.offset:][:entry.keyLength+entry.valueLength]...)
			}
		}
	}
	c.dirtyCount, c.dirtySize, c.movedSize = 0, 0, 0
	clear(c.evicted[:])
	for ; c.getSize() > maxSize; c.evictionCount++ {
		index := c.evictionCount % len(c.partitions)
		c.evicted[index], c.partitions[index] = c.partitions[index], &rowBuffer{}
	}
	return dirty
}
