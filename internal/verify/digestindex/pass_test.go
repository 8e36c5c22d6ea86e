package digestindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func TestPageIsPendingUntilEachOfItsTuplesIsMerged(t *testing.T) {
	t.Parallel()
	const page = snapshot.TupleIDsPerPage
	pass := Pass{PendingPages: []PageRange{{End: 3}}}
	require.True(t, pass.removePendingTuples(snapshot.Range{Start: 10, End: 2*page + 5}))
	require.Equal(t, []PageRange{{0, 1}, {2, 3}}, pass.PendingPages)
	require.Equal(t, snapshot.RangeSet{{End: 10}, {Start: 2*page + 5, End: 3 * page}}, pass.GetPendingTuples())
	require.False(t, pass.removePendingTuples(snapshot.Range{End: 11}))
	require.True(t, pass.removePendingTuples(snapshot.Range{End: 10}))
	require.True(t, pass.removePendingTuples(snapshot.Range{Start: 2*page + 5, End: 3 * page}))
	require.Empty(t, pass.PendingPages)
	require.Empty(t, pass.MergedTuples)
}
