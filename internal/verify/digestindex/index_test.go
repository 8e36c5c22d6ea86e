package digestindex

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

var (
	firstRow  = []string{"1", "first", longBody}
	secondRow = []string{"2", "second", "short"}
)

// newBuiltFixture returns an index of one table with firstRow and secondRow, and its first checkpoint.
func newBuiltFixture(t *testing.T, isKeyless bool) (*fixture, testTable, digest.Checkpoint) {
	t.Parallel()
	table := newTestTable("item", isKeyless)
	f := newFixture(t, table)
	require.Contains(t, f.sealCheckpoint().PendingReason, "being built")
	f.scrubTable(table, firstRow, secondRow)
	checkpoint := f.sealCheckpoint()
	require.True(t, checkpoint.IsComplete)
	return f, table, checkpoint
}

func (f *fixture) readCurrentEntries(table testTable) map[string]Entry {
	return f.readEntries(f.openTableView(f.sealCheckpoint().Position, table), hashtree.Range{})
}

func TestScrubCorrectsIndexToStorage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		storedRows    [][]string
		key           string
		expectedCount int64
	}{
		"changed row":   {[][]string{firstRow, {"2", "sedond", "short"}}, "2", 1},
		"missing row":   {[][]string{firstRow}, "2", 0},
		"extra row":     {[][]string{firstRow, secondRow, {"3", "", ""}}, "3", 1},
		"duplicate key": {[][]string{firstRow, secondRow, secondRow}, "2", 2},
	} {
		t.Run(name, func(t *testing.T) {
			f, table, _ := newBuiltFixture(t, false)
			for range 2 {
				f.scrubTable(table, test.storedRows...)
				entries := f.readCurrentEntries(table)
				require.Equal(t, OriginBuild, entries["1"].Origin)
				require.Equal(t, OriginScrub, entries[test.key].Origin)
				require.Equal(t, test.expectedCount, entries[test.key].Sum.Count)
				require.EqualValues(t, 1, f.getTable(table).CorrectionCount)
				require.EqualValues(t, 1, f.getTable(table).DamagedCount)
			}
		})
		t.Run(name+" in a keyless table", func(t *testing.T) {
			f, table, healthy := newBuiltFixture(t, true)
			f.scrubTable(table, test.storedRows...)
			require.NotEqual(t, healthy.Root, f.sealCheckpoint().Root)
			require.EqualValues(t, len(test.storedRows), f.getTable(table).Root.Count)
			require.Positive(t, f.getTable(table).DamagedCount)
		})
	}
}

func TestDuplicateKeySurvivesReplacementOfOneRow(t *testing.T) {
	f, table, healthy := newBuiltFixture(t, false)
	f.scrubTable(table, firstRow, secondRow, secondRow)
	deletion, insertion := table.newChange(change.OperationDelete, newTuple(secondRow...), nil), table.newChange(
		change.OperationInsert, nil, newTuple(secondRow...),
	)
	f.applyChanges(deletion, insertion)
	require.EqualValues(t, 3, f.sealCheckpoint().Root.Count)

	f.applyChanges(deletion, deletion, insertion)
	f.scrubTable(table, firstRow, secondRow)
	repaired := f.sealCheckpoint()
	require.True(t, repaired.IsComplete)
	require.Equal(t, healthy.Root, repaired.Root)
}

func TestUnreadableValueSurvivesUpdatesThatKeepIt(t *testing.T) {
	f, table, healthy := newBuiltFixture(t, false)
	partialUpdate := table.newChange(change.OperationUpdate, nil, newTuple("1", "first", unchanged))
	scan, chunk, err := f.beginScan(table, f.getPosition())
	require.NoError(t, err)
	require.NoError(t, chunk.AddUnreadableKey(newTuple("1")))
	f.applyChanges(partialUpdate)
	require.NoError(t, scan.MergeKeys(chunk, []change.Tuple{newTuple("1")}))
	scan.Close()
	f.applyChanges(partialUpdate)
	require.NotEqual(t, healthy.Root, f.sealCheckpoint().Root)
	require.Equal(t, OriginUnreadable, f.readCurrentEntries(table)["1"].Origin)

	f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple(firstRow...)))
	require.Equal(t, healthy.Root, f.sealCheckpoint().Root)
	require.Zero(t, f.getTable(table).DamagedCount)
}

