package gateway

import "context"

// cancelState follows the cancel requests that were forwarded to the server.
type cancelState struct {
	// count is the number of cancel requests in flight to the server.
	count int
	// isPending is set from a cancel request until every request that it may have reached is answered.
	isPending bool
}

// cancelStatement handles a cancel request. The server connection stays attached until the server has
// processed the request, which therefore cannot reach another client's statement.
func (s *session) cancelStatement(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isAcquiring:
		if s.isCanceled = true; s.interrupt != nil {
			s.interrupt(errCanceled)
		}
	case s.permit != nil && !s.isSettling:
		target := s.server
		s.cancels.count++
		s.cancels.isPending = s.endpoint.kind == primaryEndpoint
		if err := s.runUnlocked(func() error { return target.CancelQuery(ctx) }); err != nil {
			s.service.env.Logger.Warn("cancel request failed", "error", err)
			target.mustClose = true
		}
		s.cancels.count--
		s.expireCancelLocked()
		s.changed.Broadcast()
	}
}

func (s *session) expireCancelLocked() {
	s.cancels.isPending = s.cancels.isPending && (s.cancels.count > 0 || !s.requests.isEmpty())
}
