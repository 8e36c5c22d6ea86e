// Package sqlscan recognizes a few statements by their own words. It never follows a function, trigger or view,
// and the isolation of clients does not depend on it.
package sqlscan

import (
	"bytes"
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
