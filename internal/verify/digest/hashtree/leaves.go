package hashtree

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// LeafBits is the prefix length of the smallest ranges whose sums are stored. The sum of a smaller
// range is computed from its rows.
const LeafBits = 12

const (
	leafCount       = 1 << LeafBits
	encodedTermSize = 2 + 3*8
)

// Leaf is the index of a range with LeafBits bits.
type Leaf uint16

// GetLeaf returns the leaf that contains keyHash.
func GetLeaf(keyHash uint32) Leaf {
	return Leaf(keyHash >> (MaxBits - LeafBits))
}

// Term is an amount to add to one leaf. A list of terms represents a change of a tree, or a sparse tree.
type Term struct {
	Leaf Leaf
	Sum  Sum
}

// AppendTerm appends the encoding of term to buffer.
func AppendTerm(buffer []byte, term Term) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(term.Leaf))
	buffer = binary.BigEndian.AppendUint64(buffer, term.Sum.High)
	buffer = binary.BigEndian.AppendUint64(buffer, term.Sum.Low)
	return binary.BigEndian.AppendUint64(buffer, uint64(term.Sum.Count))
}

// DecodeTerms calls visit for each term that AppendTerm wrote to data.
func DecodeTerms(data []byte, visit func(Term)) error {
	if len(data)%encodedTermSize != 0 {
		return fmt.Errorf("length %d of encoded terms is not a multiple of %d", len(data), encodedTermSize)
	}
	for encoded := range slices.Chunk(data, encodedTermSize) {
		leaf := Leaf(binary.BigEndian.Uint16(encoded))
		if leaf >= leafCount {
			return fmt.Errorf("leaf %d is outside [0, %d)", leaf, leafCount)
		}
		visit(Term{Leaf: leaf, Sum: Sum{
			High:  binary.BigEndian.Uint64(encoded[2:]),
			Low:   binary.BigEndian.Uint64(encoded[10:]),
			Count: int64(binary.BigEndian.Uint64(encoded[18:])),
		}})
	}
	return nil
}

// Combiner adds up the terms of each leaf.
type Combiner struct {
	terms []Term
	// positions has, for each leaf in terms, its index plus one.
	positions [leafCount]uint16
}

// Combine returns one term for each leaf that occurs in the encoded terms. The result is valid until the next call.
func (c *Combiner) Combine(data []byte) ([]Term, error) {
	for _, term := range c.terms {
		c.positions[term.Leaf] = 0
	}
	c.terms = c.terms[:0]
	err := DecodeTerms(data, func(term Term) {
		if position := c.positions[term.Leaf]; position > 0 {
			c.terms[position-1].Sum = c.terms[position-1].Sum.Add(term.Sum)
			return
		}
		c.terms = append(c.terms, term)
		c.positions[term.Leaf] = uint16(len(c.terms))
	})
	return c.terms, err
}

// Tree holds every leaf of a table. Inner nodes are computed on request.
type Tree [leafCount]Sum

// Add adds term to its leaf.
func (t *Tree) Add(term Term) { t[term.Leaf] = t[term.Leaf].Add(term.Sum) }

// Subtract undoes Add.
func (t *Tree) Subtract(term Term) { t[term.Leaf] = t[term.Leaf].Subtract(term.Sum) }

// GetChildren returns the sums of the 2^childBits children of parent. parent.Bits+childBits is at most LeafBits.
func (t *Tree) GetChildren(parent Range, childBits uint8) []Sum {
	children := make([]Sum, 1<<childBits)
	for offset, sum := range t[GetLeaf(parent.Prefix) : GetLeaf(parent.GetLastHash())+1] {
		index := offset >> (LeafBits - parent.Bits - childBits)
		children[index] = children[index].Add(sum)
	}
	return children
}
