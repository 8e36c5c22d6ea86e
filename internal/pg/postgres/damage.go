package postgres

import (
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// IsCorruption reports whether the server itself has found stored data corrupt, or could not read a file of a relation
// or of the commit log.
func IsCorruption(err error) bool {
	serverError, isFound := errors.AsType[*pgconn.PgError](err)
	if !isFound {
		return false
	}
	switch serverError.Code {
	case pgerrcode.DataCorrupted, pgerrcode.IndexCorrupted:
		return true
	case pgerrcode.InternalError, pgerrcode.IOError, pgerrcode.UndefinedFile:
		// Every failed file access has one of these codes, also that of a library or a dictionary.
		return serverError.File == "md.c" || serverError.File == "slru.c"
	}
	return false
}

// IsLibraryError reports whether the server failed to load a shared library, as after an upgrade of its package without
// a restart. Only the source file identifies that error, because its code follows errno.
func IsLibraryError(err error) bool {
	serverError, isFound := errors.AsType[*pgconn.PgError](err)
	return isFound && serverError.File == "dfmgr.c"
}

// IsValueError reports whether err is one that invalid bytes in a value can cause. It does not prove that a value was
// the cause.
func IsValueError(err error) bool {
	code := GetSQLState(err)
	return !IsLibraryError(err) &&
		(code == pgerrcode.InternalError || pgerrcode.IsDataException(code) || code == pgerrcode.ProgramLimitExceeded)
}
