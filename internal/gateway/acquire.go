package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/pool"
	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/host"
)

// reconnectInterval is the delay between one transaction's attempts to reach a server.
const reconnectInterval = 50 * time.Millisecond

// errStaleServer reports a pooled connection that was unusable. The next attempt needs no delay.
var errStaleServer = errors.New("the pooled server connection is unusable")

// purpose is why a session needs a server connection.
type purpose uint8

const (
	purposeTransaction purpose = iota
	// purposePreparation is a complete batch that executes nothing.
	purposePreparation
	purposeLogin
	// purposeSecondPhase is a complete batch that finishes a prepared transaction, for which a closing fence waits.
	purposeSecondPhase
	// purposeAssignment is a complete batch that only changes settings. A read endpoint must accept it, so that
	// a session can relax a requirement that the copy does not meet.
	purposeAssignment
)

// queuedRequest is a request for a permit of source, which is a pool of route.
type queuedRequest struct {
	route  *route
	source *serverPool
}

// acquireServerLocked attaches a server connection that has the session's state, and takes a permit.
// After socket.ErrSuspended, the next call continues the same attempt.
func (s *session) acquireServerLocked(reason purpose) error {
	s.isAcquiring = true
	defer func() {
		if s.queued.source == nil {
			s.isAcquiring, s.poolRequest.IsTransferred = false, false
		}
	}()
	for {
		err := s.runUnlocked(func() error {
			return s.retryWhileUnavailable(func(current *route) error { return s.tryAcquireServer(current, reason) })
		})
		switch {
		case err != nil:
			return err
		case s.server.isLost:
			s.abandonServerLocked(errServerLost)
		case s.isCanceled:
			s.releaseServerLocked()
			return errCanceled
		default:
			return nil
		}
	}
}

// retryWhileUnavailable calls attempt with the endpoint's current route until it succeeds, fails
// permanently or has failed for gateway.queue_timeout.
func (s *session) retryWhileUnavailable(attempt func(*route) error) error {
	var firstFailureTime time.Time
	for {
		current := s.endpoint.route.Load()
		err := attempt(current)
		if err == nil || errors.Is(err, socket.ErrSuspended) || findClientError(err) != nil {
			return err
		}
		cause := "lagproof status shows the cause"
		if refusal, isRefusal := errors.AsType[*upstream.LoginError](err); isRefusal {
			if !refusal.IsTransient() {
				return newFatalError(refusal.Code, "%s", refusal.Message)
			}
			cause = "the server refuses new connections: " + refusal.Message
		}
		if firstFailureTime.IsZero() {
			firstFailureTime = time.Now()
		} else if time.Since(firstFailureTime) > s.endpoint.getConnectTimeout() {
			return newStatementError(pgerrcode.CannotConnectNow, "shard %s at site %s is unavailable; %s", s.endpoint.shard.name, current.site, cause)
		}
		delay := reconnectInterval
		if errors.Is(err, pool.ErrClosed) || errors.Is(err, errStaleServer) {
			delay = 0
		}
		if err := s.sleepInterruptibly(delay); err != nil {
			return err
		}
	}
}

func (e *endpoint) getConnectTimeout() time.Duration {
	if e.kind == readEndpoint {
		return e.shard.service.settings.ReadTimeout
	}
	return e.shard.service.settings.QueueTimeout
}

func (s *session) tryAcquireServer(current *route, reason purpose) error {
	if s.queued.source != nil {
		return s.receivePermit()
	}
	s.mutex.Lock()
	isPinned := s.server != nil
	s.mutex.Unlock()
	source := current.shared
	if isPinned {
		source = current.pinned
	}
	if s.endpoint.kind == readEndpoint && reason != purposeAssignment && reason != purposePreparation {
		if err := s.waitUntilReadable(current); err != nil {
			return err
		}
	}
	if connection, hasPermit := source.TryAcquire(s.profile); hasPermit {
		return s.usePermit(current, source, connection)
	}
	if reason != purposeTransaction && !isPinned {
		source = current.auxiliary
	}
	s.queued = queuedRequest{current, source}
	source.Enqueue(s.profile, &s.poolRequest)
	s.setInterrupt(func(cause error) { source.Withdraw(s.profile, &s.poolRequest, cause) })
	return s.receivePermit()
}

