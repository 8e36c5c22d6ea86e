package backfill

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func TestRangeSetAgreesWithABitmap(t *testing.T) {
	const size = 40
	random := rand.New(rand.NewPCG(1, 0))
	newRange := func() snapshot.Range {
		start := random.IntN(size)
		return snapshot.Range{Start: snapshot.TupleID(start), End: snapshot.TupleID(min(start+1+random.IntN(12), size))}
	}
	var set rangeSet
	var bitmap [size]bool
	for range 5000 {
		changed, isAdded := newRange(), random.IntN(3) > 0
		if isAdded {
			set.addRange(changed)
		} else {
			set.removeRange(changed)
		}
		for id := changed.Start; id < changed.End; id++ {
			bitmap[id] = isAdded
		}
		for index := 1; index < len(set); index++ {
			require.Less(t, set[index-1].End, set[index].Start)
		}
		counted := newRange()
		covered := slices.DeleteFunc(slices.Clone(bitmap[counted.Start:counted.End]), func(isSet bool) bool { return !isSet })
		require.EqualValues(t, len(covered), set.countCovered(counted))
		gap, hasGap := set.findFirstGap(size)
		require.Equal(t, slices.Contains(bitmap[:], false), hasGap)
		if hasGap {
			require.EqualValues(t, slices.Index(bitmap[:], false), gap.Start)
			require.Zero(t, set.countCovered(gap))
			require.True(t, gap.End == size || bitmap[gap.End])
		}
	}
}
