package apply

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
)

// keysPerFilterWord gives keyIndex.filter about 16 bits for each key, and so 6% false positives.
const keysPerFilterWord = 4

var keyHashSeed = maphash.MakeSeed()

// keyIndex locates the keys of a table in its netChanges.
type keyIndex struct {
	indexByKey map[string]int
	// filter is a Bloom filter with one hash function. Each later batch looks up all its keys, which are mostly absent,
	// and the filter fits a processor's cache where the map does not.
	filter     []uint64
	filterOnce sync.Once
}

func hashKey(key string) uint64 { return maphash.String(keyHashSeed, key) }

func (k *keyIndex) locateBit(hash uint64) (word *uint64, mask uint64) {
	return &k.filter[(hash>>32)*uint64(len(k.filter))>>32], 1 << (hash % 64)
}

// hasKey is safe for concurrent use. No key may be added after the first call.
func (k *keyIndex) hasKey(key string, hash uint64) bool {
	k.filterOnce.Do(func() {
		k.filter = make([]uint64, len(k.indexByKey)/keysPerFilterWord+1)
		for indexedKey := range k.indexByKey {
			word, mask := k.locateBit(hashKey(indexedKey))
			*word |= mask
		}
	})
	if word, mask := k.locateBit(hash); *word&mask == 0 {
		return false
	}
	_, isFound := k.indexByKey[key]
	return isFound
}

// sortEntry holds the first bytes of a key that can differ, so that most comparisons read no other memory.
type sortEntry struct {
	prefix [2]uint64
	index  int
}

// sortByKey orders changes for index locality: an encoded value starts with its length, so non-negative
// integers sort numerically.
func sortByKey(netChanges []netChange) []sortEntry {
	const columnCountSize = 2
	entries := make([]sortEntry, len(netChanges))
	for index := range netChanges {
		var prefix [16]byte
		copy(prefix[:], netChanges[index].key[columnCountSize:])
		entries[index] = sortEntry{
			[2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])}, index,
		}
	}
	slices.SortFunc(entries, func(left, right sortEntry) int {
		switch {
		case left.prefix[0] != right.prefix[0]:
			return cmp.Compare(left.prefix[0], right.prefix[0])
		case left.prefix[1] != right.prefix[1]:
			return cmp.Compare(left.prefix[1], right.prefix[1])
		default:
			return strings.Compare(netChanges[left.index].key, netChanges[right.index].key)
		}
	})
	return entries
}
