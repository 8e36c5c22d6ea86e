package digestindex

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/platform/statefile"
)

// minIngestionSize is the size from which sorted files are cheaper than Pebble's log and memtable.
const minIngestionSize = 1 << 20

// pair is a write to Pebble. An empty value is a deletion.
type pair struct {
	key, value []byte
	// isAppended extends the stored value instead of replacing it.
	isAppended bool
}

// keyWriter is a Pebble batch or file.
type keyWriter struct {
	setKey, mergeKey func(key, value []byte) error
	deleteKey        func(key []byte) error
}

func (w keyWriter) writePairs(pairs []pair) (err error) {
	for _, next := range pairs {
		switch {
		case len(next.value) == 0:
			err = w.deleteKey(next.key)
		case next.isAppended:
			err = w.mergeKey(next.key, next.value)
		default:
			err = w.setKey(next.key, next.value)
		}
		if err != nil {
			break
		}
	}
	return err
}

// commit atomically and durably stores the rows of frozen as a run, and sorted groups of Pebble pairs whose
// key ranges do not overlap.
func (s *store) commit(frozen *writeSet, groups ...[]pair) error {
	order := sortRowKeys(len(frozen.rows.entries), frozen.rows.getKey)
	if len(order) == 0 {
		return s.writeGroups(groups)
	}
	run, err := s.rows.WriteRun(frozen.state.RunNumber, len(order), func(index int) (key, value []byte) {
		return frozen.rows.getKey(int(order[index])), frozen.rows.getValue(int(order[index]))
	})
	if err != nil {
		return err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.writeGroups(groups); err != nil {
		s.rows.Discard(run)
		return err
	}
	s.rows.Publish(run, frozen.keyCount)
	return nil
}

func (s *store) writeGroups(groups [][]pair) error {
	size := 0
	for _, pairs := range groups {
		for _, next := range pairs {
			size += len(next.key) + len(next.value)
		}
	}
	if size >= minIngestionSize {
		return s.ingestGroups(groups)
	}
	batch := s.db.NewBatch()
	defer func() { _ = batch.Close() }()
	writer := keyWriter{
		setKey:    func(key, value []byte) error { return batch.Set(key, value, nil) },
		mergeKey:  func(key, value []byte) error { return batch.Merge(key, value, nil) },
		deleteKey: func(key []byte) error { return batch.Delete(key, nil) },
	}
	for _, pairs := range groups {
		if err := writer.writePairs(pairs); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}

func (s *store) ingestGroups(groups [][]pair) error {
	// A file that a crash left here may be a hard link to a live one, so it is removed and never overwritten.
	directory := filepath.Join(s.directory, "ingestion")
	if err := errors.Join(os.RemoveAll(directory), statefile.CreateDirectory(directory)); err != nil {
		return err
	}
	var paths []string
	var group errgroup.Group
	for index, pairs := range groups {
		if path := filepath.Join(directory, fmt.Sprintf("%d.sst", index)); len(pairs) > 0 {
			paths = append(paths, path)
			group.Go(func() error { return s.writeFile(path, pairs) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.db.Ingest(s.ctx, paths)
}

func (s *store) writeFile(path string, pairs []pair) error {
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		s.options.MakeWriterOptions(0, s.db.TableFormat()))
	err = keyWriter{setKey: writer.Set, mergeKey: writer.Merge, deleteKey: writer.Delete}.writePairs(pairs)
	return errors.Join(err, writer.Close())
}
