package sqlscan

import (
	"regexp"
	"slices"
)

var (
	// quotedFormatPattern matches a format string whose arguments can be only identifiers and literals.
	quotedFormatPattern = regexp.MustCompile(`^(?:[^%]|%%|%(?:\d+\$)?[IL])*$`)
	// computedCallPattern matches an identifier argument before a parenthesis, and captures INTO if it names a table.
	computedCallPattern = regexp.MustCompile(`(?i)(\binto\s+[^\s(]*)?%(?:\d+\$)?I\s*\(`)
)

// scanDynamicSQL handles the argument of PL/pgSQL's EXECUTE. Its string literals are scanned as code anyway.
func (s *scanner) scanDynamicSQL(rest lexer) {
	text := rest.readToken()
	if text.isKeyword("on", "function", "procedure") {
		// GRANT EXECUTE and CREATE TRIGGER run nothing.
		return
	}
	isFormatted := text.isKeyword("format") && rest.readToken().isSymbol('(')
	if isFormatted {
		text = rest.readToken()
	}
	switch {
	case text.kind != tokenString, isFormatted && !quotedFormatPattern.Match(text.text), isConcatenated(rest):
		s.effects.Flags |= unknownEffects
	case isFormatted && (s.catalog.usesSession || hasComputedCall(text.text)):
		// A computed identifier may name any object of the catalog, or any built-in function.
		s.effects.Flags |= unknownEffects
	}
}

func hasComputedCall(format []byte) bool {
	return slices.ContainsFunc(computedCallPattern.FindAllSubmatch(format, -1), func(match [][]byte) bool { return match[1] == nil })
}

func isConcatenated(rest lexer) bool {
	for range maxArgumentTokenCount {
		switch current := rest.readToken(); {
		case current.isSymbol('|'):
			return true
		case current.kind == tokenEnd, current.isSymbol(';'), current.isKeyword("into", "using", "loop"):
			return false
		}
	}
	return true
}
