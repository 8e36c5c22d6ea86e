package digestindex

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// sortRowKeys returns the indexes of keyCount row keys in key order. It sorts integers that hold the
// start of a key above its index, and compares whole keys only on a tie.
func sortRowKeys(keyCount int, getKey func(index int) []byte) []uint64 {
	order, usedBits := make([]uint64, keyCount), uint64(1)
	for index := range order {
		order[index] = binary.BigEndian.Uint64(getKey(index)[tableIDOffset:])
		usedBits |= order[index]
	}
	indexMask := uint64(1)<<bits.Len(uint(keyCount)) - 1
	for index := range order {
		order[index] = order[index]<<bits.LeadingZeros64(usedBits)&^indexMask | uint64(index)
	}
	slices.Sort(order)
	for start := 0; start < keyCount; {
		end := start
		for prefix := order[start] &^ indexMask; end < keyCount && order[end]&^indexMask == prefix; end++ {
			order[end] &= indexMask
		}
		slices.SortFunc(order[start:end], func(a, b uint64) int {
			return bytes.Compare(getKey(int(a)), getKey(int(b)))
		})
		start = end
	}
	return order
}

func sortLookups(lookups []lookup) []uint64 {
	return sortRowKeys(len(lookups), func(index int) []byte { return lookups[index].key })
}

// arena copies short slices into shared blocks, whose size doubles up to maxArenaBlockSize.
type arena struct{ block []byte }

const maxArenaBlockSize = 64 << 10

func (a *arena) clone(data []byte) []byte {
	if len(data) > cap(a.block)-len(a.block) {
		a.block = make([]byte, 0, max(len(data), min(2*cap(a.block), maxArenaBlockSize)))
	}
	start := len(a.block)
	a.block = append(a.block, data...)
	return slices.Clip(a.block[start:])
}
