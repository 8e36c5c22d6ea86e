package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

func TestComputedColumnExplainsARowWhoseChecksumsAreEqual(t *testing.T) {
	classifier := rowClassifier{
		replicaSite: "a", evidence: &tableEvidence{altered: replica.AlteredColumns{ComputedNames: []string{"token"}}},
		table: digestindex.Table{Definition: &digestindex.Definition{Catalog: &catalog.Table{KeyColumns: []string{"id"}}}},
	}
	isExplained := func(replicaCount int64, columns ...string) bool {
		return classifier.isComputedDifference(ledger.DivergedRow{Differences: map[string]ledger.ReplicaDifference{"a": {
			Primary: localize.Version{Sum: hashtree.Sum{Count: 1}}, Replica: localize.Version{Sum: hashtree.Sum{Count: replicaCount}},
			Columns: columns,
		}}})
	}
	require.True(t, isExplained(1, "token"))
	require.True(t, isExplained(1))
	require.False(t, isExplained(1, "note", "token"))
	require.False(t, isExplained(0))
}
