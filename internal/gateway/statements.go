package gateway

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// resultTypeChanged is PostgreSQL's own error. JDBC prepares the statement again only if Routine matches.
var resultTypeChanged = &pgproto3.ErrorResponse{
	Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: pgerrcode.FeatureNotSupported,
	Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
}

// maxParsedInBatch bounds the memory for a batch that never ends.
const maxParsedInBatch = 1 << 12

var resultTypeSeed = maphash.MakeSeed()

// statement is a prepared statement that a Parse message created.
type statement struct {
	// definition is the body of the message after the name, with the client's type IDs.
	definition string
	syntax     textSyntax
	// settings and scope are those under which the server last converted the literals.
	settings literalSettings
	scope    nameScope
	// hasDateLiteral is the result of sqlscan.MayHaveDateLiteral.
	hasDateLiteral, isCall bool
	resultType             resultType
	// parameterTypes are those that the server chose at the first Parse, with the IDs of typeView.route, or nil.
	parameterTypes []uint32
	// hasDroppedType is set if one of them, or a type of the result, does not exist on that route.
	hasDroppedType bool
	// generation equals statementTable.generation while the server connection has the statement.
	generation uint64
	summary    *sqlscan.Summary
	// isDeferred is set while a placeholder has the statement's name in session mode.
	isDeferred bool
}

// statementTable holds every statement that a session has created with Parse, under the client's own names.
type statementTable struct {
	// confirmed changes when the server has answered.
	confirmed map[string]*statement
	// inBatch holds the statements that the open batch has sent or, as nil, closed. If one of its messages
	// fails, the server skips all those that rely on it.
	inBatch map[string]*statement
	// generation counts the resets of the session's server connections.
	generation uint64
	// deferredCount is the number of confirmed statements with isDeferred.
	deferredCount int
	// summaries holds the summary of the latest Parse of each name, from when it is sent until it fails or is closed.
	summaries map[string]*sqlscan.Summary
	// deallocatedNames is request.deallocatedNames for the next message that executes SQL.
	deallocatedNames *[]string
	// preparations is request.preparations for that message.
	preparations *preparationBatch
	// setups holds, for each statement of SQL PREPARE, the statements that assign the settings of that moment.
	setups map[string][]string
	// hadTemporaryObjects holds the names of those that were prepared while the session had temporary objects.
	hadTemporaryObjects map[string]bool
	// settings are those of the latest ReadyForQuery, and parsedInBatch holds the statements created since.
	settings      literalSettings
	parsedInBatch []*statement
	batch         batchProgress
}

// batchProgress describes the client's messages in the open batch.
type batchProgress struct {
	// followsOtherBatch is set while an earlier batch may be unanswered.
	followsOtherBatch bool
	// hasPortal is set by Bind and Execute.
	hasPortal bool
	// endingPortal names the portal of the latest Bind if its statement is COMMIT or a similar one, and is otherwise nil.
	endingPortal *string
	// hasEndedTransaction is set from the Execute of that portal until the next Bind or Execute.
	hasEndedTransaction bool
}

func (b *batchProgress) addMessage(frame *wire.Frame, summary *sqlscan.Summary) {
	if frame.Type != wire.Bind && frame.Type != wire.Execute {
		return
	}
	portal, _, _ := wire.CutString(frame.Body())
	b.hasEndedTransaction = frame.Type == wire.Execute && b.endingPortal != nil && *b.endingPortal == string(portal)
	if b.hasPortal, b.endingPortal = true, nil; summary.Has(sqlscan.EndsTransaction) {
		b.endingPortal = new(string(portal))
	}
}

// resultType describes a statement's result columns.
type resultType struct {
	// hash is 0 if there are no columns, or none are known. It treats all user-defined types as equal.
	hash uint64
	// userTypeIDs lists those types with the IDs of typeView.route. An ID is 0 after a move that did not translate it.
	userTypeIDs []uint32
}

func (r resultType) matches(actual resultType) bool {
	return r.hash == actual.hash &&
		slices.EqualFunc(r.userTypeIDs, actual.userTypeIDs, func(id, actualID uint32) bool { return id == 0 || id == actualID })
}

func computeResultType(rowDescription []byte) (result resultType) {
	var description pgproto3.RowDescription
	if description.Decode(rowDescription) != nil {
		return result
	}
	var digest maphash.Hash
	digest.SetSeed(resultTypeSeed)
	for _, column := range description.Fields {
		maphash.WriteComparable(&digest, string(column.Name))
		maphash.WriteComparable(&digest, min(column.DataTypeOID, firstUserObjectID))
		if isUserType(column.DataTypeOID) {
			result.userTypeIDs = append(result.userTypeIDs, column.DataTypeOID)
		}
	}
	result.hash = digest.Sum64() | 1
	return result
}

