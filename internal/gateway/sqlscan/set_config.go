package sqlscan

import (
	"slices"
	"strconv"
)

// minNameTypeLength is the shortest varchar that is taken not to truncate the name of a setting.
const minNameTypeLength = 63

// setConfigScanner follows the calls of set_config in one pass over a statement, however they are nested.
type setConfigScanner struct {
	// calls holds the open calls, outermost first.
	calls []setConfigCall
	depth int
	// previous is the latest token other than a parenthesis.
	previous token
	// skipCount is the number of further tokens of a type name.
	skipCount int
	// computedCalls holds the finished calls with a computed name that may not be local.
	computedCalls []setConfigCall
}

type setConfigCall struct {
	// depth is the number of open parentheses outside the call.
	depth int
	// name is the string or parameter of the first argument.
	name                      token
	isNameComputed, isInValue bool
	// argumentSize counts the tokens of the current argument, without casts and parentheses.
	argumentSize int
	// column is the first argument if that is one identifier, and localParameter the last if that is one parameter.
	column, localParameter token
	// arguments is the input after the opening parenthesis, and rest that after the call.
	arguments, rest lexer
}

// beginCall precedes the opening parenthesis of a call.
func (c *setConfigScanner) beginCall(arguments lexer) {
	c.calls = append(c.calls, setConfigCall{depth: c.depth, arguments: arguments})
}

// RecordLocalName records a local assignment whose name is the value of one of DefinitionParameters.
func (s *Summary) RecordLocalName(name []byte) {
	var local Summary
	local.recordLocalAssignment(NormalizeSettingName(name))
	s.LocalNames = append(s.LocalNames, local.SettingNames...)
}

func (c *setConfigScanner) handleToken(summary *Summary, current token, rest lexer) {
	if len(c.calls) == 0 {
		return
	}
	if c.skipCount == 0 {
		c.skipCount = measureTypePrefix(current, rest)
	}
	if c.skipCount > 0 {
		c.skipCount--
		return
	}
	call := &c.calls[len(c.calls)-1]
	switch {
	case current.isSymbol('('):
		c.depth++
	case current.isSymbol(')'):
		if c.depth--; c.depth == call.depth {
			call.rest = rest
			c.finishCall(summary, *call)
			c.calls = c.calls[:len(c.calls)-1]
		}
	case current.isSymbol(':'), current.isKeyword("cast", "as", "text", "varchar", "unknown", "bool", "boolean"):
		// Drivers add casts to the values that they put into the text.
	default:
		call.addToken(current, c.depth)
		c.previous = current
	}
}

// measureTypePrefix counts the tokens of "pg_catalog.", "character varying" or "varchar(N)" that begin with current.
func measureTypePrefix(current token, rest lexer) int {
	size := 1
	switch {
	case current.isKeyword("pg_catalog") && rest.readToken().isSymbol('.'):
		return size + 1
	case current.isKeyword("character") && rest.readToken().isKeyword("varying"):
		size++
	case !current.isKeyword("varchar"):
		return 0
	}
	const modifierSize = 3
	if rest.readToken().isSymbol('(') {
		if length, _ := strconv.Atoi(string(rest.readToken().text)); length >= minNameTypeLength && rest.readToken().isSymbol(')') {
			size += modifierSize
		}
	}
	return size
}

func (c *setConfigCall) addToken(current token, depth int) {
	isSeparator := current.isSymbol(',') && depth == c.depth+1
	c.localParameter = token{}
	if c.argumentSize == 0 && current.kind == tokenParameter {
		c.localParameter = current
	}
	if c.argumentSize++; isSeparator {
		c.argumentSize = 0
	}
	switch {
	case c.isInValue:
	case isSeparator:
		c.isInValue = true
	case c.name.kind == tokenEnd && (current.kind == tokenString || current.kind == tokenParameter):
		c.name = current
	default:
		c.isNameComputed, c.column = true, token{}
		if c.argumentSize == 1 && current.isIdentifier() {
			c.column = current
		}
	}
}

// finishCall treats a call as local only if its last argument is the constant true.
func (c *setConfigScanner) finishCall(summary *Summary, call setConfigCall) {
	isLocal, name := c.previous.isKeyword("true"), ""
	if c.previous.kind == tokenString {
		isLocal = slices.Contains([]string{"true", "t"}, c.previous.getName())
	}
	if call.name.kind == tokenString && !call.isNameComputed {
		name = NormalizeSettingName(call.name.text)
	}
	// The result of this call is no constant for an outer one.
	c.previous = token{}
	isNameParameter := call.name.kind == tokenParameter && !call.isNameComputed
	number, _ := strconv.Atoi(string(call.name.text))
	if isLocal {
		if summary.recordLocalAssignment(name); isNameParameter {
			summary.Flags, summary.DefinitionParameters = summary.Flags|DefinesSetting, append(summary.DefinitionParameters, number)
		}
		return
	}
	if summary.recordAssignment(name, AssignsEpoch); isNameParameter {
		summary.NameParameters = append(summary.NameParameters, number)
	} else if name == "" {
		c.computedCalls = append(c.computedCalls, call)
	}
}

