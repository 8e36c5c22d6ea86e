package digestindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

// setLoading replaces the fixture's only table with one that has the fingerprint of that state.
func (f *fixture) setLoading(isLoading bool, publicationVersion string) testTable {
	definition := *f.tables[0].Definition
	fingerprint := &definition.Fingerprint
	fingerprint.IsLoading, fingerprint.IsPublished, fingerprint.PublicationVersion = isLoading, !isLoading, publicationVersion
	f.tables[0].Definition = &definition
	f.reconcileTables()
	return f.tables[0]
}

// mergePage adds one page to the pass, and merges the chunk that fill completes.
func (f *fixture) mergePage(table testTable, fill func(*Chunk) error) {
	indexed := f.getTable(table)
	page := indexed.Pass.PageCount
	_, err := f.index.SetPassPages(indexed.ID, page+1, 0)
	require.NoError(f, err)
	scan, chunk, err := f.beginScan(table, f.getPosition())
	require.NoError(f, err)
	defer scan.Close()
	require.NoError(f, fill(chunk))
	require.NoError(f, scan.MergePages(chunk, PageRange{page, page + 1}, 0))
}

func TestKeyPassFindsTheRowThatWasInsertedBehindTheReadBack(t *testing.T) {
	t.Parallel()
	rows := [][]string{{"1", "a", "x"}, {"2", "updated", "y"}, {"3", "c", "z"}}
	reference := newFixture(t, newTestTable("bill", false))
	reference.scrubTable(reference.tables[0], rows...)

	f := newFixture(t, newTestTable("bill", false))
	f.index.MarkLoad()
	table := f.setLoading(true, "load")
	id := f.getTable(table).ID
	f.mergePage(table, func(chunk *Chunk) error { return chunk.AddRow(newValues(rows[0]...)) })
	f.mergePage(table, func(chunk *Chunk) error { return chunk.AddRow(newValues("2", "b", "y")) })
	f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple(rows[1]...)))
	requireEnd := func(expected bool) {
		hasEnded, err := f.index.EndPass(id)
		require.NoError(t, err)
		require.Equal(t, expected, hasEnded)
	}
	require.NoError(t, f.index.BeginKeyPass(id))
	requireEnd(false)

	table = f.setLoading(false, "ordinary")
	require.Equal(t, id, f.getTable(table).ID)
	requireEnd(false)
	require.NoError(t, f.index.BeginKeyPass(id))
	require.True(t, f.getTable(table).Pass.ReadsKeysOnly)
	for _, row := range rows {
		f.mergePage(table, func(chunk *Chunk) error { return chunk.AddKey(newValues(row[0])) })
	}
	requireEnd(true)
	require.False(t, f.sealCheckpoint().IsComplete)

	require.NoError(t, f.index.ListQueuedKeys(id, func(keys []change.Tuple) error {
		require.Equal(t, []change.Tuple{newTuple("3")}, keys)
		scan, chunk, err := f.beginScan(table, f.getPosition(), rows[2])
		require.NoError(t, err)
		defer scan.Close()
		return scan.MergeKeys(chunk, keys)
	}))
	checkpoint := f.sealCheckpoint()
	require.True(t, checkpoint.IsComplete)
	require.True(t, checkpoint.ProvesOnlyLoad)
	require.Equal(t, reference.sealCheckpoint().Root, checkpoint.Root)
	require.Zero(t, f.getTable(table).CorrectionCount)

	require.NoError(t, f.index.BeginPass(id))
	scan, chunk, err := f.beginScan(table, f.getPosition())
	require.NoError(t, err)
	require.NoError(t, chunk.AddKey(newValues("1")))
	require.ErrorContains(t, scan.MergePages(chunk, PageRange{End: 1}, 0), "must read whole rows")
	scan.Close()

	f.scrubTable(table, rows...)
	require.False(t, f.sealCheckpoint().ProvesOnlyLoad)
}

func TestTableThatWasTruncatedWhileLoadingIsIndexedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newTestTable("bill", false))
	f.index.MarkLoad()
	f.applyChanges(f.setLoading(true, "load").newChange(change.OperationTruncate, nil, nil))
	table := f.getTable(f.setLoading(false, "ordinary"))
	require.False(t, table.IsBuilt)
	require.False(t, table.Pass.LacksInserts)
}

func TestTableWithoutPublishedInsertsIsIndexedOnlyDuringALoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newTestTable("bill", false))
	_, err := f.index.FindTable(f.setLoading(true, "load").Catalog.Name)
	require.ErrorIs(t, err, ErrTableDropped)
}
