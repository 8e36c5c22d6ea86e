package sqlscan

import (
	"regexp"
	"slices"
)

const (
	// ComputedSequenceName is the entry of Effects.SequenceNames for a name that the text does not reveal.
	ComputedSequenceName = "NULL"
	// maxSequenceNameCount bounds Effects.SequenceNames. Further names count as computed.
	maxSequenceNameCount = 16
)

// currvalArgumentPattern captures an argument that is safe to evaluate ahead of its statement.
var currvalArgumentPattern = regexp.MustCompile(`(?i)^\s*\(\s*('[\w."]+'|\$[1-9]\d{0,4}|` +
	`(?:pg_catalog\.)?pg_get_serial_sequence\(\s*'[\w."]+'\s*,\s*'\w+'\s*\))(?:::regclass|::text)*\s*\)`)

// scanCurrval handles a call of currval. rest is the input after the function's name.
func (s *scanner) scanCurrval(rest lexer) {
	s.effects.Flags |= ReadsSequenceState
	if match := currvalArgumentPattern.FindSubmatch(rest.input); match != nil {
		s.effects.addSequenceName(string(match[1]))
	} else {
		s.effects.addSequenceName(ComputedSequenceName)
	}
}

func (e *Effects) addSequenceName(name string) {
	if len(e.SequenceNames) >= maxSequenceNameCount {
		name = ComputedSequenceName
	}
	if !slices.Contains(e.SequenceNames, name) {
		// Copies of a cached Effects share the array.
		e.SequenceNames = append(slices.Clip(e.SequenceNames), name)
	}
}
