package changelog

import (
	"log/slog"
	"time"

	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/spill"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	// freeSpaceDivisor leaves most of the disk to the digest index: a buffer stops at this fraction of the free space.
	freeSpaceDivisor       = 4
	freeSpaceCheckInterval = time.Second
	spillRetryDelay        = time.Minute
)

// spillWriter stores the blocks of a blockBuffer on disk, as far as there is space. It is not safe for concurrent use.
type spillWriter struct {
	directory string
	maxSize   int64
	logger    *slog.Logger

	files         spill.Writer
	sizeLimit     int64
	nextCheckTime time.Time
}

// getSizeLimit returns how many bytes the buffer may hold, in memory and on disk together.
func (w *spillWriter) getSizeLimit() int64 {
	if time.Now().After(w.nextCheckTime) {
		freeBytes, _ := statefile.ReadFreeBytes(w.directory) // A failure counts as no free space.
		w.sizeLimit = min(w.maxSize, int64(freeBytes)/freeSpaceDivisor)
		w.nextCheckTime = time.Now().Add(freeSpaceCheckInterval)
	}
	return max(w.sizeLimit, bufferMemorySize)
}

// writeBlock returns the zero extent if the disk fails, and then limits the buffer to its memory for spillRetryDelay.
func (w *spillWriter) writeBlock(block segment.Block) spill.Extent {
	extent, err := w.files.Write(w.directory, block.AppendEncoding(nil))
	if err != nil {
		w.logger.Warn("limiting the log's read-ahead to memory", "error", err.Error())
		w.sizeLimit, w.nextCheckTime = 0, time.Now().Add(spillRetryDelay)
	}
	return extent
}

func readSpilledBlock(extent spill.Extent) (segment.Block, error) {
	encoding, err := extent.Read()
	if err != nil {
		return segment.Block{}, err
	}
	return segment.ParseBlock(encoding)
}
