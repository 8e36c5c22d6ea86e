package gateway

import (
	"bytes"
	"fmt"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// A pooled connection logs in without the client's application_name, so a reset would clear it. The gateway assigns the
// name directly after each such statement, in the same transaction. refreshSettings covers the other resets.

// nameReset is the state of those assignments.
type nameReset struct {
	// next follows the next Execute message, or is empty.
	next string
	// isDiscarded is set from DISCARD ALL, which must be alone in its transaction, until refreshSettings.
	isDiscarded bool
	// discardPortal points to the name of the portal of DISCARD ALL from its Bind until the next one, or is nil.
	discardPortal *string
	// followsDiscard is set from the Execute of that portal until the next request.
	followsDiscard bool
}

// insertedAssignments finds the responses to the statements that the gateway has inserted into a Query message.
type insertedAssignments struct {
	// isInserted has an element for each unanswered SET or RESET statement.
	isInserted []bool
}

// consumeTag reports whether the tag of a CommandComplete message belongs to an inserted statement.
func (a *insertedAssignments) consumeTag(tag []byte) (isInserted bool) {
	if a != nil && len(a.isInserted) > 0 && bytes.HasPrefix(bytes.TrimPrefix(tag, []byte("RE")), []byte("SET")) {
		isInserted, a.isInserted = a.isInserted[0], a.isInserted[1:]
	}
	return isInserted
}

func (s *session) formatNameAssignment(isLocal bool) string {
	sql := []byte("SET application_name = E'")
	if isLocal {
		sql = []byte("SET LOCAL application_name = E'")
	}
	for _, character := range []byte(s.applicationName) {
		sql = fmt.Appendf(sql, `\x%02x`, character)
	}
	return string(sql) + "'"
}

// forwardKeepingNameLocked is forwardFrameLocked with the assignments that must follow a reset.
func (s *session) forwardKeepingNameLocked(frame *wire.Frame, message *clientMessage, sent request) {
	if s.isPooled && s.applicationName != "" && message.summary.Has(sqlscan.ResetsApplicationName) {
		sent.insertedAssignments = s.keepApplicationNameLocked(frame, message)
	} else if frame.Type == wire.Bind || frame.Type == wire.Query {
		s.nameReset.next, s.nameReset.discardPortal = "", nil
	}
	s.forwardFrameLocked(frame, sent)
	if frame.Type == wire.Execute && s.nameReset.discardPortal != nil {
		portal, _, _ := wire.CutString(frame.Body())
		s.nameReset.followsDiscard = string(portal) == *s.nameReset.discardPortal
	}
	if frame.Type == wire.Execute && s.nameReset.next != "" {
		s.injectNamedStatementLocked(s.nameReset.next)
		s.nameReset.next = ""
	}
}

// assignDiscardedNameLocked precedes each request. DISCARD ALL has committed and closed every portal, so the assignment gets a
// transaction of its own, after which the client can still run a statement such as VACUUM.
func (s *session) assignDiscardedNameLocked(messageType byte) error {
	followsDiscard := s.nameReset.followsDiscard
	if s.nameReset.followsDiscard = false; !followsDiscard || messageType == wire.Sync {
		return nil
	}
	s.injectNamedStatementLocked(s.formatNameAssignment(false))
	return s.injectSyncLocked()
}

// keepApplicationNameLocked precedes a Query or Bind message with a reset. It may replace frame.Bytes.
func (s *session) keepApplicationNameLocked(frame *wire.Frame, message *clientMessage) *insertedAssignments {
	s.nameReset = nameReset{isDiscarded: s.nameReset.isDiscarded || message.summary.Has(sqlscan.Deallocates)}
	if frame.Type == wire.Bind {
		if message.summary.Has(sqlscan.Deallocates) {
			portal, _, _ := wire.CutString(frame.Body())
			s.nameReset.discardPortal = new(string(portal))
		} else {
			s.nameReset.next = s.formatNameAssignment(!message.summary.Has(sqlscan.AssignsSetting))
		}
		return nil
	}
	sql, _, _ := wire.CutString(frame.Body())
	var rewritten []byte
	var inserted insertedAssignments
	copiedSize := 0
	for _, assignment := range sqlscan.ListAssignments(sql) {
		if inserted.isInserted = append(inserted.isInserted, false); assignment.ResetsApplicationName {
			rewritten = fmt.Appendf(rewritten, "%s;%s", sql[copiedSize:assignment.End], s.formatNameAssignment(assignment.IsLocal))
			copiedSize, inserted.isInserted = assignment.End, append(inserted.isInserted, true)
		}
	}
	if copiedSize > 0 {
		frame.Bytes = formatQuery(string(append(rewritten, sql[copiedSize:]...)))
	}
	return &inserted
}
