package digestindex

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

const simulatedPageCount = 6

type simulatedRow struct {
	values []string
	page   uint32
	xmin   uint32
}

func (r simulatedRow) getLocation() walscan.RowLocation {
	return walscan.RowLocation(r.xmin<<16 | r.page)
}

// simulatedScan has read its rows and waits until the feed reaches barrier.
type simulatedScan struct {
	tableIndex int
	pages      PageRange
	barrier    change.Position
	finish     func()
}

// simulation interleaves a database, a lagging feed, scrub passes, checkpoints, crashes and gaps.
type simulation struct {
	*fixture
	random *rand.Rand
	// states[P][table] has the rows at position P, which transactions[P] produced.
	states                 [][][]simulatedRow
	transactions           [][]change.Change
	scans                  []simulatedScan
	openScans              map[int]openScan
	checkedCount, gapCount int
	missedBatchCounts      [2]int
}

func TestIncrementalIndexEqualsRebuiltOneAtEveryCheckpoint(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			keyed := newTestTable("keyed", false)
			keyed.Catalog.Columns[0].TypeOID, keyed.Catalog.Columns[0].IsVariableLength = pgtype.TextOID, true
			if seed%2 == 1 {
				keyed.Catalog.Columns = append(keyed.Catalog.Columns, catalog.Column{Name: "total", IsGenerated: true})
			}
			s := &simulation{openScans: map[int]openScan{},
				fixture: newFixture(t, keyed, newTestTable("keyless", true)),
				random:  rand.New(rand.NewPCG(seed, 0)), states: [][][]simulatedRow{{nil, nil}},
				transactions: [][]change.Change{nil},
			}
			s.tables[1].Fingerprint.FileNode = 1
			s.reconcileTables()
			for range 60 {
				s.commitTransaction()
			}
			s.index.SetCursor(Cursor{Position: s.getHead()})
			s.index.ObserveSnapshot(newSnapshot(s.getHead()))
			require.NoError(t, s.index.Flush())
			for range 3000 {
				s.runStep()
			}
			require.Greater(t, s.checkedCount, 10)
			require.Positive(t, s.gapCount)
			require.Positive(t, s.missedBatchCounts[0])
			require.Positive(t, s.missedBatchCounts[1])
			for _, table := range s.tables {
				require.Zero(t, s.getTable(table).CorrectionCount, "the scrub corrected a healthy row")
				require.Greater(t, s.getTable(table).Pass.Number, uint32(2))
			}
		})
	}
}

func (s *simulation) getHead() change.Position { return change.Position(len(s.states) - 1) }

func (s *simulation) runStep() {
	// A cache of a few rows makes most flushes evict.
	s.index.rows.cache.maxSize, s.index.minBlindKeyCount = 4<<10, 0
	switch choice := s.random.IntN(200); {
	case choice < 40:
		s.commitTransaction()
	case choice < 110:
		if position := s.getPosition(); position < s.getHead() {
			s.applyChanges(s.transactions[position+1]...)
			if position%4 == 0 {
				s.sealAtCursor()
			}
		}
	case choice < 113:
		require.NoError(s, s.index.Flush())
	case choice < 150:
		s.advancePass(s.random.IntN(5) / 4)
	case choice < 190:
		if index := s.random.IntN(len(s.scans) + 1); index < len(s.scans) && s.scans[index].barrier <= s.getPosition() {
			s.scans[index].finish()
			s.scans = slices.Delete(s.scans, index, index+1)
		}
	case choice < 198:
		s.checkRandomCheckpoint()
	default:
		if s.random.IntN(2) == 0 {
			s.skipGap()
		}
		s.closeIndex()
		s.scans, s.openScans = nil, map[int]openScan{}
		s.openIndex()
		s.index.ObserveSnapshot(newSnapshot(s.getPosition()))
	}
}

