package hashtree

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

func TestSumEqualsIntegerArithmeticModulo128Bits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sum Sum
		var expected big.Int
		var expectedCount int64
		for index, count := range rapid.SliceOf(rapid.Int64Range(-1<<40, 1<<40)).Draw(t, "counts") {
			digest := rowhash.HashBytes([]byte{byte(index)})
			sum, expectedCount = sum.Add(NewSum(digest, count)), expectedCount+count
			expected.Add(&expected, new(big.Int).Mul(new(big.Int).SetBytes(digest[:]), big.NewInt(count)))
		}
		require.Equal(
			t, fmt.Sprintf("%032x", expected.Mod(&expected, new(big.Int).Lsh(big.NewInt(1), 128))), sum.String(),
		)
		require.Equal(t, expectedCount, sum.Count)
	})
}

func TestChildrenPartitionTheirParent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keyHash, childBits := rapid.Uint32().Draw(t, "keyHash"), rapid.Uint8Max(LeafBits).Draw(t, "childBits")
		parent := NewRange(keyHash, rapid.Uint8Max(MaxBits-childBits).Draw(t, "bits"))
		require.NoError(t, parent.Validate(childBits))
		index := parent.GetChildIndex(childBits, keyHash)
		require.Equal(t, NewRange(keyHash, parent.Bits+childBits), parent.GetChild(childBits, index))
		require.Equal(t, parent.GetLastHash(), parent.GetChild(childBits, 1<<childBits-1).GetLastHash())
		if parent.Bits+childBits <= LeafBits {
			var tree Tree
			expected := make([]Sum, 1<<childBits)
			expected[index] = Sum{Low: 7, Count: 1}
			tree.Add(Term{Leaf: GetLeaf(keyHash), Sum: expected[index]})
			require.Equal(t, expected, tree.GetChildren(parent, childBits))
		}
	})
}

func TestValidateRejectsMalformedRanges(t *testing.T) {
	require.Error(t, Range{Prefix: 1, Bits: 8}.Validate(0))
	require.Error(t, Range{Bits: 30}.Validate(3))
	require.Error(t, Range{}.Validate(LeafBits+1))
}

func FuzzDecodeTerms(f *testing.F) {
	f.Add(AppendTerm(nil, Term{Leaf: leafCount - 1, Sum: Sum{High: 1, Low: 2, Count: -3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		if DecodeTerms(data, func(term Term) { encoded = AppendTerm(encoded, term) }) == nil {
			require.Equal(t, string(data), string(encoded))
		}
	})
}
