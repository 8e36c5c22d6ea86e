package digestindex

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

func TestFullWriteLogEndsOnlyTheScansThatNeedItsOldestEvents(t *testing.T) {
	t.Parallel()
	table := newTestTable("item", false)
	f := newFixture(t, table)
	storedRow := []string{"1", "0", "body"}
	f.scrubTable(table, storedRow)
	beginScan := func() (*Scan, *Chunk) {
		scan, chunk, err := f.beginScan(table, f.getPosition(), storedRow)
		require.NoError(t, err)
		return scan, chunk
	}
	// Long keys fill the log with few writes.
	const keyLength = 64 << 10
	deleteOtherRows := func(byteCount int) {
		for index := range byteCount / keyLength {
			key := strings.Repeat("k", keyLength) + strconv.Itoa(index%4)
			f.applyChanges(table.newChange(change.OperationDelete, newTuple(key, "", ""), nil))
		}
	}
	keys := []change.Tuple{newTuple("1")}
	oldScan, oldChunk := beginScan()
	limitedScan, limitedChunk := beginScan()
	deleteOtherRows(maxWriteLogSize / 2)
	laterScan, laterChunk := beginScan()
	f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple("1", "1", "body")))
	require.NoError(t, limitedScan.LimitToKeys(keys))
	expectedRoot := f.sealCheckpoint().Root
	deleteOtherRows(maxWriteLogSize * 3 / 4)

	require.ErrorIs(t, oldScan.MergeKeys(oldChunk, keys), ErrSnapshotTooOld)
	require.NoError(t, limitedScan.MergeKeys(limitedChunk, keys))
	require.NoError(t, laterScan.MergeKeys(laterChunk, keys))
	require.Equal(t, expectedRoot, f.sealCheckpoint().Root, "a scan has replaced the updated row with its older version")

	oldScan.Close()
	laterScan.Close()
	require.Nil(t, f.index.trees.tables.byID[f.getTable(table).ID].scans.shared)
}
