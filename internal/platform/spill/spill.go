// Package spill keeps data that does not fit in memory in unlinked files, which need no recovery or cleanup after a crash.
package spill

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync/atomic"
)

// fileSize is the unit in which disk space is freed.
const fileSize = 64 << 20

// ErrDamaged reports that an extent was read back with another checksum.
var ErrDamaged = errors.New("a temporary file is damaged")

// Writer appends extents to a sequence of files. The zero value is ready for use. It is not safe for concurrent use, but
// other goroutines may read and release its extents.
type Writer struct {
	file   *sharedFile // nil before the first write
	offset int64
}

// sharedFile is closed once the writer and all its extents have released it.
type sharedFile struct {
	*os.File
	referenceCount atomic.Int64
}

// Extent is the data of one Write. The zero value holds nothing.
type Extent struct {
	file         *sharedFile
	offset, size int64
	checksum     uint32
}

// Write stores data in a file of directory. The caller must release the extent.
func (w *Writer) Write(directory string, data []byte) (Extent, error) {
	if w.file == nil || w.offset >= fileSize {
		if err := w.createFile(directory); err != nil {
			return Extent{}, err
		}
	}
	if _, err := w.file.WriteAt(data, w.offset); err != nil {
		w.Close()
		return Extent{}, err
	}
	extent := Extent{file: w.file, offset: w.offset, size: int64(len(data)), checksum: crc32.ChecksumIEEE(data)}
	w.file.referenceCount.Add(1)
	w.offset += extent.size
	return extent, nil
}

func (w *Writer) createFile(directory string) error {
	w.Close()
	file, err := os.CreateTemp(directory, "spill-")
	if err != nil {
		return err
	}
	if err := os.Remove(file.Name()); err != nil {
		return errors.Join(err, file.Close())
	}
	w.file, w.offset = &sharedFile{File: file}, 0
	w.file.referenceCount.Store(1)
	return nil
}

// Close leaves the written extents readable. A later Write begins a new file.
func (w *Writer) Close() {
	w.file.releaseReference()
	w.file = nil
}

func (f *sharedFile) releaseReference() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		// Closing frees the file's pages, which must not delay the caller. Its content is not needed.
		go func() { _ = f.Close() }()
	}
}

// GetSize returns the number of bytes that were written.
func (e Extent) GetSize() int64 { return e.size }

// Read returns a new copy of the data. It fails if the extent is damaged, or released meanwhile.
func (e Extent) Read() ([]byte, error) {
	data := make([]byte, e.size)
	if _, err := e.file.ReadAt(data, e.offset); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(data) != e.checksum {
		return nil, fmt.Errorf("%w: offset %d of %s", ErrDamaged, e.offset, e.file.Name())
	}
	return data, nil
}

// Release must be called once for each extent.
func (e Extent) Release() { e.file.releaseReference() }
