package protocol

import (
	"bytes"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// The fields of a NoticeResponse or ErrorResponse that CommitTracker knows. Unlike the text, they are not translated.
var (
	// cancelledWaitField is the source routine of both warnings with which PostgreSQL abandons the wait for a standby.
	cancelledWaitField = []byte("\x00RSyncRepWaitForLSN\x00")
	// writeReportField is the SQLSTATE of lagproof.report_write.
	writeReportField = []byte("\x00CLP001\x00")
	// A constraint violation or a function's own exception can tell a client that its row already exists.
	constraintViolationField, raisedExceptionField = []byte("\x00C23"), []byte("\x00CP0001\x00")
)

// Requirement is the evidence without which responses must not reach the client. Each includes the lower ones.
type Requirement uint8

// The requirements.
const (
	NeedsNothing Requirement = iota
	// NeedsRowLease applies to rows inside a transaction. The standby must have caught up recently.
	NeedsRowLease
	// NeedsCommitLease applies to the end of a read, or of a write that a Barrier has proven. The database must also be known to report
	// and to log its writes.
	NeedsCommitLease
	// NeedsGuardLease applies to the end of a write that a Guard has proven. The database must also be known to have no
	// deferred trigger, which a statement that waited for a lock could have gained.
	NeedsGuardLease
	// NeedsConfirmation applies to the end of a transaction that may have written and has no proof. The standby must
	// have every commit up to now.
	NeedsConfirmation
)

// CommitTracker follows the server's responses, and finds what they require. Its zero value describes an idle session.
type CommitTracker struct {
	// IsCancelled is set once the server has abandoned a wait for the standby.
	IsCancelled bool
	// HasUncommittedWrite is set until the end of the transaction, by any query or command outside a transaction block
	// and by a command other than a query inside it.
	HasUncommittedWrite bool
	// HasRunQuery is set until the end of the transaction by any query or command.
	HasRunQuery bool

	requirement Requirement
	isInBlock   bool
	// mayHaveWritten lasts until the end of the transaction.
	mayHaveWritten bool
	// hasFailed is set from an error or a rollback until the next command or the end of the batch.
	hasFailed bool
	// pendingProof has succeeded, and the commit of its transaction is the next command.
	pendingProof Proof
	// hasReportedWrite is set by lagproof.report_write until the end of the transaction. expectsCallToWrite is its value at the
	// end of the latest transaction that may have written.
	hasReportedWrite, expectsCallToWrite bool
}

// TakeRequirement returns what the responses since its last call need.
func (c *CommitTracker) TakeRequirement() Requirement {
	requirement := c.requirement
	c.requirement = NeedsNothing
	return requirement
}

// MayHaveWritten reports whether the open transaction may have written.
func (c *CommitTracker) MayHaveWritten() bool { return c.mayHaveWritten }

// ExpectsCallToWrite reports whether the fence saw a write in the latest transaction that may have written.
func (c *CommitTracker) ExpectsCallToWrite() bool { return c.expectsCallToWrite }

// TrackRow handles a DataRow or CopyData message.
func (c *CommitTracker) TrackRow() { c.require(NeedsRowLease) }

func (c *CommitTracker) require(requirement Requirement) {
	c.requirement = max(c.requirement, requirement)
}

// TrackNotice handles a NoticeResponse, and reports whether it is for the client.
func (c *CommitTracker) TrackNotice(body []byte) (isForClient bool) {
	if bytes.Contains(body, writeReportField) {
		c.mayHaveWritten, c.hasReportedWrite = true, true
		return false
	}
	c.IsCancelled = c.IsCancelled || bytes.Contains(body, cancelledWaitField)
	return !c.IsCancelled
}

// TrackProof handles a response to a request of proof.
func (c *CommitTracker) TrackProof(proof Proof, messageType byte, body []byte) {
	switch messageType {
	case wire.CommandComplete:
		if string(body) == "SELECT 1\x00" {
			c.pendingProof = proof
		}
	case wire.ErrorResponse:
		c.pendingProof, c.hasFailed = NoProof, proof == Guard
	case wire.ReadyForQuery:
		if proof == Guard {
			return
		}
		if c.pendingProof == Barrier && isIdle(body) {
			c.requirement = min(c.requirement, NeedsCommitLease)
		}
		c.pendingProof = NoProof
	}
}

// TrackResponse handles a response to a request of the client. hasOnlyRead is set if the words of its transaction could
// write nothing up to that request.
func (c *CommitTracker) TrackResponse(messageType byte, body []byte, hasOnlyRead bool) {
	switch messageType {
	case wire.CommandComplete:
		c.trackCommand(body, hasOnlyRead)
	case wire.PortalSuspended, wire.FunctionCallResponse:
		c.mayHaveWritten, c.HasRunQuery, c.pendingProof = c.mayHaveWritten || !hasOnlyRead, true, NoProof
	case wire.ErrorResponse:
		c.pendingProof, c.hasFailed = NoProof, true
		c.HasUncommittedWrite = c.HasUncommittedWrite && c.isInBlock
		if bytes.Contains(body, constraintViolationField) || bytes.Contains(body, raisedExceptionField) {
			c.require(NeedsConfirmation)
		}
	case wire.ReadyForQuery:
		if c.isInBlock = !isIdle(body); !c.isInBlock {
			if c.HasRunQuery && !c.hasFailed {
				c.trackCommit()
			}
			c.endTransaction()
		}
		c.pendingProof, c.hasFailed = NoProof, false
	}
}

func isIdle(status []byte) bool { return len(status) == 1 && status[0] == wire.StatusIdle }

func (c *CommitTracker) trackCommand(tag []byte, hasOnlyRead bool) {
	c.hasFailed = false
	switch string(tag) {
	case "SET\x00", "RESET\x00", "SHOW\x00", "DISCARD ALL\x00", "SAVEPOINT\x00", "RELEASE\x00", "DEALLOCATE\x00":
	case "BEGIN\x00", "START TRANSACTION\x00":
		c.isInBlock = true
	case "ROLLBACK\x00":
		// The tag does not show AND CHAIN or a savepoint. ReadyForQuery corrects the assumption.
		c.isInBlock, c.hasFailed = false, true
	case "COMMIT PREPARED\x00", "PREPARE TRANSACTION\x00":
		c.mayHaveWritten, c.pendingProof = true, NoProof
		fallthrough
	case "COMMIT\x00":
		c.trackCommit()
		c.endTransaction()
	default:
		c.mayHaveWritten, c.HasRunQuery = c.mayHaveWritten || !hasOnlyRead || isWriteTag(tag), true
		c.HasUncommittedWrite = c.HasUncommittedWrite || !c.isInBlock || !bytes.HasPrefix(tag, []byte("SELECT "))
		// Outside a block, the command may have committed by itself, or a client may take its tag for the acknowledgement.
		if c.pendingProof = NoProof; c.isInBlock {
			c.require(NeedsRowLease)
		} else {
			c.trackCommit()
		}
	}
	c.pendingProof = NoProof
}

func isWriteTag(tag []byte) bool {
	command, _, _ := bytes.Cut(tag, []byte(" "))
	switch string(command) {
	case "INSERT", "UPDATE", "DELETE", "MERGE", "COPY":
		return true
	default:
		return false
	}
}

// trackCommit handles a response that may acknowledge the open transaction. The standby receives the WAL in order, so a
// proven commit also proves every earlier one.
func (c *CommitTracker) trackCommit() {
	switch {
	case c.pendingProof == Guard:
		c.requirement = NeedsGuardLease
	case c.mayHaveWritten:
		c.requirement = NeedsConfirmation
	default:
		c.require(NeedsCommitLease)
	}
}

func (c *CommitTracker) endTransaction() {
	if c.mayHaveWritten {
		c.expectsCallToWrite = c.hasReportedWrite
	}
	c.isInBlock, c.mayHaveWritten, c.hasReportedWrite, c.HasUncommittedWrite, c.HasRunQuery = false, false, false, false, false
}
