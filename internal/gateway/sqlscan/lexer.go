package sqlscan

import "bytes"

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	// tokenWord is a keyword, an unquoted identifier or a number.
	tokenWord
	tokenQuotedIdentifier
	tokenString
	// tokenParameter is $N; its text is N.
	tokenParameter
	tokenSymbol
)

// token is one lexical element. The text of a quoted token excludes the quotes and retains escapes.
type token struct {
	text []byte
	kind tokenKind
	// isQuoted is false for a dollar-quoted string, which has no escapes.
	isQuoted bool
}

func (t token) isSymbol(symbol byte) bool { return t.kind == tokenSymbol && t.text[0] == symbol }

func (t token) isIdentifier() bool { return t.kind == tokenWord || t.kind == tokenQuotedIdentifier }

// isKeyword reports whether t is one of keywords, which are in lower case.
func (t token) isKeyword(keywords ...string) bool {
	for _, keyword := range keywords {
		if t.kind == tokenWord && len(t.text) == len(keyword) && bytes.EqualFold(t.text, []byte(keyword)) {
			return true
		}
	}
	return false
}

// appendName appends the identifier as PostgreSQL stores it.
func (t token) appendName(buffer []byte) []byte {
	if t.kind == tokenQuotedIdentifier {
		for index := 0; index < len(t.text); index++ {
			buffer = append(buffer, t.text[index])
			if t.text[index] == '"' {
				index++
			}
		}
		return buffer
	}
	for _, character := range t.text {
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		buffer = append(buffer, character)
	}
	return buffer
}

func (t token) getName() string { return string(t.appendName(nil)) }

// lexer holds the input that remains. A copy of a lexer looks ahead without consuming.
type lexer struct {
	input []byte
	// hasBackslashEscapes selects the syntax of standard_conforming_strings = off.
	hasBackslashEscapes bool
	// nesting is the number of strings that enclose input.
	nesting uint8
}

// maxNesting bounds how often the scanner reads the same input.
const maxNesting = 4

// enterString returns a lexer for the SQL in a string that l has read. It is empty beyond maxNesting.
func (l *lexer) enterString(text token) lexer {
	if l.nesting >= maxNesting {
		return lexer{}
	}
	if text.isQuoted {
		text.text = bytes.ReplaceAll(text.text, []byte("''"), []byte("'"))
	}
	return lexer{input: text.text, nesting: l.nesting + 1}
}

var isWordCharacter = func() (table [256]bool) {
	for character := range table {
		letter := character | 0x20
		table[character] = character >= 0x80 || character == '_' || character == '$' ||
			'a' <= letter && letter <= 'z' || '0' <= character && character <= '9'
	}
	return table
}()

func (l *lexer) readToken() token {
	l.skipSpaceAndComments()
	if len(l.input) == 0 {
		return token{}
	}
	switch first := l.input[0]; {
	case first == '\'':
		return l.readQuoted(tokenString, l.hasBackslashEscapes)
	case first == '"':
		return l.readQuoted(tokenQuotedIdentifier, false)
	case first == '$':
		return l.readDollarToken()
	case first|0x20 == 'e' && len(l.input) > 1 && l.input[1] == '\'':
		l.input = l.input[1:]
		return l.readQuoted(tokenString, true)
	case isWordCharacter[first]:
		size := 1
		for size < len(l.input) && isWordCharacter[l.input[size]] {
			size++
		}
		return l.cutToken(tokenWord, size)
	default:
		return l.cutToken(tokenSymbol, 1)
	}
}

func (l *lexer) cutToken(kind tokenKind, size int) token {
	text := l.input[:size]
	l.input = l.input[size:]
	return token{text: text, kind: kind}
}

func (l *lexer) hasPrefix(prefix string) bool {
	return len(l.input) >= len(prefix) && string(l.input[:len(prefix)]) == prefix
}

func (l *lexer) skipSpaceAndComments() {
	for len(l.input) > 0 {
		switch {
		case l.input[0] <= ' ':
			l.input = l.input[1:]
		case l.hasPrefix("--"):
			end := bytes.IndexAny(l.input, "\r\n")
			if end < 0 {
				end = len(l.input)
			}
			l.input = l.input[end:]
		case l.hasPrefix("/*"):
			l.skipBlockComment()
		default:
			return
		}
	}
}

func (l *lexer) skipBlockComment() {
	l.input = l.input[2:]
	for depth := 1; depth > 0 && len(l.input) > 0; {
		size := 2
		switch {
		case l.hasPrefix("/*"):
			depth++
		case l.hasPrefix("*/"):
			depth--
		default:
			size = 1
		}
		l.input = l.input[size:]
	}
}

func (l *lexer) readQuoted(kind tokenKind, hasBackslashEscapes bool) token {
	quote := l.input[0]
	l.input = l.input[1:]
	for index := 0; index < len(l.input); index++ {
		switch character := l.input[index]; {
		case character == '\\' && hasBackslashEscapes,
			character == quote && index+1 < len(l.input) && l.input[index+1] == quote:
			index++
		case character == quote:
			quoted := l.cutToken(kind, index)
			l.input, quoted.isQuoted = l.input[1:], true
			return quoted
		}
	}
	return l.cutToken(kind, len(l.input))
}

// readDollarToken reads a parameter reference or a dollar-quoted string.
func (l *lexer) readDollarToken() token {
	size := 1
	for size < len(l.input) && l.input[size] != '$' && isWordCharacter[l.input[size]] {
		size++
	}
	if size > 1 && '0' <= l.input[1] && l.input[1] <= '9' {
		l.input = l.input[1:]
		return l.cutToken(tokenParameter, size-1)
	}
	if size == len(l.input) || l.input[size] != '$' {
		return l.cutToken(tokenSymbol, 1)
	}
	text, rest, _ := bytes.Cut(l.input[size+1:], l.input[:size+1])
	l.input = rest
	return token{text: text, kind: tokenString}
}