func TestRowThatIsUnreadableOnTwoCopiesDoesNotMatch(t *testing.T) {
	t.Parallel()
	var roots [2]hashtree.Sum
	for copyIndex := range roots {
		table := newTestTable("item", false)
		f := newFixture(t, table)
		f.scrubTable(table, []string{"1", strconv.Itoa(copyIndex), ""})
		scan, chunk, err := f.beginScan(table, f.getPosition())
		require.NoError(t, err)
		require.NoError(t, chunk.AddUnreadableKey(newTuple("1")))
		require.NoError(t, scan.MergeKeys(chunk, []change.Tuple{newTuple("1")}))
		roots[copyIndex] = f.sealCheckpoint().Root
	}
	require.NotEqual(t, roots[0], roots[1])
}

func TestViewNamesDifferingColumnsAndChecksRows(t *testing.T) {
	f, table, before := newBuiltFixture(t, false)
	changedRow := newTuple("2", "changed", "short")
	f.applyChanges(table.newChange(change.OperationUpdate, nil, changedRow))
	oldView, newView := f.openTableView(before.Position, table), f.openTableView(f.sealCheckpoint().Position, table)
	keys := []change.Tuple{newTuple("2"), newTuple("1"), newTuple("9")}
	oldEntries, err := oldView.GetEntries(keys)
	require.NoError(t, err)
	newEntries, err := newView.GetEntries(keys)
	require.NoError(t, err)
	require.Equal(t, []string{"body", "id", "note"}, newView.view.GetTables()[0].ColumnNames)
	require.Equal(t, oldEntries[0].ColumnDigests[:2], newEntries[0].ColumnDigests[:2])
	require.NotEqual(t, oldEntries[0].ColumnDigests[2], newEntries[0].ColumnDigests[2])

	isEqual, err := oldView.CheckRows(testColumns, oldEntries, [][]change.Tuple{{changedRow}, {newTuple(firstRow...)}, nil})
	require.NoError(t, err)
	require.Equal(t, []bool{false, true, true}, isEqual)
}

func TestCatalogChangeMakesCheckpointIncomplete(t *testing.T) {
	t.Parallel()
	for expectedReason, modify := range map[string]func(*catalog.Fingerprint){
		"rewritten":   func(fingerprint *catalog.Fingerprint) { fingerprint.FileNode++ },
		"altered":     func(fingerprint *catalog.Fingerprint) { fingerprint.SchemaDigest = "other" },
		"created":     func(fingerprint *catalog.Fingerprint) { fingerprint.Name.Table = "other" },
		"publication": func(fingerprint *catalog.Fingerprint) { fingerprint.IsPublished = false },
		"fence":       func(fingerprint *catalog.Fingerprint) { fingerprint.IsFenced = false },
	} {
		t.Run(expectedReason, func(t *testing.T) {
			f, _, _ := newBuiltFixture(t, false)
			f.tables[0] = newTestTable("item", false)
			modify(&f.tables[0].Fingerprint)
			checkpoint := f.sealCheckpoint()
			require.False(t, checkpoint.IsComplete)
			require.Contains(t, checkpoint.PendingReason, expectedReason)
		})
	}
}

func (f *fixture) countStoredKeys(prefix []byte) (keyCount int) {
	require.NoError(f, scanPrefix(f.index.store.db, prefix, func(_, _ []byte) error {
		keyCount++
		return nil
	}))
	return keyCount
}

func TestTruncatedRowsStayUntilTheirCheckpointIsReleased(t *testing.T) {
	f, table, before := newBuiltFixture(t, false)
	oldID := f.getTable(table).ID
	f.applyChanges(table.newChange(change.OperationTruncate, nil, nil))
	f.tables[0] = newTestTable("item", false)
	f.tables[0].Fingerprint.FileNode++
	for range 2 {
		truncated := f.sealCheckpoint()
		require.True(t, truncated.IsComplete)
		require.Zero(t, truncated.Root)
	}

	f.applyChanges(table.newChange(change.OperationTruncate, nil, nil))
	f.tables[0].Fingerprint.FileNode++
	f.tables[0].Fingerprint.AttributeVersion++
	require.Contains(t, f.sealCheckpoint().PendingReason, "rewritten")
	f.applyChanges(change.Change{Operation: change.OperationMarker, Marker: &change.Marker{Kind: change.MarkerDDL}})
	require.True(t, f.sealCheckpoint().IsCatalogStale)
	f.reconcileTables()
	require.Contains(t, f.sealCheckpoint().PendingReason, "being built")
	f.scrubTable(table, secondRow)
	entries := f.readCurrentEntries(table)
	require.Len(t, entries, 1)
	require.Equal(t, OriginRewrite, entries["2"].Origin)
	require.Len(t, f.readEntries(f.openTableView(before.Position, table), hashtree.Range{}), 2)

	f.index.Release(f.getPosition())
	require.NoError(t, f.index.Flush())
	for _, prefix := range [][]byte{
		getTableKey(prefixDefinition, oldID), getTableKey(prefixLeaves, oldID), {prefixHistory}, {prefixCheckpoint},
		{prefixGarbage},
	} {
		require.Zero(t, f.countStoredKeys(prefix), "prefix %q", prefix)
	}
	isNeeded, err := f.index.store.getRowFilter()
	require.NoError(t, err)
	require.False(t, isNeeded(appendRowKey(nil, oldID, nil)))
	require.True(t, isNeeded(appendRowKey(nil, f.getTable(table).ID, nil)))
}

