package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

func TestCursorRecordsAMatchOnlyForEqualCompleteCheckpoints(t *testing.T) {
	complete := digest.Checkpoint{Position: 20, IsComplete: true, Root: hashtree.Sum{Low: 1, Count: 1}}
	otherRows, otherSchema, incomplete := complete, complete, complete
	otherRows.Root.Low++
	otherSchema.SchemaDigest = rowhash.Digest{1}
	incomplete.IsComplete = false

	for name, testCase := range map[string]struct {
		pair                  checkpointPair
		expectedMatchPosition change.Position
	}{
		"equal":              {checkpointPair{primary: complete, replica: complete}, 20},
		"other rows":         {checkpointPair{primary: complete, replica: otherRows}, 10},
		"other schema":       {checkpointPair{primary: complete, replica: otherSchema}, 10},
		"incomplete replica": {checkpointPair{primary: complete, replica: incomplete}, 10},
		"incomplete primary": {checkpointPair{primary: incomplete, replica: complete}, 10},
	} {
		cursor := testCase.pair.getCursor(ledger.Cursor{Position: 10, MatchPosition: 10})
		require.EqualValues(t, 20, cursor.Position, name)
		require.Equal(t, testCase.expectedMatchPosition, cursor.MatchPosition, name)
	}

	pair := checkpointPair{primary: complete, replica: complete}
	require.EqualValues(t, 20, pair.getCursor(ledger.Cursor{UncertainPosition: 20}).UncertainPosition)
	require.Zero(t, pair.getCursor(ledger.Cursor{UncertainPosition: 19}).UncertainPosition)
}

func TestOtherLineageIsPendingUnlessTheDefinitionsDiffer(t *testing.T) {
	primary := digest.Checkpoint{IsComplete: true, LineageDigest: "altered"}
	require.Equal(t, primary, maskOtherLineages(primary, primary))

	replica := digest.Checkpoint{IsComplete: true}
	masked := maskOtherLineages(primary, replica)
	require.False(t, masked.IsComplete)
	require.True(t, masked.IsCatalogStale)
	require.NotEmpty(t, masked.PendingReason)

	replica.SchemaDigest = rowhash.Digest{1}
	require.Equal(t, replica, maskOtherLineages(primary, replica), "a mismatch of the definitions stays visible")
	primary.IsComplete = false
	require.False(t, maskOtherLineages(primary, replica).IsComplete, "the primary's SchemaDigest is not meaningful")
}
