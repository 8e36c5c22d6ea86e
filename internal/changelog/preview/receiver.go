package preview

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/spill"
)

// ErrChunkMissing reports a block that refers to a chunk which the receiver could not keep. A new stream sends it whole.
var ErrChunkMissing = errors.New("a block of the change log refers to changes that this node has not kept")

// Receiver keeps the previews of consecutive streams on disk, as far as there is space. It is safe for concurrent use.
type Receiver struct {
	Set
	mutex sync.Mutex
	disk  *spill.Quota
	// extents has the chunks of the Set by digest.
	extents         map[Digest][]spill.Extent
	size            int64
	appliedPosition change.Position
}

// NewReceiver returns an empty Receiver that writes through disk.
func NewReceiver(disk *spill.Quota) *Receiver {
	return &Receiver{disk: disk, extents: map[Digest][]spill.Extent{}}
}

// GetHoldings returns the argument of NewSender for the next stream. A nil Receiver requests no previews.
func (r *Receiver) GetHoldings() Holdings {
	if r == nil {
		return nil
	}
	holdings := Holdings{}
	previews, _ := r.previews.Get()
	for _, present := range previews {
		holdings[present.id] = len(present.getState().chunks)
	}
	return holdings
}

// NewParser adapts receive to the messages of a Sender. It may be called on a nil Receiver.
func (r *Receiver) NewParser(receive func(segment.Block) error) func(message []byte) error {
	return func(message []byte) (err error) {
		if len(message) == 0 || r == nil && message[0] != messageBlock {
			return fmt.Errorf("%w: unexpected message of %d bytes in the stream of the log", segment.ErrCorrupt, len(message))
		}
		encoding := message[1:]
		switch message[0] {
		case messageBlock:
		case messageReference:
			if encoding, err = r.resolveReference(encoding); err != nil {
				return err
			}
		default:
			return r.handleEvent(message[0], encoding)
		}
		block, err := segment.ParseBlock(encoding)
		if err != nil {
			return err
		}
		return receive(block)
	}
}

func (r *Receiver) resolveReference(message []byte) (encoding []byte, err error) {
	if len(message) < sha256.Size {
		return nil, fmt.Errorf("%w: a reference of %d bytes is shorter than its digest", segment.ErrCorrupt, len(message))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	extents := r.extents[Digest(message)]
	if len(extents) == 0 {
		return nil, ErrChunkMissing
	}
	data, err := extents[0].Read()
	if err != nil {
		r.clearLocked()
		return nil, errors.Join(ErrChunkMissing, err)
	}
	return slices.Concat(message[sha256.Size:], data), nil
}

func (r *Receiver) handleEvent(kind byte, message []byte) error {
	var header eventHeader
	headerSize, err := binary.Decode(message, binary.LittleEndian, &header)
	if err != nil || kind > messageEnd {
		return fmt.Errorf("%w: invalid message of kind %d in the stream of the log", segment.ErrCorrupt, kind)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if kind == messageEnd {
		r.End(header.ID, header.Position)
		r.releaseEndedLocked(r.appliedPosition)
		return nil
	}
	var state previewState
	previews, _ := r.previews.Get()
	if extended := findPreview(previews, header.ID); extended != nil {
		state = extended.getState()
	}
	data := message[headerSize:]
	// After a chunk that did not fit, the preview stays a shorter prefix.
	if state.hasEnded || int(header.ChunkIndex) != len(state.chunks) || r.size+int64(len(data)) > r.disk.GetSizeLimit() {
		return nil
	}
	if extent, isWritten := r.disk.Write(data); isWritten {
		chunk := Chunk{After: header.Position, ChangeCount: int(header.ChangeCount), Digest: sha256.Sum256(data), Extent: extent}
		r.extents[chunk.Digest], r.size = append(r.extents[chunk.Digest], extent), r.size+extent.GetSize()
		r.AddChunk(header.ID, header.XID, chunk)
	}
	return nil
}

// SetAppliedPosition frees the previews of the transactions through position.
func (r *Receiver) SetAppliedPosition(position change.Position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appliedPosition = position
	r.releaseEndedLocked(position)
}

// Clear removes every preview.
func (r *Receiver) Clear() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clearLocked()
}

func (r *Receiver) clearLocked() {
	r.EndAll()
	r.releaseEndedLocked(math.MaxUint64)
}

func (r *Receiver) releaseEndedLocked(position change.Position) {
	for _, chunk := range r.RemoveEnded(position) {
		others := slices.DeleteFunc(r.extents[chunk.Digest], func(extent spill.Extent) bool { return extent == chunk.Extent })
		if r.extents[chunk.Digest] = others; len(others) == 0 {
			delete(r.extents, chunk.Digest)
		}
		r.size -= chunk.Extent.GetSize()
		chunk.Extent.Release()
	}
	if r.size == 0 {
		r.disk.Close()
	}
}
