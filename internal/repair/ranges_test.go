package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

func TestSlicesCoverEachRangeOnceAndResumeAtAHash(t *testing.T) {
	t.Parallel()
	var diverged ledger.DivergedTable
	for index, keyCount := range []int64{10, maxSliceKeys / 2, maxSliceKeys / 2, maxSliceKeys + 1, 10} {
		diverged.Ranges = append(diverged.Ranges, ledger.DivergedRange{Range: hashtree.Range{}.GetChild(4, index), MaxKeyCount: keyCount})
	}
	require.Equal(t, "[[00000000/4 10000000/4] [20000000/4] [30000000/5] [38000000/5] [40000000/4]]",
		fmt.Sprint(splitIntoSlices(diverged, 0)))
	require.Equal(t, "[[38000000/5] [40000000/4] [00000000/4 10000000/4] [20000000/4] [30000000/5]]",
		fmt.Sprint(splitIntoSlices(diverged, 0x38000000)))
}
