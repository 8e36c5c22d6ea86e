package gateway

import (
	"bytes"
	"strings"
	"unicode"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
)

// PostgreSQL splits a prepared statement into tokens once. It converts literals such as dates again at the first
// execution after each invalidation, under the settings of that moment. Recreating a statement on another connection
// must therefore have the effect of one invalidation, or fail.

// invalidationBatch defers the conversion of literals to each statement's next execution, because the settings under
// which the gateway parses or describes a statement may never apply to it otherwise. It spares the unnamed statement.
var invalidationBatch = formatBatch(
	newClose(internalName), &pgproto3.Parse{Name: internalName, Query: "DISCARD PLANS"},
	&pgproto3.Bind{PreparedStatement: internalName}, &pgproto3.Execute{}, newClose(internalName),
)

// errSyntaxChanged has the SQLSTATE after which drivers prepare a statement again.
var errSyntaxChanged = newStatementError(pgerrcode.InvalidSQLStatementName,
	"standard_conforming_strings or client_encoding has changed since the statement was prepared; prepare it again")

// textSyntax holds the settings that determine the tokens of a SQL string.
type textSyntax struct {
	clientEncoding      string
	hasBackslashEscapes bool
}

func (s *session) getSyntaxLocked() textSyntax {
	encoding := s.server.Parameters["client_encoding"]
	if s.hasNewServer {
		// The server has yet to report this session's values.
		_, encoding, _ = strings.Cut(s.report.Value(), "client_encoding\x00")
		encoding, _, _ = strings.Cut(encoding, "\x00")
	}
	return textSyntax{encoding, s.observations.hasBackslashEscapes}
}

// hasSameMeaning reports whether the statement has its original tokens under current.
func (s *statement) hasSameMeaning(current textSyntax) bool {
	if s.syntax == current {
		return true
	}
	sql, _, _ := strings.Cut(s.definition, "\x00")
	return !strings.ContainsFunc(sql, func(character rune) bool {
		return character == '\\' && s.syntax.hasBackslashEscapes != current.hasBackslashEscapes ||
			character > unicode.MaxASCII && s.syntax.clientEncoding != current.clientEncoding
	})
}

func (o *observations) addPreparedText(sql []byte) {
	if bytes.IndexByte(sql, '\\') >= 0 {
		o.hasPreparedEscapes = o.hasPreparedEscapes || o.hasBackslashEscapes
		o.hasPreparedBackslashes = o.hasPreparedBackslashes || !o.hasBackslashEscapes
	}
}

// hasChangedEscapes reports whether a backslash had another meaning in some statement that the session has prepared.
func (o *observations) hasChangedEscapes() bool {
	if o.hasBackslashEscapes {
		return o.hasPreparedBackslashes
	}
	return o.hasPreparedEscapes
}
