package digestindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

func TestTableStaysRestartableForOtherReplicasAfterAdoptingALineage(t *testing.T) {
	item := newTestTable("item", false)
	f := newFixture(t, item)
	position, stored := f.sealCheckpoint().Position, f.getTable(item)
	view, err := f.index.OpenView(position)
	require.NoError(t, err)
	defer view.Close()
	expectedNames := []change.TableName{stored.Catalog.Name}
	require.Equal(t, expectedNames, view.ListRestartableTables())

	renamed := rowhash.NewLineage(change.TableName{Schema: "public", Table: "former_item"}, stored.GetColumnNames())
	names, err := f.index.AdoptLineages(position, []TableLineage{{Name: stored.Catalog.Name, Lineage: renamed}},
		func(change.TableName) bool { return true })
	require.NoError(t, err)
	require.Equal(t, expectedNames, names)
	require.Equal(t, expectedNames, view.ListRestartableTables())
}
