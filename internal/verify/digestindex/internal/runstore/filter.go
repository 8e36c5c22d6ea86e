package runstore

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	filterBitsPerKey = 16
	// maxFilterSize bounds the memory of a large run. If that leaves it fewer than minFilterBitsPerKey, each of its
	// data pages has a filter instead, which is stored in the index page and so stays on disk.
	maxFilterSize        = 16 << 20
	minFilterBitsPerKey  = 4
	pageFilterBitsPerKey = 10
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

// appendPageFilter appends the filter of a data page whose keys have keyHashes, which it modifies.
func appendPageFilter(buffer []byte, keyHashes []uint64) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, 8*((len(keyHashes)*pageFilterBitsPerKey+63)/64))...)
	for index, keyHash := range keyHashes {
		keyHashes[index] = getPageHash(keyHash)
	}
	filter(buffer[start:]).addHashes(keyHashes)
	return buffer
}

// getPageHash mixes the low bits of keyHash into the high ones, which are equal for the keys of a page.
func getPageHash(keyHash uint64) uint64 { return keyHash * 0x9E3779B97F4A7C15 }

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
