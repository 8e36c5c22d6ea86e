package protocol

import (
	"strings"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// Machine is the protocol state of one session. The caller passes it the client's requests and the server's responses, and
// writes its output to the server.
type Machine struct {
	// Output holds the messages for the server that the caller has not written.
	Output     []byte
	Requests   RequestQueue
	Statements StatementTable
	Commits    CommitTracker
	Epoch      OwnEpoch
	// KeptApplicationName, unless it is empty, is assigned after each reset of application_name.
	KeptApplicationName string
	NameReset           NameReset
	// IsForwardingMessage is set between the frames of one request.
	IsForwardingMessage bool
	// MustFailTransaction is set while the client is in a failed transaction that no server has begun.
	MustFailTransaction bool
	// mustCloseUnnamed is set if a rejected message would have destroyed the server's unnamed statement.
	mustCloseUnnamed bool
	rejection        rejectedBatch

	planner        commitPlanner
	preparedProofs preparedProofs
	// hasOnlyRead is that field of the client's next request.
	hasOnlyRead bool
	// guardError is the error of a Guard that preceded COMMIT. That COMMIT rolls back, and reports it.
	guardError Error
	// trailerError receives the errors of trailers, after which the caller makes its check by another query.
	trailerError Error
	// hasSentLoneWrite is set by the first Query that is one write statement.
	hasSentLoneWrite bool
	// deferredCompletion is the CommandComplete message of a guarded query that has yet to commit.
	deferredCompletion []byte
}

// NewMachine returns the state of a session that has just logged in.
func NewMachine() Machine {
	return Machine{Statements: StatementTable{
		Confirmed: map[string]*Statement{}, InBatch: map[string]*Statement{}, Summaries: map[string]*sqlscan.Summary{},
		Setups: map[string][]string{}, HadTemporaryObjects: map[string]bool{},
	}}
}

// ClientMessage is what the gateway needs to know about a request.
type ClientMessage struct {
	// NamesStatement is set if the message refers to the prepared statement name. AfterName is the rest of its body.
	NamesStatement  bool
	Name, AfterName []byte
	// Summary describes the SQL that a Query, Parse or Bind message refers to.
	Summary sqlscan.Summary
}

// BeginBatch precedes the first request of a batch.
func (m *Machine) BeginBatch() {
	clear(m.Statements.InBatch)
	m.Statements.Batch = BatchProgress{FollowsOtherBatch: !m.Requests.IsEmpty()}
}

// ForwardRequest forwards a request of the client other than Parse. It may replace frame.Bytes.
func (m *Machine) ForwardRequest(frame *wire.Frame, message *ClientMessage, sent Request) {
	table := &m.Statements
	if frame.Type == wire.Query && (table.Confirmed[""] != nil || m.Requests.ChangeCount > 0) {
		sent.Finish = table.dropUnnamed
	} else if frame.Type == wire.Close && message.NamesStatement {
		name := string(message.Name)
		table.InBatch[name], sent.Finish = nil, func(result Outcome) {
			if result == OutcomeSucceeded {
				table.setConfirmed(name, nil)
			}
		}
	}
	if table.deallocatedNames != nil && (frame.Type == wire.Query || frame.Type == wire.Execute) {
		sent.deallocatedNames, table.deallocatedNames = table.deallocatedNames, nil
		if len(*sent.deallocatedNames) == 0 {
			table.closeAllInBatch()
		}
		if sent.Finish == nil {
			sent.Finish = func(Outcome) {}
		}
	}
	if frame.Type == wire.Query || frame.Type == wire.Execute {
		sent.preparations, table.preparations = table.preparations, nil
		sent.epochChange, m.Epoch.next = m.Epoch.next, nil
	}
	table.Batch.addMessage(frame, &message.Summary)
	sent.hasOnlyRead = m.hasOnlyRead
	m.forwardKeepingName(frame, message, sent)
}

// ForwardParse sends the client's Parse message for created, with definition as its body after the name.
func (m *Machine) ForwardParse(name string, created *Statement, definition string) {
	table := &m.Statements
	if name != "" {
		// The server must refuse a duplicate name.
		m.occupyName(name)
	}
	table.InBatch[name] = created
	table.setSummary(name, created.Summary)
	m.Requests.AddRequest(Request{MessageType: wire.Parse, Finish: func(result Outcome) {
		table.finishParse(name, created, result)
	}})
	m.Output = wire.AppendParse(m.Output, name, definition)
	if sql, _, _ := strings.Cut(created.Definition, "\x00"); name != "" || strings.Contains(sql, "$") {
		m.Inject(Request{
			MessageType: wire.Describe, ResultType: &created.ResultType, ParameterTypes: &created.ParameterTypes,
		}, NewDescribe(name))
	}
}

// ForwardFrame forwards the first frame of a message of the client.
func (m *Machine) ForwardFrame(frame *wire.Frame, sent Request) {
	sent.MessageType = frame.Type
	m.Requests.AddRequest(sent)
	m.Output = append(m.Output, frame.Bytes...)
	m.IsForwardingMessage = frame.RemainingSize > 0
}

// ForwardContinuation forwards a later frame, unless the first was dropped.
func (m *Machine) ForwardContinuation(frame *wire.Frame) {
	if m.IsForwardingMessage {
		m.Output = append(m.Output, frame.Bytes...)
		m.IsForwardingMessage = frame.RemainingSize > 0
	}
}

// HandleResponse handles a response other than a row, a notification or a parameter, and reports whether the client must
// see it. body is that of the server's message. It may replace frame.Bytes.
func (m *Machine) HandleResponse(frame *wire.Frame, body []byte) (isForClient bool) {
	oldest := m.Requests.GetOldest()
	if frame.Type == wire.CommandComplete && oldest.insertedAssignments.consumeTag(body) {
		return false
	}
	if m.trackCommit(frame, &oldest); !oldest.IsInjected {
		m.Epoch.trackResponse(frame.Type, body, oldest.epochChange)
	}
	switch {
	case frame.Type == wire.NoticeResponse:
		return m.Commits.TrackNotice(body) && !oldest.IsReset && oldest.Proof == NoProof
	case frame.Type == wire.ErrorResponse && oldest.ReceivedError != nil:
		*oldest.ReceivedError = *DecodeError(body)
	case frame.Type == wire.ErrorResponse && oldest.failure != nil:
		frame.Bytes = wire.AppendMessages(nil, oldest.failure)
	case frame.Type == wire.CommandComplete && !oldest.IsInjected:
		m.Statements.trackCommand(body, &oldest)
	}
	isForClient = m.Requests.handleResponse(frame.Type, body)
	return m.translateGuardedResponse(frame, &oldest) && isForClient
}
