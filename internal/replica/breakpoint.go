package replica

import (
	"context"
	"errors"
	"sync"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// ErrBreakpointCanceled reports that the applier will not stop at a marker.
var ErrBreakpointCanceled = errors.New("the breakpoint was canceled, as when the copy skips a gap in the log")

// Breakpoint stops the applier at one marker, so that repair can write rows as of that marker's position.
type Breakpoint struct {
	breakpoints *sync.Map
	token       string
	state       host.Watched[breakpointState]
}

type breakpointState struct {
	// position is 0 until the marker has committed.
	position   change.Position
	isReleased bool
}

// SetBreakpoint registers a Breakpoint for the marker with token. Call it before the marker is emitted, and always call
// Release.
func (s *Service) SetBreakpoint(token string) *Breakpoint {
	breakpoint := &Breakpoint{breakpoints: &s.breakpoints, token: token}
	s.breakpoints.Store(token, breakpoint)
	return breakpoint
}

// Wait returns the marker's position once it has committed. The applier writes nothing more until Release.
// The server may still fail over, so a writer must check lagproof.position in its own transaction.
func (h *Breakpoint) Wait(ctx context.Context) (change.Position, error) {
	state, err := h.state.WaitUntil(ctx, func(state breakpointState) bool {
		return state.position != 0 || state.isReleased
	})
	if err == nil && state.position == 0 {
		err = ErrBreakpointCanceled
	}
	return state.position, err
}

// Release lets the applier continue, or cancels a Breakpoint that it has not reached. It is idempotent.
func (h *Breakpoint) Release() {
	h.breakpoints.Delete(h.token)
	h.state.Update(func(state *breakpointState) { state.isReleased = true })
}

// cancelBreakpoints must follow each skip of the log, which can pass their markers. No applier may be running.
func (s *Service) cancelBreakpoints() {
	for _, registered := range s.breakpoints.Range {
		registered.(*Breakpoint).Release()
	}
}

// waitAtBreakpoint blocks while a Breakpoint is registered for the marker that ends fragment.
func (s *Service) waitAtBreakpoint(ctx context.Context, pipeline *apply.Pipeline, fragment *change.Transaction) error {
	marker := fragment.GetCommitMarker()
	if marker == nil {
		return nil
	}
	registered, isFound := s.breakpoints.Load(marker.Token)
	if !isFound {
		return nil
	}
	if err := pipeline.Drain(); err != nil {
		return err
	}
	defer stage.Enter(ctx, stage.WaitOutput)()
	breakpoint := registered.(*Breakpoint)
	breakpoint.state.Update(func(state *breakpointState) { state.position = fragment.EndPosition() })
	// Cancellation would let a new applier start while its owner is writing.
	_, err := breakpoint.state.WaitUntil(context.WithoutCancel(ctx), func(state breakpointState) bool {
		return state.isReleased
	})
	return err
}
