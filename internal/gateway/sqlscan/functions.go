package sqlscan

import (
	"iter"
	"regexp"
	"strings"
)

var (
	// These patterns also find the statements in strings for EXECUTE.
	assignmentPattern  = regexp.MustCompile(`(?i)(?:set\s+(?:session\s+|local\s+)?|set_config\s*\(\s*e?'+)` + dottedNameGroup)
	sessionLockPattern = regexp.MustCompile(`(?i)pg_(?:try_)?advisory_lock`)
	hiddenStatePattern = regexp.MustCompile(`(?i)\b(setseed|dblink_connect|dblink_disconnect)(?:_u)?\s*\(`)
)

// Body is the session state that the words of a function's body can create.
type Body struct {
	// SettingNames lists the custom settings that it assigns, also locally.
	SettingNames     []string
	TakesSessionLock bool
	// Flags can have ComputesSettingName, DisablesReadOnly and CreatesHiddenState. The last stands for setseed, and for
	// dblink_connect without dblink_disconnect.
	Flags Flags
}

// ScanBody summarizes the body of a function.
func ScanBody(text []byte) Body {
	var summary Summary
	for input := (lexer{input: text}); len(input.input) > 0; {
		summary.scanWords(&input)
	}
	for input := (lexer{input: text}); len(input.input) > 0; {
		if input.readToken().isKeyword("set", "reset", "local", "session") {
			summary.scanReadOnlyAssignment(input)
		}
	}
	isCalled := map[string]bool{}
	for _, match := range hiddenStatePattern.FindAllSubmatch(removeComments(text), -1) {
		isCalled[strings.ToLower(string(match[1]))] = true
	}
	flags := summary.Flags & (ComputesSettingName | DisablesReadOnly)
	if len(summary.NameParameters)+len(summary.LocalParameters) > 0 {
		// $1 is an argument of the function here.
		flags |= ComputesSettingName
	}
	if isCalled["setseed"] || isCalled["dblink_connect"] && !isCalled["dblink_disconnect"] {
		flags |= CreatesHiddenState
	}
	return Body{
		SettingNames:     append(summary.SettingNames, findAssignedNames(text)...),
		TakesSessionLock: sessionLockPattern.Match(text), Flags: flags,
	}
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

// ListCalls yields the unqualified names that precede a parenthesis in sql, or in the body of DO.
func ListCalls(sql []byte, hasBackslashEscapes bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		inputs := []lexer{{sql, hasBackslashEscapes}}
		for index := 0; index < len(inputs); index++ {
			input, isInBlock := inputs[index], false
			for previous, current := (token{}), input.readToken(); current.kind != tokenEnd; previous, current = current, input.readToken() {
				isInBlock = index == 0 && (current.isKeyword("do") || isInBlock && !current.isSymbol(';'))
				if isInBlock && current.kind == tokenString {
					inputs = append(inputs, lexer{input: current.text})
				} else if current.isSymbol('(') && previous.isIdentifier() && !yield(previous.getName()) {
					return
				}
			}
		}
	}
}
