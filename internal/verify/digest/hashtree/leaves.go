package hashtree

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// LeafBits is the prefix length of the smallest ranges whose sums are stored for every table.
const LeafBits = 12

const (
	leafCount = 1 << LeafBits
	// EncodedTermSize is the length of what AppendTerm appends.
	EncodedTermSize = 2 + 3*8
	splitFlag       = 1 << 15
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
	// IsSplit marks a stored leaf whose parts have stored sums too.
	IsSplit bool
	Sum     Sum
}

// AppendTerm appends the encoding of term to buffer.
func AppendTerm(buffer []byte, term Term) []byte {
	if term.IsSplit {
		term.Leaf |= splitFlag
	}
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(term.Leaf))
	buffer = binary.BigEndian.AppendUint64(buffer, term.Sum.High)
	buffer = binary.BigEndian.AppendUint64(buffer, term.Sum.Low)
	return binary.BigEndian.AppendUint64(buffer, uint64(term.Sum.Count))
}

// DecodeTerms calls visit for each term that AppendTerm wrote to data.
func DecodeTerms(data []byte, visit func(Term)) error {
	if len(data)%EncodedTermSize != 0 {
		return fmt.Errorf("length %d of encoded terms is not a multiple of %d", len(data), EncodedTermSize)
	}
	for encoded := range slices.Chunk(data, EncodedTermSize) {
		leaf := Leaf(binary.BigEndian.Uint16(encoded))
		if leaf&^splitFlag >= leafCount {
			return fmt.Errorf("leaf %d is outside [0, %d)", leaf, leafCount)
		}
		visit(Term{Leaf: leaf &^ splitFlag, IsSplit: leaf&splitFlag != 0, Sum: Sum{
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

// Add adds term to that of its leaf.
func (c *Combiner) Add(term Term) {
	if position := c.positions[term.Leaf]; position > 0 {
		c.terms[position-1].Sum = c.terms[position-1].Sum.Add(term.Sum)
		return
	}
	c.terms = append(c.terms, term)
	c.positions[term.Leaf] = uint16(len(c.terms))
}

// TakeTerms removes and returns one term for each leaf that Add has received. The result is valid until the next Add.
func (c *Combiner) TakeTerms() []Term {
	terms := c.terms
	for _, term := range terms {
		c.positions[term.Leaf] = 0
	}
	c.terms = terms[:0]
	return terms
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
