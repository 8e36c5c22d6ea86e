// Package wire splits a PostgreSQL protocol stream into messages without copying or decoding them.
//
// The gateway forwards almost every message unchanged, and a row or parameter can be a gigabyte long,
// so it cannot use pgproto3's readers, which buffer and decode each message in full.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/jackc/pgx/v5/pgproto3"
)

// Types of the messages that a client sends.
const (
	Bind         = 'B'
	Close        = 'C'
	CopyData     = 'd'
	CopyDone     = 'c'
	CopyFail     = 'f'
	Describe     = 'D'
	Execute      = 'E'
	Flush        = 'H'
	FunctionCall = 'F'
	Parse        = 'P'
	Password     = 'p'
	Query        = 'Q'
	Sync         = 'S'
	Terminate    = 'X'
)

// Types of the messages that a server sends.
const (
	BackendKeyData       = 'K'
	BindComplete         = '2'
	CloseComplete        = '3'
	CommandComplete      = 'C'
	CopyInResponse       = 'G'
	CopyOutResponse      = 'H'
	DataRow              = 'D'
	EmptyQueryResponse   = 'I'
	ErrorResponse        = 'E'
	FunctionCallResponse = 'V'
	NoData               = 'n'
	NoticeResponse       = 'N'
	NotificationResponse = 'A'
	ParameterDescription = 't'
	ParameterStatus      = 'S'
	ParseComplete        = '1'
	PortalSuspended      = 's'
	ReadyForQuery        = 'Z'
	RowDescription       = 'T'
)

const (
	// HeaderSize is the size of a message's type and length fields.
	HeaderSize = 5
	// TargetStatement starts the body of a Describe or Close message that names a prepared statement.
	TargetStatement = 'S'
	// TargetPortal starts one that names a portal.
	TargetPortal = 'P'
	// StatusIdle is the body of a ReadyForQuery message outside a transaction block.
	StatusIdle = 'I'
	// StatusFailed is its body in a failed transaction block.
	StatusFailed = 'E'
)

// ErrMalformed reports a message that violates the protocol.
var ErrMalformed = errors.New("malformed protocol message")

// CutString splits data at the terminator of its first NUL-terminated string.
func CutString(data []byte) (value, rest []byte, ok bool) {
	index := bytes.IndexByte(data, 0)
	if index < 0 {
		return nil, nil, false
	}
	return data[:index], data[index+1:], true
}

// AppendHeader appends the header of a message whose body has bodySize bytes.
func AppendHeader(buffer []byte, messageType byte, bodySize int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, messageType), uint32(bodySize+4))
}

// AppendString appends a NUL-terminated string.
func AppendString[Text string | []byte](buffer []byte, value Text) []byte {
	return append(append(buffer, value...), 0)
}

// AppendParse appends a Parse message. definition is the body that follows the statement name.
func AppendParse(buffer []byte, name, definition string) []byte {
	return append(AppendString(AppendHeader(buffer, Parse, len(name)+1+len(definition)), name), definition...)
}

// AppendMessages appends messages that the gateway composed. It panics if one exceeds the protocol's size limit.
func AppendMessages(buffer []byte, messages ...pgproto3.Message) []byte {
	for _, message := range messages {
		var err error
		if buffer, err = message.Encode(buffer); err != nil {
			panic(err)
		}
	}
	return buffer
}
