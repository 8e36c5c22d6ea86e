package gateway

import (
	"bytes"
	"hash/maphash"
	"maps"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// resultTypeChanged is PostgreSQL's own error. JDBC prepares the statement again only if Routine matches.
var resultTypeChanged = &pgproto3.ErrorResponse{
	Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: pgerrcode.FeatureNotSupported,
	Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
}

var resultTypeSeed = maphash.MakeSeed()

// statement is a prepared statement that a Parse message created.
type statement struct {
	// definition is the body of the message after the name, with the client's type IDs.
	definition string
	syntax     textSyntax
	resultType resultType
	// parameterTypes are those that the server chose at the first Parse, with the IDs of typeView.route, or nil.
	parameterTypes []uint32
	// hasDroppedType is set if one of them does not exist on that route.
	hasDroppedType bool
	// generation equals statementTable.generation while the server connection has the statement.
	generation uint64
}

// statementTable holds every statement of a pooled session, under the client's own names. In session mode the
// server lists the named ones, so it holds only the unnamed one.
type statementTable struct {
	// confirmed changes when the server has answered.
	confirmed map[string]*statement
	// inBatch holds the statements that the open batch has sent or, as nil, closed. If one of its messages
	// fails, the server skips all those that rely on it.
	inBatch map[string]*statement
	// generation counts the resets of the session's server connections.
	generation uint64
	// deallocatedNames are the operands of the DEALLOCATE statements that the server has not completed.
	deallocatedNames []string
	// isDeallocating is set until the message that executes such SQL is forwarded.
	isDeallocating bool
}

// resultType is a hash of a statement's result columns. It is 0 if there are none, or none are known.
type resultType uint64

func computeResultType(rowDescription []byte) resultType {
	var description pgproto3.RowDescription
	if description.Decode(rowDescription) != nil {
		return 0
	}
	var digest maphash.Hash
	digest.SetSeed(resultTypeSeed)
	for _, column := range description.Fields {
		maphash.WriteComparable(&digest, string(column.Name))
		maphash.WriteComparable(&digest, min(column.DataTypeOID, firstUserObjectID))
	}
	return resultType(digest.Sum64() | 1)
}

// dropUnnamed is the request.finish of a message that destroys the unnamed statement.
func (t *statementTable) dropUnnamed(result outcome) {
	if result != outcomeSkipped {
		delete(t.confirmed, "")
	}
}

// trackCommand handles the tag of a CommandComplete message.
func (t *statementTable) trackCommand(tag []byte) {
	switch string(tag) {
	case "DISCARD ALL\x00", "DEALLOCATE ALL\x00":
		maps.DeleteFunc(t.confirmed, func(name string, _ *statement) bool { return name != "" })
	case "DEALLOCATE\x00":
		if len(t.deallocatedNames) > 0 {
			delete(t.confirmed, t.deallocatedNames[0])
			t.deallocatedNames = t.deallocatedNames[1:]
		}
	}
}

// findMissing returns the statement name if the session has it and the server connection does not.
func (t *statementTable) findMissing(name string) *statement {
	_, isInBatch := t.inBatch[name]
	if known := t.confirmed[name]; !isInBatch && known != nil && known.generation != t.generation {
		return known
	}
	return nil
}

// forwardRequestLocked forwards frame, and keeps the statementTable up to date.
func (s *session) forwardRequestLocked(frame *wire.Frame, message *clientMessage) error {
	var sent request
	table := &s.statements
	switch isTracked := message.namesStatement && (s.isPooled || len(message.name) == 0); {
	case frame.Type == wire.Parse:
		s.forwardParseLocked(string(message.name), message.afterName, isTracked)
		return nil
	case frame.Type == wire.Query && (table.confirmed[""] != nil || s.requests.changeCount > 0):
		sent.finish = table.dropUnnamed
	case !isTracked:
	case frame.Type == wire.Close:
		name := string(message.name)
		table.inBatch[name], sent.finish = nil, func(result outcome) {
			if result == outcomeSucceeded {
				delete(table.confirmed, name)
			}
		}
	case s.isPooled:
		if err := s.restoreStatementLocked(string(message.name)); err != nil {
			return err
		}
		if described := table.inBatch[""]; frame.Type == wire.Describe && len(message.name) == 0 && described != nil {
			sent.resultType = &described.resultType
		}
	}
	s.forwardFrameLocked(frame, sent)
	if table.isDeallocating && frame.Type != wire.Bind && frame.Type != wire.Describe {
		table.isDeallocating = false
		s.requests.markLatestAsChange()
	}
	return nil
}

func (s *session) forwardParseLocked(name string, definition []byte, isTracked bool) {
	sent, table := request{messageType: wire.Parse}, &s.statements
	created := &statement{definition: string(definition), syntax: s.getSyntaxLocked(), generation: table.generation}
	sql, _, _ := wire.CutString(definition)
	if name != "" {
		s.observations.addPreparedText(sql)
	}
	if isTracked {
		if name != "" {
			// The server must refuse a duplicate name.
			s.occupyNameLocked(name)
		}
		table.inBatch[name], sent.finish = created, func(result outcome) {
			if result == outcomeSucceeded {
				table.confirmed[name] = created
			} else if name == "" {
				table.dropUnnamed(result)
			}
		}
	}
	s.requests.addRequest(sent)
	s.serverOutput = wire.AppendParse(s.serverOutput, name, s.types.translateDefinition(created.definition))
	if isTracked && (name != "" || bytes.IndexByte(sql, '$') >= 0) {
		s.injectLocked(request{
			messageType: wire.Describe, resultType: &created.resultType, parameterTypes: &created.parameterTypes,
		}, newDescribe(name))
	}
}

// occupyNameLocked creates an empty statement in place of a missing one. That succeeds even in a failed transaction.
func (s *session) occupyNameLocked(name string) {
	if s.statements.findMissing(name) != nil {
		s.injectLocked(request{messageType: wire.Close}, newClose(name))
		s.injectLocked(request{messageType: wire.Parse}, &pgproto3.Parse{Name: name})
	}
}

// prepareDeallocationLocked precedes SQL that deallocates names, or all statements.
func (s *session) prepareDeallocationLocked(names []string) {
	for _, name := range names {
		s.occupyNameLocked(name)
		s.statements.inBatch[name] = nil
	}
	s.statements.deallocatedNames, s.statements.isDeallocating = names, true
}

// restoreStatementLocked parses the statement name again if the server connection lacks it. If DDL has changed its
// columns meanwhile, the batch fails, because the client would decode the rows with the old types.
func (s *session) restoreStatementLocked(name string) error {
	missing := s.statements.findMissing(name)
	if missing == nil {
		return nil
	}
	s.statements.inBatch[name] = missing
	if !missing.hasSameMeaning(s.getSyntaxLocked()) {
		s.injectFailureLocked(errSyntaxChanged.buildResponse("ERROR"))
		return nil
	}
	if missing.hasDroppedType {
		s.injectFailureLocked(resultTypeChanged)
		return nil
	}
	parse := request{messageType: wire.Parse, isInjected: true}
	if missing.resultType == 0 {
		parse.finish = func(result outcome) {
			if result == outcomeSucceeded {
				missing.generation = s.statements.generation
			}
		}
	}
	s.injectLocked(request{messageType: wire.Close}, newClose(name))
	s.requests.addRequest(parse)
	s.serverOutput = wire.AppendParse(s.serverOutput, name, missing.formatDefinition(&s.types))
	if missing.resultType == 0 {
		return nil
	}
	var actual resultType
	s.injectLocked(request{messageType: wire.Describe, resultType: &actual}, newDescribe(name))
	s.serverOutput = wire.AppendHeader(s.serverOutput, wire.Flush, 0)
	if err := s.waitUntilLocked(s.requests.isEmpty); err != nil {
		return err
	}
	if actual == missing.resultType {
		missing.generation = s.statements.generation
	} else {
		s.injectFailureLocked(resultTypeChanged)
	}
	return nil
}

// injectFailureLocked fails the open batch with failure.
func (s *session) injectFailureLocked(failure *pgproto3.ErrorResponse) {
	s.injectLocked(request{messageType: wire.Parse, failure: failure}, &pgproto3.Parse{
		Name: internalName, Query: refusedSQL,
	})
}
