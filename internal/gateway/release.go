package gateway

import (
	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// pinKind says why a session keeps its server connection between transactions.
type pinKind uint8

const (
	pinNone pinKind = iota
	// pinPreferred serves currval and lastval. PostgreSQL reports the loss of their state as an error,
	// so the session survives the loss of the connection.
	pinPreferred
	// pinRequired serves state whose loss would be silent, so the session ends with the connection.
	pinRequired
)

// isTransactionFinishedLocked reports whether the server is idle and nothing is in flight in either direction.
func (s *session) isTransactionFinishedLocked() bool {
	return s.permit != nil && s.requests.isIdle() && !s.isAcquiring && !s.isSettling && !s.isForwardingMessage && !s.isQueryRunningLocked()
}

// isBetweenTransactionsLocked reports whether the client has the last response of its latest transaction.
func (s *session) isBetweenTransactionsLocked() bool {
	return s.permit == nil || s.isSettling || s.functionCheck != nil && s.requests.isEmpty()
}

// settleLocked ends a transaction, after the caller has set isSettling and sent the last response.
func (s *session) settleLocked() {
	if s.waitUntilLocked(func() bool { return !s.isWriting && s.cancels.count == 0 }) != nil {
		s.server.mustClose = true
	}
	if !s.effects.Has(sqlscan.ChangesSession) && !s.needsFunctionCheckLocked() {
		s.finishSettlingLocked()
		return
	}
	// The caller may be the goroutine that must read the responses to these queries.
	go func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.refreshCatalogLocked(); s.effects.Has(sqlscan.ChangesSession) {
			s.inspectStateLocked()
		}
		s.finishSettlingLocked()
	}()
}

func (s *session) finishSettlingLocked() {
	s.parameterReport = s.server.getParameterReport()
	s.effects, s.commits, s.functionCheck, s.query = sqlscan.Effects{}, commitWatch{}, nil, nil
	switch {
	case s.settings.needsServer:
		s.setPinLocked(pinRequired)
	case s.settings.prefersServer():
		s.setPinLocked(pinPreferred)
	default:
		s.setPinLocked(pinNone)
	}
	s.releaseServerLocked()
	s.isSettling = false
	if s.service.isDraining.Load() {
		s.terminateLocked(errShuttingDown)
	}
	s.changed.Broadcast()
}

func (s *session) setPinLocked(pin pinKind) {
	wasPinned, pinnedCount := s.pin != pinNone, &s.server.route.pinnedCount
	s.pin = pin
	switch limit := s.service.settings.MaxPinnedSessions; {
	case wasPinned == (pin != pinNone):
	case wasPinned:
		pinnedCount.Add(-1)
	case pinnedCount.Add(1) > int64(limit):
		s.terminate(newFatalError(pgerrcode.TooManyConnections,
			"this session needs a server connection of its own, but gateway.max_pinned_sessions (%d) sessions already have one", limit))
	}
}

// releaseServerLocked returns the permit, and the connection too unless the session is pinned.
func (s *session) releaseServerLocked() {
	attached, permit := s.server, s.permit
	switch {
	case s.pin != pinNone:
		s.permit = nil
		permit.ReleasePermit()
		if attached.route.isClosed.Load() {
			s.abandonServerLocked(errStateLost)
		}
	case attached.mustClose || !attached.owner.CompareAndSwap(s, nil):
		s.dropServerLocked()
	default:
		s.exchangeBuffersLocked()
		s.server, s.permit = nil, nil
		permit.Release(attached.profile, attached)
	}
}

// dropServerLocked closes and detaches the server connection.
func (s *session) dropServerLocked() {
	s.setPinLocked(pinNone)
	s.server.Close()
	if s.permit != nil {
		s.permit.ReleasePermit()
	}
	s.server, s.permit, s.requests = nil, nil, requestQueue{}
}

// abandonServerLocked drops a connection that has no outstanding request. If the session cannot
// continue without it, the session ends with cause.
func (s *session) abandonServerLocked(cause error) {
	if s.pin == pinRequired {
		s.terminateLocked(cause)
	}
	s.dropServerLocked()
}
