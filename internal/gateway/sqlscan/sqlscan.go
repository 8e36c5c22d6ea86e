// Package sqlscan finds, from tokens alone, the SQL that may change the state of a PostgreSQL session.
//
// It is not a parser and does not decide what the state is. A false positive costs one query, with which
// the gateway reads the actual state from the server.
package sqlscan

import (
	"bytes"
	"slices"
	"strings"
)

const (
	// maxNestingDepth bounds the scan of code inside strings, such as EXECUTE inside DO.
	maxNestingDepth = 3
	// maxNameSize is PostgreSQL's NAMEDATALEN - 1. It truncates longer identifiers.
	maxNameSize = 63
	// maxArgumentTokenCount bounds the lookahead, so that the scan of nested calls takes linear time.
	maxArgumentTokenCount = 256
	// maxAssignmentCount bounds Effects.Assignments. Further settings count as hidden state.
	maxAssignmentCount = 256
)

// Flags is a set of possible effects.
type Flags uint32

// Possible effects of a SQL text.
const (
	// AssignsSettings covers the settings that Effects.Assignments names.
	AssignsSettings Flags = 1 << iota
	// ChangesOtherState covers other settings, temporary objects, LISTEN, advisory locks, held cursors and PREPARE.
	ChangesOtherState
	// ChangesHiddenState covers state that no query can list, such as a setting with a computed name.
	ChangesHiddenState
	// ReadsSequenceState covers currval and lastval.
	ReadsSequenceState
	// ReadsWritePosition is set if the text names the setting lagproof.write_position.
	ReadsWritePosition
	// DefinesCode covers DDL after which the Catalog must be rebuilt.
	DefinesCode
	// OnlyAssignsSettings is set if every statement is a session-level SET or RESET, so no data is read.
	OnlyAssignsSettings
	// FinishesPrepared covers COMMIT PREPARED and ROLLBACK PREPARED.
	FinishesPrepared
	// RunsUnknownCode covers SQL that is computed at run time, and functions in other languages. It may assign
	// settings that Effects.Assignments does not name.
	RunsUnknownCode
	// MayReadSequenceState is ReadsSequenceState inside a database object, which may not reach the call.
	MayReadSequenceState
	// ExecutesPrepared covers SQL's EXECUTE, which has the effects of a statement of the session.
	ExecutesPrepared
	// ReadsTypeIDs covers the queries from which drivers learn the object IDs of types.
	ReadsTypeIDs
	// LocksUnusedSequence covers SQL that locks a sequence as nextval does, but may leave currval or lastval unchanged.
	LocksUnusedSequence
	// ChangesParsing covers assignments, local ones too, of the settings that determine what a statement's text means.
	ChangesParsing
	// EndsFailure is set if a text with other effects may first end a failed transaction or subtransaction.
	EndsFailure
	// AssignsTempBuffers covers assignments, local ones too, of temp_buffers.
	AssignsTempBuffers
	// ExplainsTableCreation covers EXPLAIN ANALYZE of a statement that creates a permanent table or materialized view.
	ExplainsTableCreation
	// NamesMessageLevel is set if the text may read or assign client_min_messages.
	NamesMessageLevel
	// HidesWarnings covers assignments, local ones too, that may set client_min_messages to error.
	HidesWarnings
	// ReadsSettingByParameter covers current_setting of a bind parameter.
	ReadsSettingByParameter
	// CallsFunction covers the replaceable and the unknown functions that Effects.Calls reaches.
	CallsFunction
	// callsFunctionOnWrite is CallsFunction for the triggers, defaults and constraints of a table.
	callsFunctionOnWrite
	// AwaitsClient covers BEGIN and COPY, after which the server may not be idle.
	AwaitsClient
	// PrecedesSnapshot is set if LOCK or SET TRANSACTION comes before every statement that takes a snapshot.
	PrecedesSnapshot
)

const unknownEffects = ChangesSession | RunsUnknownCode

// ChangesSession covers all state that a query can list.
const ChangesSession = AssignsSettings | ChangesOtherState

// WritePositionSetting is the setting that ReadsWritePosition refers to.
const WritePositionSetting = "lagproof.write_position"

// Assignment is a session-level SET, RESET or set_config call.
type Assignment struct {
	// Name is in lower case. It is "all" for RESET ALL and DISCARD ALL, and empty if NameParameter is set.
	Name string
	// NameParameter is N if the name is the bind parameter $N.
	NameParameter int
	// Value is the first token of a literal value, and empty for a computed one.
	Value   string
	IsReset bool
}

// Effects is the result of a scan.
type Effects struct {
	Flags       Flags
	Assignments []Assignment
	// LocalNameParameters has N for each bind parameter $N that names a setting in a local set_config.
	LocalNameParameters []int
	// DeallocatedNames are the arguments of DEALLOCATE statements.
	DeallocatedNames []string
	// SequenceNames are the arguments of currval: SQL expressions without dollar quotes, or parameters such as $1.
	SequenceNames []string
	Calls         Calls
}