// recordComputedNames follows the last token of a statement.
func (c *setConfigScanner) recordComputedNames(summary *Summary) {
	// The names in pg_settings are those that the gateway can list too.
	if len(c.computedCalls) == 1 && c.computedCalls[0].takesNameFromCatalog() {
		return
	}
	if len(c.computedCalls) == 1 && c.computedCalls[0].column.isIdentifier() {
		if names := readListedNames(c.computedCalls[0].rest, c.computedCalls[0].column.getName()); names != nil {
			for _, name := range names {
				summary.recordAssignment(name, AssignsEpoch)
			}
			return
		}
	}
	for _, call := range c.computedCalls {
		if number, err := strconv.Atoi(string(call.localParameter.text)); err == nil {
			summary.LocalParameters = append(summary.LocalParameters, number)
		} else {
			summary.Flags |= ComputesSettingName
		}
	}
}

// takesNameFromCatalog reports whether the call has the form "set_config([alias.]name[::text], ...)", and its FROM clause has
// pg_settings under that alias, or as the first relation if there is no alias.
func (c setConfigCall) takesNameFromCatalog() bool {
	var qualifier string
	column := c.arguments.readToken()
	if c.arguments.hasPrefix(".") {
		c.arguments.readToken()
		qualifier, column = column.getName(), c.arguments.readToken()
	}
	if cast := c.arguments; cast.hasPrefix("::") {
		cast.readToken()
		if cast.readToken(); cast.readToken().isKeyword("text") {
			c.arguments = cast
		}
	}
	if !column.isIdentifier() || column.getName() != "name" || !c.arguments.readToken().isSymbol(',') {
		return false
	}
	depth, hasFrom := 0, false
	for current := c.rest.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = c.rest.readToken() {
		switch {
		case current.isKeyword("select") && (!hasFrom || depth == 0), current.isSymbol(')') && hasFrom && depth == 0:
			return false
		case current.isSymbol('(') && hasFrom:
			depth++
		case current.isSymbol(')') && hasFrom:
			depth--
		case depth == 0 && (current.isKeyword("from") || hasFrom && (current.isKeyword("join") || current.isSymbol(','))):
			alias, isCatalog := readSettingsRelation(c.rest)
			if hasFrom = true; qualifier == "" || isCatalog && (qualifier == "pg_settings" || qualifier == alias) {
				return isCatalog
			}
		}
	}
	return false
}

// readSettingsRelation reports whether rest begins with pg_settings, or with "(SELECT name FROM pg_settings ...)" that has no
// UNION or JOIN. alias is the next identifier.
func readSettingsRelation(rest lexer) (alias string, isCatalog bool) {
	relation := rest.readToken()
	isSubquery := relation.isSymbol('(')
	if isSubquery {
		if !rest.readToken().isKeyword("select") || !rest.readToken().isKeyword("name") || !rest.readToken().isKeyword("from") {
			return "", false
		}
		relation = rest.readToken()
	}
	if relation.getName() == "pg_catalog" && rest.readToken().isSymbol('.') {
		relation = rest.readToken()
	}
	for depth := 1; isSubquery && depth > 0; {
		switch current := rest.readToken(); {
		case current.kind == tokenEnd, current.isKeyword("union", "join"):
			return "", false
		case current.isSymbol('('):
			depth++
		case current.isSymbol(')'):
			depth--
		}
	}
	next := rest.readToken()
	if next.isKeyword("as") {
		next = rest.readToken()
	}
	return next.getName(), relation.getName() == "pg_settings"
}

// readListedNames returns the names in "FROM (VALUES ('name', ...), ...) AS alias (column, ...)", or nil for other input.
func readListedNames(rest lexer, column string) (names []string) {
	if !rest.readToken().isKeyword("from") || !rest.readToken().isSymbol('(') || !rest.readToken().isKeyword("values") {
		return nil
	}
	for separator := (token{}); !separator.isSymbol(')'); {
		opening, name := rest.readToken(), rest.readToken()
		if !opening.isSymbol('(') || name.kind != tokenString || !rest.readToken().isSymbol(',') {
			return nil
		}
		names = append(names, NormalizeSettingName(name.text))
		skipToClosingParenthesis(&rest)
		if separator = rest.readToken(); !separator.isSymbol(',') && !separator.isSymbol(')') {
			return nil
		}
	}
	alias := rest.readToken()
	if alias.isKeyword("as") {
		alias = rest.readToken()
	}
	if !alias.isIdentifier() || !rest.readToken().isSymbol('(') || rest.readToken().getName() != column {
		return nil
	}
	skipToClosingParenthesis(&rest)
	if last := rest.readToken(); last.kind != tokenEnd && !last.isSymbol(';') {
		return nil
	}
	return names
}

func skipToClosingParenthesis(input *lexer) {
	for depth := 1; depth > 0; {
		switch current := input.readToken(); {
		case current.kind == tokenEnd, current.isSymbol(';'):
			return
		case current.isSymbol('('):
			depth++
		case current.isSymbol(')'):
			depth--
		}
	}
}
