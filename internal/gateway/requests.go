package gateway

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// request is a message that was sent to the server and whose response is not complete.
type request struct {
	messageType byte
	// isInjected marks a message of the gateway, whose success the client must not see.
	isInjected bool
	// isReset marks a message that prepares a pooled connection for its new client.
	isReset bool
	// isTrailer marks an injected message that follows a batch of the client, whose responses wait for it.
	isTrailer bool
	// proof marks the messages of a proof.
	proof protocol.Proof
	// hasOnlyRead is protocol.CommitPlanner.HasOnlyRead for a message of the client.
	hasOnlyRead bool
	// finish is set if the message changes the prepared statements.
	finish func(outcome)
	// resultType receives the response to a Describe.
	resultType *resultType
	// parameterTypes receives the ParameterDescription of that response.
	parameterTypes *[]uint32
	// deallocatedNames points to the operands of the DEALLOCATE statements that the server has not completed, or is nil.
	deallocatedNames *[]string
	// preparations describes the request's PREPARE statements, or is nil.
	preparations *preparationBatch
	// insertedAssignments is set if the gateway may have inserted statements into the request.
	insertedAssignments *insertedAssignments
	// epochChange is set if the request may change lagproof.epoch.
	epochChange *epochChange
	// queryCount is readWatch.queryCount at the time of a message of the client.
	queryCount uint64
	// endsSnapshot is set for a Query or Execute message that leaves no snapshot if all of its statements succeed.
	endsSnapshot bool
	// result, if set, receives the rows of an injected request that fit in one frame.
	result *reply
	// copyEndCount is the number of CopyDone and CopyFail messages that follow the request. Each delimits a COPY whose
	// CopyInResponse is still to come, or is ignored.
	copyEndCount int
	// receivedError, if set, receives the server's error, which the client does not see if isInjected is set.
	receivedError *clientError
	// failure replaces the server's error for a request that the gateway sent in order to fail.
	failure *pgproto3.ErrorResponse
}

// outcome is what the server did with a request.
type outcome uint8

const (
	outcomeSucceeded outcome = iota
	outcomeFailed
	// outcomeSkipped follows the failure of an earlier request in the batch.
	outcomeSkipped
)

// endsWithReady reports whether the server answers the message with ReadyForQuery.
func endsWithReady(messageType byte) bool {
	return messageType == wire.Sync || messageType == wire.Query || messageType == wire.FunctionCall
}

// requestQueue mirrors the server's protocol state, so that each response can be attributed to its request.
// Its zero value describes an idle server.
type requestQueue struct {
	// entries[head:] are outstanding, oldest first.
	entries []request
	head    int
	// isBatchOpen is set while extended-protocol messages await their Sync.
	isBatchOpen bool
	// isSkipping is set while the server discards messages after an error, until Sync.
	isSkipping bool
	// isCopying is set during COPY FROM STDIN, when the server ignores Sync.
	isCopying bool
	// hasIgnoredSync is set from the first Sync that COPY may have ignored until that COPY succeeds. If
	// COPY fails first, the server may answer the Sync after all.
	hasIgnoredSync                         bool
	isInTransaction, isInFailedTransaction bool
	// changeCount is the number of outstanding requests that have a finish function.
	changeCount int
}

func (q *requestQueue) isEmpty() bool { return q.head == len(q.entries) }

func (q *requestQueue) isIdle() bool {
	return q.isEmpty() && q.isBetweenBatches() && !q.isInTransaction
}

func (q *requestQueue) isBetweenBatches() bool {
	return !q.isBatchOpen && !q.isSkipping && !q.isCopying
}

func (q *requestQueue) hasSingleRequest() bool { return len(q.entries)-q.head == 1 }

// hasSingleBatch reports whether requests other than the last trailers are outstanding, and all belong to one batch.
func (q *requestQueue) hasSingleBatch() bool {
	end := len(q.entries)
	for end > q.head && q.entries[end-1].isTrailer {
		end--
	}
	return end > q.head && !slices.ContainsFunc(q.entries[q.head:end-1], func(sent request) bool {
		return endsWithReady(sent.messageType)
	})
}

