package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/pool"
	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// reconnectInterval is the delay between one transaction's attempts to reach a server.
const reconnectInterval = 50 * time.Millisecond

// purpose is why a session needs the server. Only purposeTransaction waits during a hold.
type purpose uint8

const (
	purposeTransaction purpose = iota
	// purposePreparation is a complete batch that executes nothing. Clients such as pgbench block on it while their
	// other connections have open transactions.
	purposePreparation
	// purposeSecondPhase is a complete batch that finishes a prepared transaction, for which a closing fence waits.
	purposeSecondPhase
	// purposeAssignment is a complete batch that only changes settings, or ends a transaction that the gateway failed.
	// A read endpoint must accept it, so that a session can relax a requirement that the copy does not meet.
	purposeAssignment
)

func (p purpose) readsRows() bool { return p == purposeTransaction || p == purposeSecondPhase }

// findPurpose classifies a batch by its first message and the input that is buffered after it.
func findPurpose(firstType byte, summary *sqlscan.Summary, rest []byte, isInFailedTransaction bool) purpose {
	const rollback = sqlscan.EndsTransaction | sqlscan.OnlyControlsSession
	switch {
	case isInFailedTransaction && summary.Flags != rollback:
		return purposeTransaction
	case !isInFailedTransaction && (firstType == wire.Parse || firstType == wire.Close) &&
		wire.IsEndOfBatch(rest, wire.Parse, wire.Describe, wire.Close):
		return purposePreparation
	case !isInFailedTransaction && !summary.Has(sqlscan.OnlyAssignsSettings|sqlscan.FinishesPrepared),
		(firstType != wire.Query || len(rest) > 0) && !wire.IsEndOfBatch(rest, wire.Bind, wire.Describe, wire.Execute):
		return purposeTransaction
	case summary.Has(sqlscan.FinishesPrepared):
		return purposeSecondPhase
	default:
		return purposeAssignment
	}
}

// beginTransactionLocked obtains a permit of the endpoint's current route, and a server connection of that route.
// After socket.ErrSuspended, the next call continues the same attempt.
func (s *session) beginTransactionLocked(reason purpose) error {
	s.isAcquiring, s.isCanceled = true, s.isCanceled && s.isAcquiring
	err := s.runUnlocked(func() error {
		return s.retryWhileUnavailable(func(current *route) error { return s.tryAdmission(current, reason) })
	})
	if errors.Is(err, socket.ErrSuspended) {
		return err
	}
	s.permitRequest.IsTransferred = false
	s.isAcquiring = false
	if err == nil && s.isCanceled {
		s.finishIfIdleLocked()
		err = errCanceled
	}
	if err != nil {
		return err
	}
	s.purpose, s.batchCount, s.transactionStartTime = reason, 0, time.Now()
	s.batchStartTime, s.reads = s.transactionStartTime, readWatch{needsCheck: true}
	s.transactionCount++
	s.endpoint.transactionCount.Inc()
	if s.isPooled {
		s.resetServerLocked()
		s.requireStateCheckLocked()
	}
	return s.getCauseLocked()
}

func (s *session) tryAdmission(current *route, reason purpose) error {
	if s.queuedPool != nil {
		return s.receivePermit()
	}
	if reason == purposeTransaction {
		if err := s.waitForDrainEnd(); err != nil {
			return err
		}
	}
	if s.endpoint.kind == readEndpoint && reason.readsRows() {
		progress, err := s.waitUntilReadable(current)
		if err != nil {
			return err
		}
		s.runLocked(func() { s.admittedResyncCount = progress.ResyncCount })
	}
	source := current.transactions
	if s.endpoint.kind == primaryEndpoint && !current.fence.hasLease() && !source.GetStatistics().IsPaused {
		s.socket.Detach()
		if _, err := s.observeFence(current); err != nil {
			return err
		}
	}
	if connection, hasPermit := source.TryAcquire(s.poolKey); hasPermit {
		return s.usePermit(current, source, connection)
	}
	if reason != purposeTransaction {
		source = current.auxiliary
	}
	s.queuedRoute, s.queuedPool = current, source
	source.Enqueue(s.poolKey, &s.permitRequest)
	s.setInterrupt(func(cause error) { source.Withdraw(s.poolKey, &s.permitRequest, cause) })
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

// receivePermit waits for the answer to permitRequest. On a worker it suspends the handler instead, because most
// transactions of a busy pool pass through the queue.
func (s *session) receivePermit() error {
	if s.permitRequest.IsPending() && s.socket.IsOnWorker() {
		return socket.ErrSuspended
	}
	grant, source := s.permitRequest.WaitForGrant(), s.queuedPool
	s.queuedPool = nil
	s.setInterrupt(nil)
	s.service.metrics.waitSeconds.Observe(time.Since(s.permitRequest.EnqueuedAt).Seconds())
	s.permitRequest.IsTransferred = errors.Is(grant.Err, pool.ErrClosed)
	if grant.Err != nil {
		return grant.Err
	}
	return s.usePermit(s.queuedRoute, source, grant.Connection)
}

// withdrawPermitRequest follows the end of a session whose handler was suspended.
func (s *session) withdrawPermitRequest() {
	if s.queuedPool == nil {
		return
	}
	s.queuedPool.Withdraw(s.poolKey, &s.permitRequest, errCanceled)
	if grant := s.permitRequest.WaitForGrant(); grant.Connection != nil {
		s.queuedPool.Release(s.poolKey, grant.Connection)
	} else if grant.Err == nil {
		s.queuedPool.ReleasePermit()
	}
}

func (s *session) usePermit(current *route, source *serverPool, connection *server) (err error) {
	if s.isPooled {
		err = s.attachPooledServer(current, source, connection)
	} else {
		err = s.resumeOwnServer(current, source)
	}
	if err != nil {
		source.ReleasePermit()
	}
	return err
}

// resumeOwnServer gives the session the permit of source, after moving it to current if necessary.
func (s *session) resumeOwnServer(current *route, source *serverPool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		if err := s.waitUntilLocked(func() bool { return s.claimCount == 0 }); err != nil {
			return err
		}
		if s.server.route == current {
			s.permit = source
			return nil
		}
		s.socket.Detach()
		if err := s.runUnlocked(func() error { return s.moveTo(s.ctx, current) }); err != nil {
			return err
		}
	}
}

