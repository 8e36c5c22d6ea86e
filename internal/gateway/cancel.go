package gateway

import (
	"context"
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// repeatWindow is the age of a batch up to which a cancel request is repeated until the server answers. A backend
	// discards the request while it reads a command, and a batch that the gateway delayed can arrive just then.
	repeatWindow = 500 * time.Millisecond
	// firstRepeatInterval doubles after each repetition.
	firstRepeatInterval = 100 * time.Millisecond
	// commitGracePeriod is how long a cancel request waits for a commit that the standby has yet to confirm.
	commitGracePeriod = time.Second
	inputPollInterval = time.Millisecond
)

// cancelState follows the cancel requests that were forwarded to the server.
type cancelState struct {
	// count is the number of cancel requests in flight to the server.
	count int
	// isPending is set from a cancel request until every request that it may have reached is answered.
	isPending bool
	// mustRepeat is set from a cancel request within repeatWindow until an error, or until every message of the client
	// is answered.
	mustRepeat bool
}

// cancelStatement handles a cancel request.
func (s *session) cancelStatement(ctx context.Context, processID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if processID != s.key.ProcessID {
		return
	}
	for s.mayPrecedeStatementLocked() {
		if s.runUnlocked(func() error { return host.Sleep(s.ctx, inputPollInterval) }) != nil {
			return
		}
	}
	switch {
	case s.isAcquiring:
		// The server has not received the client's message.
		s.isCanceled = true
		if s.interrupt != nil {
			s.interrupt(errCanceled)
		}
	case s.isConfirming && s.machine.Requests.IsEmpty() && s.endpoint.kind == primaryEndpoint:
		s.abandonCommitLocked()
	case s.permit != nil && !s.machine.Requests.IsIdle():
		batchStartTime := s.batchStartTime
		mustRepeat := !s.machine.Requests.IsEmpty() && (time.Since(batchStartTime) < repeatWindow || s.server.isResetting())
		s.cancels.mustRepeat = s.cancels.mustRepeat || mustRepeat
		s.forwardCancelLocked(ctx)
		if mustRepeat {
			go s.repeatCancel(batchStartTime)
		}
	}
}

// mayPrecedeStatementLocked reports whether the server is idle while a message of the client is unread, or is
// delayed within a transaction. The server would discard a cancel request that precedes that message.
func (s *session) mayPrecedeStatementLocked() bool {
	return s.machine.Requests.IsEmpty() && !s.isAcquiring && s.socket.HasUnhandledInput()
}

// repeatCancel ends when the batch of batchStartTime is answered, or is no longer the latest.
func (s *session) repeatCancel(batchStartTime time.Time) {
	mustRepeat := true
	for interval := firstRepeatInterval; mustRepeat && host.Sleep(s.ctx, interval) == nil; interval *= 2 {
		s.mutex.Lock()
		mustRepeat = s.cancels.mustRepeat && s.batchStartTime.Equal(batchStartTime) && !s.machine.Requests.IsIdle() &&
			!s.isTerminated
		// The error of an earlier batch may be in transit. One request would then fail two batches.
		if mustRepeat && s.machine.Requests.HasSingleBatch() {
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
	var activity upstream.Activity
	// One of the gateway's own statements may end before the signal arrives.
	isClientsRequest := !s.machine.Requests.GetOldest().IsInjected
	err := s.runUnlocked(func() error {
		if activity = target.ReadActivity(ctx); s.endpoint.kind == primaryEndpoint && activity.IsWaitingForStandby {
			return errCommitUnconfirmed
		}
		return target.CancelQuery(ctx)
	})
	// A repetition would interrupt the statement's handler for query_canceled.
	s.cancels.mustRepeat = s.cancels.mustRepeat && (err != nil || !activity.IsExecuting || !isClientsRequest)
	if errors.Is(err, errCommitUnconfirmed) {
		s.abandonCommitLocked()
	} else if err != nil {
		s.service.env.Logger.Warn("cancel request failed", "error", err)
		target.mustClose = true
	}
	s.cancels.count--
	s.expireCancelLocked()
	s.finishIfIdleLocked()
	s.changed.Broadcast()
}

// abandonCommitLocked ends the session unless its commit is answered within commitGracePeriod. The backend goes on
// waiting for the standby, so the transaction stays invisible and keeps its locks.
func (s *session) abandonCommitLocked() {
	batchStartTime := s.batchStartTime
	s.cancels.mustRepeat = false
	time.AfterFunc(commitGracePeriod, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if (!s.machine.Requests.IsEmpty() || s.isConfirming) && s.batchStartTime.Equal(batchStartTime) {
			s.terminateLocked(errCommitUnconfirmed)
		}
	})
}

func (s *session) expireCancelLocked() {
	s.cancels.isPending = s.cancels.isPending && (s.cancels.count > 0 || !s.machine.Requests.IsEmpty())
	// restoreStatementLocked holds a message until the server has answered the requests before it.
	s.cancels.mustRepeat = s.cancels.mustRepeat && (!s.machine.Requests.IsEmpty() || s.machine.Requests.IsBatchOpen)
}
