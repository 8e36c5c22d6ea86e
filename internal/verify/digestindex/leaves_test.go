package digestindex

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

func TestSubleavesEqualTheirRowsAtEveryCheckpoint(t *testing.T) {
	t.Parallel()
	const rowCount = benchmarkRowsPerPage
	f, random := newFixture(t, newTestTable("item", false)), rand.New(rand.NewPCG(1, 0))
	table, appendKey := f.tables[0], keyFormats[1].appendKey
	// The leaves have five rows on average. Those that are split while the table grows get their first terms from its rows.
	f.index.store.splitRowCount = 8
	f.buildTable(rowCount, appendKey)
	var positions []change.Position
	for round := range 6 {
		changes := f.newUpdates(random, rowCount/4, 2*rowCount, appendKey)
		for _, deleted := range changes[:rowCount/20] {
			changes = append(changes, table.newChange(change.OperationDelete, deleted.New, nil))
		}
		f.applyChanges(changes...)
		positions = append(positions, f.sealAtCursor().Position)
		require.NoError(t, f.index.Flush())
		if round == 2 {
			f.closeIndex()
			f.openIndex()
			f.index.store.splitRowCount = 4
		}
	}
	for _, position := range []change.Position{positions[0], positions[5]} {
		view, splitCount := f.openTableView(position, table), 0
		for leaf := 0; leaf < len(view.isSplit); leaf += 3 {
			parent := hashtree.Range{}.GetChild(hashtree.LeafBits, leaf)
			var expected subleafSums
			for _, entry := range f.readEntries(view, parent) {
				expected[getSubleaf(entry.KeyHash)] = expected[getSubleaf(entry.KeyHash)].Add(entry.Sum)
			}
			actual, err := view.GetChildren(parent, subleafBits)
			require.NoError(t, err)
			require.True(t, expected == subleafSums(actual), "leaf %d at position %d", leaf, position)
			actual, err = view.GetChildren(parent.GetChild(4, 1), 4)
			require.NoError(t, err)
			require.Equal(t, expected[16:32], actual)
			if view.isSplit[leaf] {
				splitCount++
			}
		}
		require.Greater(t, splitCount, len(view.isSplit)/4)
	}
}
