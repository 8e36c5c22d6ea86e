package runstore

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	filterBitsPerKey = 16
	// maxFilterSize bounds the memory of a large run, which has no filter if that leaves it fewer than minFilterBitsPerKey.
	maxFilterSize       = 16 << 20
	minFilterBitsPerKey = 4
)

// filter is a Bloom filter that keeps the bits of a key in one 64-bit word, so that a probe is one
// load. An empty filter excludes nothing.
type filter []byte

func newFilter(keyCount int64) filter {
	if keyCount*minFilterBitsPerKey > 8*maxFilterSize {
		return nil
	}
	return make(filter, min(maxFilterSize, 8*(keyCount*filterBitsPerKey/64+1)))
}

// hashKey starts with the key's partition, so that keys in sorted order touch one part of a filter at a time.
func (s *Store) hashKey(key []byte) uint64 {
	return uint64(key[s.options.PartitionOffset])<<56 | xxhash.Sum64(key)>>8
}

func (f filter) findWord(keyHash uint64) (word []byte, mask uint64) {
	index, _ := bits.Mul64(keyHash, uint64(len(f)/8))
	return f[8*index:], 1<<(keyHash&63) | 1<<(keyHash>>6&63) | 1<<(keyHash>>12&63) | 1<<(keyHash>>18&63)
}

// addHashes takes many hashes at a time, so that their cache misses overlap.
func (f filter) addHashes(keyHashes []uint64) {
	for index := 0; index < len(keyHashes) && len(f) > 0; index++ {
		word, mask := f.findWord(keyHashes[index])
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
}

func (f filter) mayContain(keyHash uint64) bool {
	if len(f) == 0 {
		return true
	}
	word, mask := f.findWord(keyHash)
	return binary.LittleEndian.Uint64(word)&mask == mask
}
