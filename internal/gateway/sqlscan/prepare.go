package sqlscan

import (
	"bytes"
	"regexp"
)

// dateDigitsPattern finds two numbers, or one that is long enough for a date or time without separators.
var dateDigitsPattern = regexp.MustCompile(`\d\D+\d|\d{4}`)

// maxSetupSize bounds Preparation.Setup.
const maxSetupSize = 16

// Preparation is a PREPARE statement.
type Preparation struct {
	Name, SQL string
	// Setup holds the earlier statements of the same string that assign a setting under which SQL is analyzed.
	Setup []string
	// HasUnknownSetup is set if another kind of statement precedes it, which may have changed such a setting.
	HasUnknownSetup bool
}

// preparationScanner follows the statements of one string.
type preparationScanner struct {
	setup           []string
	hasUnknownSetup bool
}

// handleStatement handles the statement text, which consists of first and the start of rest.
func (p *preparationScanner) handleStatement(summary *Summary, first token, rest lexer, text []byte) {
	switch {
	case first.isKeyword("execute"):
		summary.ExecutedNames, p.hasUnknownSetup = append(summary.ExecutedNames, rest.readToken().getName()), true
	case first.isKeyword("prepare"):
		if name := rest.readToken(); name.isKeyword("transaction") {
			p.hasUnknownSetup = true
		} else {
			summary.Preparations = append(summary.Preparations, Preparation{name.getName(), string(text), p.setup, p.hasUnknownSetup})
		}
	case first.isKeyword("set", "reset"):
		name := rest.readToken()
		if name.isKeyword("local", "session") {
			name = rest.readToken()
		}
		name.kind = tokenWord
		if name.isKeyword("search_path", "schema", "role", "time", "timezone", "datestyle", "intervalstyle") && len(p.setup) < maxSetupSize {
			p.setup = append(p.setup, string(text))
		} else if name.isKeyword("all", "authorization") || len(p.setup) == maxSetupSize {
			p.hasUnknownSetup = true
		}
	case !first.isKeyword("begin", "start", "deallocate"):
		p.hasUnknownSetup = true
	}
}

// MayHaveDateLiteral reports whether the single statement sql is a query with a string that has two numbers or four digits.
// PostgreSQL converts the literals of other statements at their execution.
func MayHaveDateLiteral(sql []byte, hasBackslashEscapes bool) bool {
	if !bytes.ContainsAny(sql, "'$") {
		return false
	}
	input := lexer{input: sql, hasBackslashEscapes: hasBackslashEscapes}
	if first := input.readToken(); !first.isSymbol('(') &&
		!first.isKeyword("select", "with", "values", "insert", "update", "delete", "merge", "call", "declare", "explain") {
		return false
	}
	for current := input.readToken(); current.kind != tokenEnd; current = input.readToken() {
		if current.kind == tokenString && dateDigitsPattern.Match(current.text) {
			return true
		}
	}
	return false
}

// IsCall reports whether the single statement sql is CALL.
func IsCall(sql []byte) bool {
	input := lexer{input: sql}
	return input.readToken().isKeyword("call")
}

// GetPreparedQuery returns the text after AS in the PREPARE statement sql, or "".
func GetPreparedQuery(sql []byte) string {
	input := lexer{input: sql}
	for current := input.readToken(); current.kind != tokenEnd; current = input.readToken() {
		if current.isKeyword("as") {
			return string(input.input)
		}
	}
	return ""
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
