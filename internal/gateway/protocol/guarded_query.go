package protocol

import (
	"bytes"
	"regexp"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// A Query message commits before the server reads another message, so only a Barrier, which is a second commit, could prove it.
// A lone write is therefore sent in the extended protocol, with a Guard before its Sync. The client receives the responses
// of a Query. A session's first such write keeps the Barrier, so that pg_stat_activity shows a one-off statement while its
// commit waits. See journal/decisions/gateway-commit-proof.md.

// maxGuardedQuerySize bounds the text that is copied and searched. A longer statement takes longer than a second commit.
const maxGuardedQuerySize = 64 << 10

var (
	// A parameter reference is an error in a Query, and another error in a Bind.
	parameterPattern = regexp.MustCompile(`\$\d`)

	guardedQueryClose     = wire.AppendMessages(nil, NewClose(InternalName))
	guardedQueryExecution = wire.AppendMessages(nil, &pgproto3.Bind{PreparedStatement: InternalName},
		&pgproto3.Describe{ObjectType: wire.TargetPortal}, &pgproto3.Execute{}, NewClose(InternalName))
)

// canGuardQuery reports whether the extended protocol runs the request in frame exactly as it is.
func canGuardQuery(frame *wire.Frame, summary *sqlscan.Summary) bool {
	if frame.Type != wire.Query || !summary.Effects.IsOnlyWrite || !summary.IsEmpty() || len(frame.Bytes) > maxGuardedQuerySize {
		return false
	}
	sql, rest, isTerminated := wire.CutString(frame.Body())
	// Without a semicolon the string has one statement under any setting and encoding.
	return isTerminated && len(rest) == 0 && frame.RemainingSize == 0 &&
		bytes.IndexByte(bytes.TrimRight(sql, "; \t\r\n"), ';') < 0 && !parameterPattern.Match(sql)
}

// ForwardGuardedQuery forwards the Query message in frame, for which PlanProof has returned Guard.
func (m *Machine) ForwardGuardedQuery(frame *wire.Frame, sent Request) {
	if m.Statements.Confirmed[""] != nil || m.Requests.ChangeCount > 0 {
		m.Inject(Request{MessageType: wire.Close, Finish: m.Statements.dropUnnamed}, NewClose(""))
	}
	m.NameReset.next, m.NameReset.discardPortal = "", nil
	sent.isGuardedQuery = true
	for _, sent.MessageType = range []byte{wire.Close, wire.Parse, wire.Bind, wire.Describe, wire.Execute, wire.Close} {
		m.Requests.AddRequest(sent)
	}
	const noParameterTypes = "\x00\x00"
	m.Output = wire.AppendParse(append(m.Output, guardedQueryClose...), InternalName, string(frame.Body())+noParameterTypes)
	m.Output = append(m.Output, guardedQueryExecution...)
	m.injectProof(queryGuardStatement, nil)
	sent.MessageType = wire.Sync
	m.Requests.AddRequest(sent)
	m.Output = wire.AppendHeader(m.Output, wire.Sync, 0)
}

// translateGuardedResponse reports whether the response in frame is one that a Query has. It delays CommandComplete, which is
// the acknowledgement of a Query, until the commit has succeeded. It may replace frame.Bytes.
func (m *Machine) translateGuardedResponse(frame *wire.Frame, oldest *Request) (isForClient bool) {
	switch {
	case frame.Type == wire.ErrorResponse:
		m.deferredCompletion = m.deferredCompletion[:0]
	case !oldest.isGuardedQuery:
	case frame.Type == wire.CommandComplete:
		m.deferredCompletion = append(m.deferredCompletion[:0], frame.Bytes...)
		return false
	case frame.Type == wire.ReadyForQuery:
		frame.Bytes = append(m.deferredCompletion, frame.Bytes...)
		m.deferredCompletion = frame.Bytes[:0]
	default:
		return frame.Type == wire.RowDescription
	}
	return true
}