func (q *requestQueue) getOldest() request {
	if q.isEmpty() {
		return request{}
	}
	return q.entries[q.head]
}

// addRequest records a message that is about to be sent.
func (q *requestQueue) addRequest(sent request) {
	switch sent.messageType {
	case wire.Flush, wire.CopyData:
		return
	case wire.CopyDone, wire.CopyFail:
		if !q.isCopying && !q.isEmpty() {
			q.entries[len(q.entries)-1].copyEndCount++
		}
		q.isCopying = false
		return
	case wire.Sync:
		if q.isCopying {
			q.hasIgnoredSync = true
			return
		}
		q.isSkipping = false
	}
	q.isBatchOpen = !endsWithReady(sent.messageType)
	if sent.finish != nil {
		q.changeCount++
	}
	q.entries = append(q.entries, sent)
	if q.isSkipping {
		q.removeOldest(outcomeSkipped)
	}
}

func (q *requestQueue) removeOldest(result outcome) {
	if q.isEmpty() {
		return
	}
	if oldest := &q.entries[q.head]; oldest.finish != nil {
		q.changeCount--
		oldest.finish(result)
	}
	q.head++
	if 2*q.head >= len(q.entries) {
		q.entries, q.head = slices.Delete(q.entries, 0, q.head), 0
	}
}

// handleResponse updates the state for one server message, and reports whether the client must see it.
func (q *requestQueue) handleResponse(messageType byte, body []byte) (isForClient bool) {
	oldest := q.getOldest()
	switch messageType {
	case wire.ParseComplete, wire.BindComplete, wire.CloseComplete:
		q.removeOldest(outcomeSucceeded)
		return !oldest.isInjected
	case wire.ParameterDescription:
		return !oldest.isInjected
	case wire.RowDescription, wire.NoData:
		if oldest.resultType != nil {
			*oldest.resultType = computeResultType(body)
		}
		if oldest.messageType == wire.Describe {
			q.removeOldest(outcomeSucceeded)
		}
		return !oldest.isInjected
	case wire.CommandComplete, wire.EmptyQueryResponse, wire.PortalSuspended:
		q.hasIgnoredSync = false
		if oldest.messageType == wire.Execute {
			q.removeOldest(outcomeSucceeded)
		}
		return !oldest.isInjected
	case wire.CopyInResponse:
		q.startCopy()
	case wire.ErrorResponse:
		q.handleError()
	case wire.ReadyForQuery:
		q.isInTransaction = len(body) != 1 || body[0] != wire.StatusIdle
		q.isInFailedTransaction = len(body) == 1 && body[0] == wire.StatusFailed
		if endsWithReady(oldest.messageType) {
			q.removeOldest(outcomeSucceeded)
		} else if q.isEmpty() {
			q.isBatchOpen, q.isSkipping = false, false
		}
	}
	// The client's own Query follows an injected one, and fails with the same error.
	return !oldest.isInjected || oldest.messageType != wire.Query && oldest.receivedError == nil
}

func (q *requestQueue) handleError() {
	q.isCopying = false
	if q.isEmpty() || endsWithReady(q.getOldest().messageType) {
		return
	}
	q.removeOldest(outcomeFailed)
	for !q.isEmpty() && q.getOldest().messageType != wire.Sync {
		q.removeOldest(outcomeSkipped)
	}
	q.isSkipping = q.isEmpty()
}

// startCopy removes the Sync messages that the server will read while it copies.
func (q *requestQueue) startCopy() {
	if q.isEmpty() {
		q.isCopying = true
		return
	}
	next := q.head + 1
	for q.entries[q.head].copyEndCount == 0 && next < len(q.entries) && q.entries[next].messageType == wire.Sync {
		q.entries[q.head].copyEndCount = q.entries[next].copyEndCount
		q.entries, q.hasIgnoredSync = slices.Delete(q.entries, next, next+1), true
	}
	if q.isCopying = q.entries[q.head].copyEndCount == 0; !q.isCopying {
		q.entries[q.head].copyEndCount--
	}
	if next == len(q.entries) {
		q.isBatchOpen = q.getOldest().messageType == wire.Execute
	}
}