// Has reports whether any of flags is set.
func (e *Effects) Has(flags Flags) bool { return e.Flags&flags != 0 }

// AddAssignment appends assignment, and removes an earlier copy so that repetition takes no memory.
func (e *Effects) AddAssignment(assignment Assignment) {
	e.Flags |= AssignsSettings
	if assignment.NameParameter == 0 {
		e.RecordSettingName(assignment.Name)
	}
	if assignment.Name == "seed" {
		e.Flags |= ChangesHiddenState
	}
	// The text of SQL PREPARE statements must be read again in a new client_encoding.
	if assignment.IsReset || assignment.Name == "client_encoding" || strings.HasPrefix(assignment.Name, "transaction_") {
		e.Flags |= ChangesOtherState
	}
	if len(e.Assignments) >= maxAssignmentCount {
		e.Flags |= ChangesHiddenState
		return
	}
	e.Assignments = append(slices.DeleteFunc(e.Assignments, func(earlier Assignment) bool {
		return earlier.Name == assignment.Name && earlier.NameParameter == assignment.NameParameter
	}), assignment)
}

type scanner struct {
	catalog *Catalog
	effects Effects
	// hasBackslashEscapes is passed to each lexer.
	hasBackslashEscapes bool
	// hasOtherCommand is set by any command except SET and RESET.
	hasOtherCommand bool
	// hasTransactionEnd is set by COMMIT, ROLLBACK and their synonyms.
	hasTransactionEnd bool
	// hasDefinition is set by CREATE and ALTER, and hasCodeKeyword by the words with which they add code.
	hasDefinition, hasCodeKeyword bool
	// hasWriteKeyword is set by the commands that change a table's rows.
	hasWriteKeyword bool
	// isInControlStatement is set during a top-level statement that takes no snapshot and runs no object's code.
	// hasSnapshotStatement is set by any other.
	isInControlStatement, hasSnapshotStatement bool
}

// scanText scans SQL at depth 0, and procedural code or the strings inside it at greater depths.
func (s *scanner) scanText(text []byte, depth int) {
	var nameBuffer [maxNameSize + 1]byte
	var name []byte
	// introducer is the token before the latest name and its schema.
	var previous, command, introducer token
	// stringFlags are the effects that the strings of procedural code have if that code executes them.
	var stringFlags Flags
	for input := (lexer{text, s.hasBackslashEscapes}); ; {
		current := input.readToken()
		switch current.kind {
		case tokenEnd:
			if s.effects.Has(ExecutesPrepared | RunsUnknownCode) {
				s.effects.Flags |= stringFlags
			}
			return
		case tokenString:
			earlierFlags := s.effects.Flags
			if s.scanString(current, depth, command, input); depth > 0 {
				// A message such as 'Reset failed.' must not pin the session.
				stringFlags |= s.effects.Flags & ChangesHiddenState
				s.effects.Flags &^= ChangesHiddenState &^ earlierFlags
			}
		case tokenWord, tokenQuotedIdentifier:
			name = current.appendName(nameBuffer[:0])
			if name = name[:min(len(name), maxNameSize)]; !previous.isSymbol('.') {
				introducer = previous
			}
			if precedesStatement(previous, depth) {
				command = current
				s.scanCommand(name, input)
				s.scanTopLevelCommand(name, depth, input)
			}
			if string(name) == "execute" && current.kind == tokenWord {
				if s.effects.Flags |= ExecutesPrepared; depth > 0 {
					s.scanDynamicSQL(input)
				}
			}
			s.scanIdentifier(name, previous, introducer, input)
		case tokenParameter, tokenSymbol:
			if current.isSymbol('(') {
				s.scanParenthesis(name, previous, introducer)
			}
		}
		previous = current
	}
}

func precedesStatement(previous token, depth int) bool {
	return previous.kind == tokenEnd || previous.isSymbol(';') ||
		depth > 0 && previous.isKeyword("begin", "then", "else", "loop")
}

func (s *scanner) scanString(literal token, depth int, command token, rest lexer) {
	text := literal.text
	if len(text) == len(MessageLevelSetting) && strings.EqualFold(string(text), MessageLevelSetting) {
		s.scanMessageLevel(rest)
	}
	if string(text) == WritePositionSetting {
		s.effects.Flags |= ReadsWritePosition
	}
	if depth < maxNestingDepth && (depth > 0 || command.isKeyword("do")) && !command.isKeyword("raise") {
		if !literal.isDollarQuoted {
			text = bytes.ReplaceAll(text, []byte("''"), []byte("'"))
		}
		if s.scanText(text, depth+1); s.effects.Has(AssignsSettings) {
			// The code may not reach the assignment, and the server may not accept the setting's value back.
			s.effects.Flags |= ChangesOtherState
		}
	}
}

