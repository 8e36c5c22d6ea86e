package hasher

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// keylessRelation is used because a repeated insert changes its row count.
var keylessRelation = &change.Relation{Name: change.TableName{Schema: "public", Table: "sample"}, HasFullIdentity: true}

func openFeed(t *testing.T, directory string) *feed {
	index, err := digestindex.Open(directory, []byte("secret"), slog.Default())
	require.NoError(t, err)
	definition := &digestindex.Definition{
		Catalog: &catalog.Table{Name: keylessRelation.Name}, Fingerprint: catalog.Fingerprint{IsPublished: true},
	}
	require.NoError(t, index.ReconcileTables([]*digestindex.Definition{definition}, snapshot.Snapshot{}))
	return &feed{index: index, cursor: index.GetCursor()}
}

func applyInserts(t *testing.T, f *feed, xid change.XID, rowCount int, hasMore bool) error {
	insert := change.Change{Operation: change.OperationInsert, Relation: keylessRelation, New: change.AppendTuple(nil)}
	fragment := &change.Transaction{
		XID: xid, Changes: slices.Repeat([]change.Change{insert}, rowCount), HasMore: hasMore,
	}
	return f.applyFragment(t.Context(), fragment, digestindex.Cursor{})
}

func TestRestartInsideTransactionAppliesEachChangeOnce(t *testing.T) {
	directory := t.TempDir()
	interrupted := openFeed(t, directory)
	require.NoError(t, applyInserts(t, interrupted, 7, 4, true))
	require.NoError(t, interrupted.index.Flush())
	require.NoError(t, applyInserts(t, interrupted, 7, 4, true))
	require.NoError(t, interrupted.index.Close())

	resumed := openFeed(t, directory)
	defer func() { require.NoError(t, resumed.index.Close()) }()
	require.ErrorIs(t, applyInserts(t, resumed, 8, 1, false), errRebuild)
	for _, rowCount := range []int{3, 3, 3, 1} {
		require.NoError(t, applyInserts(t, resumed, 7, rowCount, rowCount == 3))
	}
	require.NoError(t, applyInserts(t, resumed, 8, 1, false))
	require.NoError(t, resumed.index.Flush())
	table, err := resumed.index.FindTable(keylessRelation.Name)
	require.NoError(t, err)
	require.EqualValues(t, 11, table.Root.Count)
}
