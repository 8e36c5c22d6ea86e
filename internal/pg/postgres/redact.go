package postgres

import (
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// SafeSQLStatePattern matches the codes whose messages, as the server writes them, name objects and quote no value.
const SafeSQLStatePattern = `^(08|0A|2[358B]|3[DF]|40|42(?:[^6]|6[^0])|5|XX)`

var safeSQLStatePattern = regexp.MustCompile(SafeSQLStatePattern)

// RedactError removes the server's message from err if it can quote a row value. The result still wraps err.
func RedactError(err error) error {
	serverError, isFound := errors.AsType[*pgconn.PgError](err)
	if !isFound {
		return err
	}
	replacement := "the server rejected a value"
	// The application's RAISE can have any code.
	location, _, _ := strings.Cut(serverError.Where, "\n")
	if strings.HasPrefix(serverError.Routine, "exec_stmt_") && !strings.Contains(location, " lagproof.") {
		replacement = "error in " + location
	} else if safeSQLStatePattern.MatchString(serverError.Code) {
		return err
	}
	redacted := pgconn.PgError{
		Severity: serverError.Severity, Code: serverError.Code,
		Message: replacement + "; the server's log has the details",
	}
	return &redactedError{message: strings.ReplaceAll(err.Error(), serverError.Error(), redacted.Error()), cause: err}
}

type redactedError struct {
	message string
	cause   error
}

func (e *redactedError) Error() string { return e.message }

func (e *redactedError) Unwrap() error { return e.cause }