// skipGap makes the feed lose every transaction that it has not applied, and a few more.
func (s *simulation) skipGap() {
	for range s.random.IntN(10) {
		s.commitTransaction()
	}
	position, head := s.getPosition(), s.getHead()
	evidence := GapEvidence{
		NextXID: uint64(head + 1), Horizon: Horizon{OldestXID: uint64(position + 1)},
		Gap: &walscan.Gap{HasEveryCommit: true, Writes: walscan.TableWrites{}},
	}
	namesKeys := s.random.IntN(3) > 0
	for index, table := range s.tables {
		writes := &walscan.Writes{NetRowCount: int64(len(s.states[head][index]) - len(s.states[position][index]))}
		for _, row := range s.states[head][index] {
			if row.xmin > uint32(position) {
				writes.Locations = append(writes.Locations, row.getLocation())
			}
		}
		for _, lost := range slices.Concat(s.transactions[position+1:]...) {
			if lost.Relation == table.relation && lost.Old != nil {
				if writes.RemovedCount++; namesKeys {
					// The header of a logged tuple is followed by a text with a header of one byte.
					id := lost.Old.AppendValues(nil)[0].Data
					writes.OldKeys = append(writes.OldKeys, append([]byte{0, 0, 0, 0, 23, byte(2*len(id) + 3)}, id...))
				}
			}
		}
		evidence.Writes[table.Fingerprint.FileNode] = writes
	}
	require.NoError(s, errors.Join(s.index.SkipGap(Cursor{Position: head}, Horizon{}, evidence), s.index.Flush()))
	s.gapCount++
}

// endPass also closes the gap of the table, in which every absent row was deleted.
func (s *simulation) endPass(table Table) error {
	hasEnded, err := s.index.EndPass(table.ID)
	if err != nil || !hasEnded || !table.Gap.IsOpen() {
		return err
	}
	if err = s.index.CloseGap(table.ID); table.Gap.HasEveryWrite {
		require.Equal(s, table.UnprovenPosition, s.getTable(s.tables[slices.IndexFunc(s.tables, func(listed testTable) bool {
			return listed.Catalog.OID == table.Catalog.OID
		})]).UnprovenPosition)
	}
	return err
}

func (s *simulation) commitTransaction() {
	state := slices.Clone(s.states[s.getHead()])
	var changes []change.Change
	for range 1 + s.random.IntN(4) {
		tableIndex := s.random.IntN(len(state))
		state[tableIndex] = slices.Clone(state[tableIndex])
		changes = append(changes, s.changeRow(s.tables[tableIndex], &state[tableIndex]))
	}
	s.states, s.transactions = append(s.states, state), append(s.transactions, changes)
}

func (s *simulation) generateRow(table testTable, rows []simulatedRow) simulatedRow {
	id := "0"
	for !table.IsKeyless() && slices.ContainsFunc(rows, func(row simulatedRow) bool { return row.values[0] == id }) {
		id = strconv.Itoa(37 * s.random.IntN(2*len(rows)+2))
	}
	body := longBody[:[]int{30, 2000}[s.random.IntN(2)]] + strconv.Itoa(s.random.IntN(3))
	return simulatedRow{
		values: []string{id, strconv.Itoa(s.random.IntN(3)), body}, page: s.random.Uint32N(simulatedPageCount),
		xmin: uint32(s.getHead() + 1),
	}
}

func (s *simulation) changeRow(table testTable, rows *[]simulatedRow) change.Change {
	next := s.generateRow(table, *rows)
	// In some stretches the table without a key is only appended to.
	if s.random.IntN(40) >= len(*rows) || table.IsKeyless() && s.getHead()%150 < 50 {
		*rows = append(*rows, next)
		return table.newChange(change.OperationInsert, nil, newTuple(next.values...))
	}
	index := s.random.IntN(1 + s.random.IntN(len(*rows)))
	previous := (*rows)[index].values
	oldTuple := newTuple(previous...)
	if !table.IsKeyless() {
		oldTuple = change.AppendTuple(nil, change.NewText(previous[0]), change.Value{Kind: change.ValueNull},
			change.Value{Kind: change.ValueNull})
	}
	if s.random.IntN(4) == 0 {
		*rows = slices.Delete(*rows, index, index+1)
		return table.newChange(change.OperationDelete, oldTuple, nil)
	}
	if !table.IsKeyless() && s.random.IntN(3) > 0 {
		next.values[0], oldTuple = previous[0], nil
	}
	sent := slices.Clone(next.values)
	if s.random.IntN(3) > 0 {
		next.values[2], sent[2] = previous[2], unchanged
	}
	(*rows)[index] = next
	return table.newChange(change.OperationUpdate, oldTuple, newTuple(sent...))
}

// openScan has no snapshot yet. It needs the transactions up to position.
type openScan struct {
	*Scan
	position change.Position
}

// takeOpenScan returns the scan that the last call opened, so that the feed has often advanced since.
func (s *simulation) takeOpenScan(tableIndex int) openScan {
	table := s.getTable(s.tables[tableIndex])
	scan, err := s.index.OpenScan(table.ID)
	require.NoError(s, err)
	if table.IsKeyless() {
		return openScan{scan, s.getPosition()}
	}
	previous, hasPrevious := s.openScans[tableIndex]
	if s.openScans[tableIndex] = (openScan{scan, s.getPosition()}); !hasPrevious {
		return s.takeOpenScan(tableIndex)
	}
	return previous
}

