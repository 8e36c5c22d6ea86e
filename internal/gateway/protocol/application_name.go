package protocol

import (
	"bytes"
	"fmt"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// A pooled connection logs in without the client's application_name, so a reset would clear it. The gateway assigns the
// name directly after each such statement, in the same transaction. The read of the settings after the transaction covers the other resets.

// NameReset is the state of those assignments.
type NameReset struct {
	// next follows the next Execute message, or is empty.
	next string
	// IsDiscarded is set from DISCARD ALL, which must be alone in its transaction, until the caller has read the settings again.
	IsDiscarded bool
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

// FormatNameAssignment returns an ASCII statement that assigns name to application_name.
func FormatNameAssignment(name string, isLocal bool) string {
	sql := []byte("SET application_name = E'")
	if isLocal {
		sql = []byte("SET LOCAL application_name = E'")
	}
	for _, character := range []byte(name) {
		sql = fmt.Appendf(sql, `\x%02x`, character)
	}
	return string(sql) + "'"
}

// forwardKeepingName is ForwardFrame with the assignments that must follow a reset.
func (m *Machine) forwardKeepingName(frame *wire.Frame, message *ClientMessage, sent Request) {
	if m.KeptApplicationName != "" && message.Summary.Has(sqlscan.ResetsApplicationName) {
		sent.insertedAssignments = m.keepApplicationName(frame, message)
	} else if frame.Type == wire.Bind || frame.Type == wire.Query {
		m.NameReset.next, m.NameReset.discardPortal = "", nil
	}
	m.ForwardFrame(frame, sent)
	if frame.Type == wire.Execute && m.NameReset.discardPortal != nil {
		portal, _, _ := wire.CutString(frame.Body())
		m.NameReset.followsDiscard = string(portal) == *m.NameReset.discardPortal
	}
	if frame.Type == wire.Execute && m.NameReset.next != "" {
		m.InjectNamedStatement(m.NameReset.next)
		m.NameReset.next = ""
	}
}

// AssignDiscardedName precedes each request, and reports whether it has assigned application_name after DISCARD ALL.
func (m *Machine) AssignDiscardedName(messageType byte) bool {
	followsDiscard := m.NameReset.followsDiscard
	if m.NameReset.followsDiscard = false; !followsDiscard || messageType == wire.Sync {
		return false
	}
	m.InjectNamedStatement(FormatNameAssignment(m.KeptApplicationName, false))
	return true
}

// keepApplicationName precedes a Query or Bind message with a reset. It may replace frame.Bytes.
func (m *Machine) keepApplicationName(frame *wire.Frame, message *ClientMessage) *insertedAssignments {
	m.NameReset = NameReset{IsDiscarded: m.NameReset.IsDiscarded || message.Summary.Has(sqlscan.Deallocates)}
	if frame.Type == wire.Bind {
		if message.Summary.Has(sqlscan.Deallocates) {
			portal, _, _ := wire.CutString(frame.Body())
			m.NameReset.discardPortal = new(string(portal))
		} else {
			m.NameReset.next = FormatNameAssignment(m.KeptApplicationName, !message.Summary.Has(sqlscan.AssignsSetting))
		}
		return nil
	}
	sql, _, _ := wire.CutString(frame.Body())
	var rewritten []byte
	var inserted insertedAssignments
	copiedSize := 0
	for _, assignment := range sqlscan.ListAssignments(sql) {
		if inserted.isInserted = append(inserted.isInserted, false); assignment.ResetsApplicationName {
			rewritten = fmt.Appendf(rewritten, "%s;%s", sql[copiedSize:assignment.End], FormatNameAssignment(m.KeptApplicationName, assignment.IsLocal))
			copiedSize, inserted.isInserted = assignment.End, append(inserted.isInserted, true)
		}
	}
	if copiedSize > 0 {
		frame.Bytes = FormatQuery(string(append(rewritten, sql[copiedSize:]...)))
	}
	return &inserted
}
