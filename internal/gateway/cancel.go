package gateway

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/host"
)

const (
	// repeatWindow is the age of a batch up to which a cancel request is repeated until the server answers. A backend
	// discards the request while it reads a command, and a batch that the gateway delayed can arrive just then.
	repeatWindow = 500 * time.Millisecond
	// firstRepeatInterval doubles after each repetition.
	firstRepeatInterval = 100 * time.Millisecond
	inputPollInterval   = time.Millisecond
)

// cancelState follows the cancel requests that were forwarded to the server.
type cancelState struct {
	// count is the number of cancel requests in flight to the server.
	count int
	// isPending is set from a cancel request until every request that it may have reached is answered.
	isPending bool
	// mustRepeat is set from a cancel request within repeatWindow until an error, or until every message of the client is answered.
	mustRepeat bool
}

// cancelStatement handles a cancel request.
func (s *session) cancelStatement(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.mayOvertakeStatementLocked() {
		if s.runUnlocked(func() error { return host.Sleep(s.ctx, inputPollInterval) }) != nil {
			return
		}
	}
	switch isBetweenTransactions := s.isBetweenTransactionsLocked(); {
	case s.isAcquiring, isBetweenTransactions && s.frame.Type != 0:
		// The server has not received the client's message.
		if s.isCanceled = true; s.interrupt != nil {
			s.interrupt(errCanceled)
		}
	case !isBetweenTransactions:
		batchStartTime := s.batchStartTime
		mustRepeat := !s.requests.isEmpty() && time.Since(batchStartTime) < repeatWindow
		s.cancels.mustRepeat = s.cancels.mustRepeat || mustRepeat
		if s.forwardCancelLocked(ctx); mustRepeat {
			go s.repeatCancel(batchStartTime)
		}
	}
}

// mayOvertakeStatementLocked reports whether the server is idle while a message of the client is unread, or is
// delayed within a transaction. The server would discard a cancel request that precedes that message.
func (s *session) mayOvertakeStatementLocked() bool {
	switch {
	case !s.requests.isEmpty():
		return false
	case s.frame.Type == 0:
		return s.socket.HasUnhandledInput()
	default:
		return !s.isAcquiring && !s.isBetweenTransactionsLocked()
	}
}

// repeatCancel ends when the batch of batchStartTime is answered, or is no longer the latest.
func (s *session) repeatCancel(batchStartTime time.Time) {
	mustRepeat := true
	for interval := firstRepeatInterval; mustRepeat && host.Sleep(s.ctx, interval) == nil; interval *= 2 {
		s.mutex.Lock()
		mustRepeat = s.cancels.mustRepeat && s.batchStartTime.Equal(batchStartTime) && !s.isBetweenTransactionsLocked()
		// The error of an earlier batch may be in transit. One request would then fail two batches.
		if mustRepeat && s.requests.hasSingleBatch() {
			s.forwardCancelLocked(s.ctx)
		}
		s.mutex.Unlock()
	}
}

// forwardCancelLocked signals the backend. Meanwhile the server connection stays attached and receives no new
// request, so the signal cannot reach a later statement of this or another client.
func (s *session) forwardCancelLocked(ctx context.Context) {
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

func (s *session) expireCancelLocked() {
	s.cancels.isPending = s.cancels.isPending && (s.cancels.count > 0 || !s.requests.isEmpty())
	// checkResultTypeLocked holds frame until the server has answered the requests before it.
	s.cancels.mustRepeat = s.cancels.mustRepeat && (!s.requests.isEmpty() || s.frame.Type != 0)
}
