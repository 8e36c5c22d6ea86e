package sqlscan

import (
	"strings"
)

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
