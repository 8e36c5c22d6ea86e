package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
)

type frameKind byte

const (
	frameData      frameKind = 'D'
	frameHeartbeat frameKind = 'H'
	frameEnd       frameKind = 'Z'
	frameError     frameKind = 'E'

	frameHeaderSize = 5
	// maxFrameSize exceeds the largest row that PostgreSQL can send, 1 GiB.
	maxFrameSize = math.MaxInt32
)

// frameWriter serializes the frames of a handler and of its heartbeat.
type frameWriter struct {
	mutex    sync.Mutex
	response http.ResponseWriter
	isClosed bool
}

// writeFrame sends one frame. Without shouldFlush it may stay buffered until the response ends.
func (w *frameWriter) writeFrame(kind frameKind, payload []byte, shouldFlush bool) error {
	if len(payload) > maxFrameSize {
		return fmt.Errorf("message of %d bytes exceeds the limit of %d bytes", len(payload), maxFrameSize)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return io.ErrClosedPipe
	}
	w.isClosed = kind == frameEnd || kind == frameError
	header := binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(payload)))
	if _, err := w.response.Write(header); err != nil {
		return err
	}
	if _, err := w.response.Write(payload); err != nil || !shouldFlush {
		return err
	}
	return http.NewResponseController(w.response).Flush()
}

func readFrame(reader io.Reader) (frameKind, []byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if size > maxFrameSize {
		return 0, nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d bytes", size, maxFrameSize)
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(reader, payload)
	return frameKind(header[0]), payload, err
}
