package sqlscan

// IsFetch reports whether the single statement sql is FETCH.
func IsFetch(sql []byte) bool { return (&lexer{input: sql}).readToken().isKeyword("fetch") }

// MayFetch reports whether the single statement sql is FETCH, or EXECUTE, whose operand can be a FETCH.
func MayFetch(sql []byte) bool {
	input := lexer{input: sql}
	first := input.readToken()
	for first.isSymbol(';') {
		first = input.readToken()
	}
	return first.isKeyword("fetch", "execute")
}
