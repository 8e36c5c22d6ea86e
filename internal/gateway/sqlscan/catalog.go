package sqlscan

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// inheritedFlags are the effects that pass from a database object to the SQL that names it.
const inheritedFlags = ChangesSession | ChangesHiddenState | RunsUnknownCode | MayReadSequenceState | LocksUnusedSequence | ChangesParsing |
	AssignsTempBuffers | NamesMessageLevel | HidesWarnings

var (
	customNamePattern  = regexp.MustCompile(`[a-z_][\w$]*(?:\.[a-z_][\w$]*)+`)
	settingReadPattern = regexp.MustCompile(`current_setting\s*\(\s*'+(` + customNamePattern.String() + `)`)
)

// Definition says that using the object Name runs Code. For a table or view, Code is the quoted name of
// a function or relation that it depends on. The empty Name applies to every statement.
type Definition struct {
	Name string
	Code string
	// IsWriteOnly is set if only a write to Name runs Code.
	IsWriteOnly bool
}

// Catalog knows the functions, views and tables whose use may change session state. Names are matched
// without their schema. A Catalog is immutable, and its zero value knows no objects.
type Catalog struct {
	effectsByName map[string]*Effects
	// commonEffects is effectsByName[""].
	commonEffects *Effects
	// usesSession is set if the use of some object may change session state or read sequence state.
	usesSession bool
	// settingNames are the custom settings that the objects read or assign.
	settingNames []string
	functions    map[string]Function
	// calledNames holds the Calls.names of each object's definitions.
	calledNames map[string][]string
}

// NewCatalog computes the effects of definitions, through any depth of calls.
func NewCatalog(definitions []Definition, functions map[string]Function) *Catalog {
	catalog := &Catalog{effectsByName: map[string]*Effects{}, functions: functions}
	for name, function := range functions {
		if function.IsReplaceable {
			catalog.effectsByName[name] = &Effects{Flags: CallsFunction}
		}
	}
	for hasGrown := true; hasGrown; {
		hasGrown, catalog.calledNames = false, map[string][]string{}
		for _, definition := range definitions {
			hasGrown = catalog.addDefinition(definition) || hasGrown
		}
	}
	catalog.commonEffects = catalog.effectsByName[""]
	for _, definition := range definitions {
		for _, match := range settingReadPattern.FindAllStringSubmatch(strings.ToLower(definition.Code), -1) {
			catalog.settingNames = append(catalog.settingNames, match[1])
		}
	}
	for _, effects := range catalog.effectsByName {
		for _, assignment := range effects.Assignments {
			catalog.settingNames = append(catalog.settingNames, customNamePattern.FindAllString(assignment.Name, 1)...)
		}
	}
	slices.Sort(catalog.settingNames)
	catalog.settingNames = slices.Clip(slices.Compact(catalog.settingNames))
	return catalog
}

// addDefinition merges the effects of definition into the catalog, and reports whether they were new.
func (c *Catalog) addDefinition(definition Definition) bool {
	code := scanner{catalog: c}
	code.scanText([]byte(definition.Code), 1)
	if !code.effects.Has(inheritedFlags|ReadsSequenceState|callFlags) && code.effects.LocalNameParameters == nil {
		return false
	}
	known := c.effectsByName[definition.Name]
	if known == nil {
		known = &Effects{}
		c.effectsByName[definition.Name] = known
	}
	previousFlags, previousCount := known.Flags, len(known.Assignments)+len(known.SequenceNames)
	known.inheritEffects(&code.effects)
	if definition.IsWriteOnly && code.effects.Has(callFlags) {
		known.Flags |= callsFunctionOnWrite
	} else {
		known.Flags |= code.getCallFlags()
	}
	c.calledNames[definition.Name] = append(c.calledNames[definition.Name], code.effects.Calls.names...)
	c.usesSession = c.usesSession || known.Has(ChangesSession|MayReadSequenceState)
	return known.Flags != previousFlags || len(known.Assignments)+len(known.SequenceNames) != previousCount
}

