package digestindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

func TestDeleteBeforeTheMissedRowsOfATableWithoutAKeyRequiresAGapPass(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		table, row := newTestTable("keyless", true), []string{"1", "a", "b"}
		f := newFixture(t, table)
		f.scrubTable(table, row)
		// The gap inserts a second occurrence of the row.
		gap := &walscan.Gap{HasEveryCommit: true, Writes: walscan.TableWrites{0: {NetRowCount: 1, Locations: []walscan.RowLocation{2}}}}
		require.NoError(t, f.index.SkipGap(Cursor{Position: 1}, Horizon{}, GapEvidence{Gap: gap, NextXID: 2}))
		chunk, err := NewChunk(f.getTable(table))
		require.NoError(t, err)
		if isDeleted {
			f.applyChanges(table.newChange(change.OperationDelete, newTuple(row...), nil))
		} else {
			require.NoError(t, chunk.AddRow(newValues(row...)))
		}
		require.NoError(t, f.index.ListMissedBatches(f.getTable(table).ID, func(batch MissedBatch) error {
			scan := f.beginMissedScan(f.getTable(table).ID, f.getPosition())
			defer scan.Close()
			return scan.MergeMissedRows(chunk, batch)
		}))
		merged := f.getTable(table)
		require.False(t, merged.HasMissedRows())
		require.Equal(t, isDeleted, merged.Gap.IsOpen())
		require.True(t, isDeleted || merged.Root.Count == 2)
	}
}
