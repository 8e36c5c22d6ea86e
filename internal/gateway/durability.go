package gateway

import (
	"bytes"
	"time"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// If a commit's wait for the synchronous standby is cancelled, PostgreSQL shows the transaction to every session and
// reports success with a warning. So the gateway forwards no cancel request to such a wait. If one ends all the same,
// no client of that server is acknowledged until a later synchronous commit proves that the standby has caught up: a
// retry would otherwise find its row, write nothing and succeed.

const (
	// silentMessageLevel is the client_min_messages that suppresses the warning.
	silentMessageLevel = "error"
	// stalledBatchDuration is the time after which a batch may have been cancelled for waiting on the standby.
	stalledBatchDuration = time.Second
)

// cancelledCommitField is the source routine field of both warnings with which PostgreSQL abandons the
// wait for a synchronous standby. Unlike their text, it is not translated.
var cancelledCommitField = []byte("\x00RSyncRepWaitForLSN\x00")

// commitWatch finds the responses that may acknowledge a commit.
type commitWatch struct {
	// mayHaveWritten is set from a command that may have written until its error or the end of its batch.
	mayHaveWritten bool
	// hasWritten is set from a command other than a query until the end of its transaction.
	hasWritten bool
	// mayAcknowledge is set if the collected responses may acknowledge a commit.
	mayAcknowledge bool
	// isCancelled is set by the warning.
	isCancelled bool
}

// trackResponse handles one response. isInTransaction is the status at the start of its batch.
func (c *commitWatch) trackResponse(messageType byte, body []byte, isInTransaction bool) {
	switch messageType {
	case wire.CommandComplete:
		switch string(body) {
		case "SET\x00", "RESET\x00", "SHOW\x00", "DISCARD ALL\x00", "BEGIN\x00", "ROLLBACK\x00":
		case "COMMIT\x00":
			c.mayAcknowledge = true
		case "COMMIT PREPARED\x00", "PREPARE TRANSACTION\x00":
			c.mayAcknowledge, c.hasWritten = true, true
		default:
			c.mayHaveWritten, c.mayAcknowledge = true, c.mayAcknowledge || !isInTransaction
			c.hasWritten = c.hasWritten || !bytes.HasPrefix(body, []byte("SELECT "))
		}
	case wire.PortalSuspended, wire.FunctionCallResponse:
		c.mayHaveWritten = true
	case wire.ErrorResponse:
		c.mayHaveWritten = false
	case wire.ReadyForQuery:
		c.mayHaveWritten, c.mayAcknowledge = false, c.mayAcknowledge ||
			c.mayHaveWritten && bytes.Equal(body, []byte{wire.StatusIdle})
	}
}

// confirmCommitsLocked reports whether the collected responses may be sent. The server's handler calls it.
func (s *session) confirmCommitsLocked() bool {
	watch, source := &s.commits, s.server
	mayAcknowledge := watch.mayAcknowledge && s.endpoint.kind == primaryEndpoint
	watch.mayAcknowledge = false
	if !mayAcknowledge || watch.isCancelled {
		return !mayAcknowledge
	}
	// A function may select silentMessageLevel unseen, so every stalled write counts.
	isSilent := s.observations.mayHideWarnings
	mayMissWarning := s.cancels.isPending || isSilent && watch.hasWritten ||
		(isSilent || watch.hasWritten) && time.Since(s.batchStartTime) > stalledBatchDuration
	if !mayMissWarning && !source.HasUnconfirmedCommit() {
		return true
	}
	err := s.runConfirmationLocked(func() error { return source.ConfirmCommits(s.ctx) })
	if err != nil {
		source.ReportUnconfirmedCommit()
		s.service.env.Logger.Warn("cannot confirm that the synchronous standby holds a commit", "error", err)
	}
	return err == nil
}
