package gateway

import (
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// resultTypeChanged is PostgreSQL's own error. JDBC prepares the statement again only if Routine matches.
var resultTypeChanged = &pgproto3.ErrorResponse{
	Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: pgerrcode.FeatureNotSupported,
	Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
}

// forwardRequestLocked forwards frame, and keeps the statementTable up to date.
func (s *session) forwardRequestLocked(frame *wire.Frame, message *protocol.ClientMessage) error {
	var sent protocol.Request
	table := &s.machine.Statements
	switch {
	case frame.Type == wire.Parse:
		return s.forwardParseLocked(message)
	case !message.NamesStatement, frame.Type == wire.Close:
	case frame.Type == wire.Bind && table.FindMissing(string(message.Name)) == nil:
		if err := s.observeBindLocked(string(message.Name)); err != nil {
			return err
		}
	case s.isPooled || table.DeferredCount > 0:
		if err := s.restoreStatementLocked(frame.Type, string(message.Name)); err != nil {
			return err
		}
		if described := table.InBatch[""]; frame.Type == wire.Describe && len(message.Name) == 0 && described != nil {
			sent.ResultType = &described.ResultType
		}
	}
	sent.QueryCount = s.reads.queryCount
	sent.EndsSnapshot = s.reads.trackSnapshotEnd(frame, &message.Summary)
	s.machine.ForwardRequest(frame, message, sent)
	return nil
}

func (s *session) forwardParseLocked(message *protocol.ClientMessage) error {
	name, table := string(message.Name), &s.machine.Statements
	created := &protocol.Statement{Definition: string(message.AfterName), Syntax: s.getSyntaxLocked(), Generation: table.Generation}
	created.Summary = new(message.Summary)
	sql, _, _ := wire.CutString(message.AfterName)
	created.HasDateLiteral, created.IsCall = sqlscan.MayHaveDateLiteral(sql, created.Syntax.HasBackslashEscapes), sqlscan.IsCall(sql)
	if name != "" && created.HasDateLiteral {
		if _, err := s.observeUseLocked(wire.Parse, created); err != nil {
			return err
		}
	}
	s.machine.ForwardParse(name, created, s.types.translateDefinition(created.Definition))
	return nil
}

// restoreStatementLocked parses the statement name again if the server connection lacks it. If DDL has changed its
// columns meanwhile, the batch fails, because the client would decode the rows with the old types.
func (s *session) restoreStatementLocked(messageType byte, name string) error {
	missing := s.machine.Statements.FindMissing(name)
	if missing == nil {
		return nil
	}
	s.machine.Statements.InBatch[name] = missing
	if !missing.HasSameTokens(s.getSyntaxLocked()) {
		s.machine.InjectFailure(errSyntaxChanged.BuildResponse("ERROR"))
		return nil
	}
	if missing.HasDroppedType {
		s.machine.InjectFailure(resultTypeChanged)
		return nil
	}
	parse := protocol.Request{MessageType: wire.Parse, IsInjected: true}
	// The columns of a FETCH are those of the current cursor.
	checksResult := missing.ResultType.Hash != 0 && !sqlscan.IsFetch([]byte(missing.Definition))
	if !checksResult {
		parse.Finish = func(result protocol.Outcome) {
			if result == protocol.OutcomeSucceeded {
				s.machine.Statements.MarkPrepared(missing)
			}
		}
	}
	if err := s.runWithOriginalSettingsLocked(messageType, missing, func() {
		s.machine.Inject(protocol.Request{MessageType: wire.Close}, protocol.NewClose(name))
		s.machine.Requests.AddRequest(parse)
		s.machine.Output = wire.AppendParse(s.machine.Output, name, formatDefinition(missing, &s.types))
	}); err != nil || !checksResult {
		return err
	}
	var actual protocol.ResultType
	s.machine.Inject(protocol.Request{MessageType: wire.Describe, ResultType: &actual}, protocol.NewDescribe(name))
	s.machine.InjectFlush()
	if err := s.waitUntilLocked(s.machine.Requests.IsEmpty); err != nil {
		return err
	}
	if missing.ResultType.Matches(actual) {
		missing.ResultType = actual
		s.machine.Statements.MarkPrepared(missing)
	} else {
		s.machine.InjectFailure(resultTypeChanged)
	}
	return nil
}
