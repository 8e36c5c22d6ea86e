package sqlscan

import (
	"slices"
	"unicode/utf8"
)

const (
	// callFlags pass from an object to the SQL that names it, together with the object's name.
	callFlags = CallsFunction | callsFunctionOnWrite
	// maxCalledNameCount bounds Calls.names. SQL with further names counts as unknown code.
	maxCalledNameCount = 256
)

// Function describes all functions of one name, or a keyword that may precede a parenthesis.
type Function struct {
	// Version is the sum of xmin over the rows of pg_proc that are not built in.
	Version int64
	// IsReplaceable is set if one of them belongs to neither PostgreSQL, an extension nor lagproof.
	IsReplaceable bool
}

// Calls lists the functions that SQL may call. Their definitions may be newer than the Catalog that scanned it.
type Calls struct {
	catalog *Catalog
	// names are unknown functions, and objects with callFlags.
	names []string
}

// ListFunctions returns the names that the calls may reach, and the expected sum of their Function.Version.
func (c *Calls) ListFunctions() (names []string, version int64) {
	isVisited := map[string]bool{}
	for pending := slices.Clone(c.names); len(pending) > 0; pending = pending[1:] {
		if name := pending[0]; !isVisited[name] {
			isVisited[name], pending = true, append(pending, c.catalog.calledNames[name]...)
			if utf8.ValidString(name) {
				names, version = append(names, name), version+c.catalog.functions[name].Version
			}
		}
	}
	return names, version
}

// AddCalls adds the calls of later, which the same or a newer Catalog has scanned.
func (e *Effects) AddCalls(later *Effects) {
	if e.Flags |= later.Flags & CallsFunction; e.Calls.catalog == nil {
		e.Calls.catalog = later.Calls.catalog
	}
	for _, name := range later.Calls.names {
		e.addCalledName(name)
	}
}

func (e *Effects) addCalledName(name string) {
	if len(e.Calls.names) >= maxCalledNameCount {
		e.Flags |= unknownEffects
	} else if !slices.Contains(e.Calls.names, name) {
		// Copies of a cached Effects share the array.
		e.Calls.names = append(slices.Clip(e.Calls.names), name)
	}
}

// AddCallEffects adds to effects what its calls do according to c, and that they may have run any other code.
func (c *Catalog) AddCallEffects(effects *Effects) {
	effects.Flags |= unknownEffects
	for _, name := range effects.Calls.names {
		if object := c.effectsByName[name]; object != nil {
			effects.inheritEffects(object)
		}
	}
}

// scanParenthesis handles a parenthesis after previous. name is the latest identifier, and introducer the token
// before it and its schema.
func (s *scanner) scanParenthesis(name []byte, previous, introducer token) {
	if s.hasOtherCommand = true; !previous.isIdentifier() {
		return
	}
	if _, isKnown := s.catalog.functions[string(name)]; !isKnown && s.catalog.functions != nil &&
		!introducer.isKeyword("into", "as", "with", "recursive", "copy", "table", "references", "execute", "prepare") {
		s.addCall(name, introducer, CallsFunction)
	}
}

func (s *scanner) addCall(name []byte, introducer token, flags Flags) {
	if flags != 0 && !introducer.isKeyword("function", "procedure") {
		s.effects.Flags |= flags
		s.effects.addCalledName(string(name))
	}
}

// getCallFlags returns the callFlags of the scanned text.
func (s *scanner) getCallFlags() Flags {
	if s.hasWriteKeyword && s.effects.Has(callFlags) {
		return CallsFunction
	}
	return s.effects.Flags & callFlags
}
