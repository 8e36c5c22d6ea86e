package digestindex

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// stallingFileSystem calls stall, if that is set, at the start of the next lookup in a run.
type stallingFileSystem struct {
	vfs.FS
	stall atomic.Pointer[func()]
}

type stallingFile struct {
	vfs.File
	owner *stallingFileSystem
}

func (s *stallingFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	return stallingFile{file, s}, err
}

func (f stallingFile) Fd() uintptr {
	if stall := f.owner.stall.Swap(nil); stall != nil {
		(*stall)()
	}
	return f.File.Fd()
}

// reopenWithStalls empties the cache.
func (f *fixture) reopenWithStalls() *stallingFileSystem {
	require.NoError(f, f.index.Flush())
	f.closeIndex()
	f.openIndex()
	store, files := f.index.store, &stallingFileSystem{FS: vfs.Default}
	store.rows.Close()
	store.options = store.options.Clone()
	store.options.FS = files
	require.NoError(f, store.openRows(f.index.state.RunNumber, slog.Default()))
	return files
}

func (f *fixture) startResolver() (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var resolver sync.WaitGroup
	resolver.Go(func() { f.index.ResolveContinuously(ctx) })
	return func() {
		cancel()
		resolver.Wait()
	}
}

func TestFeedContinuesWhileItsLastBatchWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	table := newTestTable("item", false)
	f := newFixture(t, table)
	f.scrubTable(table, []string{"1", "old", ""})
	files, isStalled, hasApplied := f.reopenWithStalls(), make(chan struct{}), make(chan struct{})
	files.stall.Store(new(func() {
		close(isStalled)
		<-hasApplied
	}))
	defer f.startResolver()()
	f.applyChanges(table.newChange(change.OperationDelete, newTuple("1", "", ""), nil))
	<-isStalled
	f.applyChanges(table.newChange(change.OperationInsert, nil, newTuple("2", "new", "")))
	close(hasApplied)
	require.Equal(t, []string{"2"}, slices.Collect(maps.Keys(
		f.readEntries(f.openTableView(f.sealCheckpoint().Position, table), hashtree.Range{}),
	)))
}

func TestFeedSealsAndEvictsWhileAMergeWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	table := newTestTable("item", false)
	f, expected := newFixture(t, table), newFixture(t, table)
	expected.scrubTable(table, []string{"1", "new", ""}, []string{"2", "old", ""})
	rows := [][]string{{"1", "old", ""}, {"2", "old", ""}}
	f.scrubTable(table, rows...)
	files, id := f.reopenWithStalls(), f.getTable(table).ID
	f.index.rows.cache.maxSize = 0
	require.NoError(t, f.index.BeginPass(id))
	_, err := f.index.SetPassPages(id, 1, 0)
	require.NoError(t, err)
	scan, chunk, err := f.beginScan(table, f.getPosition(), rows...)
	require.NoError(t, err)

	// The merge then reads a version of the row that is outdated, and that the cache no longer corrects.
	files.stall.Store(new(func() {
		f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple("1", "new", "")))
		f.sealCheckpoint()
		require.NoError(t, f.index.Flush())
		require.NoError(t, f.index.Flush())
	}))
	require.NoError(t, scan.MergePages(chunk, PageRange{End: 1}, 0))
	require.Nil(t, files.stall.Load())
	f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple("1", "new", "")))
	require.Equal(t, expected.sealCheckpoint().Root, f.sealCheckpoint().Root)
	require.Zero(t, f.getTable(table).CorrectionCount)
}

func TestFlushStoresNoCursorBeforeItsRows(t *testing.T) {
	t.Parallel()
	table := newTestTable("item", false)
	f := newFixture(t, table)
	f.scrubTable(table, []string{"1", "old", ""})
	files, position := f.reopenWithStalls(), f.getPosition()
	f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple("1", "new", "")))
	files.stall.Store(new(func() {
		require.NoError(t, access{index: f.index}.update(func() error { f.index.freezeLocked(); return nil }))
		<-f.index.flushed
	}))
	f.sealAtCursor()
	require.Nil(t, files.stall.Load())
	cursor, _ := f.index.GetDurableCursor()
	require.Equal(t, position, cursor.Position)
}

func TestConcurrentBuildFeedAndFlushesEndAtTheStoredRows(t *testing.T) {
	t.Parallel()
	const pageCount, rowsPerPage = 40, 500
	table := newTestTable("item", false)
	f := newFixture(t, table)
	f.index.minBlindKeyCount, f.index.rows.cache.maxSize = 3*rowsPerPage, 0
	id := f.getTable(table).ID
	_, err := f.index.SetPassPages(id, pageCount, 0)
	require.NoError(t, err)
	rows := make([][]string, pageCount*rowsPerPage)
	for index := range rows {
		rows[index] = []string{strconv.Itoa(101 * index), "0", longBody}
	}
	// databaseMutex makes a snapshot and a commit atomic.
	var databaseMutex sync.Mutex
	var isBuilt atomic.Bool
	var background, scans errgroup.Group
	defer f.startResolver()()
	background.Go(func() (err error) {
		for err == nil && !isBuilt.Load() {
			err = f.index.Flush()
		}
		return err
	})
	background.Go(func() (err error) {
		for random := rand.New(rand.NewPCG(1, 0)); err == nil && !isBuilt.Load(); {
			databaseMutex.Lock()
			for range 100 {
				row := rows[random.IntN(len(rows))]
				row[1] = strconv.Itoa(random.Int())
				f.applyChanges(table.newChange(change.OperationUpdate, nil, newTuple(row[0], row[1], unchanged)))
			}
			databaseMutex.Unlock()
			err = f.index.resolve(f.index.getFeedAccess())
		}
		return err
	})
	scans.SetLimit(4)
	for page := range uint32(pageCount) {
		scans.Go(func() error {
			databaseMutex.Lock()
			scan, chunk, err := f.beginScan(table, f.getPosition(), rows[page*rowsPerPage:][:rowsPerPage]...)
			databaseMutex.Unlock()
			if err != nil {
				return err
			}
			defer scan.Close()
			return scan.MergePages(chunk, PageRange{page, page + 1}, 0)
		})
	}
	require.NoError(t, scans.Wait())
	hasEnded, err := f.index.EndPass(id)
	isBuilt.Store(true)
	require.NoError(t, background.Wait())
	require.NoError(t, err)
	require.True(t, hasEnded)

	expected := newFixture(t, table)
	expected.scrubTable(table, rows...)
	checkpoint := f.sealCheckpoint()
	require.True(t, checkpoint.IsComplete, checkpoint.PendingReason)
	require.Equal(t, expected.sealCheckpoint().Root, checkpoint.Root)
	require.Zero(t, f.getTable(table).CorrectionCount)
}
