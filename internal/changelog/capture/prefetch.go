package capture

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
)

const (
	// maxPrefetchSize bounds the disk space of one prefetchReader. Its source then waits for the reader.
	maxPrefetchSize = 512 << 20
	// prefetchChunkSize is large enough for the system calls not to matter.
	prefetchChunkSize = 256 << 10
)

// prefetchReader copies a source into a file in the background, until Read has caught up with the copy.
// Read then continues from the source.
type prefetchReader struct {
	source      io.Reader
	file        *os.File
	readOffset  int64
	isExhausted bool // Read has passed the end of the file.

	size       atomic.Int64
	shouldStop atomic.Bool
	// stopped is closed when the copy has ended and copyError is final.
	stopped   chan struct{}
	copyError error
}

func newPrefetchReader(source io.Reader, directory string) (*prefetchReader, error) {
	file, err := createUnlinkedFile(directory)
	if err != nil {
		return nil, err
	}
	r := &prefetchReader{source: source, file: file, stopped: make(chan struct{})}
	go r.copySource()
	return r, nil
}

func (r *prefetchReader) copySource() {
	defer close(r.stopped)
	chunk := make([]byte, prefetchChunkSize)
	for r.copyError == nil && !r.shouldStop.Load() && r.size.Load() < maxPrefetchSize {
		readSize, readError := r.source.Read(chunk)
		writtenSize, writeError := r.file.Write(chunk[:readSize])
		r.size.Add(int64(writtenSize))
		r.copyError = errors.Join(readError, writeError)
	}
}

func (r *prefetchReader) getUnreadSize() int64 { return r.size.Load() - r.readOffset }

func (r *prefetchReader) Read(destination []byte) (int, error) {
	if !r.isExhausted && r.getUnreadSize() == 0 {
		r.shouldStop.Store(true)
		<-r.stopped
		r.isExhausted = r.getUnreadSize() == 0
		if r.isExhausted {
			r.close()
		}
	}
	switch {
	case !r.isExhausted:
		size, err := r.file.ReadAt(destination[:min(int64(len(destination)), r.getUnreadSize())], r.readOffset)
		r.readOffset += int64(size)
		return size, err
	case r.copyError != nil:
		return 0, r.copyError
	default:
		return r.source.Read(destination)
	}
}

// close frees the file. Unless the copy has stopped, the source must be closed first.
func (r *prefetchReader) close() {
	<-r.stopped
	_ = r.file.Close() // The content is no longer needed.
}
