package snapshot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeSetAgreesWithABitmap(t *testing.T) {
	const size = 40
	random := rand.New(rand.NewPCG(1, 0))
	newRange := func() Range {
		start := random.IntN(size)
		return Range{Start: TupleID(start), End: TupleID(min(start+1+random.IntN(12), size))}
	}
	var set RangeSet
	var bitmap [size]bool
	for range 5000 {
		changed, isAdded := newRange(), random.IntN(3) > 0
		if isAdded {
			set.AddRange(changed)
		} else {
			set.RemoveRange(changed)
		}
		for id := changed.Start; id < changed.End; id++ {
			bitmap[id] = isAdded
		}
		for index := 1; index < len(set); index++ {
			require.Less(t, set[index-1].End, set[index].Start)
		}
		counted := newRange()
		covered := slices.DeleteFunc(slices.Clone(bitmap[counted.Start:counted.End]), func(isSet bool) bool { return !isSet })
		require.EqualValues(t, len(covered), set.CountCovered(counted))
		gap, hasGap := set.FindFirstGap(size)
		require.Equal(t, slices.Contains(bitmap[:], false), hasGap)
		if hasGap {
			require.EqualValues(t, slices.Index(bitmap[:], false), gap.Start)
			require.Zero(t, set.CountCovered(gap))
			require.True(t, gap.End == size || bitmap[gap.End])
		}
	}
}
