package protocol

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// Request is a message that was sent to the server and whose response is not complete.
type Request struct {
	MessageType byte
	// IsInjected marks a message of the gateway, whose success the client must not see.
	IsInjected bool
	// IsReset marks a message that prepares a pooled connection for its new client.
	IsReset bool
	// IsTrailer marks an injected message that follows a batch of the client, whose responses wait for it.
	IsTrailer bool
	// Proof marks the messages of a proof.
	Proof Proof
	// isGuardedQuery marks the messages that replace a Query of the client.
	isGuardedQuery bool
	// hasOnlyRead is commitPlanner.HasOnlyRead for a message of the client.
	hasOnlyRead bool
	// Finish is set if the message changes the prepared statements.
	Finish func(Outcome)
	// ResultType receives the response to a Describe.
	ResultType *ResultType
	// ParameterTypes receives the ParameterDescription of that response.
	ParameterTypes *[]uint32
	// deallocatedNames points to the operands of the DEALLOCATE statements that the server has not completed, or is nil.
	deallocatedNames *[]string
	// preparations describes the request's PREPARE statements, or is nil.
	preparations *preparationBatch
	// insertedAssignments is set if the gateway may have inserted statements into the request.
	insertedAssignments *insertedAssignments
	// epochChange is set if the request may change lagproof.epoch.
	epochChange *epochChange
	// QueryCount is the number of the transaction's queries at the time of a message of the client.
	QueryCount uint64
	// EndsSnapshot is set for a Query or Execute message that leaves no snapshot if all of its statements succeed.
	EndsSnapshot bool
	// Result, if set, receives the rows of an injected request that fit in one frame.
	Result *Reply
	// copyEndCount is the number of CopyDone and CopyFail messages that follow the request. Each delimits a COPY whose
	// CopyInResponse is still to come, or is ignored.
	copyEndCount int
	// ReceivedError, if set, receives the server's error, which the client does not see if IsInjected is set.
	ReceivedError *Error
	// failure replaces the server's error for a request that the gateway sent in order to fail.
	failure *pgproto3.ErrorResponse
}

// Outcome is what the server did with a request.
type Outcome uint8

// The outcomes.
const (
	OutcomeSucceeded Outcome = iota
	OutcomeFailed
	// OutcomeSkipped follows the failure of an earlier request in the batch.
	OutcomeSkipped
)

// EndsWithReady reports whether the server answers the message with ReadyForQuery.
func EndsWithReady(messageType byte) bool {
	return messageType == wire.Sync || messageType == wire.Query || messageType == wire.FunctionCall
}

// RequestQueue mirrors the server's protocol state, so that each response can be attributed to its request.
// Its zero value describes an idle server.
type RequestQueue struct {
	// entries[head:] are outstanding, oldest first.
	entries []Request
	head    int
	// IsBatchOpen is set while extended-protocol messages await their Sync.
	IsBatchOpen bool
	// IsSkipping is set while the server discards messages after an error, until Sync.
	IsSkipping bool
	// IsCopying is set during COPY FROM STDIN, when the server ignores Sync.
	IsCopying bool
	// HasIgnoredSync is set from the first Sync that COPY may have ignored until that COPY succeeds. If
	// COPY fails first, the server may answer the Sync after all.
	HasIgnoredSync        bool
	IsInTransaction       bool
	isInFailedTransaction bool
	// ChangeCount is the number of outstanding requests that have a Finish function.
	ChangeCount int
}

// IsEmpty reports whether no request is outstanding.
func (q *RequestQueue) IsEmpty() bool { return q.head == len(q.entries) }

// IsIdle reports whether the server has neither a request nor a transaction.
func (q *RequestQueue) IsIdle() bool {
	return q.IsEmpty() && q.IsBetweenBatches() && !q.IsInTransaction
}

// IsBetweenBatches reports whether the next request begins a batch.
func (q *RequestQueue) IsBetweenBatches() bool {
	return !q.IsBatchOpen && !q.IsSkipping && !q.IsCopying
}

// HasSingleRequest reports whether exactly one request is outstanding.
func (q *RequestQueue) HasSingleRequest() bool { return len(q.entries)-q.head == 1 }

// HasSingleBatch reports whether requests other than the last trailers are outstanding, and all belong to one batch.
func (q *RequestQueue) HasSingleBatch() bool {
	end := len(q.entries)
	for end > q.head && q.entries[end-1].IsTrailer {
		end--
	}
	return end > q.head && !slices.ContainsFunc(q.entries[q.head:end-1], func(sent Request) bool {
		return EndsWithReady(sent.MessageType)
	})
}

