package protocol

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// maxParsedInBatch bounds the memory for a batch that never ends.
const maxParsedInBatch = 1 << 12

var resultTypeSeed = maphash.MakeSeed()

// Statement is a prepared statement that a Parse message created.
type Statement struct {
	// Definition is the body of the message after the name, with the client's type IDs.
	Definition string
	Syntax     TextSyntax
	// Settings and scope are those under which the server last converted the literals.
	Settings LiteralSettings
	scope    nameScope
	// HasDateLiteral is the result of sqlscan.MayHaveDateLiteral.
	HasDateLiteral, IsCall bool
	ResultType             ResultType
	// ParameterTypes are those that the server chose at the first Parse, with the IDs of the session's current copy, or nil.
	ParameterTypes []uint32
	// HasDroppedType is set if one of them, or a type of the result, does not exist on that copy.
	HasDroppedType bool
	// Generation equals StatementTable.Generation while the server connection has the statement.
	Generation uint64
	Summary    *sqlscan.Summary
	// isDeferred is set while a placeholder has the statement's name in session mode.
	isDeferred bool
}

// StatementTable holds every statement that a session has created with Parse, under the client's own names.
type StatementTable struct {
	// Confirmed changes when the server has answered.
	Confirmed map[string]*Statement
	// InBatch holds the statements that the open batch has sent or, as nil, closed. If one of its messages
	// fails, the server skips all those that rely on it.
	InBatch map[string]*Statement
	// Generation counts the resets of the session's server connections.
	Generation uint64
	// DeferredCount is the number of confirmed statements with isDeferred.
	DeferredCount int
	// Summaries holds the summary of the latest Parse of each name, from when it is sent until it fails or is closed.
	Summaries map[string]*sqlscan.Summary
	// deallocatedNames is Request.deallocatedNames for the next message that executes SQL.
	deallocatedNames *[]string
	// preparations is Request.preparations for that message.
	preparations *preparationBatch
	// Setups holds, for each statement of SQL PREPARE, the statements that assign the settings of that moment.
	Setups map[string][]string
	// HadTemporaryObjects holds the names of those that were prepared while the session had temporary objects.
	HadTemporaryObjects map[string]bool
	// Settings are those of the latest ReadyForQuery, and parsedInBatch holds the statements created since.
	Settings      LiteralSettings
	parsedInBatch []*Statement
	Batch         BatchProgress
}

// BatchProgress describes the client's messages in the open batch.
type BatchProgress struct {
	// FollowsOtherBatch is set while an earlier batch may be unanswered.
	FollowsOtherBatch bool
	// HasPortal is set by Bind and Execute.
	HasPortal bool
	// endingPortal names the portal of the latest Bind if its statement is COMMIT or a similar one, and is otherwise nil.
	endingPortal *string
	// HasEndedTransaction is set from the Execute of that portal until the next Bind or Execute.
	HasEndedTransaction bool
}

func (b *BatchProgress) addMessage(frame *wire.Frame, summary *sqlscan.Summary) {
	if frame.Type != wire.Bind && frame.Type != wire.Execute {
		return
	}
	portal, _, _ := wire.CutString(frame.Body())
	b.HasEndedTransaction = frame.Type == wire.Execute && b.endingPortal != nil && *b.endingPortal == string(portal)
	if b.HasPortal, b.endingPortal = true, nil; summary.Has(sqlscan.EndsTransaction) {
		b.endingPortal = new(string(portal))
	}
}

// FirstUserObjectID is PostgreSQL's FirstNormalObjectId. Higher object IDs differ between sites.
const FirstUserObjectID = 16384

// IsUserType reports whether the type id can differ between copies.
func IsUserType(id uint32) bool { return id >= FirstUserObjectID }

// ResultType describes a statement's result columns.
type ResultType struct {
	// Hash is 0 if there are no columns, or none are known. It treats all user-defined types as equal.
	Hash uint64
	// UserTypeIDs lists those types with the IDs of the session's current copy. An ID is 0 after a move that did not translate it.
	UserTypeIDs []uint32
}

// Matches reports whether a client that knows r can decode rows of actual.
func (r ResultType) Matches(actual ResultType) bool {
	return r.Hash == actual.Hash &&
		slices.EqualFunc(r.UserTypeIDs, actual.UserTypeIDs, func(id, actualID uint32) bool { return id == 0 || id == actualID })
}

