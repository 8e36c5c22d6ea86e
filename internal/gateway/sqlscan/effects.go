package sqlscan

import "bytes"

// Class is how a SQL string can affect what its transaction commits. A string has the highest class of its statements.
type Class uint8

// The classes.
const (
	// ClassUnknown marks a string that was not scanned, or that has COPY, which accepts no other message until its end.
	ClassUnknown Class = iota
	// ClassControl reads no rows.
	ClassControl
	// ClassRead is a query whose own words can write nothing.
	ClassRead
	// ClassCall is a query that calls a function that may write.
	ClassCall
	// ClassWrite modifies or locks rows.
	ClassWrite
	// ClassUtility is any other statement. It may commit by itself, or leave work for the commit.
	ClassUtility
)

// BlockChange is what a SQL string does to the transaction block if all of its statements succeed.
type BlockChange uint8

// The changes.
const (
	KeepsBlock BlockChange = iota
	OpensBlock
	ClosesBlock
)

// Effects describes a SQL string for the confirmation of commits.
type Effects struct {
	Class       Class
	BlockChange BlockChange
	// HasCommit marks COMMIT or END, and IsOnlyCommit a string that has nothing else, not even AND CHAIN.
	HasCommit, IsOnlyCommit bool
	// ChangesSchema marks CREATE, ALTER, DROP, GRANT and REVOKE, and CreatesTemporary replaces it for a temporary object.
	ChangesSchema, CreatesTemporary bool
	// IsOnlyWrite marks a string that is one statement, which begins with INSERT, UPDATE, DELETE or MERGE.
	IsOnlyWrite bool
}

// FindEffects classifies sql. readOnlyNames holds the keywords, and the names of the functions that cannot write.
func FindEffects(sql []byte, hasBackslashEscapes bool, readOnlyNames map[string]bool) Effects {
	effects, statementCount := Effects{Class: ClassControl}, 0
	for input := (lexer{input: sql, hasBackslashEscapes: hasBackslashEscapes}); len(input.input) > 0; {
		first := input.readToken()
		if first.kind == tokenEnd || first.isSymbol(';') {
			continue
		}
		statementCount++
		class := effects.classifyCommand(first, input)
		if class == ClassUnknown {
			return Effects{}
		}
		effects.IsOnlyWrite = statementCount == 1 && class == ClassWrite
		effects.Class = max(effects.Class, classifyWords(class, first, &input, readOnlyNames))
	}
	effects.IsOnlyCommit = statementCount == 1 && effects.Class == ClassControl && effects.HasCommit && effects.BlockChange == ClosesBlock
	// The fence reports no write of a string that begins with one of these letters.
	if statementCount > 1 && effects.Class == ClassRead && bytes.ContainsAny(sql[:1], "DdIiUu") {
		effects.Class = ClassCall
	}
	return effects
}

// classifyCommand returns the class that the first words of a statement imply, and records its change of the block.
func (e *Effects) classifyCommand(first token, rest lexer) Class {
	var control Summary
	switch {
	case first.isKeyword("select", "with", "values", "table", "explain", "fetch", "move"), first.isSymbol('('):
		return ClassRead
	case first.isKeyword("insert", "update", "delete", "merge"):
		return ClassWrite
	case control.scanTransactionControl(first, rest):
		if control.Has(BeginsTransaction) {
			e.BlockChange = OpensBlock
		} else if control.Has(EndsTransaction) {
			e.BlockChange = ClosesBlock
		}
		if first.isKeyword("prepare") || rest.readToken().isKeyword("prepared") {
			e.HasCommit = true
			return ClassUtility
		}
		e.HasCommit = e.HasCommit || first.isKeyword("commit", "end")
		return ClassControl
	case first.isKeyword("set", "reset", "show", "savepoint", "release", "discard", "deallocate", "prepare", "listen",
		"unlisten", "notify", "close", "lock"):
		return ClassControl
	case first.isKeyword("declare") && !declaresHoldableCursor(rest):
		return ClassRead
	case first.isKeyword("execute"):
		return ClassCall
	case first.isKeyword("copy"):
		return ClassUnknown
	case first.isKeyword("create") && control.scanTemporary(rest):
		e.CreatesTemporary = true
		return ClassUtility
	default:
		e.ChangesSchema = e.ChangesSchema || first.isKeyword("create", "alter", "drop", "grant", "revoke")
		return ClassUtility
	}
}

// classifyWords consumes a statement after its first token, previous, and raises the class of a query.
func classifyWords(class Class, previous token, input *lexer, readOnlyNames map[string]bool) Class {
	var buffer [64]byte
	var earlier token
	for current := input.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = input.readToken() {
		switch {
		case class != ClassRead && class != ClassCall:
		case current.isKeyword("into", "update", "delete", "create"), current.isKeyword("share") && previous.isKeyword("for", "key"):
			class = ClassWrite
		case current.isKeyword("execute"):
			class = ClassCall
		// The excluded keywords precede the name of a relation with a list of columns.
		case current.isSymbol('(') && previous.isIdentifier() && !earlier.isKeyword("as", "with") &&
			!readOnlyNames[string(previous.appendName(buffer[:0]))]:
			class = ClassCall
		}
		earlier, previous = previous, current
	}
	return class
}

// MayBodyWrite reports whether the words of a SQL or PL/pgSQL function can write. readOnlyNames is that of FindEffects.
func MayBodyWrite(body []byte, readOnlyNames map[string]bool) bool {
	input := lexer{input: body}
	for previous, current := (token{}), input.readToken(); current.kind != tokenEnd; previous, current = current, input.readToken() {
		if current.isKeyword("insert", "update", "delete", "merge", "truncate", "copy", "share", "execute", "call", "do", "commit",
			"create", "alter", "drop", "grant", "revoke", "reassign", "refresh", "comment", "security", "import", "cluster", "reindex") {
			return true
		}
		if current.isSymbol('(') && previous.isIdentifier() && !readOnlyNames[previous.getName()] &&
			!previous.isKeyword("elsif", "while", "perform", "query", "assert") {
			return true
		}
	}
	return false
}
