package sqlscan

import (
	"bytes"
	"slices"
	"strconv"
)

// Forwarding is a call of set_config that takes its name from an argument of a function or prepared statement.
type Forwarding struct {
	// NameNumber and LocalNumber are the numbers of the arguments for the name and is_local. LocalNumber is 0 if the
	// assignment may last whatever the arguments are.
	NameNumber, LocalNumber int
}

// Signature is what a function's body uses to refer to its arguments.
type Signature struct {
	Name          string
	ArgumentNames []string
	// HasModes is set if a parameter is not IN, so that its number in the body can differ from that in a call.
	HasModes bool
}

// splitArguments returns the arguments of the call whose opening parenthesis input has just read, and consumes them.
func splitArguments(input *lexer) (arguments []lexer) {
	for start, depth := *input, 1; depth > 0; {
		end, current := len(start.input)-len(input.input), input.readToken()
		switch {
		case current.kind == tokenEnd, current.isSymbol(';'):
			return nil
		case current.isSymbol('('), current.isSymbol('['):
			depth++
		case current.isSymbol(')'), current.isSymbol(']'):
			depth--
		}
		if depth == 0 || depth == 1 && current.isSymbol(',') {
			start.input = start.input[:end]
			arguments, start = append(arguments, start), *input
		}
	}
	return arguments
}

// findNumber returns the number of the argument that current names, or 0.
func (s Signature) findNumber(current token) (number int) {
	if current.kind == tokenParameter {
		number, _ = strconv.Atoi(string(current.text))
	} else if current.isIdentifier() {
		number = slices.Index(s.ArgumentNames, current.getName()) + 1
	}
	return number
}

// readArgument returns the number of the argument that is all of expression, or 0.
func (s Signature) readArgument(expression lexer) (number int) {
	for current := expression.readToken(); current.kind != tokenEnd; current = expression.readToken() {
		switch {
		case current.isSymbol('('), current.isSymbol(')'), current.isSymbol(':'), number > 0 && current.isKeyword("text"):
		case number == 0 && expression.hasPrefix(".") && current.getName() == s.Name:
			expression.readToken()
		case number == 0 && s.findNumber(current) > 0:
			number = s.findNumber(current)
		default:
			return 0
		}
	}
	return number
}

// extractForwardings returns the calls of set_config in body whose name is an argument, and body with a constant in place
// of that name. An argument counts only if nothing else in body could assign it or hide it.
func (s Signature) extractForwardings(body []byte) (forwardings []Forwarding, remainder []byte) {
	const argumentCount = 3
	isUsedElsewhere, copiedSize := map[int]bool{}, 0
	for input := (lexer{input: body}); len(input.input) > 0; {
		current := input.readToken()
		if s.HasModes || current.isKeyword("from") {
			return nil, body
		}
		if isUsedElsewhere[s.findNumber(current)] = true; !current.isKeyword("set_config") || !isCall(input) {
			continue
		}
		input.readToken()
		offset := len(body) - len(input.input)
		arguments := splitArguments(&input)
		if len(arguments) != argumentCount || s.readArgument(arguments[0]) == 0 || arguments[2].isConstantTrue() {
			continue
		}
		forwardings = append(forwardings, Forwarding{s.readArgument(arguments[0]), s.readArgument(arguments[2])})
		remainder = append(append(remainder, body[copiedSize:offset]...), "'forwarded'"...)
		copiedSize = offset + len(arguments[0].input)
	}
	for index, forwarding := range forwardings {
		if isUsedElsewhere[forwarding.NameNumber] {
			return nil, body
		} else if isUsedElsewhere[forwarding.LocalNumber] {
			forwardings[index].LocalNumber = 0
		}
	}
	return forwardings, append(remainder, body[copiedSize:]...)
}

func (l lexer) isConstantTrue() bool {
	return l.readToken().isKeyword("true") && l.readToken().kind == tokenEnd
}

// ScanForwardedCalls summarizes the calls of set_config that sql makes through the names for which findForwardings has a
// result.
func ScanForwardedCalls(sql []byte, hasBackslashEscapes bool, findForwardings func(name string) []Forwarding) (summary Summary) {
	// Nested calls read the same input again.
	remainingSize := maxNesting * len(sql)
	for reference, rest := range listReferences(sql, hasBackslashEscapes) {
		if reference.Kind != Call || len(findForwardings(reference.Name)) == 0 {
			continue
		}
		size := len(rest.input)
		arguments := splitArguments(&rest)
		if remainingSize -= size - len(rest.input); remainingSize < 0 {
			summary.Flags |= AssignsSetting | ComputesSettingName
			break
		}
		for _, forwarding := range findForwardings(reference.Name) {
			summary.scanWords(&lexer{input: forwarding.formatCall(arguments), hasBackslashEscapes: hasBackslashEscapes})
		}
	}
	return summary
}

// formatCall returns the call of set_config that arguments cause.
func (f Forwarding) formatCall(arguments []lexer) []byte {
	getArgument := func(number int, fallback string) []byte {
		// With "=>", the position of an argument says nothing.
		if number < 1 || number > len(arguments) || bytes.ContainsRune(arguments[number-1].input, '=') {
			return []byte(fallback)
		}
		return arguments[number-1].input
	}
	return slices.Concat([]byte("set_config("), getArgument(f.NameNumber, "name"), []byte(", value, "),
		getArgument(f.LocalNumber, "false"), []byte(")"))
}

// AddAssignments adds the assignments of other, which describes calls in the same SQL.
func (s *Summary) AddAssignments(other Summary) {
	s.Flags |= other.Flags & (AssignsSetting | ComputesSettingName | DefinesSetting | DisablesReadOnly)
	if other.Has(AssignsEpoch) {
		s.Flags, s.Epoch = s.Flags&^ResetsEpoch|AssignsEpoch, ""
	}
	s.SettingNames = slices.Concat(s.SettingNames, other.SettingNames)
	s.NameParameters = slices.Concat(s.NameParameters, other.NameParameters)
	s.DefinitionParameters = slices.Concat(s.DefinitionParameters, other.DefinitionParameters)
	s.LocalParameters = slices.Concat(s.LocalParameters, other.LocalParameters)
}
