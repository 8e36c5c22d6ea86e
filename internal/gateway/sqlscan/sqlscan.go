// Package sqlscan recognizes a few statements by their own words. It never follows a function, trigger or view,
// and the isolation of clients does not depend on it.
package sqlscan

import (
	"bytes"
	"strings"
)

// Settings that the scanner knows by name.
const (
	EpochSetting           = "lagproof.epoch"
	WritePositionSetting   = "lagproof.write_position"
	DefaultReadOnlySetting = "default_transaction_read_only"
)

const (
	// SettingNamePattern finds the name of a custom setting in a definition. It is valid in PostgreSQL.
	SettingNamePattern = `(?i)(?:set\s+(?:session\s+)?|(?:set_config|current_setting)\s*\(\s*e?'+)` + dottedNameGroup
	dottedNameGroup    = `("?[a-z_][\w$]*"?(?:\."?[a-z_][\w$]*"?)+)`
)

// ListenFeature is the Summary.Feature of LISTEN.
const ListenFeature = "LISTEN"

// Flags describes a SQL string.
type Flags uint32

// The flags.
const (
	// AssignsSetting marks an assignment that may outlast its transaction.
	AssignsSetting Flags = 1 << iota
	// OnlyAssignsSettings is set if every statement is SET or RESET.
	OnlyAssignsSettings
	// ComputesSettingName marks such an assignment by set_config to a name that is neither a constant nor a parameter.
	ComputesSettingName
	// AssignsEpoch and ResetsEpoch describe the last statement that changes EpochSetting.
	AssignsEpoch
	ResetsEpoch
	ReadsWritePosition
	ReadsTypeIDs
	// ReadsTableCatalog marks a use of pg_class or pg_attribute.
	ReadsTableCatalog
	// FinishesPrepared marks a single COMMIT PREPARED or ROLLBACK PREPARED.
	FinishesPrepared
	// Deallocates marks DEALLOCATE and DISCARD ALL.
	Deallocates
	ExplainsTableCreation
	// CreatesHiddenState marks session state that no query can list.
	CreatesHiddenState
	// ChangesRoles marks a statement on roles or their privileges that fires no event trigger.
	ChangesRoles
	// SetsTransactionMode marks SET TRANSACTION or BEGIN with a mode, which must precede every query of its transaction.
	SetsTransactionMode
	// DisablesReadOnly marks an assignment that may make transactions writable.
	DisablesReadOnly
	// DefinesSetting marks a local assignment of a custom setting, which stays defined after the transaction.
	DefinesSetting
	// BeginsTransaction marks BEGIN, START TRANSACTION and AND CHAIN.
	BeginsTransaction
	// EndsTransaction marks COMMIT, ROLLBACK, their synonyms and PREPARE TRANSACTION.
	EndsTransaction
	// OnlyControlsSession is set if every statement begins or ends a transaction, or is SET, RESET or SHOW.
	OnlyControlsSession
	// ContinuesAfterTransaction is set if another kind of statement follows the end of a transaction.
	ContinuesAfterTransaction
	// ReadsWritePositionEarly is set if WritePositionSetting is read by or after a statement that may write or commit.
	ReadsWritePositionEarly
	// ResetsApplicationName marks SET, RESET or DISCARD ALL if that returns application_name to its default.
	ResetsApplicationName
	// WritesLargeObject marks a call of a function that PostgreSQL 15 allows in a read-only transaction.
	WritesLargeObject
	// RunsAssignment marks the use of a function with Body.MayAssignSetting.
	RunsAssignment

	// Scan does not set the remaining flags, which concern read endpoints.

	// AssignsMinPosition and AssignsMaxStaleness mark SET or set_config of that setting, also a local one.
	AssignsMinPosition
	AssignsMaxStaleness
	// AssignsParameterName marks set_config with a parameter as the name, also a local one.
	AssignsParameterName
	// ContinuesAfterMinPosition is set if a statement that may read rows follows one with AssignsMinPosition.
	ContinuesAfterMinPosition
	// OnlyControlsSavepoint is set if SAVEPOINT, RELEASE, LOCK or DISCARD ALL is all that excludes OnlyControlsSession. They
	// leave no snapshot.
	OnlyControlsSavepoint
	// EndsLastSnapshot is set if a transaction ends after the last statement that takes a snapshot.
	EndsLastSnapshot
)

