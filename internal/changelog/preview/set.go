// Package preview sends the changes of large transactions to the replicas while those transactions are still open.
//
// A preview is only a prediction: the log alone decides what has committed. It can end at any time, and nothing of it
// survives a restart. A replica writes it in an open transaction, which it commits only if the log has the same changes.
//
// Previews travel in the stream of the log whenever that has no block to send. A block whose changes the receiver holds
// already is then sent without them. journal/decisions/large-transactions.md has the alternatives and measurements.
package preview

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/spill"
)

// ID is random and not zero. A transaction gets another one if its changes are predicted again from the start.
type ID uint64

// Digest is the SHA-256 of a chunk's data.
type Digest = [sha256.Size]byte

// Chunk holds consecutive changes, as segment.AppendChanges and segment.Compress encode them.
type Chunk struct {
	// After is a position that includes every transaction which committed before one of these changes was made.
	After       change.Position
	ChangeCount int
	Digest      Digest
	// Extent belongs to whoever added the chunk, who may release it at any time.
	Extent spill.Extent
}

// Preview is a growing prefix of the changes of one transaction. It is safe for concurrent use.
type Preview struct {
	id  ID
	xid change.XID
	// removed is closed once the Set no longer has the preview.
	removed     chan struct{}
	isAbandoned atomic.Bool
	state       host.Watched[previewState]
}

type previewState struct {
	chunks   []Chunk
	hasEnded bool
	// endPosition is at or after the end of the transaction in the log. It is zero if the prediction was wrong.
	endPosition change.Position
}

func (p *Preview) getState() previewState {
	state, _ := p.state.Get()
	return state
}

// GetXID returns the transaction's ID.
func (p *Preview) GetXID() change.XID { return p.xid }

// Removed returns a channel that is closed once the preview is of no further use.
func (p *Preview) Removed() <-chan struct{} { return p.removed }

// Abandon keeps later calls of Set.Watch from reporting the preview.
func (p *Preview) Abandon() { p.isAbandoned.Store(true) }

// ReadChunk waits for the chunk at index, and returns its Chunk.After and its changes.
func (p *Preview) ReadChunk(ctx context.Context, index int) (change.Position, []change.Change, error) {
	state, err := p.state.WaitUntil(ctx, func(state previewState) bool { return index < len(state.chunks) })
	if err != nil {
		return 0, nil, err
	}
	chunk := state.chunks[index]
	data, err := chunk.Extent.Read()
	if err != nil {
		return 0, nil, err
	}
	changes, err := new(segment.Decoder).DecodeChanges(data, chunk.ChangeCount, true)
	return chunk.After, changes, err
}

// Set holds the previews of one node. The zero value is empty. It is safe for concurrent use.
type Set struct {
	// previews is replaced at each addition and removal, and updated at each change of an element.
	previews host.Watched[[]*Preview]
}

func findPreview(previews []*Preview, id ID) *Preview {
	if index := slices.IndexFunc(previews, func(candidate *Preview) bool { return candidate.id == id }); index >= 0 {
		return previews[index]
	}
	return nil
}

// AddChunk appends chunk to a preview, which it creates if necessary.
func (s *Set) AddChunk(id ID, xid change.XID, chunk Chunk) {
	s.previews.Update(func(previews *[]*Preview) {
		extended := findPreview(*previews, id)
		if extended == nil {
			extended = &Preview{id: id, xid: xid, removed: make(chan struct{})}
			*previews = append(slices.Clip(*previews), extended)
		}
		extended.state.Update(func(state *previewState) { state.chunks = append(state.chunks, chunk) })
	})
}

// End records that a preview gets no further chunk, and is of no use from position on. A second call has no effect.
func (s *Set) End(id ID, position change.Position) {
	s.previews.Update(func(previews *[]*Preview) {
		if ended := findPreview(*previews, id); ended != nil && !ended.getState().hasEnded {
			ended.state.Update(func(state *previewState) { state.hasEnded, state.endPosition = true, position })
		}
	})
}

// EndAll ends every open preview as a wrong prediction.
func (s *Set) EndAll() {
	previews, _ := s.previews.Get()
	for _, ended := range previews {
		s.End(ended.id, 0)
	}
}

// RemoveEnded removes the previews that ended through position, and returns their chunks.
func (s *Set) RemoveEnded(position change.Position) (chunks []Chunk) {
	if previews, _ := s.previews.Get(); len(previews) == 0 {
		return nil
	}
	s.previews.Update(func(previews *[]*Preview) {
		*previews = slices.DeleteFunc(slices.Clone(*previews), func(candidate *Preview) bool {
			state := candidate.getState()
			if !state.hasEnded || state.endPosition > position {
				return false
			}
			close(candidate.removed)
			chunks = append(chunks, state.chunks...)
			return true
		})
	})
	return chunks
}

// Watch calls handle on a new goroutine for each present and future preview. It returns once ctx has ended and all those
// calls have returned.
func (s *Set) Watch(ctx context.Context, handle func(*Preview)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for reported := []*Preview(nil); ctx.Err() == nil; {
		previews, changed := s.previews.Get()
		for _, next := range previews {
			if !slices.Contains(reported, next) && !next.isAbandoned.Load() {
				handlers.Go(func() { handle(next) })
			}
		}
		reported = previews
		_, _ = host.ReceiveValue(ctx, changed) // The loop's condition covers the error.
	}
}
