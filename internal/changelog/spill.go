package changelog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"lagproof.dev/lagproof/internal/changelog/segment"
)

const (
	spillFileSize = 64 << 20
	// freeSpaceDivisor leaves most of the disk to the digest index: a buffer stops at this fraction of the free space.
	freeSpaceDivisor       = 4
	freeSpaceCheckInterval = time.Second
	spillRetryDelay        = time.Minute
)

// spillWriter stores the blocks of a blockBuffer in unlinked files, which need no recovery or cleanup after a crash.
// It is not safe for concurrent use.
type spillWriter struct {
	directory string
	maxSize   int64
	logger    *slog.Logger

	file          *spillFile // nil before the first write
	offset        int64
	sizeLimit     int64
	nextCheckTime time.Time
}

// spillFile is closed once the writer and all its extents have released it.
type spillFile struct {
	*os.File
	referenceCount atomic.Int64
}

type spillExtent struct {
	file         *spillFile
	offset, size int64
	checksum     uint32
}

// getSizeLimit returns how many bytes the buffer may hold, in memory and on disk together.
func (w *spillWriter) getSizeLimit() int64 {
	if time.Now().After(w.nextCheckTime) {
		var usage syscall.Statfs_t
		_ = syscall.Statfs(w.directory, &usage) // A failure counts as no free space.
		w.sizeLimit = min(w.maxSize, int64(usage.Bavail*uint64(usage.Bsize))/freeSpaceDivisor)
		w.nextCheckTime = time.Now().Add(freeSpaceCheckInterval)
	}
	return max(w.sizeLimit, bufferMemorySize)
}

// writeBlock returns the zero extent if the disk fails, and then limits the buffer to its memory for spillRetryDelay.
func (w *spillWriter) writeBlock(block segment.Block) spillExtent {
	var err error
	if w.file == nil || w.offset >= spillFileSize {
		err = w.createFile()
	}
	encoding := block.AppendEncoding(nil)
	if err == nil {
		_, err = w.file.WriteAt(encoding, w.offset)
	}
	if err != nil {
		w.logger.Warn("limiting the log's read-ahead to memory", "error", err.Error())
		w.sizeLimit, w.nextCheckTime = 0, time.Now().Add(spillRetryDelay)
		w.closeFile()
		return spillExtent{}
	}
	extent := spillExtent{file: w.file, offset: w.offset, size: int64(len(encoding))}
	extent.checksum = crc32.ChecksumIEEE(encoding)
	w.file.referenceCount.Add(1)
	w.offset += extent.size
	return extent
}

func (w *spillWriter) createFile() error {
	w.closeFile()
	file, err := os.CreateTemp(w.directory, "log-read-ahead-")
	if err != nil {
		return err
	}
	if err := os.Remove(file.Name()); err != nil {
		return errors.Join(err, file.Close())
	}
	w.file, w.offset = &spillFile{File: file}, 0
	w.file.referenceCount.Store(1)
	return nil
}

func (w *spillWriter) closeFile() {
	w.file.releaseReference()
	w.file = nil
}

func (f *spillFile) releaseReference() {
	if f == nil {
		return
	}
	remainingCount := f.referenceCount.Add(-1)
	if remainingCount == 0 {
		// Closing frees the file's pages, which must not delay the buffer's readers. Its content is not needed.
		go func() { _ = f.Close() }()
	}
}

// readBlock fails if the extent is damaged, or released meanwhile.
func (e spillExtent) readBlock() (segment.Block, error) {
	encoding := make([]byte, e.size)
	if _, err := e.file.ReadAt(encoding, e.offset); err != nil {
		return segment.Block{}, err
	}
	if crc32.ChecksumIEEE(encoding) != e.checksum {
		return segment.Block{}, fmt.Errorf("%w: offset %d of %s", segment.ErrCorrupt, e.offset, e.file.Name())
	}
	return segment.ParseBlock(encoding)
}