// Summary is the result of Scan.
type Summary struct {
	Flags Flags
	// Effects is the result of FindEffects, which Scan does not call.
	Effects Effects
	// Feature names a use of session state other than settings, or is empty.
	Feature string
	// Epoch is the constant that AssignsEpoch refers to, or empty if that is an expression.
	Epoch string
	// SettingNames lists custom settings, and DeallocatedNames the operands of DEALLOCATE in order.
	SettingNames, DeallocatedNames []string
	// NameParameters lists the numbers of the parameters that name a setting for AssignsSetting.
	NameParameters []int
	// DefinitionParameters lists those that name a setting for DefinesSetting.
	DefinitionParameters []int
	// LocalNames lists their values in a Bind message, which the server has not validated.
	LocalNames []string
	// LocalParameters lists the numbers of the is_local parameters that imply ComputesSettingName unless they are true.
	LocalParameters []int
	// Preparations and ExecutedNames hold the PREPARE statements and the operands of EXECUTE in order.
	Preparations  []Preparation
	ExecutedNames []string
}

// Has reports whether any of flags is set.
func (s *Summary) Has(flags Flags) bool { return s.Flags&flags != 0 }

// DependsOnParameters reports whether the values of a Bind message complete the summary.
func (s *Summary) DependsOnParameters() bool {
	return len(s.NameParameters)+len(s.DefinitionParameters)+len(s.LocalParameters) > 0
}

// IsEmpty reports whether the SQL has neither a flag nor a feature.
func (s *Summary) IsEmpty() bool { return s.Flags == 0 && s.Feature == "" }

// Scan summarizes sql. hasBackslashEscapes selects standard_conforming_strings = off.
func Scan(sql []byte, hasBackslashEscapes bool) Summary {
	return scanStatements(sql, hasBackslashEscapes, false)
}

func scanStatements(sql []byte, hasBackslashEscapes, isReadOnly bool) (summary Summary) {
	statementCount, assignmentCount, controlCount := 0, 0, 0
	var preparations preparationScanner
	for input := (lexer{input: sql, hasBackslashEscapes: hasBackslashEscapes}); len(input.input) > 0; {
		text := input.input
		first := input.readToken()
		if first.kind == tokenEnd || first.isSymbol(';') {
			continue
		}
		mayFollowWrite := controlCount < statementCount || summary.Has(EndsTransaction) ||
			first.isKeyword("insert", "update", "delete", "merge")
		earlierFlags := summary.Flags
		summary.Flags &^= ReadsWritePosition
		statementCount++
		if summary.scanTransactionControl(first, input) || first.isKeyword("set", "reset", "show") {
			controlCount++
		} else if summary.Has(EndsTransaction) {
			summary.Flags |= ContinuesAfterTransaction
		}
		if first.isKeyword("set", "reset") {
			if assignmentCount++; resetsApplicationName(first, input) {
				summary.Flags |= ResetsApplicationName
			}
		}
		if changesRoles(first, input) {
			summary.Flags |= ChangesRoles
		}
		if isReadOnly && first.isKeyword("begin", "start", "set") {
			replaceReadWrite(input)
		}
		summary.scanCommand(first, input)
		rest := input
		summary.scanWords(&input)
		preparations.handleStatement(&summary, first, rest, text[:len(text)-len(input.input)])
		if len(summary.LocalParameters) > 0 && !first.isKeyword("select", "with") {
			// The parameters of PREPARE, for example, are not those of a Bind message.
			summary.Flags |= ComputesSettingName
		}
		if mayFollowWrite && summary.Has(ReadsWritePosition) {
			summary.Flags |= ReadsWritePositionEarly
		}
		summary.Flags |= earlierFlags & ReadsWritePosition
	}
	if assignmentCount > 0 && assignmentCount == statementCount {
		summary.Flags |= OnlyAssignsSettings
	}
	if controlCount > 0 && controlCount == statementCount {
		summary.Flags |= OnlyControlsSession
	}
	if statementCount > 1 {
		summary.Flags &^= FinishesPrepared
	}
	return summary
}

