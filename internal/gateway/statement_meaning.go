package gateway

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// PostgreSQL splits a prepared statement into tokens and converts its literals under the settings of its Parse. The
// gateway therefore assigns those settings for the duration of each repeated Parse.

// savedSettingsName holds the session's own values meanwhile. Only the server knows them in the middle of a batch.
const savedSettingsName = "lagproof.saved_settings"

// literalSettingNames determine the values of literals. The server reports each of them.
var literalSettingNames = [...]string{"standard_conforming_strings", "DateStyle", "IntervalStyle", "TimeZone"}

// literalSettings holds the values of literalSettingNames. Its zero value stands for unknown ones.
type literalSettings [len(literalSettingNames)]string

var (
	saveSettingsSQL = fmt.Sprintf(`SELECT pg_catalog.set_config('%s', pg_catalog.array_agg(pg_catalog.current_setting(name))::pg_catalog.text,
		true) FROM pg_catalog.unnest(ARRAY[%s]) AS name`, savedSettingsName, formatTextList(literalSettingNames[:]))
	restoreSettingsSQL = fmt.Sprintf(`SELECT pg_catalog.set_config(name, value, true) FROM ROWS FROM (pg_catalog.unnest(ARRAY[%s]),
		pg_catalog.unnest(pg_catalog.current_setting('%s')::pg_catalog.text[])) AS setting (name, value)`,
		formatTextList(literalSettingNames[:]), savedSettingsName)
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

// hasSameMeaning reports whether the statement has its original tokens under current and its formatSetup.
func (s *statement) hasSameMeaning(current textSyntax) bool {
	if s.syntax == current {
		return true
	}
	sql, _, _ := strings.Cut(s.definition, "\x00")
	return !strings.ContainsFunc(sql, func(character rune) bool {
		return character == '\\' && s.syntax.hasBackslashEscapes != current.hasBackslashEscapes && s.settings == literalSettings{} ||
			character > unicode.MaxASCII && s.syntax.clientEncoding != current.clientEncoding
	})
}

// formatSetup returns the statements that must precede a Parse of s in the session of table.
func (s *statement) formatSetup(table *statementTable) []string {
	expected, current := s.settings, table.settings
	if s.searchPathVersion != table.searchPathVersion {
		// PostgreSQL converts the literals again under another search_path, but keeps the tokens.
		copy(expected[1:], current[1:])
	}
	if expected == current || s.settings == (literalSettings{}) {
		return nil
	}
	sql, _, _ := strings.Cut(s.definition, "\x00")
	if (s.settings[0] == current[0] || !strings.Contains(sql, `\`)) && !sqlscan.MayHaveDateLiteral([]byte(sql), s.syntax.hasBackslashEscapes) {
		return nil
	}
	if s.searchPathVersion != table.searchPathVersion {
		return []string{formatLocalAssignments(literalSettingNames[:1], s.settings[:])}
	}
	return []string{formatLocalAssignments(literalSettingNames[:], s.settings[:])}
}

func formatLocalAssignments(names, values []string) string {
	calls := make([]string, len(names))
	for index, name := range names {
		calls[index] = fmt.Sprintf("pg_catalog.set_config('%s', %s, true)", name, formatText(values[index]))
	}
	return "SELECT " + strings.Join(calls, ", ")
}

// recordSettings follows each ReadyForQuery of reporter. If its batch has changed the settings, it is unknown whether
// that preceded the batch's Parse messages.
func (t *statementTable) recordSettings(reporter *server) {
	previous := t.settings
	for index, name := range literalSettingNames {
		t.settings[index] = reporter.Parameters[name]
	}
	for _, parsed := range t.parsedInBatch {
		if t.settings == previous {
			parsed.settings = previous
		}
	}
	clear(t.parsedInBatch)
	t.parsedInBatch = t.parsedInBatch[:0]
}

// formatWithSetup returns two batches that send messages after the statements of setup, and then undo those. They spare
// the unnamed statement.
func formatWithSetup(setup []string, messages ...pgproto3.Message) [][]byte {
	if len(setup) == 0 {
		return [][]byte{formatBatch(messages...), formatBatch()}
	}
	batch := listExecutionMessages("BEGIN")
	for _, sql := range setup {
		batch = append(batch, listExecutionMessages(sql)...)
	}
	return [][]byte{formatBatch(append(batch, messages...)...), formatBatch(listExecutionMessages("ROLLBACK")...)}
}

func listExecutionMessages(sql string) []pgproto3.Message {
	return []pgproto3.Message{
		newClose(internalName), &pgproto3.Parse{Name: internalName, Query: sql},
		&pgproto3.Bind{PreparedStatement: internalName}, &pgproto3.Execute{}, newClose(internalName),
	}
}