// inheritEffects adds the effects of code that runs with arguments of its own.
func (e *Effects) inheritEffects(code *Effects) {
	if e.Flags |= code.Flags & inheritedFlags; code.Has(ReadsSequenceState) {
		e.Flags |= MayReadSequenceState
	}
	if code.Has(ChangesSession | ChangesHiddenState) {
		e.Flags |= ChangesSession
	}
	if len(code.LocalNameParameters) > 0 {
		e.Flags |= ChangesParsing
	}
	for _, name := range code.SequenceNames {
		if strings.HasPrefix(name, "$") {
			name = ComputedSequenceName
		}
		e.addSequenceName(name)
	}
	for _, assignment := range code.Assignments {
		if assignment.NameParameter > 0 {
			e.Flags |= ChangesHiddenState
		} else {
			e.AddAssignment(assignment)
		}
	}
}

// ScanSQL returns the possible effects of executing sql.
func (c *Catalog) ScanSQL(sql []byte) Effects {
	statement := scanner{catalog: c}
	statement.scanText(sql, 0)
	if bytes.Contains(sql, []byte(`\'`)) {
		// Where this string ends depends on standard_conforming_strings, so both readings count.
		statement.hasBackslashEscapes = true
		statement.scanText(sql, 0)
	}
	if statement.hasDefinition {
		// Other DDL cannot give an object a new effect.
		if statement.hasCodeKeyword || statement.effects.Has(inheritedFlags|ReadsSequenceState|CallsFunction) {
			statement.effects.Flags |= DefinesCode
		}
		// With pg_temp in search_path, any new object may be temporary.
		statement.effects.Flags |= ChangesSession
	}
	if statement.effects.Has(ChangesSession) && !statement.hasOtherCommand {
		statement.effects.Flags |= OnlyAssignsSettings
	} else if c.commonEffects != nil {
		statement.effects.inheritEffects(c.commonEffects)
	}
	if statement.hasTransactionEnd && statement.effects.Has(ReadsSequenceState|MayReadSequenceState|RunsUnknownCode|ExecutesPrepared) {
		statement.effects.Flags |= EndsFailure
	}
	calls := statement.getCallFlags() & CallsFunction
	if statement.effects.Flags = statement.effects.Flags&^callFlags | calls; calls == 0 {
		statement.effects.Calls = Calls{}
	} else {
		statement.effects.Calls.catalog = c
	}
	return statement.effects
}

// AddPreparedEffects adds the effects of executing the statement that the PREPARE statement prepareSQL creates.
func (c *Catalog) AddPreparedEffects(effects *Effects, prepareSQL []byte) {
	input := lexer{input: prepareSQL}
	input.readToken()
	prepared := c.ScanSQL(input.input)
	effects.inheritEffects(&prepared)
	effects.AddCalls(&prepared)
}

// HasEffectsBeyond reports whether the use of some object changes session state in a way that previous does not know.
func (c *Catalog) HasEffectsBeyond(previous *Catalog) bool {
	for name, effects := range c.effectsByName {
		known := cmp.Or(previous.effectsByName[name], &Effects{})
		if effects.Flags&^known.Flags&(unknownEffects|ChangesHiddenState) != 0 || slices.ContainsFunc(effects.Assignments, func(added Assignment) bool {
			return !slices.ContainsFunc(known.Assignments, func(assignment Assignment) bool { return assignment.Name == added.Name })
		}) {
			return true
		}
	}
	return false
}

// GetSettingNames returns the custom settings that functions, views and policies read or assign.
func (c *Catalog) GetSettingNames() []string { return c.settingNames }

// FindSettingNames returns up to maxAssignmentCount words of data that have the form of a custom setting's name.
func FindSettingNames(data []byte) []string {
	return customNamePattern.FindAllString(strings.ToLower(string(data)), maxAssignmentCount)
}
