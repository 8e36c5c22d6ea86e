package digestindex

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// buildWithFaults runs a first pass beside writes, flushes and restarts. Its pages have duplicates, and rows that differ
// from what the feed wrote.
func buildWithFaults(t *testing.T, seed uint64, minBlindKeyCount int64) (*fixture, Table) {
	const pageCount, keyCount = 60, 400
	table, random := newTestTable("item", false), rand.New(rand.NewPCG(seed, 0))
	f := newFixture(t, table)
	id := f.getTable(table).ID
	_, err := f.index.SetPassPages(id, pageCount, 0)
	require.NoError(t, err)
	generateRow := func() []string {
		key := random.IntN(keyCount)
		return []string{strconv.Itoa(37 * key), strconv.Itoa(random.IntN(8) / 7), longBody[:[]int{30, 2000}[key%2]]}
	}
	writeRows := func() {
		for range random.IntN(4) {
			switch values := generateRow(); {
			case random.IntN(4) == 0:
				f.applyChanges(table.newChange(change.OperationDelete, newTuple(values...), nil))
			case random.IntN(2) == 0 && len(values[2]) == len(longBody):
				f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple(values[0], values[1], unchanged)))
			default:
				f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple(values...)))
			}
		}
	}
	for page := range uint32(pageCount) {
		f.index.minBlindKeyCount, f.index.rows.cache.maxSize = minBlindKeyCount, random.IntN(2)<<14
		writeRows()
		scan, chunk, err := f.beginScan(table, f.getPosition(), generateRow(), generateRow(), generateRow(), generateRow())
		require.NoError(t, err)
		require.NoError(t, chunk.AddStaleRow(newValues(generateRow()...), []byte("stale")))
		require.NoError(t, chunk.AddUnreadableKey(newTuple(strconv.Itoa(1+37*int(page)))))
		writeRows()
		require.NoError(t, scan.MergePages(chunk, PageRange{page, page + 1}, 0))
		scan.Close()
		switch random.IntN(8) {
		case 0:
			require.NoError(t, f.index.Flush())
			f.closeIndex()
			f.openIndex()
		case 1, 2, 3:
			require.NoError(t, f.index.Flush())
		case 4, 5:
			// The next lookups race with this flush.
			require.NoError(t, f.index.updateResolved(func() error { f.index.freezeLocked(); return nil }))
		}
	}
	require.Equal(t, minBlindKeyCount == 0, f.getTable(table).HasBlindWrites)
	_, err = f.index.EndPass(id)
	require.NoError(t, err)
	require.NoError(t, f.index.Flush())
	return f, f.getTable(table)
}

// listStoredRows omits the digests of unreadable rows, which differ between indexes.
func (f *fixture) listStoredRows(id TableID) (rows []string, root hashtree.Sum) {
	prefix := getTableKey(prefixRow, id)
	require.NoError(f, f.index.store.scanLatest(prefix, getPrefixEnd(prefix), func(key, value []byte) error {
		decoded, err := decodeRow(value)
		if root = root.Add(decoded.getSum()); decoded.origin == OriginUnreadable {
			decoded = row{origin: decoded.origin, count: decoded.count}
		}
		rows = append(rows, fmt.Sprintf("%q %+v", key, decoded))
		return err
	}))
	return rows, root
}

func TestBlindWritesEndLikeWritesWithLookups(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		expectedFixture, expected := buildWithFaults(t, seed, defaultMinBlindKeyCount)
		actualFixture, actual := buildWithFaults(t, seed, 0)
		expectedRows, _ := expectedFixture.listStoredRows(expected.ID)
		actualRows, root := actualFixture.listStoredRows(actual.ID)
		require.Equal(t, expectedRows, actualRows, "seed %d", seed)
		require.Equal(t, root, actual.Root)
		require.Positive(t, min(expected.DuplicateCount, expected.CorrectionCount, expected.QueuedCount))
		actual.Root, actual.Pass, actual.ScrubbedAt = expected.Root, expected.Pass, expected.ScrubbedAt
		require.Equal(t, expected.TableState, actual.TableState, "seed %d", seed)
	}
}
