package runstore

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// blockRequest is a page of a run, with the interval of search.candidates that it can hold.
type blockRequest struct {
	location
	start, end int
	// indexPage is nil for a data page.
	indexPage *indexPage
}

// blockReader keeps many reads of the disk in flight on one goroutine, because the kernel performs them as read-ahead.
// A goroutine for each read does not scale: the scheduler hands over the processor of a blocked thread too slowly.
type blockReader struct {
	maxInFlightCount int
	onDiskRead       func()
	// inFlight is oldest first.
	inFlight []blockRequest
	// The buffers are separate because a search of an index page reads data pages.
	indexBuffer, dataBuffer []byte
}

func (r *blockReader) getBuffer(request blockRequest) []byte {
	buffer := &r.dataBuffer
	if request.indexPage != nil {
		buffer = &r.indexBuffer
	}
	*buffer = slices.Grow((*buffer)[:0], int(request.Length))[:request.Length]
	return *buffer
}

// startRead returns the page of request if the page cache has it. Otherwise it returns nil, and finishRead will return it.
func (r *blockReader) startRead(run *Run, request blockRequest) (page []byte, err error) {
	file, buffer := run.getFile(request.Offset), r.getBuffer(request)
	if !run.rejectsNoWait.Load() {
		length, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer}, request.Offset, unix.RWF_NOWAIT)
		switch {
		case length == len(buffer):
			return run.verifyBlock(buffer, request.Offset)
		case errors.Is(err, unix.EOPNOTSUPP):
			run.rejectsNoWait.Store(true)
		case r.onDiskRead != nil:
			r.onDiskRead()
			r.onDiskRead = nil
		}
	}
	// finishRead reports the errors.
	_ = file.Prefetch(request.Offset, request.Length)
	r.inFlight = append(r.inFlight, request)
	return nil, nil
}

// finishRead waits for the oldest read in flight.
func (r *blockReader) finishRead(run *Run) (request blockRequest, page []byte, err error) {
	request, r.inFlight = r.inFlight[0], r.inFlight[1:]
	buffer := r.getBuffer(request)
	if err := run.readAt(buffer, request.Offset); err != nil {
		return request, nil, err
	}
	page, err = run.verifyBlock(buffer, request.Offset)
	return request, page, err
}