// startScan reads the selected rows in a snapshot that may lack the last committed transaction. It
// returns nil if the index rejects the snapshot.
func (s *simulation) startScan(
	tableIndex int, pages PageRange, isSelected func(simulatedRow) bool, merge func(*Scan, *Chunk) error,
) *Scan {
	position := s.getHead() - change.Position(s.random.IntN(2))
	var rows, oldRows [][]string
	for _, row := range s.states[position][tableIndex] {
		if isSelected(row) && row.xmin < s.getTable(s.tables[tableIndex]).Gap.OldestXID {
			oldRows = append(oldRows, row.values)
		} else if isSelected(row) {
			rows = append(rows, row.values)
		}
	}
	opened := s.takeOpenScan(tableIndex)
	scan, chunk := opened.Scan, s.newChunk(s.tables[tableIndex], rows)
	err := scan.SetSnapshot(newSnapshot(position))
	for _, row := range oldRows {
		if pages == (PageRange{}) {
			require.NoError(s, chunk.AddRow(newValues(row...)))
		} else {
			require.NoError(s, chunk.AddKey(newValues(row[0])))
		}
	}
	chunk.MarkAsPrecedingGap(len(rows))
	if position < opened.position {
		require.ErrorIs(s, err, ErrSnapshotTooOld)
		scan.Close()
		return nil
	}
	require.NoError(s, err)
	s.scans = append(s.scans, simulatedScan{tableIndex: tableIndex, pages: pages, barrier: position, finish: func() {
		require.NoError(s, merge(scan, chunk))
		scan.Close()
	}})
	return scan
}

// startMissedScan identifies the scan by pages.
func (s *simulation) startMissedScan(tableIndex int, pages PageRange, batch MissedBatch) {
	table := s.getTable(s.tables[tableIndex])
	chunk, err := NewChunk(table)
	require.NoError(s, err)
	for _, row := range s.states[s.getHead()][tableIndex] {
		if slices.Contains(batch.Locations, row.getLocation()) {
			require.NoError(s, chunk.AddRow(newValues(row.values...)))
		}
	}
	scan := s.beginMissedScan(table.ID, s.getHead())
	s.scans = append(s.scans, simulatedScan{tableIndex: tableIndex, pages: pages, barrier: s.getHead(), finish: func() {
		require.NoError(s, scan.MergeMissedRows(chunk, batch))
		scan.Close()
		s.missedBatchCounts[tableIndex]++
	}})
}

func (s *simulation) advancePass(tableIndex int) {
	table := s.getTable(s.tables[tableIndex])
	isScanning := func(pages PageRange) bool {
		return slices.ContainsFunc(s.scans, func(scan simulatedScan) bool {
			return scan.tableIndex == tableIndex && scan.pages == pages
		})
	}
	readKeys := func(keys []change.Tuple) error {
		hasKey := func(row simulatedRow) bool {
			return slices.ContainsFunc(keys, func(key change.Tuple) bool { return getKeyText(key) == row.values[0] })
		}
		scan := s.startScan(tableIndex, PageRange{}, hasKey, func(scan *Scan, chunk *Chunk) error {
			return scan.MergeKeys(chunk, keys)
		})
		if scan != nil {
			return scan.LimitToKeys(keys)
		}
		return nil
	}
	var err error
	switch {
	case table.HasMissedRows():
		err = s.index.ListMissedBatches(table.ID, func(batch MissedBatch) error {
			if pages := (PageRange{Start: batch.number}); !isScanning(pages) {
				s.startMissedScan(tableIndex, pages, batch)
			}
			return nil
		})
	case table.IsKeyless() && !isScanning(PageRange{}):
		s.startScan(tableIndex, PageRange{}, func(simulatedRow) bool {
			return true
		}, func(scan *Scan, chunk *Chunk) error {
			_, err := s.index.SetPassPages(table.ID, 1, 0)
			err = errors.Join(err, scan.MergePages(chunk, PageRange{End: 1}, 0), scan.MergeCounts())
			return errors.Join(err, s.endPass(table))
		})
	case table.IsKeyless():
	case table.IsBuilt && table.QueuedCount > 0 && !isScanning(PageRange{}):
		err = s.index.ListQueuedKeys(table.ID, readKeys)
	case table.Pass.Stage == StageEnded:
		err = s.index.BeginPass(table.ID)
	case table.Pass.Stage == StageStarted:
		_, err = s.index.SetPassPages(table.ID, simulatedPageCount, 0)
	case len(table.Pass.PendingPages) > 0:
		pending := table.Pass.PendingPages[s.random.IntN(len(table.Pass.PendingPages))]
		page := pending.Start + s.random.Uint32N(pending.End-pending.Start)
		if pages := (PageRange{page, page + 1}); !isScanning(pages) {
			isOnPage := func(row simulatedRow) bool { return row.page == page }
			s.startScan(tableIndex, pages, isOnPage, func(scan *Scan, chunk *Chunk) error {
				return scan.MergePages(chunk, pages, 0)
			})
		}
	case !isScanning(PageRange{}):
		err = errors.Join(s.endPass(table), s.index.ListUnvisitedKeys(table.ID, readKeys))
	}
	require.NoError(s, err)
}

