package gateway

import (
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// errSyntaxChanged has the SQLSTATE after which drivers prepare a statement again.
var errSyntaxChanged = protocol.NewStatementError(pgerrcode.InvalidSQLStatementName,
	"standard_conforming_strings or client_encoding has changed since the statement was prepared; prepare it again")

func (s *session) getSyntaxLocked() protocol.TextSyntax {
	encoding := s.server.Parameters["client_encoding"]
	if s.hasNewServer {
		// The server has yet to report this session's values.
		_, encoding, _ = strings.Cut(s.report.Value(), "client_encoding\x00")
		encoding, _, _ = strings.Cut(encoding, "\x00")
	}
	return protocol.TextSyntax{ClientEncoding: encoding, HasBackslashEscapes: s.observations.hasBackslashEscapes}
}

// observeUseLocked precedes a message for used. The result receives the server's current settings, unless the batch fails.
func (s *session) observeUseLocked(messageType byte, used *protocol.Statement) (*protocol.LiteralSettings, error) {
	current := new(protocol.LiteralSettings)
	s.machine.InjectNamedQuery(protocol.AnalysisSettingsSQL, &protocol.Reply{HandleRow: func(row []string) { *current = used.RecordUse(row) }})
	return current, s.endImplicitBlockLocked(messageType, used)
}

// observeBindLocked precedes a Bind message for the statement name, which the server connection has.
func (s *session) observeBindLocked(name string) (err error) {
	used, isInBatch := s.machine.Statements.InBatch[name]
	if !isInBatch {
		used = s.machine.Statements.Confirmed[name]
	}
	// Only a portal can have changed a setting since a Parse of the same batch.
	if used != nil && used.HasDateLiteral && (!isInBatch || s.machine.Statements.Batch.HasPortal && name != "") {
		_, err = s.observeUseLocked(wire.Bind, used)
	}
	return err
}

// endImplicitBlockLocked sends a Sync that the client does not see, unless the transaction has a portal of the client.
func (s *session) endImplicitBlockLocked(messageType byte, used *protocol.Statement) error {
	batch, queue := &s.machine.Statements.Batch, &s.machine.Requests
	if !used.MustEndImplicitBlock(messageType) || batch.HasPortal && !batch.HasEndedTransaction ||
		queue.IsInTransaction && !batch.HasPortal && !batch.FollowsOtherBatch {
		return nil
	}
	return s.injectSyncLocked()
}

// injectSyncLocked ends the transaction of the gateway's statements, and keeps the client's batch open.
func (s *session) injectSyncLocked() error {
	batch, queue := &s.machine.Statements.Batch, &s.machine.Requests
	// After an error, the server must skip the client's messages until the client's own Sync.
	s.machine.InjectFlush()
	if err := s.waitUntilLocked(queue.IsWaitingForClient); err != nil {
		return err
	}
	if batch.FollowsOtherBatch = false; !queue.IsSkipping && !queue.IsCopying {
		s.machine.Inject(protocol.Request{MessageType: wire.Sync, ReceivedError: new(protocol.Error)}, &pgproto3.Sync{})
		queue.IsBatchOpen = true
	}
	return nil
}

// runWithOriginalSettingsLocked calls parse, which repeats the Parse of missing, under the settings of its literals.
func (s *session) runWithOriginalSettingsLocked(messageType byte, missing *protocol.Statement, parse func()) error {
	current := new(protocol.LiteralSettings)
	if missing.HasDateLiteral || missing.NeedsOtherEscapes(s.machine.Statements.Settings) {
		var err error
		if current, err = s.observeUseLocked(messageType, missing); err != nil {
			return err
		}
		s.machine.InjectFlush()
		if err := s.waitUntilLocked(s.machine.Requests.IsEmpty); err != nil {
			return err
		}
	}
	if *current == (protocol.LiteralSettings{}) || *current == missing.Settings {
		parse()
		return nil
	}
	s.machine.InjectNamedStatement(protocol.FormatLocalAssignments(protocol.LiteralSettingNames[:], missing.Settings[:]))
	parse()
	s.machine.InjectNamedStatement(protocol.FormatLocalAssignments(protocol.LiteralSettingNames[:], current[:]))
	return s.endImplicitBlockLocked(messageType, missing)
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
		protocol.NewClose(protocol.InternalName), &pgproto3.Parse{Name: protocol.InternalName, Query: sql},
		&pgproto3.Bind{PreparedStatement: protocol.InternalName}, &pgproto3.Execute{}, protocol.NewClose(protocol.InternalName),
	}
}
