package runstore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	// writeBufferSize lets the kernel cache a file in large pages, which it finds faster.
	writeBufferSize = 2 << 20
	// bytesPerSync starts the write-back of a large file early, so that its fsync does not stall other users of the
	// disk.
	bytesPerSync    = 1 << 20
	temporarySuffix = ".tmp"
)

// runWriter encodes a run file. After an error of output it writes nothing, and returns that error from each call.
type runWriter struct {
	span
	output            *bufio.Writer
	offset, keyCount  int64
	data, index, root pageBuilder
	pageSize          int
	filter            filter
	hasPageFilters    bool
	hashKey           func(key []byte) uint64
	// keyHashes has the keys of the open data page.
	keyHashes          []uint64
	buffer, pageFilter []byte
	err                error
}

// createRun durably writes and opens the run of numbers. writePairs adds at most maxKeyCount pairs, in key order.
func (s *Store) createRun(numbers span, maxKeyCount int64, writePairs func(*runWriter) error) (*Run, error) {
	path := filepath.Join(s.options.Directory, numbers.getFileName())
	file, err := s.options.FileSystem.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	writer := &runWriter{
		span: numbers, output: bufio.NewWriterSize(file, int(min(writeBufferSize, maxKeyCount*minPageSize))),
		pageSize: getPageSize(maxKeyCount), filter: newFilter(maxKeyCount), hashKey: s.hashKey,
	}
	// An update finds its row in the oldest run at the latest, so page filters would only enlarge that run's index.
	writer.hasPageFilters = writer.filter == nil && numbers.first > 1
	if err = writePairs(writer); err == nil {
		err = errors.Join(writer.finish(), file.Sync())
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, errors.Join(err, s.options.FileSystem.Remove(path+temporarySuffix))
	}
	if err := errors.Join(
		s.options.FileSystem.Rename(path+temporarySuffix, path), statefile.SyncDirectory(s.options.Directory),
	); err != nil {
		return nil, err
	}
	return openRun(s.options.FileSystem, path, numbers)
}

func (w *runWriter) addPair(key, value []byte) error {
	if w.data.isFull(w.pageSize) {
		// The shortest bound between the two keys keeps the index small.
		upperBound := w.data.lastKey
		if length := getSharedLength(upperBound, key) + 1; length < len(key) {
			upperBound = key[:length]
		}
		w.endDataPage(upperBound)
		if w.isIndexPageFull() {
			w.endPage(&w.index, &w.root, upperBound, nil)
		}
	}
	w.data.addRecord(key, value)
	w.keyHashes = append(w.keyHashes, w.hashKey(key))
	w.keyCount++
	return w.err
}

// isIndexPageFull allows for page filters, so that they do not enlarge the root page, which stays in memory, as much.
func (w *runWriter) isIndexPageFull() bool {
	if w.hasPageFilters {
		return w.index.isFull(2 * w.pageSize)
	}
	return w.index.isFull(w.pageSize)
}

func (w *runWriter) endDataPage(upperBound []byte) {
	w.filter.addHashes(w.keyHashes)
	w.pageFilter = w.pageFilter[:0]
	if w.hasPageFilters {
		w.pageFilter = appendPageFilter(w.pageFilter, w.keyHashes)
	}
	w.endPage(&w.data, &w.index, upperBound, w.pageFilter)
	w.keyHashes = w.keyHashes[:0]
}

// endPage writes page, unless it is empty, and lists it in parent. No key of page exceeds upperBound, and every later
// key does.
func (w *runWriter) endPage(page, parent *pageBuilder, upperBound, pageFilter []byte) {
	if page.recordCount > 0 {
		block := w.writeBlock(page.takePage())
		w.buffer = append(appendLocation(w.buffer[:0], block), pageFilter...)
		parent.addRecord(upperBound, w.buffer)
	}
}

func (w *runWriter) writeBlock(data []byte) location {
	block := location{Offset: w.offset, Length: int64(len(data)) + checksumSize}
	_, _ = w.output.Write(data)
	w.buffer = binary.LittleEndian.AppendUint32(w.buffer[:0], w.computeChecksum(w.offset, data))
	_, w.err = w.output.Write(w.buffer)
	w.offset += block.Length
	return block
}

func (w *runWriter) finish() error {
	w.endDataPage(w.data.lastKey)
	w.endPage(&w.index, &w.root, w.data.lastKey, nil)
	stored := footer{
		Version: formatVersion, KeyCount: w.keyCount, Root: w.writeBlock(w.root.takePage()),
		Filter: w.writeBlock(w.filter),
	}
	encoded, err := binary.Append(nil, binary.LittleEndian, stored)
	w.writeBlock(encoded)
	return errors.Join(err, w.output.Flush())
}