// scanCommand handles a statement by its first words.
func (s *Summary) scanCommand(first token, rest lexer) {
	switch {
	case first.isKeyword("select", "insert", "delete"):
	case first.isKeyword("begin", "start"):
		mode := rest.readToken()
		if mode.isKeyword("transaction", "work") {
			mode = rest.readToken()
		}
		if mode.isKeyword("isolation", "read", "not", "deferrable") {
			s.Flags |= SetsTransactionMode
		}
	case first.isKeyword("update"):
		if name := readSettingName(rest); name == "pg_settings" || name == "pg_catalog.pg_settings" {
			s.Flags |= AssignsSetting
		}
	case first.isKeyword("set"):
		s.scanSet(rest)
	case first.isKeyword("reset"):
		s.scanReadOnlyAssignment(rest)
		s.recordAssignment(readSettingName(rest), ResetsEpoch)
	case first.isKeyword("show") && readSettingName(rest) == WritePositionSetting:
		s.Flags |= ReadsWritePosition
	case first.isKeyword("discard") && rest.readToken().isKeyword("all"):
		s.Flags |= Deallocates | ResetsApplicationName
		s.recordAssignment("all", ResetsEpoch)
	case first.isKeyword("deallocate"):
		s.scanDeallocate(rest)
	case first.isKeyword("commit", "rollback") && rest.readToken().isKeyword("prepared"):
		s.Flags |= FinishesPrepared
	case first.isKeyword("prepare") && !rest.readToken().isKeyword("transaction"):
		s.Feature = "PREPARE"
	case first.isKeyword("listen"):
		s.Feature = ListenFeature
	case first.isKeyword("load"):
		s.Feature, s.Flags = "LOAD", s.Flags|CreatesHiddenState
	case first.isKeyword("declare") && declaresHoldableCursor(rest):
		s.Feature = "a cursor WITH HOLD"
	case first.isKeyword("create"):
		s.scanTemporary(rest)
	case first.isKeyword("explain"):
		s.scanExplain(rest)
	case first.isKeyword("do"):
		s.scanBlock(rest)
	}
}

// scanWords consumes the rest of a statement.
func (s *Summary) scanWords(input *lexer) {
	var buffer [64]byte
	var calls setConfigScanner
	var readsSetting, hasTemporaryTarget, runsStrings bool
	for current := input.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = input.readToken() {
		calls.handleToken(s, current, *input)
		if runsStrings = runsStrings || takesQuery(current); runsStrings && current.kind == tokenString {
			for query := input.enterString(current); len(query.input) > 0; {
				s.scanWords(&query)
			}
		}
		if current.kind == tokenSymbol || len(current.text) > len(buffer) {
			continue
		}
		switch name := current.appendName(buffer[:0]); string(name) {
		case "pg_type", "regtype", "to_regtype":
			// Procedural code can build SQL from a string.
			if current.kind != tokenString || runsStrings || input.nesting > 0 {
				s.Flags |= ReadsTypeIDs
			}
		case "pg_class", "pg_attribute":
			s.Flags |= ReadsTableCatalog
		case "current_setting":
			readsSetting = true
		case WritePositionSetting:
			if readsSetting {
				s.Flags |= ReadsWritePosition
			}
		case "into":
			// Each further call would read to the end of the statement again.
			hasTemporaryTarget = hasTemporaryTarget || s.scanTemporary(*input)
		case "set_config":
			if rest := *input; rest.readToken().isSymbol('(') {
				s.scanReadOnlyAssignment(rest)
				calls.beginCall(rest)
			}
		default:
			s.scanCall(name, *input)
		}
	}
	calls.recordComputedNames(s)
}