func TestOpenRejectsIndexOfAnotherSecret(t *testing.T) {
	f, _, _ := newBuiltFixture(t, false)
	require.NoError(t, f.index.Flush())
	f.closeIndex()
	_, err := Open(f.directory, []byte("another secret"), slog.Default())
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestCorruptFileStopsIndex(t *testing.T) {
	f, _, _ := newBuiltFixture(t, false)
	require.NoError(t, f.index.Flush())
	require.NoError(t, f.index.store.db.Flush())
	closedContext := f.index.Context()
	f.closeIndex()
	require.ErrorIs(t, context.Cause(closedContext), ErrClosed)
	paths, err := filepath.Glob(filepath.Join(f.directory, "*.sst"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[100] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	_, err = Open(f.directory, testSecret, slog.Default())
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzDecodeRowAndUndoRecords(f *testing.F) {
	seed := row{count: 3, readCount: 2, pass: 300, origin: OriginScrub, keepsImage: true, image: []byte{1, 'a'}}
	f.Add(appendRow(nil, &seed))
	f.Add(appendUndoRecord(nil, appendRowKey(nil, 1, []byte("key")), seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = decodeUndoRecords(data, func(record, keySuffix, value []byte) {
			require.Len(t, record, undoHeaderSize+len(keySuffix)+len(value))
		})
		if decoded, err := decodeRow(data); err == nil && !decoded.isAbsent() {
			again, err := decodeRow(appendRow(nil, &decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
			require.Equal(t, decoded.getColumnDigests(&rowhash.Layout{}), again.getColumnDigests(&rowhash.Layout{}))
		}
	})
}

func TestUndoRecordHoldsRowWithManyColumns(t *testing.T) {
	t.Parallel()
	wide := row{count: 1, checksums: make([]byte, 2*1600)}
	var values [][]byte
	require.NoError(t, decodeUndoRecords(appendUndoRecord(nil, appendRowKey(nil, 1, nil), wide),
		func(_, _, value []byte) { values = append(values, value) }))
	require.Equal(t, [][]byte{appendRow(nil, &wide)}, values)
}

func TestLargeFlushKeepsRowsAndHistoryAcrossRestart(t *testing.T) {
	t.Parallel()
	const rowCount = 3 * benchmarkRowsPerPage
	table := newTestTable("item", false)
	f := newFixture(t, table)
	f.buildTable(rowCount, keyFormats[0].appendKey)
	before := f.getPosition()
	for id := 0; id < rowCount; id += 2 {
		f.applyChanges(table.newChange(change.OperationDelete, newTuple(strconv.Itoa(id), "", ""), nil))
	}
	require.NoError(t, f.index.Flush())
	require.EqualValues(t, 1, f.index.store.db.Metrics().Ingest.Count)
	f.closeIndex()
	f.openIndex()
	require.Len(t, f.readCurrentEntries(table), rowCount/2)
	require.Len(t, f.readEntries(f.openTableView(before, table), hashtree.Range{}), rowCount)
}

func TestSealedCorrectionSurvivesACrash(t *testing.T) {
	t.Parallel()
	table := newTestTable("item", false)
	f := newFixture(t, table)
	f.scrubTable(table, []string{"1", "damaged", ""})
	require.NoError(t, f.index.Flush())
	require.NoError(t, f.index.BeginPass(f.getTable(table).ID))
	scan, chunk, err := f.beginScan(table, f.getPosition(), []string{"1", "intact", ""})
	require.NoError(t, err)
	require.NoError(t, scan.MergeKeys(chunk, []change.Tuple{newTuple("1")}))
	scan.Close()
	expectedRoot := f.sealCheckpoint().Root
	f.closeIndex()
	f.openIndex()
	require.Equal(t, expectedRoot, f.getTable(table).Root)
}
