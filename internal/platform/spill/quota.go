package spill

import (
	"time"

	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	freeSpaceCheckInterval = time.Second
	retryDelay             = time.Minute
)

// Quota is a Writer for data that its owner can do without when the disk is full or fails. It is not safe for concurrent use.
type Quota struct {
	Directory string
	// The size limit is MaxSize bytes, or the free space divided by FreeSpaceDivisor if that is less.
	MaxSize, FreeSpaceDivisor int64
	// OnError, if set, receives the error of a write.
	OnError func(error)

	files         Writer
	sizeLimit     int64
	nextCheckTime time.Time
}

// GetSizeLimit returns how many bytes the owner may hold. It is zero for retryDelay after a failed write.
func (q *Quota) GetSizeLimit() int64 {
	if time.Now().After(q.nextCheckTime) {
		freeBytes, _ := statefile.ReadFreeBytes(q.Directory) // A failure counts as no free space.
		q.sizeLimit = min(q.MaxSize, int64(freeBytes)/q.FreeSpaceDivisor)
		q.nextCheckTime = time.Now().Add(freeSpaceCheckInterval)
	}
	return q.sizeLimit
}

// Write stores data whatever the size limit. The caller must release the extent.
func (q *Quota) Write(data []byte) (extent Extent, isWritten bool) {
	extent, err := q.files.Write(q.Directory, data)
	if err != nil {
		q.sizeLimit, q.nextCheckTime = 0, time.Now().Add(retryDelay)
		if q.OnError != nil {
			q.OnError(err)
		}
	}
	return extent, err == nil
}

// Close is Writer.Close.
func (q *Quota) Close() { q.files.Close() }
