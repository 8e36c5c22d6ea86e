package hashtree

import "fmt"

// MaxBits is the length of a key hash.
const MaxBits = 32

// Range is the set of key hashes whose first Bits bits equal those of Prefix. The other bits of
// Prefix are zero. The zero value covers a whole table.
type Range struct {
	Prefix uint32 `json:"prefix"`
	Bits   uint8  `json:"bits"`
}

// NewRange returns the range with a prefix of bitCount bits that contains keyHash.
func NewRange(keyHash uint32, bitCount uint8) Range {
	return Range{Prefix: keyHash &^ (^uint32(0) >> bitCount), Bits: bitCount}
}

// GetLastHash returns the highest key hash in the range.
func (r Range) GetLastHash() uint32 {
	return r.Prefix | ^uint32(0)>>r.Bits
}

// GetChild returns part index of the 2^childBits equal parts of the range.
func (r Range) GetChild(childBits uint8, index int) Range {
	bitCount := r.Bits + childBits
	return Range{Prefix: r.Prefix | uint32(index)<<(MaxBits-bitCount), Bits: bitCount}
}

// GetChildIndex returns the index of the child that contains keyHash, which is in the range.
func (r Range) GetChildIndex(childBits uint8, keyHash uint32) int {
	return int((keyHash - r.Prefix) >> (MaxBits - r.Bits - childBits))
}

// Validate checks that the range is well formed and can be divided by childBits.
func (r Range) Validate(childBits uint8) error {
	if int(r.Bits)+int(childBits) > MaxBits || childBits > LeafBits || r != NewRange(r.Prefix, r.Bits) {
		return fmt.Errorf("range %s with childBits %d is invalid", r, childBits)
	}
	return nil
}

// String returns the range as a hexadecimal prefix and its length in bits, such as a3f00000/12.
func (r Range) String() string {
	return fmt.Sprintf("%08x/%d", r.Prefix, r.Bits)
}
