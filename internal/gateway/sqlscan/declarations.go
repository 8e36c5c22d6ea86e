package sqlscan

// DeclaredType is an unqualified name that PL/pgSQL resolves with the search_path of a function's first call.
type DeclaredType struct {
	// Name is a type or a relation. Column is empty unless the declaration is "Name.Column%TYPE".
	Name, Column string
	// IsRelation is set for %TYPE and %ROWTYPE, which a built-in type of the same name does not hide.
	IsRelation bool
}

// ListDeclaredTypes returns the types of the variables and cursor arguments in a PL/pgSQL body.
func ListDeclaredTypes(body []byte) (types []DeclaredType) {
	isInSection, isInCursorHead := false, false
	for input := (lexer{input: body}); len(input.input) > 0; {
		current := input.readToken()
		isInSection = current.isKeyword("declare") || isInSection && !current.isKeyword("begin")
		isInCursorHead = current.isKeyword("cursor") || isInCursorHead && !current.isKeyword("for", "is") && !current.isSymbol(';')
		if isInSection && (current.isKeyword("declare") || current.isSymbol(';') ||
			isInCursorHead && (current.isSymbol('(') || current.isSymbol(','))) {
			if declared := readDeclaration(input); declared.Name != "" {
				types = append(types, declared)
			}
		}
	}
	return types
}

func readDeclaration(rest lexer) DeclaredType {
	if rest.readToken().isKeyword("begin", "declare") {
		return DeclaredType{}
	}
	name := rest.readToken()
	if name.isKeyword("constant") {
		name = rest.readToken()
	}
	switch next := rest.readToken(); {
	case !name.isIdentifier(), next.isSymbol('%') && rest.readToken().isKeyword("type"):
	case !next.isSymbol('.'):
		return DeclaredType{Name: name.getName(), IsRelation: next.isSymbol('%')}
	default:
		if column := rest.readToken(); rest.readToken().isSymbol('%') && rest.readToken().isKeyword("type") {
			return DeclaredType{name.getName(), column.getName(), true}
		}
	}
	return DeclaredType{}
}
