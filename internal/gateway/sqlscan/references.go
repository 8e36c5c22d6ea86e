package sqlscan

import "iter"

// ReferenceKind is how SQL uses a name.
type ReferenceKind uint8

// The kinds of references.
const (
	noReference ReferenceKind = iota
	// Call is a name that precedes a parenthesis.
	Call
	// Read and Write are names in the position of a relation.
	Read
	Write
)

// Reference is an unqualified name that may run a function.
type Reference struct {
	Kind ReferenceKind
	Name string
}

// ListReferences yields the references of sql, and those in the strings that it runs as SQL.
func ListReferences(sql []byte, hasBackslashEscapes bool) iter.Seq[Reference] {
	return func(yield func(Reference) bool) {
		for reference := range listReferences(sql, hasBackslashEscapes) {
			if !yield(reference) {
				return
			}
		}
	}
}

// listReferences also yields the input after each reference, which for a Call begins with its arguments.
func listReferences(sql []byte, hasBackslashEscapes bool) iter.Seq2[Reference, lexer] {
	return func(yield func(Reference, lexer) bool) {
		yieldReferences(lexer{input: sql, hasBackslashEscapes: hasBackslashEscapes}, yield)
	}
}

func yieldReferences(input lexer, yield func(Reference, lexer) bool) bool {
	var position ReferenceKind
	var runsStrings bool
	var lists relationLists
	for previous, current := (token{}), input.readToken(); current.kind != tokenEnd; previous, current = current, input.readToken() {
		runsStrings = current.isKeyword("do", "execute") || takesQuery(current) || runsStrings && !current.isSymbol(';')
		if runsStrings && current.kind == tokenString && !yieldReferences(input.enterString(current), yield) ||
			current.isSymbol('(') && previous.isIdentifier() && !yield(Reference{Call, previous.getName()}, input) ||
			position != noReference && current.isIdentifier() && !yield(Reference{Read, current.getName()}, input) ||
			position == Write && current.isIdentifier() && !yield(Reference{Write, current.getName()}, input) {
			return false
		}
		lists.handleToken(previous, current)
		switch {
		case current.isKeyword("into", "update", "copy", "truncate"), current.isKeyword("from") && previous.isKeyword("delete"):
			position = Write
		case current.isKeyword("only", "table"):
			position = max(position, Read)
		case current.isKeyword("from", "join", "using"), current.isSymbol(',') && lists.isOpen:
			position = Read
		case current.isSymbol('.'), current.isSymbol('(') && !previous.isIdentifier(), input.hasPrefix("."):
		case current.isSymbol('(') && previous.isKeyword("from", "join"):
		default:
			position = noReference
		}
	}
	return true
}

// relationLists follows the clauses in which a comma precedes a relation.
type relationLists struct {
	isOpen bool
	// outer holds isOpen for each enclosing level of parentheses.
	outer []bool
}

func (l *relationLists) handleToken(previous, current token) {
	switch {
	case current.isSymbol('('):
		l.outer, l.isOpen = append(l.outer, l.isOpen), false
	case current.isSymbol(')') && len(l.outer) > 0:
		l.outer, l.isOpen = l.outer[:len(l.outer)-1], l.outer[len(l.outer)-1]
	case previous.isSymbol('.'):
	case current.isKeyword("from") && !previous.isKeyword("distinct"), current.isKeyword("using", "truncate"):
		l.isOpen = true
	// Each of these words is reserved, so it cannot be a name inside the list.
	case current.isSymbol(';'), current.isKeyword("select", "where", "group", "order", "window", "returning", "do"),
		current.isKeyword("update") && previous.isKeyword("then"):
		l.isOpen = false
	}
}

// takesQuery reports whether name is a built-in function that runs its argument.
func takesQuery(name token) bool {
	return name.isKeyword("query_to_xml", "query_to_xml_and_xmlschema", "ts_stat", "ts_rewrite")
}
