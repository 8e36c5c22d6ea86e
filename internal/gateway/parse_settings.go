package gateway

import (
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// PostgreSQL splits a prepared statement into tokens under the settings of its Parse. It converts the literals then, and
// again at each use under another search_path or role. The gateway reads those settings from the server at the same
// moments, and assigns them for the duration of each repeated Parse.

// literalSettingNames determine the values of literals. The server reports each of them.
var literalSettingNames = [...]string{"standard_conforming_strings", "DateStyle", "IntervalStyle", "TimeZone"}

// literalSettings holds the values of literalSettingNames. Its zero value stands for unknown ones.
type literalSettings [len(literalSettingNames)]string

// nameScope holds the values of search_path and of the current role. Its zero value stands for unknown ones.
type nameScope struct{ searchPath, role string }

// analysisSettingsSQL returns one row with the hexadecimal values of literalSettings and nameScope.
var analysisSettingsSQL = func() string {
	const format = "pg_catalog.encode(pg_catalog.convert_to(%s, pg_catalog.getdatabaseencoding()), 'hex')"
	sql := "SELECT "
	for _, name := range append(literalSettingNames[:], "search_path") {
		sql += fmt.Sprintf(format, "pg_catalog.current_setting('"+name+"')") + ", "
	}
	return sql + fmt.Sprintf(format, "current_user")
}()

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

// hasSameTokens reports whether the statement has its original tokens under current and its formatSetup.
func (s *statement) hasSameTokens(current textSyntax) bool {
	if s.syntax == current {
		return true
	}
	sql, _, _ := strings.Cut(s.definition, "\x00")
	return !strings.ContainsFunc(sql, func(character rune) bool {
		return character == '\\' && s.syntax.hasBackslashEscapes != current.hasBackslashEscapes && s.settings == literalSettings{} ||
			character > unicode.MaxASCII && s.syntax.clientEncoding != current.clientEncoding
	})
}

// needsOtherEscapes reports whether the statement has a backslash that current would read differently.
func (s *statement) needsOtherEscapes(current literalSettings) bool {
	sql, _, _ := strings.Cut(s.definition, "\x00")
	return s.settings != literalSettings{} && s.settings[0] != current[0] && strings.Contains(sql, `\`)
}

// formatSetup returns the statements that must precede the Parse of s in a move of the session of table.
func (s *statement) formatSetup(table *statementTable) []string {
	switch {
	case s.hasDateLiteral && s.scope != nameScope{}:
		return []string{formatLocalAssignments(preparationSettingNames, append(s.settings[:], s.scope.searchPath, s.scope.role))}
	case s.hasDateLiteral && s.settings != literalSettings{}, s.needsOtherEscapes(table.settings):
		return []string{formatLocalAssignments(literalSettingNames[:], s.settings[:])}
	default:
		return nil
	}
}

// recordUse handles the row of analysisSettingsSQL that precedes a use of s, and returns the settings in that row.
func (s *statement) recordUse(row []string) (current literalSettings) {
	values := make([]string, len(row))
	for index, text := range row {
		value, _ := hex.DecodeString(text)
		values[index] = string(value)
	}
	copy(current[:], values)
	scope := nameScope{searchPath: values[len(current)], role: values[len(current)+1]}
	if s.settings == (literalSettings{}) {
		s.settings = current
	} else if s.scope != scope && s.scope != (nameScope{}) {
		// The tokens stay those of the first Parse.
		copy(s.settings[1:], current[1:])
	}
	s.scope = scope
	return current
}

// mustEndImplicitBlock reports whether the gateway must end the transaction of its own statements ahead of a message for s.
// In their implicit block, PostgreSQL would refuse VACUUM or a procedure's COMMIT, and version 18 would not commit a Query.
func (s *statement) mustEndImplicitBlock(messageType byte) bool {
	return s.isCall || messageType != wire.Bind
}

// observeUseLocked precedes a message for used. The result receives the server's current settings, unless the batch fails.
func (s *session) observeUseLocked(messageType byte, used *statement) (*literalSettings, error) {
	current := new(literalSettings)
	s.injectNamedQueryLocked(analysisSettingsSQL, &reply{handleRow: func(row []string) { *current = used.recordUse(row) }})
	return current, s.endImplicitBlockLocked(messageType, used)
}

// observeBindLocked precedes a Bind message for the statement name, which the server connection has.
func (s *session) observeBindLocked(name string) (err error) {
	used, isInBatch := s.statements.inBatch[name]
	if !isInBatch {
		used = s.statements.confirmed[name]
	}
	// Only a portal can have changed a setting since a Parse of the same batch.
	if used != nil && used.hasDateLiteral && (!isInBatch || s.statements.batch.hasPortal && name != "") {
		_, err = s.observeUseLocked(wire.Bind, used)
	}
	return err
}

// endImplicitBlockLocked sends a Sync that the client does not see, unless the transaction has a portal of the client.
func (s *session) endImplicitBlockLocked(messageType byte, used *statement) error {
	batch, queue := &s.statements.batch, &s.requests
	if !used.mustEndImplicitBlock(messageType) || batch.hasPortal && !batch.hasEndedTransaction ||
		queue.isInTransaction && !batch.hasPortal && !batch.followsOtherBatch {
		return nil
	}
	return s.injectSyncLocked()
}

// injectSyncLocked ends the transaction of the gateway's statements, and keeps the client's batch open.
func (s *session) injectSyncLocked() error {
	batch, queue := &s.statements.batch, &s.requests
	// After an error, the server must skip the client's messages until the client's own Sync.
	s.serverOutput = wire.AppendHeader(s.serverOutput, wire.Flush, 0)
	if err := s.waitUntilLocked(func() bool { return queue.isEmpty() || queue.isCopying }); err != nil {
		return err
	}
	if batch.followsOtherBatch = false; !queue.isSkipping && !queue.isCopying {
		s.injectLocked(request{messageType: wire.Sync, receivedError: new(clientError)}, &pgproto3.Sync{})
		queue.isBatchOpen = true
	}
	return nil
}

// runWithOriginalSettingsLocked calls parse, which repeats the Parse of missing, under the settings of its literals.
func (s *session) runWithOriginalSettingsLocked(messageType byte, missing *statement, parse func()) error {
	current := new(literalSettings)
	if missing.hasDateLiteral || missing.needsOtherEscapes(s.statements.settings) {
		var err error
		if current, err = s.observeUseLocked(messageType, missing); err != nil {
			return err
		}
		s.serverOutput = wire.AppendHeader(s.serverOutput, wire.Flush, 0)
		if err := s.waitUntilLocked(s.requests.isEmpty); err != nil {
			return err
		}
	}
	if *current == (literalSettings{}) || *current == missing.settings {
		parse()
		return nil
	}
	s.injectNamedStatementLocked(formatLocalAssignments(literalSettingNames[:], missing.settings[:]))
	parse()
	s.injectNamedStatementLocked(formatLocalAssignments(literalSettingNames[:], current[:]))
	return s.endImplicitBlockLocked(messageType, missing)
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
		if t.settings == previous && parsed.settings == (literalSettings{}) {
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
