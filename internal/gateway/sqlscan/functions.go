package sqlscan

import (
	"regexp"
	"strings"
)

var (
	// These patterns also find the statements in strings for EXECUTE.
	assignmentPattern      = regexp.MustCompile(`(?i)(?:set\s+(?:session\s+|local\s+)?|set_config\s*\(\s*e?'+)` + dottedNameGroup)
	epochPattern           = regexp.MustCompile(`(?i)\bset\s+(?:session\s+)?"?lagproof"?\."?epoch\b`)
	readRequirementPattern = regexp.MustCompile(`(?i)lagproof\.(?:min_position|max_staleness)`)
	setConfigPattern       = regexp.MustCompile(`(?i)set_config\s*\(`)
	constantNamePattern    = regexp.MustCompile(`(?i)set_config\s*\(\s*'+[\w.]+'+(?:::text)?\s*,`)
	sessionLockPattern     = regexp.MustCompile(`(?i)pg_(?:try_)?advisory_lock`)
	hiddenStatePattern     = regexp.MustCompile(`(?i)\b(setseed|dblink_connect|dblink_disconnect)(?:_u)?\s*\(`)
)

// Body is the session state that the words of a function's body can create.
type Body struct {
	// SettingNames lists the custom settings that it assigns, also locally.
	SettingNames     []string
	TakesSessionLock bool
	// MayAssignSetting is set if it has an assignment that is not local.
	MayAssignSetting bool
	// Flags can have ComputesSettingName, DisablesReadOnly, WritesLargeObject, AssignsEpoch and CreatesHiddenState. The last
	// stands for setseed, and for dblink_connect without dblink_disconnect.
	// AssignsSetting stands for a setting that read endpoints enforce, and AssignsParameterName for any name that is no constant.
	Flags Flags
	// Forwardings holds the assignments whose name the caller passes. They do not count for ComputesSettingName.
	Forwardings []Forwarding
}

// ScanBody summarizes the body of a function.
func ScanBody(text []byte, signature Signature) Body {
	var summary Summary
	hasVariableName := len(setConfigPattern.FindAllIndex(text, -1)) > len(constantNamePattern.FindAllIndex(text, -1))
	forwardings, text := signature.extractForwardings(text)
	for input := (lexer{input: text}); len(input.input) > 0; {
		summary.scanWords(&input)
	}
	summary.scanReadOnlyStatements(lexer{input: text})
	isCalled := map[string]bool{}
	for _, match := range hiddenStatePattern.FindAllSubmatch(removeComments(text), -1) {
		isCalled[strings.ToLower(string(match[1]))] = true
	}
	if epochPattern.Match(text) {
		summary.Flags |= AssignsEpoch
	}
	flags := summary.GetBodyFlags()
	if hasVariableName {
		flags |= AssignsParameterName
	}
	if readRequirementPattern.Match(text) {
		flags |= AssignsSetting
	}
	if summary.Feature == "setseed" || isCalled["setseed"] || isCalled["dblink_connect"] && !isCalled["dblink_disconnect"] {
		flags |= CreatesHiddenState
	}
	return Body{
		SettingNames:     append(summary.SettingNames, findAssignedNames(text)...),
		TakesSessionLock: sessionLockPattern.Match(text), Flags: flags, Forwardings: forwardings,
		MayAssignSetting: summary.Has(AssignsSetting) || hasSessionAssignment(lexer{input: text}),
	}
}

// GetBodyFlags returns the Body.Flags of a summary of procedural code, other than CreatesHiddenState.
func (s *Summary) GetBodyFlags() Flags {
	flags := s.Flags & (ComputesSettingName | DisablesReadOnly | WritesLargeObject | AssignsEpoch)
	if len(s.NameParameters)+len(s.LocalParameters) > 0 {
		// $1 is an argument of the function here.
		flags |= ComputesSettingName
	}
	return flags
}

// hasSessionAssignment reports whether a statement of procedural code, or a string in it, has an assignment that is not
// local. It leaves set_config outside strings to scanWords.
func hasSessionAssignment(input lexer) bool {
	for previous, current := (token{}), input.readToken(); current.kind != tokenEnd; previous, current = current, input.readToken() {
		beginsStatement := previous.kind == tokenEnd || previous.isSymbol(';') || previous.isKeyword("begin", "then", "else", "loop")
		if rest := input; beginsStatement && current.isKeyword("set", "reset") && !rest.readToken().isKeyword("local", "constraints") ||
			current.kind == tokenString && hasSessionAssignment(input.enterString(current)) {
			return true
		}
		if current.isKeyword("update") && strings.TrimPrefix(readSettingName(input), "pg_catalog.") == "pg_settings" {
			return true
		}
		if input.nesting > 0 && current.isKeyword("set_config") && isCall(input) {
			input.readToken()
			if arguments := splitArguments(&input); len(arguments) == 0 || !arguments[len(arguments)-1].isConstantTrue() {
				return true
			}
		}
	}
	return false
}

// removeComments returns the tokens of text, without quotes and separated by spaces.
func removeComments(text []byte) (words []byte) {
	for input := (lexer{input: text}); len(input.input) > 0; {
		words = append(append(words, input.readToken().text...), ' ')
	}
	return words
}

func findAssignedNames(text []byte) (names []string) {
	for _, match := range assignmentPattern.FindAllSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(NormalizeSettingName(match[1]), `"`, ""))
	}
	return names
}

// scanReadOnlyStatements finds the assignments of the read-only mode in procedural code, also in strings for EXECUTE.
func (s *Summary) scanReadOnlyStatements(input lexer) {
	for isDynamic := false; len(input.input) > 0; {
		current := input.readToken()
		rest := input
		isDynamic = current.isKeyword("execute") || isDynamic && !current.isSymbol(';') && !current.isKeyword("using")
		switch {
		case current.isKeyword("set", "reset", "local", "session"),
			input.nesting > 0 && current.isKeyword("set_config") && rest.readToken().isSymbol('('):
			s.scanReadOnlyAssignment(rest)
		case current.isKeyword("read") && rest.readToken().isKeyword("write"):
			s.Flags |= DisablesReadOnly
		case isDynamic && current.kind == tokenString:
			s.scanReadOnlyStatements(input.enterString(current))
		}
	}
}
