package replica

import (
	"context"
	"sync"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
)

// Hold stops the applier at one marker, so that repair can write rows as of that marker's position.
type Hold struct {
	holds *sync.Map
	token string
	state host.Watched[holdState]
}

type holdState struct {
	// position is 0 until the marker has committed.
	position   change.Position
	isReleased bool
}

// HoldAtMarker registers a Hold for the marker with token. Call it before the marker is emitted, and always call Release.
func (s *Service) HoldAtMarker(token string) *Hold {
	hold := &Hold{holds: &s.holds, token: token}
	s.holds.Store(token, hold)
	return hold
}

// Wait returns the marker's position once it has committed. The applier writes nothing more until Release.
// The server may still fail over, so a writer must check lagproof.position in its own transaction.
func (h *Hold) Wait(ctx context.Context) (change.Position, error) {
	state, err := h.state.WaitUntil(ctx, func(state holdState) bool { return state.position != 0 })
	return state.position, err
}

// Release lets the applier continue, or cancels a hold that it has not reached. It is idempotent.
func (h *Hold) Release() {
	h.holds.Delete(h.token)
	h.state.Update(func(state *holdState) { state.isReleased = true })
}

// waitAtHold blocks while a Hold is registered for the marker that ends fragment.
func (s *Service) waitAtHold(ctx context.Context, pipeline *apply.Pipeline, fragment *change.Transaction) error {
	marker := apply.GetLastMarker(fragment)
	if marker == nil {
		return nil
	}
	registered, isFound := s.holds.Load(marker.Token)
	if !isFound {
		return nil
	}
	if err := pipeline.Drain(); err != nil {
		return err
	}
	hold := registered.(*Hold)
	hold.state.Update(func(state *holdState) { state.position = fragment.EndPosition() })
	// Cancellation would let a new applier start while the holder is writing.
	_, err := hold.state.WaitUntil(context.WithoutCancel(ctx), func(state holdState) bool { return state.isReleased })
	return err
}
