package sqlscan

import "bytes"

// Assignment is a SET or RESET statement.
type Assignment struct {
	// End is the offset after its last token.
	End                            int
	ResetsApplicationName, IsLocal bool
}

// ListAssignments returns the assignments of sql that precede its first backslash. Later tokens depend on settings.
func ListAssignments(sql []byte) (assignments []Assignment) {
	backslashOffset := bytes.IndexByte(sql, '\\')
	for input := (lexer{input: sql}); len(input.input) > 0; {
		first := input.readToken()
		rest, end := input, 0
		for current := first; current.kind != tokenEnd && !current.isSymbol(';'); current = input.readToken() {
			end = len(sql) - len(input.input)
		}
		if backslashOffset >= 0 && backslashOffset < end {
			break
		}
		if first.isKeyword("set", "reset") {
			isReset := resetsApplicationName(first, rest)
			assignments = append(assignments, Assignment{end, isReset, rest.readToken().isKeyword("local")})
		}
	}
	return assignments
}

// resetsApplicationName handles a SET or RESET statement that consists of first and the start of rest.
func resetsApplicationName(first token, rest lexer) bool {
	name := rest.readToken()
	if name.isKeyword("local", "session") {
		name = rest.readToken()
	}
	if NormalizeSettingName(name.text) != "application_name" && !name.isKeyword("all") || rest.readToken().isSymbol('.') {
		return false
	}
	return first.isKeyword("reset") || rest.readToken().isKeyword("default")
}