// setConfirmed replaces the statement name, or removes it if created is nil.
func (t *statementTable) setConfirmed(name string, created *statement) {
	delete(t.setups, name)
	delete(t.hadTemporaryObjects, name)
	if previous := t.confirmed[name]; previous != nil {
		t.markPrepared(previous)
		if t.summaries[name] == previous.summary {
			delete(t.summaries, name)
		}
	}
	if delete(t.confirmed, name); created != nil {
		t.confirmed[name] = created
	}
}

func (t *statementTable) setSummary(name string, summary *sqlscan.Summary) {
	if delete(t.summaries, name); summary != nil {
		t.summaries[name] = summary
	}
}

// markPrepared records that the server connection has known.
func (t *statementTable) markPrepared(known *statement) {
	if known.isDeferred {
		t.deferredCount--
	}
	known.generation, known.isDeferred = t.generation, false
}

// deferStatements makes the next use of each of names parse it again, under the settings and objects of that time.
func (t *statementTable) deferStatements(names map[string]bool) {
	for name := range names {
		if known := t.confirmed[name]; known != nil && !known.isDeferred {
			known.isDeferred = true
			t.deferredCount++
		}
	}
}

// dropUnnamed is the request.finish of a message that destroys the unnamed statement.
func (t *statementTable) dropUnnamed(result outcome) {
	if result != outcomeSkipped {
		t.setConfirmed("", nil)
	}
}

// trackCommand handles the tag of a CommandComplete message.
func (t *statementTable) trackCommand(tag []byte, sent *request) {
	switch names := sent.deallocatedNames; string(tag) {
	case "PREPARE\x00":
		t.completePreparation(sent.preparations)
	case "DISCARD ALL\x00", "DEALLOCATE ALL\x00":
		clear(t.setups)
		clear(t.hadTemporaryObjects)
		for name := range t.confirmed {
			if name != "" {
				t.setConfirmed(name, nil)
			}
		}
	case "DEALLOCATE\x00":
		if names != nil && len(*names) > 0 {
			t.setConfirmed((*names)[0], nil)
			*names = (*names)[1:]
		}
	}
}

// closeAllInBatch records that the open batch has run DEALLOCATE ALL or DISCARD ALL.
func (t *statementTable) closeAllInBatch() {
	for name := range t.confirmed {
		if name != "" {
			t.inBatch[name] = nil
		}
	}
}

// findMissing returns the statement name if the session has it and the server connection does not.
func (t *statementTable) findMissing(name string) *statement {
	_, isInBatch := t.inBatch[name]
	if known := t.confirmed[name]; !isInBatch && known != nil && (known.generation != t.generation || known.isDeferred) {
		return known
	}
	return nil
}

// forwardRequestLocked forwards frame, and keeps the statementTable up to date.
func (s *session) forwardRequestLocked(frame *wire.Frame, message *clientMessage) error {
	var sent request
	table := &s.statements
	switch {
	case frame.Type == wire.Parse:
		return s.forwardParseLocked(message)
	case frame.Type == wire.Query && (table.confirmed[""] != nil || s.requests.changeCount > 0):
		sent.finish = table.dropUnnamed
	case !message.namesStatement:
	case frame.Type == wire.Close:
		name := string(message.name)
		table.inBatch[name], sent.finish = nil, func(result outcome) {
			if result == outcomeSucceeded {
				table.setConfirmed(name, nil)
			}
		}
	case frame.Type == wire.Bind && table.findMissing(string(message.name)) == nil:
		if err := s.observeBindLocked(string(message.name)); err != nil {
			return err
		}
	case s.isPooled || table.deferredCount > 0:
		if err := s.restoreStatementLocked(frame.Type, string(message.name)); err != nil {
			return err
		}
		if described := table.inBatch[""]; frame.Type == wire.Describe && len(message.name) == 0 && described != nil {
			sent.resultType = &described.resultType
		}
	}
	if table.deallocatedNames != nil && (frame.Type == wire.Query || frame.Type == wire.Execute) {
		sent.deallocatedNames, table.deallocatedNames = table.deallocatedNames, nil
		if len(*sent.deallocatedNames) == 0 {
			table.closeAllInBatch()
		}
		if sent.finish == nil {
			sent.finish = func(outcome) {}
		}
	}
	if frame.Type == wire.Query || frame.Type == wire.Execute {
		sent.preparations, table.preparations = table.preparations, nil
		sent.epochChange, s.observations.ownEpoch.next = s.observations.ownEpoch.next, nil
	}
	table.batch.addMessage(frame, &message.summary)
	sent.hasOnlyRead = s.proofs.hasOnlyRead
	sent.queryCount = s.reads.queryCount
	sent.endsSnapshot = s.reads.trackSnapshotEnd(frame, &message.summary)
	s.forwardKeepingNameLocked(frame, message, sent)
	return nil
}