// Resume implements pool.Request.Owner. The worker that released granted also starts its next transaction.
func (s *session) Resume(granted *server) {
	if granted == nil {
		s.socket.Resume()
	} else {
		s.socket.ResumeWith(granted.Socket)
	}
}

// receivePermit waits for the answer to the queued request. On a worker it suspends the handler instead,
// because most transactions of a busy gateway pass through the queue.
func (s *session) receivePermit() error {
	if s.poolRequest.IsPending() && s.socket.IsOnWorker() {
		return socket.ErrSuspended
	}
	grant, queued := s.poolRequest.WaitForGrant(), s.queued
	s.queued = queuedRequest{}
	s.setInterrupt(nil)
	s.service.metrics.waitSeconds.Observe(time.Since(s.poolRequest.EnqueuedAt).Seconds())
	s.poolRequest.IsTransferred = errors.Is(grant.Err, pool.ErrClosed)
	if grant.Err != nil {
		return grant.Err
	}
	return s.usePermit(queued.route, queued.source, grant.Connection)
}

func (s *session) usePermit(current *route, source *serverPool, connection *server) (err error) {
	if source == current.pinned {
		return s.resumePinnedServer(current, source)
	}
	isNew := connection == nil
	if isNew {
		s.socket.Detach()
		if connection, err = current.openServer(s.ctx, s.profile); err != nil {
			source.ReleasePermit()
			return err
		}
	}
	return s.attachServer(connection, source, isNew)
}

func (s *session) resumePinnedServer(current *route, source *serverPool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.server != nil && s.server.route != current {
		s.abandonServerLocked(errStateLost)
	}
	if s.server == nil {
		source.ReleasePermit()
		return errStaleServer
	}
	s.permit = source
	// acquireServerLocked handles the loss of the connection. After another error, each statement is guarded.
	_ = s.guardConnectionLocked("")
	return nil
}

func (s *session) attachServer(connection *server, source *serverPool, isNew bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !connection.owner.CompareAndSwap(nil, s) {
		source.ReleasePermit()
		return errStaleServer
	}
	s.server, s.permit = connection, source
	s.exchangeBuffersLocked()
	// A session that was terminated because its state was lost must not continue on another connection.
	if s.isTerminated {
		s.releaseServerLocked()
		return context.Cause(s.ctx)
	}
	err := s.restoreStateLocked()
	if err == nil {
		return nil
	}
	s.dropServerLocked()
	if failure, isRefused := errors.AsType[*clientError](err); isRefused && isNew {
		return newFatalError(failure.code, "cannot restore this session's settings and prepared statements on a new server connection: %s", failure.message)
	}
	return errStaleServer
}

// exchangeBuffersLocked borrows or returns the empty buffers of the attached connection, which are in the
// processor's cache.
func (s *session) exchangeBuffersLocked() {
	s.serverOutput, s.server.spareOutput = s.server.spareOutput, s.serverOutput
	s.requests.entries, s.server.spareRequests = s.server.spareRequests, s.requests.entries
}

// sleepInterruptibly returns an error if the statement is cancelled or the session ends.
func (s *session) sleepInterruptibly(duration time.Duration) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	s.socket.Detach()
	s.setInterrupt(cancel)
	_ = host.Sleep(ctx, duration)
	s.setInterrupt(nil)
	return context.Cause(ctx)
}

// setInterrupt registers interrupt, and calls it at once if the wait is already cancelled.
func (s *session) setInterrupt(interrupt func(error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.interrupt = interrupt; {
	case interrupt == nil:
	case s.isTerminated:
		interrupt(context.Cause(s.ctx))
	case s.isCanceled:
		interrupt(errCanceled)
	}
}