func computeResultType(rowDescription []byte) (result ResultType) {
	var description pgproto3.RowDescription
	if description.Decode(rowDescription) != nil {
		return result
	}
	var digest maphash.Hash
	digest.SetSeed(resultTypeSeed)
	for _, column := range description.Fields {
		maphash.WriteComparable(&digest, string(column.Name))
		maphash.WriteComparable(&digest, min(column.DataTypeOID, FirstUserObjectID))
		if IsUserType(column.DataTypeOID) {
			result.UserTypeIDs = append(result.UserTypeIDs, column.DataTypeOID)
		}
	}
	result.Hash = digest.Sum64() | 1
	return result
}

// setConfirmed replaces the statement name, or removes it if created is nil.
func (t *StatementTable) setConfirmed(name string, created *Statement) {
	delete(t.Setups, name)
	delete(t.HadTemporaryObjects, name)
	if previous := t.Confirmed[name]; previous != nil {
		t.MarkPrepared(previous)
		if t.Summaries[name] == previous.Summary {
			delete(t.Summaries, name)
		}
	}
	if delete(t.Confirmed, name); created != nil {
		t.Confirmed[name] = created
	}
}

func (t *StatementTable) setSummary(name string, summary *sqlscan.Summary) {
	if delete(t.Summaries, name); summary != nil {
		t.Summaries[name] = summary
	}
}

// MarkPrepared records that the server connection has known.
func (t *StatementTable) MarkPrepared(known *Statement) {
	if known.isDeferred {
		t.DeferredCount--
	}
	known.Generation, known.isDeferred = t.Generation, false
}

// DeferStatements makes the next use of each of names parse it again, under the settings and objects of that time.
func (t *StatementTable) DeferStatements(names map[string]bool) {
	for name := range names {
		if known := t.Confirmed[name]; known != nil && !known.isDeferred {
			known.isDeferred = true
			t.DeferredCount++
		}
	}
}

// dropUnnamed is the Request.Finish of a message that destroys the unnamed statement.
func (t *StatementTable) dropUnnamed(result Outcome) {
	if result != OutcomeSkipped {
		t.setConfirmed("", nil)
	}
}

// trackCommand handles the tag of a CommandComplete message.
func (t *StatementTable) trackCommand(tag []byte, sent *Request) {
	switch names := sent.deallocatedNames; string(tag) {
	case "PREPARE\x00":
		t.completePreparation(sent.preparations)
	case "DISCARD ALL\x00", "DEALLOCATE ALL\x00":
		clear(t.Setups)
		clear(t.HadTemporaryObjects)
		for name := range t.Confirmed {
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
func (t *StatementTable) closeAllInBatch() {
	for name := range t.Confirmed {
		if name != "" {
			t.InBatch[name] = nil
		}
	}
}

// FindMissing returns the statement name if the session has it and the server connection does not.
func (t *StatementTable) FindMissing(name string) *Statement {
	_, isInBatch := t.InBatch[name]
	if known := t.Confirmed[name]; !isInBatch && known != nil && (known.Generation != t.Generation || known.isDeferred) {
		return known
	}
	return nil
}

func (t *StatementTable) finishParse(name string, created *Statement, result Outcome) {
	if result == OutcomeSucceeded {
		t.setConfirmed(name, created)
		if strings.ContainsAny(created.Definition, "'$") && len(t.parsedInBatch) < maxParsedInBatch {
			t.parsedInBatch = append(t.parsedInBatch, created)
		}
		return
	}
	if name == "" {
		t.dropUnnamed(result)
	}
	if t.Summaries[name] == created.Summary {
		t.setSummary(name, cmp.Or(t.Confirmed[name], &Statement{}).Summary)
	}
}

// occupyName creates an empty statement in place of a missing one. That succeeds even in a failed transaction.
func (m *Machine) occupyName(name string) {
	if m.Statements.FindMissing(name) != nil {
		m.Inject(Request{MessageType: wire.Close}, NewClose(name))
		m.Inject(Request{MessageType: wire.Parse}, &pgproto3.Parse{Name: name})
	}
}

// PrepareDeallocation precedes SQL that deallocates names, or all statements.
func (m *Machine) PrepareDeallocation(names []string) {
	for _, name := range names {
		m.occupyName(name)
		m.Statements.InBatch[name] = nil
	}
	m.Statements.deallocatedNames = &names
}
