package preview

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

// A message starts with its kind.
const (
	// messageBlock is followed by the encoding of a segment.Block.
	messageBlock byte = iota
	// messageReference is followed by the Digest of the chunk that ends a block's encoding, and the rest of that encoding.
	messageReference
	// messageChunk is followed by an eventHeader and the chunk's data.
	messageChunk
	// messageEnd is followed by an eventHeader.
	messageEnd
)

// eventHeader is encoded in little-endian order.
type eventHeader struct {
	ID ID
	// Position is Chunk.After, or the end position.
	Position                change.Position
	XID                     change.XID
	ChunkIndex, ChangeCount uint32
}

func appendEventHeader(buffer []byte, kind byte, header eventHeader) []byte {
	buffer, _ = binary.Append(append(buffer, kind), binary.LittleEndian, header) // The type has a fixed size.
	return buffer
}

// unknownPreviewTimeout is how long a Sender waits for a preview that only the receiver has. A relay can be behind the
// store from which the receiver read before.
const unknownPreviewTimeout = 5 * time.Second

// Holdings has the number of chunks that a receiver holds of each preview. A nil value requests no previews.
type Holdings map[ID]int

// Sender writes the messages of one stream. It is not safe for concurrent use.
type Sender struct {
	set       *Set // nil if the receiver requests no previews
	send      func(message []byte) error
	startTime time.Time
	// position is the end of the last block sent.
	position  change.Position
	transfers map[ID]*transfer
	// receiverDigests counts the chunks with each digest that the receiver has.
	receiverDigests map[Digest]int
	message         []byte
}

// transfer is the state of one preview at the receiver.
type transfer struct {
	preview *Preview // nil while only the receiver has it
	// sentCount chunks are at the receiver, and the first indexedCount of them are in Sender.receiverDigests.
	sentCount, indexedCount int
	// isUnreadable is set once a chunk has been released, which precedes the end of the preview.
	isUnreadable, isEndSent bool
}

// NewSender returns a Sender whose first block will follow position after.
func NewSender(set *Set, held Holdings, after change.Position, send func(message []byte) error) *Sender {
	s := &Sender{send: send, startTime: time.Now(), position: after, transfers: map[ID]*transfer{}, receiverDigests: map[Digest]int{}}
	if held != nil {
		s.set = set
	}
	for id, chunkCount := range held {
		s.transfers[id] = &transfer{sentCount: chunkCount}
	}
	return s
}

// SendBlock sends the next block of the log. The end of a wrong prediction precedes it, because the block's transactions
// may need its locks.
func (s *Sender) SendBlock(block segment.Block) error {
	if _, err := s.updateTransfers(); err != nil {
		return err
	}
	s.message, s.position = append(s.message[:0], messageBlock), block.End.Position
	var omitted []byte
	if frame := block.GetChangesFrame(); frame != nil && len(s.receiverDigests) > 0 {
		if digest := sha256.Sum256(frame); s.receiverDigests[digest] > 0 {
			s.message, omitted = append(append(s.message[:0], messageReference), digest[:]...), frame
		}
	}
	s.message = block.AppendEncoding(s.message)
	return s.send(s.message[:len(s.message)-len(omitted)])
}

// SendChunkOrWait sends one chunk, of the preview that has been sent least. Without one, it waits until logChanged is
// closed or a preview has changed. Call it when the log has no block to send.
func (s *Sender) SendChunkOrWait(ctx context.Context, logChanged <-chan struct{}) error {
	changed, err := s.updateTransfers()
	if err != nil {
		return err
	}
	var next *transfer
	for _, candidate := range s.transfers {
		if candidate.hasChunk(s.position) && (next == nil || candidate.sentCount < next.sentCount) {
			next = candidate
		}
	}
	if next == nil {
		select {
		case <-ctx.Done():
		case <-logChanged:
		case <-changed:
		}
		return ctx.Err()
	}
	chunk := next.preview.getState().chunks[next.sentCount]
	data, err := chunk.Extent.Read()
	if next.isUnreadable = err != nil; next.isUnreadable {
		return nil
	}
	s.message = append(appendEventHeader(s.message[:0], messageChunk, eventHeader{
		ID: next.preview.id, Position: chunk.After, XID: next.preview.xid,
		ChunkIndex: uint32(next.sentCount), ChangeCount: uint32(chunk.ChangeCount),
	}), data...)
	next.sentCount++
	return s.send(s.message)
}

func (t *transfer) hasChunk(sentPosition change.Position) bool {
	if t.preview == nil || t.isUnreadable {
		return false
	}
	state := t.preview.getState()
	return !state.hasEnded && t.sentCount < len(state.chunks) && state.chunks[t.sentCount].After <= sentPosition
}

// updateTransfers matches the transfers to the Set, and sends the ends of previews.
func (s *Sender) updateTransfers() (changed <-chan struct{}, err error) {
	if s.set == nil {
		return nil, nil
	}
	previews, changed := s.set.previews.Get()
	for _, present := range previews {
		if s.transfers[present.id] == nil && !present.getState().hasEnded {
			s.transfers[present.id] = &transfer{}
		}
		if known := s.transfers[present.id]; known != nil && known.preview == nil {
			known.preview = present
		}
	}
	for id, known := range s.transfers {
		if err := s.updateTransfer(id, known); err != nil {
			return nil, err
		}
	}
	return changed, nil
}

func (s *Sender) updateTransfer(id ID, known *transfer) error {
	state := previewState{hasEnded: time.Since(s.startTime) > unknownPreviewTimeout, endPosition: s.position}
	if known.preview != nil {
		state = known.preview.getState()
	}
	for ; known.indexedCount < min(known.sentCount, len(state.chunks)); known.indexedCount++ {
		s.receiverDigests[state.chunks[known.indexedCount].Digest]++
	}
	if !state.hasEnded {
		return nil
	}
	if state.endPosition <= s.position {
		for _, chunk := range state.chunks[:known.indexedCount] {
			if s.receiverDigests[chunk.Digest]--; s.receiverDigests[chunk.Digest] == 0 {
				delete(s.receiverDigests, chunk.Digest)
			}
		}
		delete(s.transfers, id)
	}
	if known.isEndSent {
		return nil
	}
	known.isEndSent = true
	s.message = appendEventHeader(s.message[:0], messageEnd, eventHeader{ID: id, Position: state.endPosition})
	return s.send(s.message)
}
