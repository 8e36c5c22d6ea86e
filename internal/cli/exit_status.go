package cli

import (
	"context"
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	exitSuccess  = 0
	exitMismatch = 1
	exitUsage    = 2
	exitRefused  = 3
	exitFailure  = 4
)

type exitError struct {
	status int
	cause  error
}

func (e *exitError) Error() string { return e.cause.Error() }
func (e *exitError) Unwrap() error { return e.cause }

// withExitStatus makes the process exit with status after printing cause.
func withExitStatus(status int, cause error) error {
	return &exitError{status: status, cause: cause}
}

// exitErrorf is withExitStatus for a new error.
func exitErrorf(status int, format string, arguments ...any) error {
	return withExitStatus(status, fmt.Errorf(format, arguments...))
}

func getExitStatus(err error) int {
	if failure, isFound := errors.AsType[*exitError](err); isFound {
		return failure.status
	}
	switch code := rpc.GetCode(err); {
	case code == rpc.CodeInvalid:
		return exitUsage
	case code == rpc.CodeRefused, code == rpc.CodeUnavailable, errors.Is(err, context.DeadlineExceeded),
		errors.Is(err, rpc.ErrOtherProtocol):
		return exitRefused
	default:
		return exitFailure
	}
}