// scanCommand handles the first word of a statement. rest is the input after it.
func (s *scanner) scanCommand(command []byte, rest lexer) {
	s.hasOtherCommand = s.hasOtherCommand || string(command) != "set" && string(command) != "reset"
	switch string(command) {
	case "set":
		s.scanSet(rest, false)
	case "reset":
		s.scanSet(rest, true)
	case "discard":
		s.effects.Flags |= ChangesSession
		if rest.readToken().isKeyword("all") {
			s.effects.AddAssignment(Assignment{Name: "all", IsReset: true})
		}
	case "deallocate":
		s.scanDeallocate(rest)
	case "listen", "unlisten", "prepare", "close", "drop":
		s.effects.Flags |= ChangesSession
	case "show":
		if first := rest.readToken(); first.isKeyword("all") {
			s.effects.Flags |= NamesMessageLevel
		} else if first.getName()+rest.readToken().getName()+rest.readToken().getName() == WritePositionSetting {
			s.effects.Flags |= ReadsWritePosition
		}
	case "commit", "rollback":
		if rest.readToken().isKeyword("prepared") {
			s.effects.Flags |= FinishesPrepared
		}
	case "load":
		// A variable or a column may also have this name.
		if next := rest.readToken(); next.kind == tokenString || next.isSymbol('%') {
			s.effects.Flags |= ChangesSession | ChangesHiddenState
		}
	case "create", "alter":
		s.hasDefinition = s.hasDefinition || !rest.readToken().isKeyword("temp", "temporary")
	}
}

// scanTopLevelCommand ignores procedural code, in which BEGIN and END delimit blocks.
func (s *scanner) scanTopLevelCommand(command []byte, depth int, rest lexer) {
	if depth > 0 {
		return
	}
	s.scanSnapshotUse(command, rest)
	switch string(command) {
	case "begin", "start", "copy":
		s.effects.Flags |= AwaitsClient
	case "commit", "rollback", "abort", "end":
		s.hasTransactionEnd = true
	case "explain":
		// The statement is refused, so a string that only resembles it must not count.
		if !s.hasBackslashEscapes {
			s.scanExplain(rest)
		}
	}
}

func (s *scanner) scanIdentifier(name []byte, previous, introducer token, rest lexer) {
	switch string(name) {
	case "set_config":
		s.scanSetConfig(rest)
	case MessageLevelSetting:
		s.scanMessageLevel(rest)
	case "current_setting":
		if rest.readToken().isSymbol('(') && rest.readToken().kind == tokenParameter {
			s.effects.Flags |= ReadsSettingByParameter
		}
	case "pg_settings":
		s.effects.Flags |= ChangesSession | NamesMessageLevel
	case "temp", "temporary", "hold":
		if previous.isKeyword("create", "replace", "local", "global", "into", "with") {
			s.effects.Flags |= ChangesSession
		}
	case "pg_temp", "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared",
		"pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all", "set_limit":
		s.effects.Flags |= ChangesSession
	case "setseed", "dblink_connect", "dblink_connect_u", "pg_replication_origin_session_setup", "pg_backup_start":
		s.effects.Flags |= ChangesSession | ChangesHiddenState
	case "query_to_xml", "query_to_xml_and_xmlschema", "ts_stat", "ts_rewrite", "crosstab":
		s.effects.Flags |= unknownEffects
	case "pg_type", "regtype", "to_regtype":
		s.effects.Flags |= ReadsTypeIDs
	case "function", "procedure", "extension":
		s.hasCodeKeyword = true
	case "currval":
		s.scanCurrval(rest)
	case "lastval":
		s.effects.Flags |= ReadsSequenceState
	case "setval", "pg_sequences", "pg_sequence_last_value", "restart":
		s.effects.Flags |= LocksUnusedSequence
	case "insert", "update", "delete", "merge", "copy", "truncate":
		s.hasWriteKeyword = true
	}
	if object := s.catalog.effectsByName[string(name)]; object != nil && !s.isInControlStatement {
		s.effects.inheritEffects(object)
		s.addCall(name, introducer, object.Flags&callFlags)
	}
}

func (s *scanner) scanDeallocate(rest lexer) {
	s.effects.Flags |= ChangesSession
	name := rest.readToken()
	if name.isKeyword("prepare") {
		name = rest.readToken()
	}
	if name.isIdentifier() && !name.isKeyword("all") && !s.hasBackslashEscapes {
		s.effects.DeallocatedNames = append(s.effects.DeallocatedNames, name.getName())
	}
}

// FindPrepare returns the last statement of sql that is "PREPARE name ...", or nil.
func FindPrepare(sql []byte, name string) []byte {
	var found []byte
	for input := (lexer{input: sql}); len(input.input) > 0; {
		start := input
		for current := input.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); {
			current = input.readToken()
		}
		statement := start.input[:len(start.input)-len(input.input)]
		if start.readToken().isKeyword("prepare") && start.readToken().getName() == name {
			found = statement
		}
	}
	return found
}
