package digestindex

import (
	"hash/crc32"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// unchanged stands for an unchanged out-of-line value in newTuple.
const unchanged = "<unchanged>"

var (
	testSecret  = []byte("test secret")
	testColumns = []string{"id", "note", "body"}
	longBody    = strings.Repeat("x", 2000)
)

func newValues(texts ...string) []change.Value {
	values := make([]change.Value, len(texts))
	for index, text := range texts {
		values[index] = change.NewText(text)
		if text == unchanged {
			values[index] = change.Value{Kind: change.ValueUnchanged}
		}
	}
	return values
}

func newTuple(texts ...string) change.Tuple { return change.AppendTuple(nil, newValues(texts...)...) }

// testTable has testColumns, and the key id unless it is keyless.
type testTable struct {
	*Definition
	relation *change.Relation
}

func newTestTable(name string, isKeyless bool) testTable {
	table := &catalog.Table{
		Name: change.TableName{Schema: "public", Table: name}, OID: crc32.ChecksumIEEE([]byte(name)),
	}
	relation := &change.Relation{Name: table.Name, OID: table.OID, HasFullIdentity: isKeyless}
	for _, column := range testColumns {
		table.Columns = append(table.Columns, catalog.Column{Name: column})
		relation.Columns = append(relation.Columns, change.Column{Name: column, IsKey: isKeyless || column == "id"})
	}
	if !isKeyless {
		table.KeyColumns = []string{"id"}
	}
	return testTable{
		&Definition{
			Catalog: table, Fingerprint: catalog.Fingerprint{Name: table.Name, IsPublished: true, IsFenced: true},
		},
		relation,
	}
}

// newChange returns an insert, update or delete, depending on operation.
func (t testTable) newChange(operation change.Operation, oldTuple, newTuple change.Tuple) change.Change {
	return change.Change{Operation: operation, Relation: t.relation, Old: oldTuple, New: newTuple}
}

// fixture drives an index whose transaction at position N has xid N.
type fixture struct {
	testing.TB
	directory string
	index     *Index
	tables    []testTable
}

func newFixture(t testing.TB, tables ...testTable) *fixture {
	f := &fixture{TB: t, directory: t.TempDir(), tables: tables}
	f.openIndex()
	t.Cleanup(func() {
		if f.index != nil {
			require.NoError(t, f.index.Close())
		}
	})
	return f
}

func (f *fixture) openIndex() {
	var err error
	f.index, err = Open(f.directory, testSecret, slog.Default())
	require.NoError(f, err)
	if _, isBenchmark := f.TB.(*testing.B); !isBenchmark {
		f.index.store.splitRowCount = 1
	}
	f.reconcileTables()
}

func (f *fixture) closeIndex() {
	require.NoError(f, f.index.Close())
	f.index = nil
}

func (f *fixture) reconcileTables() {
	var definitions []*Definition
	for _, table := range f.tables {
		definitions = append(definitions, table.Definition)
	}
	require.NoError(f, f.index.ReconcileTables(definitions, newSnapshot(f.getPosition())))
}

func newSnapshot(position change.Position) snapshot.Snapshot {
	return snapshot.Snapshot{XMin: uint64(position + 1), XMax: uint64(position + 1)}
}

func (f *fixture) getPosition() change.Position { return f.index.GetCursor().Position }

func (f *fixture) getTable(table testTable) Table {
	found, err := f.index.FindTable(table.Catalog.Name)
	require.NoError(f, err)
	return found
}

func (f *fixture) applyChanges(changes ...change.Change) {
	position := f.getPosition() + 1
	if err := f.index.Apply(change.XID(position), changes, Cursor{Position: position, IsCheckpoint: true}); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) sealAtCursor() digest.Checkpoint {
	var fingerprints []catalog.Fingerprint
	for _, table := range f.tables {
		fingerprints = append(fingerprints, table.Fingerprint)
	}
	f.index.ObserveSnapshot(newSnapshot(f.getPosition()))
	checkpoint, err := f.index.Seal(fingerprints)
	require.NoError(f, err)
	return checkpoint
}

func (f *fixture) sealCheckpoint() digest.Checkpoint {
	f.applyChanges()
	return f.sealAtCursor()
}

// beginScan returns a scan whose snapshot ends at position, and a chunk with rows.
func (f *fixture) beginScan(table testTable, position change.Position, rows ...[]string) (*Scan, *Chunk, error) {
	scan, err := f.index.OpenScan(f.getTable(table).ID)
	require.NoError(f, err)
	if err = scan.SetSnapshot(newSnapshot(position)); err != nil {
		scan.Close()
	}
	return scan, f.newChunk(table, rows), err
}

func (f *fixture) newChunk(table testTable, rows [][]string) *Chunk {
	chunk, err := NewChunk(f.getTable(table))
	require.NoError(f, err)
	for _, row := range rows {
		require.NoError(f, chunk.AddRow(newValues(row...)))
	}
	return chunk
}

func (f *fixture) beginMissedScan(id TableID, position change.Position) *Scan {
	scan, err := f.index.OpenMissedScan(id)
	require.NoError(f, err)
	require.NoError(f, scan.SetSnapshot(newSnapshot(position)))
	return scan
}

// scrubTable runs a whole pass in which storage holds rows and nothing changes.
func (f *fixture) scrubTable(table testTable, rows ...[]string) {
	id := f.getTable(table).ID
	require.NoError(f, f.index.BeginPass(id))
	scan, chunk, err := f.beginScan(table, f.getPosition(), rows...)
	require.NoError(f, err)
	defer scan.Close()
	_, err = f.index.SetPassPages(id, 1, 8192)
	require.NoError(f, err)
	require.NoError(f, scan.MergePages(chunk, PageRange{End: 1}, 0))
	if mergeKeys := func(keys []change.Tuple) error { return scan.MergeKeys(chunk, keys) }; table.IsKeyless() {
		require.NoError(f, scan.MergeCounts())
	} else {
		require.NoError(f, f.index.ListUnvisitedKeys(id, mergeKeys))
		require.NoError(f, f.index.ListQueuedKeys(id, mergeKeys))
	}
	hasEnded, err := f.index.EndPass(id)
	require.NoError(f, err)
	require.True(f, hasEnded)
}

func (f *fixture) openTableView(position change.Position, table testTable) *TableView {
	view, err := f.index.OpenView(position)
	require.NoError(f, err)
	f.Cleanup(view.Close)
	tableView, err := view.OpenTable(table.Catalog.Name)
	require.NoError(f, err)
	return tableView
}

func getKeyText(key change.Tuple) string { return string(key.AppendValues(nil)[0].Data) }

// readEntries returns the entries of keyRange by the text of their key, and checks their order.
func (f *fixture) readEntries(view *TableView, keyRange hashtree.Range) map[string]Entry {
	entries := map[string]Entry{}
	var previous *Entry
	require.NoError(f, view.ScanKeys(keyRange, func(entry Entry) error {
		if previous != nil && CompareEntries(*previous, entry) >= 0 {
			f.Fatalf("entry %q follows %q", entry.Key, previous.Key)
		}
		entries[getKeyText(entry.Key)], previous = entry, &entry
		return nil
	}))
	return entries
}
