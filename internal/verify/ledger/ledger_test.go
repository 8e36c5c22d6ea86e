package ledger_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

var table = change.TableName{Schema: "public", Table: "item"}

func openLedger(t *testing.T, directory string) *ledger.Ledger {
	opened, _, err := ledger.Open(t.Context(), directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func newComparison(site string, position change.Position) ledger.Comparison {
	return ledger.Comparison{Epoch: 1, PrimarySite: "primary", Site: site, ReplicaCount: 2, Position: position}
}

// newDifference takes a digest of 0 for an absent row.
func newDifference(id string, primaryDigest, replicaDigest uint64) localize.Difference {
	return localize.Difference{
		Table: table, KeyColumns: []string{"id"}, Key: change.AppendTuple(nil, change.NewText(id)),
		Primary: localize.Version{Sum: hashtree.Sum{Low: primaryDigest, Count: int64(min(1, primaryDigest))}},
		Replica: localize.Version{Sum: hashtree.Sum{Low: replicaDigest, Count: int64(min(1, replicaDigest))}},
	}
}

func recordDifferences(
	t *testing.T, target *ledger.Ledger, comparison ledger.Comparison, differences ...localize.Difference,
) {
	require.NoError(t, target.RecordDifferences(comparison, differences))
}

// describeMismatches returns "SITE ID KIND POSITION-REPAIRED_POSITION" for each mismatch.
func describeMismatches(t *testing.T, source *ledger.Ledger) []string {
	mismatches, err := source.ListMismatches(ledger.Filter{})
	require.NoError(t, err)
	var descriptions []string
	for _, m := range mismatches {
		descriptions = append(descriptions, fmt.Sprintf("%s %s %s %d-%d",
			m.Site, m.Key["id"], m.Kind, m.Position, m.RepairedPosition))
	}
	return descriptions
}

func TestMismatchesSurviveReopeningAndRepeatedComparisons(t *testing.T) {
	directory := t.TempDir()
	first, _, err := ledger.Open(t.Context(), directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	differences := []localize.Difference{newDifference("1", 5, 6), newDifference("2", 5, 0), newDifference("3", 0, 6)}
	recordDifferences(t, first, newComparison("a", 10), differences[:2]...)
	require.NoError(t, first.Close())

	second := openLedger(t, directory)
	recordDifferences(t, second, newComparison("a", 10), differences...)
	recordDifferences(t, second, newComparison("a", 20), newDifference("1", 7, 7))
	require.NoError(t, second.FinishComparison(newComparison("a", 25), map[change.TableName]localize.Outcome{
		table: localize.OutcomePending,
	}))
	recordDifferences(t, second, newComparison("a", 30), differences[2])
	require.NoError(t, second.FinishComparison(newComparison("a", 30), map[change.TableName]localize.Outcome{
		table: localize.OutcomeFull,
	}))
	require.Equal(t, []string{"a 1 different 10-20", "a 2 missing 10-30", "a 3 extra 10-0"},
		describeMismatches(t, second))

	incidents, err := second.ListIncidents(ledger.Filter{})
	require.NoError(t, err)
	require.Len(t, incidents, 1)
	require.EqualValues(t, 3, incidents[0].MismatchCount)
	require.Equal(t, map[string]int64{"a": 1}, second.GetCounts().Mismatches)
}

func TestOutvotedPrimaryReplacesTheMismatchesOfTheReplicas(t *testing.T) {
	opened := openLedger(t, t.TempDir())
	recordDifferences(t, opened, newComparison("a", 10), newDifference("1", 5, 6), newDifference("2", 5, 6))
	recordDifferences(t, opened, newComparison("b", 10), newDifference("1", 5, 6), newDifference("2", 5, 7))
	recordDifferences(t, opened, newComparison("a", 20), newDifference("1", 6, 6))
	require.Equal(t, []string{"a 2 different 10-0", "primary 1 different 10-0", "b 2 different 10-0"},
		describeMismatches(t, opened))
}

func TestRowRestoredFromOneReplicaDoesNotOutvoteThePrimary(t *testing.T) {
	opened := openLedger(t, t.TempDir())
	record := func(site string, position change.Position, differences ...localize.Difference) {
		comparison := newComparison(site, position)
		comparison.ReplicaCount = 3
		recordDifferences(t, opened, comparison, differences...)
	}
	// The primary receives row 1 as the donor has it, and row 2 in another version. The donor is compared last.
	record("donor", 10, newDifference("1", 0, 6), newDifference("2", 0, 6))
	record("b", 20, newDifference("1", 6, 0), newDifference("2", 7, 0))
	record("c", 20, newDifference("1", 6, 0), newDifference("2", 7, 0))
	record("donor", 20, newDifference("1", 6, 6))
	require.ElementsMatch(t, []string{"donor 1 extra 10-20", "b 1 missing 20-0", "c 1 missing 20-0", "primary 2 extra 20-0"},
		describeMismatches(t, opened))
}

func TestDamagedPrimaryIsTheOutlierWithoutAVote(t *testing.T) {
	opened, difference := openLedger(t, t.TempDir()), newDifference("1", 0, 6)
	difference.Primary.Origin = digestindex.OriginScrub
	recordDifferences(t, opened, newComparison("a", 10), difference)
	require.Equal(t, []string{"primary 1 missing 10-0"}, describeMismatches(t, opened))
}

func TestResyncDifferencesAreNoMismatchesAndDoNotOutvoteThePrimary(t *testing.T) {
	opened := openLedger(t, t.TempDir())
	for _, site := range []string{"a", "b"} {
		comparison := newComparison(site, 10)
		comparison.IsResync = true
		recordDifferences(t, opened, comparison, newDifference("1", 5, 6))
	}
	require.Empty(t, describeMismatches(t, opened))
	require.Equal(t, map[string]int64{"a": 1, "b": 1}, opened.GetCounts().Differences)
	require.NoError(t, opened.CloseOtherDifferences(newComparison("", 0), []string{"a"}))
	require.Equal(t, map[string]int64{"a": 1}, opened.GetCounts().Differences)
}

func TestRecordIsDecidedOnceAndPruned(t *testing.T) {
	opened := openLedger(t, t.TempDir())
	checkpoint := digest.Checkpoint{Position: 10, IsComplete: true, IsConsistent: true, SealedAt: time.Unix(100, 0)}
	for index, site := range []string{"primary", "a", "a"} {
		_, isNewlyDecided, err := opened.MergeRecord(verdict.Record{
			Position: 10, PrimarySite: "primary", Sites: []string{"primary", "a"},
			Checkpoints: map[string]digest.Checkpoint{site: checkpoint},
		})
		require.NoError(t, err)
		require.Equal(t, index == 1, isNewlyDecided)
	}
	for _, cutoff := range []int64{99, 101} {
		require.NoError(t, opened.PruneRecords(time.Unix(cutoff, 0)))
		_, isFound, err := opened.GetRecord(10)
		require.NoError(t, err)
		require.Equal(t, cutoff == 99, isFound)
	}
}

func listResolutions(t *testing.T, source *ledger.Ledger) (resolutions []ledger.Resolution) {
	mismatches, err := source.ListMismatches(ledger.Filter{})
	require.NoError(t, err)
	for _, mismatch := range mismatches {
		resolutions = append(resolutions, mismatch.Resolution)
	}
	return resolutions
}

func TestOnlyAnOperatorClosesAMismatchOfThePrimary(t *testing.T) {
	opened := openLedger(t, t.TempDir())
	var damaged, equal []localize.Difference
	for _, id := range []string{"1", "2", "3"} {
		difference := newDifference(id, 5, 6)
		difference.Primary.Origin = digestindex.OriginScrub
		damaged, equal = append(damaged, difference), append(equal, newDifference(id, 7, 7))
	}
	recordDifferences(t, opened, newComparison("a", 10), damaged...)
	mismatches, err := opened.ListMismatches(ledger.Filter{})
	require.NoError(t, err)
	require.NoError(t, opened.RecordDecision([]ledger.ID{mismatches[0].ID}, ledger.ResolutionRepaired))
	recordDifferences(t, opened, newComparison("a", 20), equal...)
	require.NoError(t, opened.RecordDecision([]ledger.ID{mismatches[1].ID}, ledger.ResolutionAccepted))
	// A replica that lags reports the same period again.
	recordDifferences(t, opened, newComparison("b", 10), damaged...)
	recordDifferences(t, opened, newComparison("b", 20), equal[1:]...)
	expected := []ledger.Resolution{ledger.ResolutionRepaired, ledger.ResolutionAccepted, ledger.ResolutionOverwritten}
	require.Equal(t, expected, listResolutions(t, opened))
	require.Equal(t, map[string]int64{"primary": 1}, opened.GetCounts().Mismatches)

	recordDifferences(t, opened, newComparison("a", 30), damaged[0])
	require.Equal(t, append(expected, ""), listResolutions(t, opened))
	require.NoError(t, opened.CloseOtherDifferences(newComparison("", 0), nil))
	require.Equal(t, append(expected, ledger.ResolutionOverwritten), listResolutions(t, opened))
}

func TestAcceptanceClosesAnImportedIncident(t *testing.T) {
	source, target := openLedger(t, t.TempDir()), openLedger(t, t.TempDir())
	damaged := newDifference("1", 5, 6)
	damaged.Primary.Origin = digestindex.OriginScrub
	recordDifferences(t, source, newComparison("a", 10), damaged)
	recordDifferences(t, source, newComparison("a", 20), newDifference("1", 7, 7))
	require.NoError(t, source.ExportHistory(target.ImportHistory))
	mismatches, err := target.ListMismatches(ledger.Filter{IsOpenOnly: true})
	require.NoError(t, err)
	require.NoError(t, target.RecordDecision([]ledger.ID{mismatches[0].ID}, ledger.ResolutionAccepted))
	incidents, err := target.ListIncidents(ledger.Filter{IsOpenOnly: true})
	require.NoError(t, err)
	require.Empty(t, incidents)
}

func TestBackupRestoresClosedMismatches(t *testing.T) {
	lost := openLedger(t, t.TempDir())
	recordDifferences(t, lost, newComparison("a", 10), newDifference("1", 5, 6), newDifference("2", 5, 0))
	recordDifferences(t, lost, newComparison("a", 20), newDifference("1", 5, 5))
	backup, err := lost.CreateBackup("primary")
	require.NoError(t, err)

	restored := openLedger(t, t.TempDir())
	for _, target := range []*ledger.Ledger{lost, restored} {
		_, err = target.RestoreBackup(backup)
		require.NoError(t, err)
		recordDifferences(t, target, newComparison("a", 10), newDifference("2", 5, 0))
		require.Equal(t, []string{"a 1 different 10-20", "a 2 missing 10-0"}, describeMismatches(t, target))
		require.EqualValues(t, 1, target.GetCounts().Mismatches["a"])
	}
}
