package rpc

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
)

// A striped stream is one ordered stream on several TCP connections, because one connection carries at most its send
// buffer, by default 4 MiB on Linux, per round trip. Messages are split into chunks: a big-endian 64-bit sequence
// number, a frameKind and the data. The first message is the stream's ID, and the last is the handler's result.
const (
	stripedSuffix   = "/striped"
	secondarySuffix = "/secondary"

	secondaryConnectionCount = 7
	chunkHeaderSize          = 9
	maxChunkDataSize         = 256 << 10
	// maxQueuedChunkCount bounds the chunks of one connection that wait for their predecessors or for the receiver.
	maxQueuedChunkCount = 16
	// stripingThreshold is the number of bytes after which the caller opens the secondary connections.
	stripingThreshold = 1 << 20
	// overflowDelay is how long the main connection must be blocked before a secondary one is used. A stream that fits
	// one connection stays on it, because an idle connection restarts with a small congestion window.
	overflowDelay = 2 * time.Millisecond
)

// framePartial is the kind of every chunk of a message except the last.
const framePartial frameKind = 'P'

func (e StreamEndpoint[Request]) getStripedEndpoints() (StreamEndpoint[Request], StreamEndpoint[string]) {
	return e + stripedSuffix, StreamEndpoint[string](e + secondarySuffix)
}

// HandleStriped registers handler for both Receive and ReceiveStriped. Its send is not safe for concurrent use.
func (e StreamEndpoint[Request]) HandleStriped(
	server *Server, handler func(ctx context.Context, request Request, send func(message []byte) error) error,
) {
	e.Handle(server, handler)
	var overflows sync.Map // stream ID to chan []byte
	main, secondary := e.getStripedEndpoints()
	main.Handle(server, func(ctx context.Context, request Request, send func([]byte) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		splitter := chunkSplitter{main: make(chan []byte), overflow: make(chan []byte)}
		streamID := rand.Text()
		overflows.Store(streamID, splitter.overflow)
		defer overflows.Delete(streamID)

		var sender sync.WaitGroup
		defer sender.Wait()
		defer close(splitter.main)
		defer close(splitter.overflow)
		sender.Go(func() {
			defer cancel()
			_ = sendChunks(ctx, splitter.main, send) // The caller detects a failed connection itself.
		})
		if err := splitter.sendMessage(ctx, frameData, []byte(streamID)); err != nil {
			return err
		}
		kind, result := encodeResult(handler(ctx, request, func(message []byte) error {
			return splitter.sendMessage(ctx, frameData, message)
		}))
		return splitter.sendMessage(ctx, kind, result)
	})
	secondary.Handle(server, func(ctx context.Context, streamID string, send func([]byte) error) error {
		overflow, isOpen := overflows.Load(streamID)
		if !isOpen {
			return nil
		}
		return sendChunks(ctx, overflow.(chan []byte), send)
	})
}

func sendChunks(ctx context.Context, chunks <-chan []byte, send func([]byte) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case chunk, isOpen := <-chunks:
			if !isOpen {
				return nil
			}
			if err := send(chunk); err != nil {
				return err
			}
		}
	}
}

// chunkSplitter assigns the chunks of one stream to its connections.
type chunkSplitter struct {
	main, overflow chan []byte
	sequence       uint64
	lastMainTime   time.Time
}

func (s *chunkSplitter) sendMessage(ctx context.Context, kind frameKind, message []byte) error {
	for ; len(message) > maxChunkDataSize; message = message[maxChunkDataSize:] {
		if err := s.sendChunk(ctx, framePartial, message[:maxChunkDataSize]); err != nil {
			return err
		}
	}
	return s.sendChunk(ctx, kind, message)
}

