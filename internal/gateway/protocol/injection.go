package protocol

import (
	"encoding/hex"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// InternalName names the statement and the portal of the gateway's own queries, which must spare the unnamed ones.
const InternalName = "lagproof_gateway"

// Inject sends a message of the gateway, whose success the client does not see.
func (m *Machine) Inject(sent Request, message pgproto3.Message) {
	sent.IsInjected = true
	m.Requests.AddRequest(sent)
	m.Output = wire.AppendMessages(m.Output, message)
}

// InjectStatement executes sql in the open batch, as the statement and the portal name. Each of its requests is a
// copy of sent.
func (m *Machine) InjectStatement(name, sql string, sent Request) {
	sent.MessageType = wire.Parse
	m.Inject(sent, &pgproto3.Parse{Name: name, Query: sql})
	sent.MessageType = wire.Bind
	m.Inject(sent, &pgproto3.Bind{DestinationPortal: name, PreparedStatement: name})
	sent.MessageType = wire.Execute
	m.Inject(sent, &pgproto3.Execute{Portal: name})
}

// InjectNamedStatement executes sql in the open batch, and keeps the unnamed statement and portal.
func (m *Machine) InjectNamedStatement(sql string) { m.InjectNamedQuery(sql, nil) }

// InjectNamedQuery is InjectNamedStatement with a receiver of the rows.
func (m *Machine) InjectNamedQuery(sql string, result *Reply) {
	m.Inject(Request{MessageType: wire.Close}, NewClose(InternalName))
	m.InjectStatement(InternalName, sql, Request{Result: result})
	m.Inject(Request{MessageType: wire.Close}, &pgproto3.Close{ObjectType: wire.TargetPortal, Name: InternalName})
	m.Inject(Request{MessageType: wire.Close}, NewClose(InternalName))
}

// InjectQuery executes sql ahead of the client's Query or Bind message.
func (m *Machine) InjectQuery(messageType byte, sql string, result *Reply) {
	if messageType == wire.Query {
		m.Inject(Request{MessageType: wire.Query, Result: result}, &pgproto3.Query{String: sql})
	} else {
		m.InjectNamedQuery(sql, result)
	}
}

// InjectFlush makes the server send its responses to the open batch.
func (m *Machine) InjectFlush() { m.Output = wire.AppendHeader(m.Output, wire.Flush, 0) }

// InjectTrailerCall sends the encoded FunctionCall message call after the client's batch.
func (m *Machine) InjectTrailerCall(call []byte) {
	m.Requests.AddRequest(Request{MessageType: wire.FunctionCall, IsInjected: true, IsTrailer: true, ReceivedError: &m.trailerError})
	m.Output = append(m.Output, call...)
}

// Reply is the response to one batch of the gateway.
type Reply struct {
	Rows           [][]string
	FunctionResult string
	Columns        []ResultColumn
	Err            *Error
	// HandleRow, if set, is called with each row.
	HandleRow func([]string)
}

// AddRow handles the body of a DataRow.
func (r *Reply) AddRow(body []byte) {
	var message pgproto3.DataRow
	if err := message.Decode(body); err != nil {
		r.Err = FindError(NewMalformedError(wire.DataRow))
		return
	}
	row := make([]string, len(message.Values))
	for index, value := range message.Values {
		row[index] = string(value)
	}
	if r.Rows = append(r.Rows, row); r.HandleRow != nil {
		r.HandleRow(row)
	}
}

// ResultColumn is what a RowDescription shows of the properties that must not change in a prepared statement's result.
type ResultColumn struct {
	Name         string
	TypeID       uint32
	TypeModifier int32
}

// FormatQuery returns an encoded Query message.
func FormatQuery(sql string) []byte { return wire.AppendMessages(nil, &pgproto3.Query{String: sql}) }

// NewClose returns the Close message for the statement name.
func NewClose(name string) *pgproto3.Close {
	return &pgproto3.Close{ObjectType: wire.TargetStatement, Name: name}
}

// NewDescribe returns the Describe message for the statement name.
func NewDescribe(name string) *pgproto3.Describe {
	return &pgproto3.Describe{ObjectType: wire.TargetStatement, Name: name}
}

// FormatText returns an ASCII expression for value, which is in the database's encoding.
func FormatText(value string) string {
	if !strings.ContainsFunc(value, func(character rune) bool {
		return character < ' ' || character > '~' || character == '\'' || character == '\\'
	}) {
		return "'" + value + "'"
	}
	return "pg_catalog.convert_from(pg_catalog.decode('" + hex.EncodeToString([]byte(value)) +
		"', 'hex'), pg_catalog.getdatabaseencoding())"
}

// FormatTextList joins the FormatText of values with commas.
func FormatTextList(values []string) string {
	literals := make([]string, len(values))
	for index, value := range values {
		literals[index] = FormatText(value)
	}
	return strings.Join(literals, ",")
}
