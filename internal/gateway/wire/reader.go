package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	// maxStartupSize is PostgreSQL's MAX_STARTUP_PACKET_LENGTH.
	maxStartupSize = 10000
	// MaxMessageSize is PostgreSQL's limit for any message.
	MaxMessageSize = 1 << 30
)

// ErrTooLarge reports a message above the reader's size limit.
var ErrTooLarge = errors.New("protocol message too large")

// Frame is a whole message, or a part of a streamed message. Bytes is valid until the next Fill.
type Frame struct {
	// Bytes starts with the message header, unless IsContinuation is set.
	Bytes []byte
	// RemainingSize is the number of bytes of this message that later frames hold.
	RemainingSize  int
	Type           byte
	IsContinuation bool
}

// Body returns the bytes after the header. The frame must not be a continuation.
func (f *Frame) Body() []byte { return f.Bytes[HeaderSize:] }

// Limits bounds the memory of a Reader.
type Limits struct {
	// BufferSize is the size of the buffer between large messages.
	BufferSize int
	// StreamedTypes lists the message types that are returned in several frames when they exceed
	// BufferSize. The first frame holds at least BufferSize bytes.
	StreamedTypes string
	// MaxBufferedSize is the largest message of any other type.
	MaxBufferedSize int
}

// Reader splits a stream into frames. Call Next until it returns false, then Fill.
type Reader struct {
	// Limits may be changed between messages.
	Limits Limits

	source io.Reader
	// buffer is smallBuffer except during a large message.
	buffer, smallBuffer []byte
	start, end          int
	// requiredSize is the size of the incomplete frame at start.
	requiredSize  int
	streamedType  byte
	remainingSize int
}

// NewReader returns a Reader of the typed messages in source.
func NewReader(source io.Reader, limits Limits) *Reader {
	reader := &Reader{}
	reader.Reset(source, make([]byte, limits.BufferSize), limits)
	return reader
}

// Reset initializes r with a buffer of limits.BufferSize bytes.
func (r *Reader) Reset(source io.Reader, buffer []byte, limits Limits) {
	*r = Reader{Limits: limits, source: source, buffer: buffer, smallBuffer: buffer}
}

// Buffered returns the bytes that were read but not yet returned by Next.
func (r *Reader) Buffered() []byte { return r.buffer[r.start:r.end] }

// Next stores the next buffered frame in frame. It returns false if more input is required.
func (r *Reader) Next(frame *Frame) (bool, error) {
	data := r.Buffered()
	if r.remainingSize > 0 {
		size := min(len(data), r.remainingSize)
		r.start += size
		r.remainingSize -= size
		*frame = Frame{Bytes: data[:size], RemainingSize: r.remainingSize, Type: r.streamedType, IsContinuation: true}
		return size > 0, nil
	}
	if len(data) < HeaderSize {
		return false, nil
	}
	size := getMessageSize(data)
	if size < HeaderSize || size > MaxMessageSize {
		return false, fmt.Errorf("%w: type %q has length %d", ErrMalformed, data[0], size-1)
	}
	if size > len(data) {
		return r.handleIncompleteMessage(frame, size)
	}
	r.start += size
	r.requiredSize = 0
	*frame = Frame{Bytes: data[:size], Type: data[0]}
	return true, nil
}

// BufferMessage undoes the Next that has just returned first, the first frame of a streamed message. Next then returns
// that message whole.
func (r *Reader) BufferMessage(first *Frame) {
	r.start -= len(first.Bytes)
	r.requiredSize, r.remainingSize = len(first.Bytes)+first.RemainingSize, 0
}

