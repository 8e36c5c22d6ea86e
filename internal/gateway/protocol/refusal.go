package protocol

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// An error of the gateway must have the effect of the server's own: no later statement may run as if the failed one
// had not been sent. With a server connection, the gateway makes the server fail (a refusal). Without one, it answers
// the batch itself (a rejection), and makes the next server connection agree with that answer.

// refusedSQL is a syntax error. It takes the place of a refused statement, so that the client's transaction fails too.
const refusedSQL = "refused by the lagproof gateway"

// rejectedBatch is a batch that the gateway answers with an error, without a server.
type rejectedBatch struct {
	// err is nil unless the client has yet to end such a batch.
	err *Error
	// flags are those of its statements.
	flags sqlscan.Flags
	// hasCommand is set if one of them neither controls the transaction nor is SET.
	hasCommand bool
}

// RefuseRequest sends a failing message in place of a Query, Parse or Bind message. The client receives refusal.
func (m *Machine) RefuseRequest(messageType byte, summary *sqlscan.Summary, refusal *Error) {
	if messageType == wire.Bind {
		m.InjectFailure(refusal.BuildResponse("ERROR"))
		return
	}
	var replacement pgproto3.Message = &pgproto3.Parse{Query: refusedSQL}
	if messageType == wire.Query {
		replacement = &pgproto3.Query{String: refusedSQL}
		if summary.Has(sqlscan.BeginsTransaction) && !summary.Has(sqlscan.EndsTransaction) {
			// The client's next statements must find a failed transaction instead of committing by themselves.
			m.Inject(Request{MessageType: wire.Query}, &pgproto3.Query{String: "BEGIN"})
		}
	}
	m.Output = wire.AppendMessages(m.Output, replacement)
	m.Requests.AddRequest(Request{
		MessageType: messageType, failure: refusal.BuildResponse("ERROR"), Finish: m.Statements.dropUnnamed,
	})
}

// InjectFailure fails the open batch with failure.
func (m *Machine) InjectFailure(failure *pgproto3.ErrorResponse) {
	m.Inject(Request{MessageType: wire.Parse, failure: failure}, &pgproto3.Parse{
		Name: InternalName, Query: refusedSQL,
	})
}

// RejectBatch makes the client's messages up to the end of its batch need SkipMessage.
func (m *Machine) RejectBatch(cause *Error) { m.rejection = rejectedBatch{err: cause} }

// IsRejecting reports whether the client has yet to end a rejected batch.
func (m *Machine) IsRejecting() bool { return m.rejection.err != nil }

// SkipMessage handles a message of a rejected batch. It returns the response, or nil. An error ends the session.
func (m *Machine) SkipMessage(messageType byte, message *ClientMessage, endsBatch bool) (*pgproto3.ReadyForQuery, error) {
	batch := &m.rejection
	batch.flags |= message.Summary.Flags
	batch.hasCommand = batch.hasCommand || !message.Summary.Has(sqlscan.OnlyControlsSession) &&
		(messageType == wire.Query || messageType == wire.Parse || messageType == wire.Bind && len(message.Name) > 0)
	if messageType == wire.Parse && len(message.Name) == 0 {
		// A later Bind must not execute the statement that this one would have replaced.
		m.Statements.setConfirmed("", nil)
		m.mustCloseUnnamed = true
	}
	if !endsBatch {
		return nil, nil
	}
	m.MustFailTransaction = m.MustFailTransaction || batch.flags&sqlscan.BeginsTransaction != 0 && batch.hasCommand
	status := byte(wire.StatusIdle)
	if m.MustFailTransaction {
		status = wire.StatusFailed
	} else if batch.flags&(sqlscan.BeginsTransaction|sqlscan.AssignsSetting) != 0 {
		// These do not fail by themselves on a direct connection, so clients continue without checking the result.
		return nil, batch.err.ToFatal()
	}
	*batch = rejectedBatch{}
	return &pgproto3.ReadyForQuery{TxStatus: status}, nil
}

// ApplyRejections gives a newly admitted server connection the state in which rejected batches left the session.
func (m *Machine) ApplyRejections() {
	if m.mustCloseUnnamed {
		m.Inject(Request{MessageType: wire.Close}, NewClose(""))
	}
	if m.MustFailTransaction {
		for _, sql := range []string{"BEGIN", refusedSQL} {
			m.Inject(Request{MessageType: wire.Query, Finish: m.Statements.dropUnnamed}, &pgproto3.Query{String: sql})
		}
	}
	m.mustCloseUnnamed, m.MustFailTransaction = false, false
}
