package sqlscan

// scanExplain handles the input after EXPLAIN.
func (s *Summary) scanExplain(rest lexer) {
	if first, isAnalyzed := readExplainOptions(&rest); isAnalyzed && createsPermanentRelation(first, rest) {
		s.Flags |= ExplainsTableCreation
	}
}

// readExplainOptions consumes the options of EXPLAIN and the first token after them.
func readExplainOptions(rest *lexer) (first token, isAnalyzed bool) {
	if first = rest.readToken(); !first.isSymbol('(') {
		for ; first.isKeyword("analyze", "analyse", "verbose"); first = rest.readToken() {
			isAnalyzed = isAnalyzed || !first.isKeyword("verbose")
		}
		return first, isAnalyzed
	}
	for previous := first; previous.kind != tokenEnd && !previous.isSymbol(')') && !previous.isSymbol(';'); {
		current := rest.readToken()
		if name := previous.getName(); name == "analyze" || name == "analyse" {
			value := current.getName()
			isAnalyzed = value != "false" && value != "off" && value != "0"
		}
		previous = current
	}
	return rest.readToken(), isAnalyzed
}

// createsPermanentRelation reports whether the explainable statement that begins with first is CREATE TABLE AS,
// SELECT INTO or CREATE MATERIALIZED VIEW, and its relation is not temporary.
func createsPermanentRelation(first token, rest lexer) bool {
	for previous, current := (token{}), first; !first.isKeyword("create"); previous, current = current, rest.readToken() {
		if current.kind == tokenEnd || current.isSymbol(';') {
			return false
		}
		// After AS or a period, INTO is a column's name.
		if current.isKeyword("into") && !previous.isKeyword("insert", "merge", "as") && !previous.isSymbol('.') {
			break
		}
	}
	next := rest.readToken()
	for next.isKeyword("table", "if", "not", "exists", "local", "global") {
		next = rest.readToken()
	}
	return !next.isKeyword("temp", "temporary") && next.getName() != "pg_temp"
}
