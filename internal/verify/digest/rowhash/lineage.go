package rowhash

import (
	"bytes"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// Lineage relates a table to the form in which it was first hashed, so that a rename or an added column changes no
// digest. Digests are comparable only under equal lineages. It is immutable. See journal/decisions/digest-lineage.md.
type Lineage struct {
	OriginalTable change.TableName `json:"original_table"`
	// OriginalColumns is sorted.
	OriginalColumns []string `json:"original_columns"`
	// Columns has the current names of OriginalColumns, and then those of the added columns.
	Columns []string `json:"columns"`
	// MissingValues has for each added column its text in the older rows, or nil for NULL. Elements
	// beyond Columns belong to unnamed columns, which so far only the change stream has shown.
	MissingValues [][]byte `json:"missing_values"`
}

// NewLineage returns the lineage of a table that is hashed for the first time.
func NewLineage(table change.TableName, columnNames []string) Lineage {
	sorted := slices.Sorted(slices.Values(columnNames))
	return Lineage{OriginalTable: table, OriginalColumns: sorted, Columns: sorted}
}

// GetUnnamedValues returns the missing values of the unnamed columns.
func (l Lineage) GetUnnamedValues() [][]byte { return l.MissingValues[l.countNamedAdditions():] }

// WithUnnamedValues returns the lineage with other unnamed columns.
func (l Lineage) WithUnnamedValues(values [][]byte) Lineage {
	l.MissingValues = slices.Concat(l.MissingValues[:l.countNamedAdditions()], values)
	return l
}

func (l Lineage) countNamedAdditions() int { return len(l.Columns) - len(l.OriginalColumns) }

// Evolve returns the lineage after each of oldNames became the corresponding element of newNames, whose further
// elements were added with addedValues. The result is false if rows were hashed with other values for the unnamed
// columns.
func (l Lineage) Evolve(oldNames, newNames []string, addedValues [][]byte) (Lineage, bool) {
	unnamedValues := l.GetUnnamedValues()
	sharedCount := min(len(unnamedValues), len(addedValues))
	isEqual := func(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }
	if !slices.EqualFunc(unnamedValues[:sharedCount], addedValues[:sharedCount], isEqual) {
		return Lineage{}, false
	}
	l.MissingValues = slices.Concat(l.MissingValues, addedValues[sharedCount:])
	l.Columns = slices.Concat(l.Columns, newNames[len(oldNames):])
	for index, name := range l.Columns[:len(oldNames)] {
		l.Columns[index] = newNames[slices.Index(oldNames, name)]
	}
	return l, true
}

// HasColumns reports whether the lineage is valid and has exactly columnNames, in any order.
func (l Lineage) HasColumns(columnNames []string) bool {
	return l.countNamedAdditions() >= 0 && l.countNamedAdditions() <= len(l.MissingValues) &&
		slices.Equal(slices.Sorted(slices.Values(l.Columns)), slices.Sorted(slices.Values(columnNames)))
}

// GetDigest returns a digest of the lineage of table without its unnamed columns. That of a NewLineage is zero.
func (l Lineage) GetDigest(secret []byte, table change.TableName) Digest {
	if l.OriginalTable == table && slices.Equal(l.OriginalColumns, l.Columns) {
		return Digest{}
	}
	text := fmt.Appendf(nil, "%x %x %x %x %x", secret, table.SQL(), l.OriginalTable.SQL(), l.OriginalColumns, l.Columns)
	for _, value := range l.MissingValues[:l.countNamedAdditions()] {
		text = fmt.Appendf(text, " %t %x", value == nil, value)
	}
	return HashBytes(text)
}

func isMissingValue(value change.Value, missingValue []byte) bool {
	if missingValue == nil {
		return value.Kind == change.ValueNull
	}
	return value.Kind == change.ValueText && bytes.Equal(value.Data, missingValue)
}
