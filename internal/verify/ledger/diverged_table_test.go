package ledger

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/localize"
)

func TestRangesShrinkSurviveARestartAndBecomeKeys(t *testing.T) {
	t.Parallel()
	directory, table := t.TempDir(), change.TableName{Schema: "public", Table: "item"}
	openLedger := func() *Ledger {
		opened, _, err := Open(t.Context(), directory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return opened
	}
	history := openLedger()
	defer func() { require.NoError(t, history.Close()) }()
	comparison := Comparison{Epoch: 1, PrimarySite: "a", Site: "b", ReplicaCount: 3}
	finishComparison := func(keys []localize.Difference, keyCounts ...int64) {
		comparison.Position++
		report := localize.RangeReport{Table: table}
		for index, keyCount := range keyCounts {
			report.Ranges = append(report.Ranges, localize.RangeCount{Range: hashtree.Range{}.GetChild(4, index), KeyCount: keyCount})
		}
		if len(keyCounts) > 0 {
			require.NoError(t, history.RecordRanges(comparison, report))
		}
		require.NoError(t, history.RecordDifferences(comparison, keys))
		require.NoError(t, history.FinishComparison(comparison, map[change.TableName]localize.Outcome{table: localize.OutcomeFull}))
	}
	requireState := func(differenceCount, incidentRowCount int64, expectedMismatches string) {
		t.Helper()
		mismatches, err := history.ListMismatches(Filter{})
		require.NoError(t, err)
		var actual string
		for _, mismatch := range mismatches {
			actual += fmt.Sprintf("[%s %d %s]", mismatch.Kind, mismatch.RowCount, mismatch.Resolution)
		}
		require.Equal(t, expectedMismatches, actual)
		incidents, err := history.ListIncidents(Filter{})
		require.NoError(t, err)
		require.Len(t, incidents, 1)
		require.Equal(t, []int64{differenceCount, incidentRowCount}, []int64{history.GetCounts().Differences["b"], incidents[0].MismatchCount})
	}
	newKey := func(id string) []localize.Difference {
		return []localize.Difference{{
			Table: table, KeyColumns: []string{"id"}, Key: change.AppendTuple(nil, change.NewText(id)),
			Primary: localize.Version{Sum: hashtree.Sum{Low: 1, Count: 1}},
		}}
	}

	finishComparison(newKey("1"))
	finishComparison(nil, 30000, 20000, 10)
	requireState(50010, 50011, "[missing 0 ][range 30000 ][range 20000 ][range 10 ]")
	require.NoError(t, history.Close())
	history = openLedger()
	finishComparison(nil, 1000, 500)
	requireState(1500, 50011, "[missing 0 ][range 30000 ][range 20000 ][range 10 repaired]")
	finishComparison(newKey("2"))
	requireState(1, 50011, "[missing 0 repaired][range 29999 listed][range 20000 repaired][range 10 repaired][missing 0 ]")
	require.Equal(t, map[string]int64{"b": 1}, history.GetCounts().Mismatches)
	require.Empty(t, history.GetCounts().GetDivergedTables("b"))
}
