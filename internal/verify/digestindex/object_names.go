package digestindex

import (
	"slices"
	"strings"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

const maxNameHashCount = 1024

// nameSet has the sorted hashes of the words in regclass and similar values. Its array is never modified. A set with
// catalog.AnyNameHash has overflowed, and contains every name.
type nameSet []catalog.NameHash

func (s nameSet) contains(hash catalog.NameHash) bool {
	_, isFound := slices.BinarySearch(s, hash)
	return isFound || len(s) > 0 && s[0] == catalog.AnyNameHash
}

func (s nameSet) addHash(hash catalog.NameHash) nameSet {
	switch {
	case s.contains(hash):
		return s
	case len(s) == maxNameHashCount || hash == catalog.AnyNameHash:
		return nameSet{catalog.AnyNameHash}
	default:
		index, _ := slices.BinarySearch(s, hash)
		return slices.Insert(slices.Clip(s), index, hash)
	}
}

func (s nameSet) addSet(other nameSet) nameSet {
	for _, hash := range other {
		s = s.addHash(hash)
	}
	return s
}

func (s nameSet) addWords(text []byte) nameSet {
	isSeparator := func(r rune) bool {
		return r != '_' && (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z')
	}
	for word := range strings.FieldsFuncSeq(string(text), isSeparator) {
		s = s.addHash(catalog.HashName(word))
	}
	return s
}

// addStreamedNames returns the NameHashes of t with the names in the new row of applied.
func (t *table) addStreamedNames(applied *change.Change) nameSet {
	names := t.NameHashes
	values := applied.New.AppendValues(nil)
	for index, value := range values[:min(len(values), len(applied.Relation.Columns))] {
		// A column that the Definition lacks was added or renamed, so it can have any type.
		name := applied.Relation.Columns[index].Name
		if _, isKnown := t.Catalog.FindColumn(name); !isKnown || slices.Contains(t.NameColumns, name) {
			names = names.addWords(value.Data)
		}
	}
	return names
}

// hasRenamedValue reports whether the renames since the build of t, which end at counts, can have changed the text of a
// value. The Definition keeps the counts of the build, so a value that is hashed only after its rename is found too.
func (t *table) hasRenamedValue(counts catalog.RenameCounts) bool {
	// An earlier release stored no counts.
	return t.Fingerprint.RenameCounts != "" &&
		slices.ContainsFunc(t.Fingerprint.RenameCounts.ListChangedHashes(counts), func(hash catalog.NameHash) bool {
			return !t.HasNameHashes || hash == catalog.AnyNameHash || t.NameHashes.contains(hash)
		})
}

// canHaveRenamedFirstName reports whether a rename can have changed a streamed value of columnName, which next adds. A
// table without NameColumns has no counts from before that value, so every rename of the history is a candidate.
func (t *table) canHaveRenamedFirstName(next *Definition, columnName string) bool {
	return t.Fingerprint.RenameCounts == "" && next.Fingerprint.RenameCounts != catalog.NoRenames &&
		slices.Contains(next.NameColumns, columnName)
}
