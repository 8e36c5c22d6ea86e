package protocol

import (
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// PostgreSQL splits a prepared statement into tokens under the settings of its Parse. It converts the literals then, and
// again at each use under another search_path or role. The gateway reads those settings from the server at the same
// moments, and assigns them for the duration of each repeated Parse.

// LiteralSettingNames determine the values of literals. The server reports each of them.
var LiteralSettingNames = [...]string{"standard_conforming_strings", "DateStyle", "IntervalStyle", "TimeZone"}

// LiteralSettings holds the values of LiteralSettingNames. Its zero value stands for unknown ones.
type LiteralSettings [len(LiteralSettingNames)]string

// nameScope holds the values of search_path and of the current role. Its zero value stands for unknown ones.
type nameScope struct{ searchPath, role string }

// AnalysisSettingsSQL returns one row with the hexadecimal values of LiteralSettings and nameScope.
var AnalysisSettingsSQL = func() string {
	const format = "pg_catalog.encode(pg_catalog.convert_to(%s, pg_catalog.getdatabaseencoding()), 'hex')"
	sql := "SELECT "
	for _, name := range append(LiteralSettingNames[:], "search_path") {
		sql += fmt.Sprintf(format, "pg_catalog.current_setting('"+name+"')") + ", "
	}
	return sql + fmt.Sprintf(format, "current_user")
}()

// TextSyntax holds the settings that determine the tokens of a SQL string.
type TextSyntax struct {
	ClientEncoding      string
	HasBackslashEscapes bool
}

// HasSameTokens reports whether the statement has its original tokens under current and its FormatSetup.
func (s *Statement) HasSameTokens(current TextSyntax) bool {
	if s.Syntax == current {
		return true
	}
	sql, _, _ := strings.Cut(s.Definition, "\x00")
	return !strings.ContainsFunc(sql, func(character rune) bool {
		return character == '\\' && s.Syntax.HasBackslashEscapes != current.HasBackslashEscapes && s.Settings == LiteralSettings{} ||
			character > unicode.MaxASCII && s.Syntax.ClientEncoding != current.ClientEncoding
	})
}

// NeedsOtherEscapes reports whether the statement has a backslash that current would read differently.
func (s *Statement) NeedsOtherEscapes(current LiteralSettings) bool {
	sql, _, _ := strings.Cut(s.Definition, "\x00")
	return s.Settings != LiteralSettings{} && s.Settings[0] != current[0] && strings.Contains(sql, `\`)
}

// FormatSetup returns the statements that must precede the Parse of s in a move of the session of table.
func (s *Statement) FormatSetup(table *StatementTable) []string {
	switch {
	case s.HasDateLiteral && s.scope != nameScope{}:
		return []string{FormatLocalAssignments(preparationSettingNames, append(s.Settings[:], s.scope.searchPath, s.scope.role))}
	case s.HasDateLiteral && s.Settings != LiteralSettings{}, s.NeedsOtherEscapes(table.Settings):
		return []string{FormatLocalAssignments(LiteralSettingNames[:], s.Settings[:])}
	default:
		return nil
	}
}

// RecordUse handles the row of AnalysisSettingsSQL that precedes a use of s, and returns the settings in that row.
func (s *Statement) RecordUse(row []string) (current LiteralSettings) {
	values := make([]string, len(row))
	for index, text := range row {
		value, _ := hex.DecodeString(text)
		values[index] = string(value)
	}
	copy(current[:], values)
	scope := nameScope{searchPath: values[len(current)], role: values[len(current)+1]}
	if s.Settings == (LiteralSettings{}) {
		s.Settings = current
	} else if s.scope != scope && s.scope != (nameScope{}) {
		// The tokens stay those of the first Parse.
		copy(s.Settings[1:], current[1:])
	}
	s.scope = scope
	return current
}

// MustEndImplicitBlock reports whether the gateway must end the transaction of its own statements ahead of a message for s.
// In their implicit block, PostgreSQL would refuse VACUUM or a procedure's COMMIT, and version 18 would not commit a Query.
func (s *Statement) MustEndImplicitBlock(messageType byte) bool {
	return s.IsCall || messageType != wire.Bind
}

// FormatLocalAssignments returns a query that assigns values to the settings names for the open transaction.
func FormatLocalAssignments(names, values []string) string {
	calls := make([]string, len(names))
	for index, name := range names {
		calls[index] = fmt.Sprintf("pg_catalog.set_config('%s', %s, true)", name, FormatText(values[index]))
	}
	return "SELECT " + strings.Join(calls, ", ")
}

// RecordSettings follows each ReadyForQuery, as of which the server has reported parameters. If its batch has changed the settings, it is unknown whether
// that preceded the batch's Parse messages.
func (t *StatementTable) RecordSettings(parameters map[string]string) {
	previous := t.Settings
	for index, name := range LiteralSettingNames {
		t.Settings[index] = parameters[name]
	}
	for _, parsed := range t.parsedInBatch {
		if t.Settings == previous && parsed.Settings == (LiteralSettings{}) {
			parsed.Settings = previous
		}
	}
	clear(t.parsedInBatch)
	t.parsedInBatch = t.parsedInBatch[:0]
}
