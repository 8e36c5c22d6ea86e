package gateway

import (
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/scram"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// clientError is an error that the gateway reports to a client. A fatal one ends the session.
type clientError struct {
	code    string
	message string
	isFatal bool
}

var (
	errCanceled     = newStatementError(pgerrcode.QueryCanceled, "canceling statement due to user request")
	errShuttingDown = newFatalError(pgerrcode.AdminShutdown,
		"terminating connection because the lagproof gateway is shutting down")
	errServerLost = newFatalError(pgerrcode.ConnectionFailure,
		"the lagproof gateway lost this session's server connection; an open transaction may or may not have committed")
	errCommitUnconfirmed = newFatalError(pgerrcode.TransactionResolutionUnknown,
		"the synchronous standby has not confirmed a commit; "+
			"what this transaction wrote or read may not survive a failover")
	errReadOnlyDisabled = newFatalError(pgerrcode.ReadOnlySQLTransaction,
		"terminating connection because a function turned default_transaction_read_only off on a read endpoint")
	errInternal = newFatalError(pgerrcode.InternalError,
		"terminating connection because of an internal error of the lagproof gateway; see its log")
	errQueueTimeout = newStatementError(pgerrcode.CannotConnectNow,
		"no server connection became available within gateway.queue_timeout; the statement was not executed")
)

func newStatementError(code, format string, arguments ...any) *clientError {
	return &clientError{code: code, message: fmt.Sprintf(format, arguments...)}
}

func newFatalError(code, format string, arguments ...any) *clientError {
	return &clientError{code: code, message: fmt.Sprintf(format, arguments...), isFatal: true}
}

// decodeError converts the body of an ErrorResponse.
func decodeError(body []byte) *clientError {
	var response pgproto3.ErrorResponse
	if response.Decode(body) != nil {
		return findClientError(newMalformedError(wire.ErrorResponse))
	}
	return newStatementError(response.Code, "%s", response.Message)
}

func (e *clientError) Error() string { return e.message }

func (e *clientError) toFatal() error { return newFatalError(e.code, "%s", e.message) }

func (e *clientError) buildResponse(severity string) *pgproto3.ErrorResponse {
	return &pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: e.code, Message: e.message}
}

// findClientError returns what to tell the client about err, or nil if err is a failure of the client's socket.
func findClientError(err error) *clientError {
	switch reported, isReported := errors.AsType[*clientError](err); {
	case isReported:
		return reported
	case errors.Is(err, wire.ErrTooLarge):
		return newFatalError(pgerrcode.ProgramLimitExceeded, "%v", err)
	case errors.Is(err, wire.ErrMalformed), errors.Is(err, scram.ErrMalformed):
		return newFatalError(pgerrcode.ProtocolViolation, "%v", err)
	default:
		return nil
	}
}

func newMalformedError(messageType byte) error {
	return fmt.Errorf("%w: type %q", wire.ErrMalformed, messageType)
}