func (s *chunkSplitter) sendChunk(ctx context.Context, kind frameKind, data []byte) error {
	chunk := binary.BigEndian.AppendUint64(make([]byte, 0, chunkHeaderSize+len(data)), s.sequence)
	chunk = append(append(chunk, byte(kind)), data...)
	s.sequence++
	var overflow chan []byte
	for blocked := time.After(overflowDelay - time.Since(s.lastMainTime)); ; {
		select {
		case s.main <- chunk:
			s.lastMainTime = time.Now()
			return nil
		case overflow <- chunk:
			return nil
		case <-blocked:
			overflow = s.overflow
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ReceiveStriped is Receive on as many connections as the stream's rate needs.
func (e StreamEndpoint[Request]) ReceiveStriped(
	ctx context.Context, client *Client, node config.Node, request Request, receive func(message []byte) error,
) error {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	merger := chunkMerger{
		arrivals: make(chan receivedChunk), failures: make(chan error, 1+secondaryConnectionCount),
		queued: map[uint64]receivedChunk{},
	}
	main, secondary := e.getStripedEndpoints()
	go receiveChunks(callCtx, &merger, main, client, node, request)
	_, streamID, err := merger.readMessage(ctx)
	if err != nil {
		return err
	}
	merger.onThreshold = sync.OnceFunc(func() {
		for range secondaryConnectionCount {
			go receiveChunks(callCtx, &merger, secondary, client, node, string(streamID))
		}
	})
	for {
		kind, message, err := merger.readMessage(ctx)
		if err != nil {
			return err
		}
		if kind != frameData {
			return decodeResult(node, kind, message)
		}
		if err := receive(message); err != nil {
			return err
		}
	}
}

type receivedChunk struct {
	encoding []byte
	// semaphore counts the queued chunks of the connection that delivered this one.
	semaphore chan struct{}
}

// chunkMerger restores the order of chunks. Each connection delivers its own in order, so the limit on queued chunks
// never blocks the one that is next.
type chunkMerger struct {
	arrivals  chan receivedChunk
	failures  chan error
	queued    map[uint64]receivedChunk // by sequence number
	sequence  uint64
	byteCount int
	// onThreshold is called for each chunk after stripingThreshold bytes.
	onThreshold func()
}

func receiveChunks[Request any](
	ctx context.Context, merger *chunkMerger, endpoint StreamEndpoint[Request],
	client *Client, node config.Node, request Request,
) {
	semaphore := make(chan struct{}, maxQueuedChunkCount)
	err := endpoint.Receive(ctx, client, node, request, func(encoding []byte) error {
		if len(encoding) < chunkHeaderSize {
			return fmt.Errorf("node %s sent a chunk of %d bytes, shorter than its header", node.Name, len(encoding))
		}
		select {
		case semaphore <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		select {
		case merger.arrivals <- receivedChunk{encoding: encoding, semaphore: semaphore}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if err != nil {
		merger.failures <- err
	}
}

func (m *chunkMerger) readMessage(ctx context.Context) (frameKind, []byte, error) {
	var parts [][]byte
	for {
		chunk, err := m.readChunk(ctx)
		if err != nil {
			return 0, nil, err
		}
		kind, data := frameKind(chunk[chunkHeaderSize-1]), chunk[chunkHeaderSize:]
		switch {
		case kind == framePartial:
			parts = append(parts, data)
		case parts == nil:
			return kind, data, nil
		default:
			return kind, bytes.Join(append(parts, data), nil), nil
		}
	}
}

func (m *chunkMerger) readChunk(ctx context.Context) ([]byte, error) {
	for m.queued[m.sequence].encoding == nil {
		select {
		case chunk := <-m.arrivals:
			m.queued[binary.BigEndian.Uint64(chunk.encoding)] = chunk
		case err := <-m.failures:
			return nil, err
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	chunk := m.queued[m.sequence]
	delete(m.queued, m.sequence)
	<-chunk.semaphore
	m.sequence++
	m.byteCount += len(chunk.encoding)
	if m.byteCount > stripingThreshold && m.onThreshold != nil {
		m.onThreshold()
	}
	return chunk.encoding, nil
}
