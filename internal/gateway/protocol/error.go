package protocol

import (
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/scram"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// Error is an error that the gateway reports to a client. A fatal one ends the session.
type Error struct {
	Code    string
	Message string
	IsFatal bool
}

// NewStatementError returns an error that fails one statement.
func NewStatementError(code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewFatalError returns an error that ends the session.
func NewFatalError(code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...), IsFatal: true}
}

// DecodeError converts the body of an ErrorResponse.
func DecodeError(body []byte) *Error {
	var response pgproto3.ErrorResponse
	if response.Decode(body) != nil {
		return FindError(NewMalformedError(wire.ErrorResponse))
	}
	return NewStatementError(response.Code, "%s", response.Message)
}

func (e *Error) Error() string { return e.Message }

// ToFatal returns the same error as one that ends the session.
func (e *Error) ToFatal() error { return NewFatalError(e.Code, "%s", e.Message) }

// BuildResponse returns the message for the client.
func (e *Error) BuildResponse(severity string) *pgproto3.ErrorResponse {
	return &pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: e.Code, Message: e.Message}
}

// FindError returns what to tell the client about err, or nil if err is a failure of the client's socket.
func FindError(err error) *Error {
	switch reported, isReported := errors.AsType[*Error](err); {
	case isReported:
		return reported
	case errors.Is(err, wire.ErrTooLarge):
		return NewFatalError(pgerrcode.ProgramLimitExceeded, "%v", err)
	case errors.Is(err, wire.ErrMalformed), errors.Is(err, scram.ErrMalformed):
		return NewFatalError(pgerrcode.ProtocolViolation, "%v", err)
	default:
		return nil
	}
}

// NewMalformedError returns wire.ErrMalformed for a message of messageType.
func NewMalformedError(messageType byte) error {
	return fmt.Errorf("%w: type %q", wire.ErrMalformed, messageType)
}
