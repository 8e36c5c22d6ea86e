// Package hashtree defines the additive hash tree of a table. A node is a Range of key hashes, and
// its value is the Sum of the digests of the rows in that range. A parent is therefore the sum of its
// children, and a change is undone by subtracting it.
package hashtree

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// Sum is the hash of a multiset of rows: their digests added modulo 2^128, and their number.
// The zero value is the hash of the empty set.
type Sum struct {
	High  uint64 `json:"high"`
	Low   uint64 `json:"low"`
	Count int64  `json:"count"`
}

// NewSum returns the hash of count rows with the same digest. A negative count removes rows.
func NewSum(digest rowhash.Digest, count int64) Sum {
	magnitude := uint64(max(count, -count))
	carry, low := bits.Mul64(binary.BigEndian.Uint64(digest[8:]), magnitude)
	sum := Sum{High: binary.BigEndian.Uint64(digest[:8])*magnitude + carry, Low: low, Count: int64(magnitude)}
	if count < 0 {
		return Sum{}.Subtract(sum)
	}
	return sum
}

// Add returns the hash of the rows of both s and other.
func (s Sum) Add(other Sum) Sum {
	low, carry := bits.Add64(s.Low, other.Low, 0)
	return Sum{High: s.High + other.High + carry, Low: low, Count: s.Count + other.Count}
}

// Subtract returns the hash of the rows of s without those of other.
func (s Sum) Subtract(other Sum) Sum {
	low, borrow := bits.Sub64(s.Low, other.Low, 0)
	return Sum{High: s.High - other.High - borrow, Low: low, Count: s.Count - other.Count}
}

// String returns the sum of the digests in hexadecimal, without the count.
func (s Sum) String() string {
	return fmt.Sprintf("%016x%016x", s.High, s.Low)
}
