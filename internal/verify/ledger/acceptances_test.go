package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// openWithOverwritten returns a ledger and its two mismatches with ledger.ResolutionOverwritten.
func openWithOverwritten(t *testing.T) (*ledger.Ledger, []ledger.Mismatch) {
	opened := openLedger(t, t.TempDir())
	for _, id := range []string{"1", "2"} {
		damaged := newDifference(id, 5, 6)
		damaged.Primary.Origin = digestindex.OriginScrub
		recordDifferences(t, opened, newComparison("a", 10), damaged)
		recordDifferences(t, opened, newComparison("a", 20), newDifference(id, 7, 7))
	}
	mismatches, err := opened.ListOverwritten("primary")
	require.NoError(t, err)
	require.Len(t, mismatches, 2)
	return opened, mismatches
}

func TestImportClosesAMismatchThatALaterPrimaryHasAccepted(t *testing.T) {
	former, mismatches := openWithOverwritten(t)
	promoted := openLedger(t, t.TempDir())
	require.NoError(t, former.ExportHistory(promoted.ImportHistory))
	require.NoError(t, promoted.RecordDecision([]ledger.ID{mismatches[0].ID}, ledger.ResolutionAccepted))
	for range 2 {
		require.NoError(t, promoted.ExportHistory(former.ImportHistory))
		require.Equal(t, []ledger.Resolution{ledger.ResolutionAccepted, ledger.ResolutionOverwritten},
			listResolutions(t, former))
		require.Equal(t, map[string]int64{"primary": 1}, former.GetCounts().Mismatches)
		require.EqualValues(t, 1, former.GetCounts().OverwrittenCount)
	}
}

func TestAcceptanceCoversOnlyItsOwnMismatch(t *testing.T) {
	primary, mismatches := openWithOverwritten(t)
	require.NoError(t, primary.RecordDecision([]ledger.ID{mismatches[0].ID}, ledger.ResolutionAccepted))
	accepted, err := primary.ListAccepted()
	require.NoError(t, err)
	require.Equal(t, mismatches[1:], ledger.RemoveAccepted(slices.Clone(mismatches), accepted))

	mismatches[0].DetectedAt = mismatches[0].DetectedAt.Add(time.Minute)
	require.Equal(t, mismatches, ledger.RemoveAccepted(slices.Clone(mismatches), accepted))
}