// scanCall handles a word that may be the name of a function.
func (s *Summary) scanCall(name []byte, rest lexer) {
	switch string(name) {
	case "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared":
		if isCall(rest) {
			s.Feature = "a session advisory lock"
		}
	case "setseed", "dblink_connect", "dblink_connect_u":
		if isCall(rest) {
			s.Feature, s.Flags = string(name), s.Flags|CreatesHiddenState
		}
	case "lo_creat", "lo_create", "lo_from_bytea", "lo_import", "lo_put", "lowrite", "lo_truncate", "lo_truncate64", "lo_unlink":
		if isCall(rest) {
			s.Flags |= WritesLargeObject
		}
	}
}

// declaresHoldableCursor handles the input after DECLARE. The query after FOR can also begin with WITH hold.
func declaresHoldableCursor(rest lexer) bool {
	for current := rest.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = rest.readToken() {
		if current.isKeyword("with", "for") {
			return current.isKeyword("with")
		}
	}
	return false
}

func isCall(rest lexer) bool { return rest.readToken().isSymbol('(') }

// hasPhrase reports whether the rest of the statement has the keyword first directly before second.
func hasPhrase(rest lexer, first, second string) bool {
	var previous token
	for current := rest.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = rest.readToken() {
		if previous.isKeyword(first) && current.isKeyword(second) {
			return true
		}
		previous = current
	}
	return false
}

func readSettingName(rest lexer) string {
	name := rest.readToken().appendName(nil)
	for rest.readToken().isSymbol('.') {
		name = rest.readToken().appendName(append(name, '.'))
	}
	return NormalizeSettingName(name)
}

// NormalizeSettingName converts only ASCII letters to lower case, as PostgreSQL does.
func NormalizeSettingName(name []byte) string { return token{text: name, kind: tokenWord}.getName() }

func (s *Summary) scanSet(rest lexer) {
	afterScope := rest
	scope := afterScope.readToken()
	if isTransactionMode(rest) || scope.isKeyword("local", "session") && isTransactionMode(afterScope) {
		s.Flags |= SetsTransactionMode
	}
	switch {
	case scope.isKeyword("transaction") && !afterScope.hasPrefix("."):
		return
	case scope.isKeyword("local", "constraints") && !afterScope.hasPrefix("."):
		s.scanReadOnlyAssignment(afterScope)
		s.recordLocalAssignment(readSettingName(afterScope))
		return
	case scope.isKeyword("session") && !afterScope.hasPrefix("."):
		rest = afterScope
	}
	s.scanReadOnlyAssignment(rest)
	if hasPhrase(rest, "to", "default") {
		s.recordAssignment(readSettingName(rest), ResetsEpoch)
	} else {
		s.recordAssignment(readSettingName(rest), AssignsEpoch)
		s.scanEpoch(rest)
	}
}

// isTransactionMode reports whether the input after SET and its scope names a mode of the current transaction.
func isTransactionMode(rest lexer) bool {
	switch readSettingName(rest) {
	case "transaction", "transaction_isolation", "transaction_read_only", "transaction_deferrable":
		return true
	default:
		return false
	}
}

// scanEpoch handles the input after SET.
func (s *Summary) scanEpoch(rest lexer) {
	if readSettingName(rest) != EpochSetting {
		return
	}
	for current := rest.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = rest.readToken() {
		if s.Epoch = string(current.text); current.isKeyword("current") {
			s.Epoch = ""
		}
	}
}

