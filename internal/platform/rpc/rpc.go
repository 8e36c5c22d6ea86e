// Package rpc carries typed calls and byte streams between nodes, over HTTP/1.1
// with mutual TLS. Each concurrent call has its own TCP connection, so bulk
// traffic never queues ahead of a checkpoint.
//
// A request body is CBOR. A response body is a sequence of frames: a kind byte,
// a big-endian 32-bit length and the payload. Data frames are followed by one
// end or error frame, so a truncated response is never taken for a whole one.
// The server sends heartbeat frames while a handler is silent, and the client
// fails a call that receives nothing for the idle timeout. Long polls and
// streams therefore need no liveness check of their own.
//
// A call that fails without an *Error may or may not have run, and a request can
// arrive late or twice: handlers must be idempotent.
package rpc

import (
	"errors"
	"fmt"
)

// Code classifies an Error. Packages may define further codes.
type Code string

// Codes.
const (
	// CodeInternal is the code of any handler error that is not an *Error.
	CodeInternal Code = "internal"
	// CodeInvalid reports a request that can never succeed. Commands exit with status 2.
	CodeInvalid Code = "invalid"
	// CodeRefused reports an unmet precondition. Commands exit with status 3.
	CodeRefused Code = "refused"
	// CodeUnavailable reports that this node cannot serve the request now. Commands exit with status 3.
	CodeUnavailable Code = "unavailable"
	// CodeUnsupported reports a node that lacks the role that serves the endpoint. The call has not run.
	CodeUnsupported Code = "unsupported"
)

// Error is an error that a handler returned.
type Error struct {
	Code    Code   `json:"Code"`
	Message string `json:"Message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an error whose code reaches the caller.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetCode returns the code of the *Error in err's chain, or "" if there is none, as after a network failure.
func GetCode(err error) Code {
	if rpcError, isFound := errors.AsType[*Error](err); isFound {
		return rpcError.Code
	}
	return ""
}

// Empty is the request or response of an endpoint that needs none.
type Empty struct{}

// Endpoint is a call with one response. Its value is its path, such as "/hasher/checkpoints".
// Messages are CBOR, keyed by json struct tags. A receiver ignores an unknown key and leaves a missing one zero.
type Endpoint[Request, Response any] string

// StreamEndpoint is a call whose response is a sequence of byte messages. Its value is its path.
type StreamEndpoint[Request any] string