// canFinishLocked reports whether the server is idle and nothing is in flight in either direction.
func (s *session) canFinishLocked() bool {
	return s.permit != nil && s.machine.Requests.IsIdle() && !s.isAcquiring && !s.machine.IsForwardingMessage && !s.isClaimed &&
		!s.isHandlingRequest && s.cancels.count == 0 && !s.isConfirming && !s.isTerminated
}

// finishIfIdleLocked ends the transaction if canFinishLocked.
func (s *session) finishIfIdleLocked() {
	if s.isPooled && s.server != nil && !s.hasNewServer && !s.isClaimed {
		// The server reports no change if the previous client had the same value.
		s.observations.hasBackslashEscapes = s.server.Parameters["standard_conforming_strings"] == "off"
		s.observations.clientEncoding = s.server.Parameters["client_encoding"]
	}
	if !s.canFinishLocked() {
		return
	}
	if s.needsStateCheck {
		s.startStateCheckLocked(nil)
		return
	}
	if s.hasWritePosition {
		s.hasWritePosition, s.isClaimed = false, true
		go s.resetWritePosition(s.server)
		return
	}
	if s.observations.hasChangedSettings && (s.isPooled || s.endpoint.kind == readEndpoint) {
		// The caller may be the handler that must read the response.
		s.observations.hasChangedSettings, s.isClaimed = false, true
		go s.refreshSettings(s.server, s.listSettingNamesLocked(nil))
		return
	}
	s.transactionEndTime = time.Now()
	if !s.hasNewServer {
		s.report = s.server.getParameterReport()
	}
	if s.isPooled {
		s.releasePooledServerLocked()
	}
	s.changed.Broadcast()
	s.releasePermitLocked()
	if s.service.isDraining.Load() {
		s.terminateLocked(errShuttingDown)
	} else if s.pendingCause != nil {
		s.terminateLocked(s.pendingCause)
	}
}

func (s *session) releasePermitLocked() {
	if s.permit != nil {
		s.permit.ReleasePermit()
		s.permit = nil
	}
}

// retryWhileUnavailable calls attempt with the endpoint's current route until it succeeds, fails
// permanently or has failed for gateway.queue_timeout.
func (s *session) retryWhileUnavailable(attempt func(*route) error) error {
	var firstFailureTime time.Time
	for {
		current := s.endpoint.route.Load()
		err := attempt(current)
		if err == nil || errors.Is(err, socket.ErrSuspended) || protocol.FindError(err) != nil {
			return err
		}
		cause := "lagproof status shows the cause"
		if refusal, isRefusal := errors.AsType[*upstream.LoginError](err); isRefusal {
			// A client that is logging in learns of a connection limit at once, as on a direct connection.
			if !refusal.IsTransient() && (!refusal.IsOverLimit() || s.profile == profileKey{}) {
				return protocol.NewFatalError(refusal.Code, "%s", refusal.Message)
			}
			cause = "the server refuses new connections: " + refusal.Message
		}
		if firstFailureTime.IsZero() {
			firstFailureTime = time.Now()
		} else if time.Since(firstFailureTime) > s.endpoint.getConnectTimeout() {
			return protocol.NewStatementError(pgerrcode.CannotConnectNow, "shard %s at site %s is unavailable; %s",
				s.endpoint.shard.name, current.site, cause)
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

// sleepInterruptibly returns an error if the statement is cancelled or the session ends.
func (s *session) sleepInterruptibly(duration time.Duration) error {
	timer, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	return s.waitInterruptibly(timer)
}

// waitInterruptibly waits for the end of awaited. It returns an error if the statement is cancelled or the session ends.
func (s *session) waitInterruptibly(awaited context.Context) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	s.socket.Detach()
	s.setInterrupt(cancel)
	select {
	case <-awaited.Done():
	case <-ctx.Done():
	}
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