func (r *Reader) handleIncompleteMessage(frame *Frame, size int) (bool, error) {
	data := r.Buffered()
	if r.requiredSize == size || strings.IndexByte(r.Limits.StreamedTypes, data[0]) < 0 {
		if size > r.Limits.MaxBufferedSize {
			return false, fmt.Errorf("%w: type %q has %d bytes, the limit is %d",
				ErrTooLarge, data[0], size, r.Limits.MaxBufferedSize)
		}
		r.requiredSize = size
		return false, nil
	}
	if len(data) < r.Limits.BufferSize {
		return false, nil
	}
	r.start = r.end
	r.streamedType, r.remainingSize = data[0], size-len(data)
	*frame = Frame{Bytes: data, RemainingSize: r.remainingSize, Type: data[0]}
	return true, nil
}

// Fill reads once from the source. The buffer grows with the bytes received, never with a declared length.
func (r *Reader) Fill() error {
	data := r.Buffered()
	switch {
	case len(data) == len(r.buffer):
		r.moveTo(make([]byte, min(2*len(data), r.requiredSize)))
	case len(r.buffer) > r.Limits.BufferSize && r.requiredSize <= r.Limits.BufferSize:
		r.moveTo(r.smallBuffer)
	case r.start > 0:
		r.moveTo(r.buffer)
	}
	byteCount, err := r.source.Read(r.buffer[r.end:])
	r.end += byteCount
	if byteCount > 0 {
		return nil
	}
	return err
}

func (r *Reader) moveTo(buffer []byte) {
	r.end = copy(buffer, r.Buffered())
	r.start, r.buffer = 0, buffer
}

// ReadFrame blocks until a frame is available.
func (r *Reader) ReadFrame() (Frame, error) {
	var frame Frame
	for {
		if ok, err := r.Next(&frame); ok || err != nil {
			return frame, err
		}
		if err := r.Fill(); err != nil {
			return frame, err
		}
	}
}

// ReadStartupPacket reads one untyped packet and no byte after it, so that plaintext sent behind a TLS
// request is never mistaken for encrypted input. The body starts with the 4-byte request code.
func ReadStartupPacket(source io.Reader) (code uint32, body []byte, err error) {
	var header [4]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size < 8 || size > maxStartupSize {
		return 0, nil, fmt.Errorf("%w: startup packet has length %d, expected 8 to %d",
			ErrMalformed, size, maxStartupSize)
	}
	body = make([]byte, size-4)
	if _, err := io.ReadFull(source, body); err != nil {
		return 0, nil, err
	}
	return binary.BigEndian.Uint32(body), body, nil
}

// IsEndOfBatch reports whether data consists of messages of allowedTypes, of which at most one is an
// Execute, and a final Sync.
func IsEndOfBatch(data []byte, allowedTypes ...byte) bool {
	for hasExecuted := false; len(data) >= HeaderSize; {
		messageType, size := data[0], getMessageSize(data)
		if messageType == Sync {
			return size == len(data)
		}
		if size < HeaderSize || size > len(data) || !slices.Contains(allowedTypes, messageType) || hasExecuted {
			return false
		}
		data, hasExecuted = data[size:], messageType == Execute
	}
	return false
}

// CutMessage splits data after its first message. ok is false if that is incomplete.
func CutMessage(data []byte) (messageType byte, body, rest []byte, ok bool) {
	if len(data) < HeaderSize {
		return 0, nil, nil, false
	}
	size := getMessageSize(data)
	if size < HeaderSize || size > len(data) {
		return 0, nil, nil, false
	}
	return data[0], data[HeaderSize:size], data[size:], true
}

// getMessageSize returns the size, with the header, of the message that starts with header.
func getMessageSize(header []byte) int { return int(binary.BigEndian.Uint32(header[1:])) + 1 }

// NewMessageSource returns a view of r whose Read never crosses a message boundary, so that a pgproto3
// decoder can handle the login without consuming the bytes that follow it.
func (r *Reader) NewMessageSource() io.Reader { return &messageSource{reader: r} }

type messageSource struct {
	reader *Reader
	unread []byte
}

func (s *messageSource) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		frame, err := s.reader.ReadFrame()
		if err != nil {
			return 0, err
		}
		s.unread = frame.Bytes
	}
	byteCount := copy(buffer, s.unread)
	s.unread = s.unread[byteCount:]
	return byteCount, nil
}
