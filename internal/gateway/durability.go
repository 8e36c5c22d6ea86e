package gateway

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// If a commit's wait for the synchronous standby is cancelled, PostgreSQL shows the transaction to every session and
// reports success. Its only sign is a warning to that session, which any function can suppress. A retry through any
// gateway would find its row, write nothing and succeed too. So a response that ends a transaction waits until the
// standby has flushed all WAL that the primary had flushed by then.

// maxStandbyWait bounds that wait, unless gateway.queue_timeout is shorter.
const maxStandbyWait = 30 * time.Second

// cancelledCommitField is the source routine field of both warnings with which PostgreSQL abandons the
// wait for a synchronous standby. Unlike their text, it is not translated.
var cancelledCommitField = []byte("\x00RSyncRepWaitForLSN\x00")

// commitWatch finds the responses that may acknowledge a commit.
type commitWatch struct {
	isInBlock bool
	// mayHaveWritten is set from a command that may have written until its error or the end of its batch.
	mayHaveWritten bool
	// hasUncommittedWrite is set until the end of the transaction, by any such command outside a transaction block
	// and by one other than a query inside it.
	hasUncommittedWrite bool
	// hasRunQuery is set until the end of the transaction by any command that may have written.
	hasRunQuery bool
	// mayAcknowledge is set if the collected responses may acknowledge a commit.
	mayAcknowledge bool
	// hasRows is set if they include the result of a query.
	hasRows bool
	// isCancelled is set by the warning.
	isCancelled bool
}

// trackResponse handles one response to a request of the client.
func (c *commitWatch) trackResponse(messageType byte, body []byte) {
	switch messageType {
	case wire.CommandComplete:
		c.trackCommand(body)
	case wire.PortalSuspended, wire.FunctionCallResponse:
		c.mayHaveWritten, c.hasRunQuery = true, true
	case wire.ErrorResponse:
		c.mayHaveWritten, c.hasUncommittedWrite = false, c.hasUncommittedWrite && c.isInBlock
	case wire.ReadyForQuery:
		c.isInBlock = !bytes.Equal(body, []byte{wire.StatusIdle})
		c.mayHaveWritten, c.mayAcknowledge = false, c.mayAcknowledge || c.mayHaveWritten && !c.isInBlock
		c.hasUncommittedWrite, c.hasRunQuery = c.hasUncommittedWrite && c.isInBlock, c.hasRunQuery && c.isInBlock
	}
}

func (c *commitWatch) trackCommand(tag []byte) {
	switch string(tag) {
	case "SET\x00", "RESET\x00", "SHOW\x00", "DISCARD ALL\x00", "SAVEPOINT\x00", "RELEASE\x00", "DEALLOCATE\x00":
	case "BEGIN\x00", "START TRANSACTION\x00":
		c.isInBlock = true
	case "ROLLBACK\x00":
		// The tag does not show AND CHAIN or a savepoint. ReadyForQuery corrects the assumption.
		c.isInBlock, c.mayHaveWritten = false, false
	case "COMMIT\x00", "COMMIT PREPARED\x00", "PREPARE TRANSACTION\x00":
		*c = commitWatch{mayAcknowledge: true, hasRows: c.hasRows, isCancelled: c.isCancelled}
	default:
		c.mayHaveWritten, c.mayAcknowledge, c.hasRows = true, c.mayAcknowledge || !c.isInBlock, true
		c.hasRunQuery = true
		c.hasUncommittedWrite = c.hasUncommittedWrite || !c.isInBlock || !bytes.HasPrefix(tag, []byte("SELECT "))
	}
}

// confirmCommitsLocked returns an error unless the collected responses may be sent. The server's handler calls it.
func (s *session) confirmCommitsLocked() error {
	watch, source := &s.commits, s.server
	if watch.isCancelled {
		return errCommitUnconfirmed
	}
	mayAcknowledge, hasRows := watch.mayAcknowledge && s.endpoint.kind == primaryEndpoint, watch.hasRows
	watch.mayAcknowledge, watch.hasRows = false, false
	// A primary whose standby was promoted confirms nothing, and its rows are stale.
	if !mayAcknowledge && (!hasRows || source.HasRecentConfirmation()) {
		return nil
	}
	// Even without a standby, a commit during a migration needs the check for a restore.
	if source.HasNoSynchronousStandby() && (!mayAcknowledge || !source.IsMigrationRunning()) {
		return nil
	}
	err := s.runConfirmationLocked(func() error {
		ctx, cancel := context.WithTimeout(s.ctx, min(s.service.settings.QueueTimeout, maxStandbyWait))
		defer cancel()
		// This handler reads no input meanwhile, so it would miss that the connection to a lost site was closed.
		defer context.AfterFunc(source.route.lifetime, cancel)()
		return source.ConfirmCommits(ctx)
	})
	if err == nil {
		return nil
	} else if errors.Is(err, upstream.ErrUnpublished) {
		return newFatalError(pgerrcode.TransactionResolutionUnknown, "%v; what this transaction wrote may reach no replica", err)
	} else if s.ctx.Err() == nil {
		s.service.env.Logger.Warn("cannot confirm that the synchronous standby holds a commit", "error", err)
	}
	return errCommitUnconfirmed
}