func (s *Summary) recordAssignment(name string, epochFlag Flags) {
	s.Flags |= AssignsSetting
	if strings.Contains(name, ".") {
		s.SettingNames = append(s.SettingNames, name)
	}
	if name == "seed" && epochFlag == AssignsEpoch {
		s.Feature, s.Flags = "setseed", s.Flags|CreatesHiddenState
	}
	if name == EpochSetting || name == "all" {
		s.Flags, s.Epoch = s.Flags&^(AssignsEpoch|ResetsEpoch)|epochFlag, ""
	}
}

func (s *Summary) recordLocalAssignment(name string) {
	if strings.Contains(name, ".") && !strings.HasPrefix(name, "lagproof.") {
		s.Flags, s.SettingNames = s.Flags|DefinesSetting, append(s.SettingNames, name)
	}
}

func (s *Summary) scanDeallocate(rest lexer) {
	name := rest.readToken()
	if next := rest.readToken(); name.isKeyword("prepare") && next.isIdentifier() {
		name = next
	}
	s.Flags |= Deallocates
	if !name.isKeyword("all") {
		s.DeallocatedNames = append(s.DeallocatedNames, name.getName())
	}
}

// scanTemporary handles the input after CREATE or INTO. It reports whether that begins with TEMP, which can also be the
// name of a table.
func (s *Summary) scanTemporary(rest lexer) bool {
	current := rest.readToken()
	for current.isKeyword("or", "replace", "local", "global") {
		current = rest.readToken()
	}
	if !current.isKeyword("temp", "temporary") {
		return false
	}
	next := rest.readToken()
	if next.isIdentifier() && !next.isKeyword(
		"values", "select", "default", "as", "from", "using", "with", "overriding",
	) &&
		!hasPhrase(rest, "commit", "drop") {
		s.Feature = "a temporary object without ON COMMIT DROP"
	}
	return true
}

// scanBlock handles the body of DO, whose statements do not begin where those of SQL do.
func (s *Summary) scanBlock(rest lexer) {
	for current := rest.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = rest.readToken() {
		if current.kind != tokenString {
			continue
		}
		if bytes.Contains(bytes.ToLower(current.text), []byte("set")) {
			s.Flags |= AssignsSetting
			s.SettingNames = append(s.SettingNames, findAssignedNames(current.text)...)
		}
		if epochPattern.Match(current.text) {
			s.recordAssignment(EpochSetting, AssignsEpoch)
		}
		if containsRoleChange(lexer{input: current.text}) {
			s.Flags |= ChangesRoles
			if transactionEndPattern.Match(current.text) {
				s.Flags |= ContinuesAfterTransaction
			}
		}
		s.scanReadOnlyStatements(rest.enterString(current))
		for body := rest.enterString(current); len(body.input) > 0; {
			s.scanWords(&body)
		}
	}
}

// FindPrepare returns the last statement of sql that prepares name, or nil.
func FindPrepare(sql []byte, name string) (found []byte) {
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

// IsFetch reports whether the single statement sql is FETCH.
func IsFetch(sql []byte) bool { return (&lexer{input: sql}).readToken().isKeyword("fetch") }

// MayFetch reports whether the single statement sql is FETCH, or EXECUTE, whose operand can be a FETCH.
func MayFetch(sql []byte) bool {
	input := lexer{input: sql}
	first := input.readToken()
	for first.isSymbol(';') {
		first = input.readToken()
	}
	return first.isKeyword("fetch", "execute")
}

// DeclareParameterTypes returns the PREPARE statement sql with the comma-separated typeNames as its parameter types.
func DeclareParameterTypes(sql []byte, typeNames string) string {
	input := lexer{input: sql}
	input.readToken()
	input.readToken()
	head := sql[:len(sql)-len(input.input)]
	if query := GetPreparedQuery(sql); typeNames != "" && query != "" {
		return string(head) + " (" + typeNames + ") AS" + query
	}
	return string(sql)
}
