package repair

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

func newTextTuple(texts ...string) change.Tuple {
	var values []change.Value
	for _, text := range texts {
		values = append(values, change.NewText(text))
	}
	return change.AppendTuple(nil, values...)
}

func TestOnlyProvenRowsAreWrittenInTheColumnOrderOfTheTarget(t *testing.T) {
	table := &catalog.Table{Columns: []catalog.Column{{Name: "id"}, {Name: "value"}}}
	part := tableBatch{ColumnNames: []string{"value", "id"}, Items: []item{
		{Key: newTextTuple("1"), Rows: []change.Tuple{newTextTuple("proven", "1")}, IsProven: true},
		{Key: newTextTuple("2"), Rows: []change.Tuple{newTextTuple("unproven", "2")}},
		{Key: newTextTuple("3"), IsProven: true},
		// The donor has one row for these two keys, which are equal numbers.
		{
			Key: newTextTuple("4.0"), EqualKey: newTextTuple("4"), Rows: []change.Tuple{newTextTuple("once", "4")},
			IsProven: true,
		},
		{Key: newTextTuple("4"), Rows: []change.Tuple{newTextTuple("once", "4")}, IsProven: true},
	}}
	keys, rows, err := part.getProvenRows(table)
	require.NoError(t, err)
	require.Equal(t, []change.Tuple{newTextTuple("1"), newTextTuple("3"), newTextTuple("4.0"), newTextTuple("4")}, keys)
	require.Equal(t, []change.Tuple{newTextTuple("1", "proven"), newTextTuple("4", "once")}, rows)

	for _, part.ColumnNames = range [][]string{{"id"}, {"id", "other"}, {"id", "value", "other"}} {
		_, _, err := part.getProvenRows(table)
		require.ErrorContains(t, err, "the donor has the columns")
	}
}

func TestOnlyAnUnreachableAgentIsANetworkFailure(t *testing.T) {
	require.NoError(t, markNetworkFailure(nil))
	for err, expected := range map[error]bool{
		errors.New("connection reset"):             true,
		rpc.Errorf(rpc.CodeUnavailable, "startup"): true,
		rpc.Errorf(codeClaimExpired, "expired"):    true,
		rpc.Errorf(rpc.CodeRefused, "refused"):     false,
		rpc.Errorf(rpc.CodeInternal, "disk full"):  false,
	} {
		require.Equal(t, expected, isNetworkFailure(markNetworkFailure(err)), err.Error())
	}
}

func TestRepairWaitsOnlyForTemporaryBlockers(t *testing.T) {
	var result Result
	result.addRemainingRow("a", "orders", blockerAmbiguous)
	result.addRemainingRow("a", "orders", blockerManualMode)
	result.addRemainingRow("a", "orders", blockerAmbiguous)
	require.False(t, result.isWaiting())

	result.addRemainingRow("a", "users", blockerUnconfirmed)
	require.True(t, result.isWaiting())
	require.Equal(t, []RowGroup{
		{"a", "orders", 2, string(blockerAmbiguous)}, {"a", "orders", 1, string(blockerManualMode)},
		{"a", "users", 1, string(blockerUnconfirmed)},
	}, result.Remaining)
}

func TestBatchSizeFollowsTheDurationOfTheLastWrite(t *testing.T) {
	for name, testCase := range map[string]struct {
		cost         batchCost
		expectedRows int
	}{
		"twice the target duration": {batchCost{rowCount: 10000, writeDuration: 2 * targetWriteDuration}, 5000},
		"very slow": {
			batchCost{rowCount: 10000, writeDuration: 100 * targetWriteDuration}, minBatchRows,
		},
		"very fast":            {batchCost{rowCount: 10000}, maxBatchRows},
		"too small to measure": {batchCost{rowCount: 1, writeDuration: targetWriteDuration}, 3000},
	} {
		tested := pacer{batchRows: 3000}
		tested.recordWrite(testCase.cost)
		require.InDelta(t, testCase.expectedRows, tested.getBatchRows(), 1, name)
	}
}