// GetOldest returns the request that the next response belongs to, or the zero value.
func (q *RequestQueue) GetOldest() Request {
	if q.IsEmpty() {
		return Request{}
	}
	return q.entries[q.head]
}

// AddRequest records a message that is about to be sent.
func (q *RequestQueue) AddRequest(sent Request) {
	switch sent.MessageType {
	case wire.Flush, wire.CopyData:
		return
	case wire.CopyDone, wire.CopyFail:
		if !q.IsCopying && !q.IsEmpty() {
			q.entries[len(q.entries)-1].copyEndCount++
		}
		q.IsCopying = false
		return
	case wire.Sync:
		if q.IsCopying {
			q.HasIgnoredSync = true
			return
		}
		q.IsSkipping = false
	}
	q.IsBatchOpen = !EndsWithReady(sent.MessageType)
	if sent.Finish != nil {
		q.ChangeCount++
	}
	q.entries = append(q.entries, sent)
	if q.IsSkipping {
		q.removeOldest(OutcomeSkipped)
	}
}

func (q *RequestQueue) removeOldest(result Outcome) {
	if q.IsEmpty() {
		return
	}
	if oldest := &q.entries[q.head]; oldest.Finish != nil {
		q.ChangeCount--
		oldest.Finish(result)
	}
	q.head++
	if 2*q.head >= len(q.entries) {
		q.entries, q.head = slices.Delete(q.entries, 0, q.head), 0
	}
}

// HandleResponse updates the state for one server message, and reports whether the client must see it.
func (q *RequestQueue) handleResponse(messageType byte, body []byte) (isForClient bool) {
	oldest := q.GetOldest()
	switch messageType {
	case wire.ParseComplete, wire.BindComplete, wire.CloseComplete:
		q.removeOldest(OutcomeSucceeded)
		return !oldest.IsInjected
	case wire.ParameterDescription:
		return !oldest.IsInjected
	case wire.RowDescription, wire.NoData:
		if oldest.ResultType != nil {
			*oldest.ResultType = computeResultType(body)
		}
		if oldest.MessageType == wire.Describe {
			q.removeOldest(OutcomeSucceeded)
		}
		return !oldest.IsInjected
	case wire.CommandComplete, wire.EmptyQueryResponse, wire.PortalSuspended:
		q.HasIgnoredSync = false
		if oldest.MessageType == wire.Execute {
			q.removeOldest(OutcomeSucceeded)
		}
		return !oldest.IsInjected
	case wire.CopyInResponse:
		q.startCopy()
	case wire.ErrorResponse:
		q.handleError()
	case wire.ReadyForQuery:
		q.IsInTransaction = len(body) != 1 || body[0] != wire.StatusIdle
		q.isInFailedTransaction = len(body) == 1 && body[0] == wire.StatusFailed
		if EndsWithReady(oldest.MessageType) {
			q.removeOldest(OutcomeSucceeded)
		} else if q.IsEmpty() {
			q.IsBatchOpen, q.IsSkipping = false, false
		}
	}
	// The client's own Query follows an injected one, and fails with the same error.
	return !oldest.IsInjected || oldest.MessageType != wire.Query && oldest.ReceivedError == nil
}

func (q *RequestQueue) handleError() {
	q.IsCopying = false
	if q.IsEmpty() || EndsWithReady(q.GetOldest().MessageType) {
		return
	}
	q.removeOldest(OutcomeFailed)
	for !q.IsEmpty() && q.GetOldest().MessageType != wire.Sync {
		q.removeOldest(OutcomeSkipped)
	}
	q.IsSkipping = q.IsEmpty()
}

// startCopy removes the Sync messages that the server will read while it copies.
func (q *RequestQueue) startCopy() {
	if q.IsEmpty() {
		q.IsCopying = true
		return
	}
	next := q.head + 1
	for q.entries[q.head].copyEndCount == 0 && next < len(q.entries) && q.entries[next].MessageType == wire.Sync {
		q.entries[q.head].copyEndCount = q.entries[next].copyEndCount
		q.entries, q.HasIgnoredSync = slices.Delete(q.entries, next, next+1), true
	}
	if q.IsCopying = q.entries[q.head].copyEndCount == 0; !q.IsCopying {
		q.entries[q.head].copyEndCount--
	}
	if next == len(q.entries) {
		q.IsBatchOpen = q.GetOldest().MessageType == wire.Execute
	}
}

// IsWaitingForClient reports whether the server can answer nothing more without another message.
func (q *RequestQueue) IsWaitingForClient() bool { return q.IsEmpty() || q.IsCopying }