// hashModel returns the sum of each key of a table at position, and the table's tree.
func (s *simulation) hashModel(position change.Position, tableIndex int) (map[string]hashtree.Sum, *hashtree.Tree) {
	layout, hasher := s.getTable(s.tables[tableIndex]).Layout, rowhash.NewHasher()
	binding, err := layout.Bind(testColumns)
	require.NoError(s, err)
	sums, tree := map[string]hashtree.Sum{}, &hashtree.Tree{}
	for _, row := range s.states[position][tableIndex] {
		hashed, hashError := hasher.HashValues(binding, newValues(row.values...))
		key, keyError := layout.DecodeKey(hashed.Key)
		require.NoError(s, errors.Join(hashError, keyError))
		sum := hashtree.NewSum(hashed.Digest, 1)
		sums[getKeyText(key)] = sums[getKeyText(key)].Add(sum)
		tree.Add(hashtree.Term{Leaf: hashtree.GetLeaf(rowhash.HashKey(hashed.Key)), Sum: sum})
	}
	return sums, tree
}

func (s *simulation) checkRandomCheckpoint() {
	list, _ := s.index.checkpoints.Get()
	checkpoints, err := s.index.collectCheckpoints(list, list.releasedPosition, 1000)
	require.NoError(s, err)
	checkpoints = slices.DeleteFunc(checkpoints, func(checkpoint digest.Checkpoint) bool {
		return !checkpoint.IsComplete
	})
	if len(checkpoints) == 0 {
		return
	}
	checkpoint := checkpoints[s.random.IntN(len(checkpoints))]
	var root hashtree.Sum
	for tableIndex := range s.tables {
		root = root.Add(s.checkTable(checkpoints[0].Position, checkpoint.Position, tableIndex))
	}
	require.Equal(s, root, checkpoint.Root)
	s.checkedCount++
	if s.random.IntN(4) == 0 {
		s.index.Release(checkpoint.Position)
		_, err := s.index.OpenView(checkpoint.Position)
		require.ErrorIs(s, err, ErrCheckpointUnavailable)
	}
}

func (s *simulation) checkTable(basePosition, position change.Position, tableIndex int) (root hashtree.Sum) {
	expectedSums, expectedTree := s.hashModel(position, tableIndex)
	view, sums := s.openTableView(position, s.tables[tableIndex]), map[string]hashtree.Sum{}
	require.True(s, *expectedTree == view.tree, "the leaves at position %d are wrong", position)
	for key, entry := range s.readEntries(view, hashtree.Range{}) {
		sums[key], root = entry.Sum, root.Add(entry.Sum)
		halves, err := view.GetChildren(hashtree.NewRange(entry.KeyHash, hashtree.LeafBits), 1)
		require.NoError(s, err)
		require.Equal(s, expectedTree[hashtree.GetLeaf(entry.KeyHash)], halves[0].Add(halves[1]))
	}
	require.Equal(s, expectedSums, sums)

	sums, _ = s.hashModel(basePosition, tableIndex)
	require.NoError(s, view.ScanChangedKeys(s.openTableView(
		basePosition, s.tables[tableIndex],
	), hashtree.Range{}, func(entry Entry, baseSum hashtree.Sum) error {
		require.Equal(s, sums[getKeyText(entry.Key)], baseSum)
		sums[getKeyText(entry.Key)] = entry.Sum
		return nil
	}))
	maps.DeleteFunc(sums, func(_ string, sum hashtree.Sum) bool { return sum.Count == 0 })
	require.Equal(s, expectedSums, sums)
	return root
}