func (s *session) forwardParseLocked(message *clientMessage) error {
	name, table := string(message.name), &s.statements
	created := &statement{definition: string(message.afterName), syntax: s.getSyntaxLocked(), generation: table.generation}
	created.summary = new(message.summary)
	sql, _, _ := wire.CutString(message.afterName)
	created.hasDateLiteral, created.isCall = sqlscan.MayHaveDateLiteral(sql, created.syntax.hasBackslashEscapes), sqlscan.IsCall(sql)
	if name != "" && created.hasDateLiteral {
		if _, err := s.observeUseLocked(wire.Parse, created); err != nil {
			return err
		}
	}
	if name != "" {
		// The server must refuse a duplicate name.
		s.occupyNameLocked(name)
	}
	table.inBatch[name] = created
	table.setSummary(name, created.summary)
	s.requests.addRequest(request{messageType: wire.Parse, finish: func(result outcome) {
		table.finishParse(name, created, result)
	}})
	s.serverOutput = wire.AppendParse(s.serverOutput, name, s.types.translateDefinition(created.definition))
	if name != "" || bytes.IndexByte(sql, '$') >= 0 {
		s.injectLocked(request{
			messageType: wire.Describe, resultType: &created.resultType, parameterTypes: &created.parameterTypes,
		}, newDescribe(name))
	}
	return nil
}

func (t *statementTable) finishParse(name string, created *statement, result outcome) {
	if result == outcomeSucceeded {
		t.setConfirmed(name, created)
		if strings.ContainsAny(created.definition, "'$") && len(t.parsedInBatch) < maxParsedInBatch {
			t.parsedInBatch = append(t.parsedInBatch, created)
		}
		return
	}
	if name == "" {
		t.dropUnnamed(result)
	}
	if t.summaries[name] == created.summary {
		t.setSummary(name, cmp.Or(t.confirmed[name], &statement{}).summary)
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
	s.statements.deallocatedNames = &names
}

// restoreStatementLocked parses the statement name again if the server connection lacks it. If DDL has changed its
// columns meanwhile, the batch fails, because the client would decode the rows with the old types.
func (s *session) restoreStatementLocked(messageType byte, name string) error {
	missing := s.statements.findMissing(name)
	if missing == nil {
		return nil
	}
	s.statements.inBatch[name] = missing
	if !missing.hasSameTokens(s.getSyntaxLocked()) {
		s.injectFailureLocked(errSyntaxChanged.buildResponse("ERROR"))
		return nil
	}
	if missing.hasDroppedType {
		s.injectFailureLocked(resultTypeChanged)
		return nil
	}
	parse := request{messageType: wire.Parse, isInjected: true}
	// The columns of a FETCH are those of the current cursor.
	checksResult := missing.resultType.hash != 0 && !sqlscan.IsFetch([]byte(missing.definition))
	if !checksResult {
		parse.finish = func(result outcome) {
			if result == outcomeSucceeded {
				s.statements.markPrepared(missing)
			}
		}
	}
	if err := s.runWithOriginalSettingsLocked(messageType, missing, func() {
		s.injectLocked(request{messageType: wire.Close}, newClose(name))
		s.requests.addRequest(parse)
		s.serverOutput = wire.AppendParse(s.serverOutput, name, missing.formatDefinition(&s.types))
	}); err != nil || !checksResult {
		return err
	}
	var actual resultType
	s.injectLocked(request{messageType: wire.Describe, resultType: &actual}, newDescribe(name))
	s.serverOutput = wire.AppendHeader(s.serverOutput, wire.Flush, 0)
	if err := s.waitUntilLocked(s.requests.isEmpty); err != nil {
		return err
	}
	if missing.resultType.matches(actual) {
		missing.resultType = actual
		s.statements.markPrepared(missing)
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
