package backfill

import (
	"time"

	"lagproof.dev/lagproof/internal/config"
)

const (
	// minChunkSize is the size below which a table is not split, unless copy.chunk_size is smaller.
	minChunkSize = 512 << 10
	// chunksPerWindow gives the size of a chunk. Each has its own connection, which carries about 4 MiB a round trip.
	chunksPerWindow = 8
	// minChunksInFlight fit every window, so that a transfer always overlaps a load.
	minChunksInFlight = 2
	// The limits of all chunks in flight, for each of copy.workers: their number, and their size in copy.chunk_size.
	maxChunksPerWorker     = 8
	maxFullChunksPerWorker = 4
)

func getMaxBytesInFlight(settings config.Copy) int64 {
	return maxFullChunksPerWorker * int64(settings.Workers) * int64(settings.ChunkSize)
}

func getMinChunkSize(settings config.Copy) int64 {
	return min(minChunkSize, int64(settings.ChunkSize))
}

// window limits the bytes in one part of the pipeline. It grows while they pass within a target latency and shrinks
// otherwise, and so converges on the part's rate times that latency.
type window struct {
	size, minSize, maxSize int64
	usedBytes              int64
	chunkCount             int
}

// newWindow starts with size, unless that is less than one of the smallest chunks for each of chunksPerWindow.
func newWindow(settings config.Copy, size int64) window {
	w := window{minSize: minChunksInFlight * getMinChunkSize(settings), maxSize: getMaxBytesInFlight(settings)}
	w.setSize(max(size, chunksPerWindow*getMinChunkSize(settings)))
	return w
}

func (w *window) setSize(size int64) {
	w.size = min(max(size, w.minSize), w.maxSize)
}

func (w *window) hasRoom() bool {
	return w.chunkCount < minChunksInFlight || w.usedBytes < w.size
}

// changeUsage adds a chunk if direction is 1, and removes it if that is -1.
func (w *window) changeUsage(byteCount int64, direction int) {
	w.usedBytes, w.chunkCount = w.usedBytes+int64(direction)*byteCount, w.chunkCount+direction
}

// recordLatency adjusts the size for a chunk that is still in the window. All the chunks of one window together at
// most double it. A window that is mostly empty does not grow, because its latency says nothing about a larger one.
func (w *window) recordLatency(byteCount int64, latency, targetLatency time.Duration) {
	if factor := min(float64(targetLatency)/float64(latency+1)-1, 1); factor < 0 || 2*w.usedBytes >= w.size {
		w.setSize(w.size + int64(factor*float64(byteCount)))
	}
}
