package walscan

import (
	"bytes"
	"slices"
	"unicode"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

// DecodeKeys returns the text of OldKeys. It omits a key that it cannot decode, so the result names every removed row
// only if its length is RemovedCount.
func (w Writes) DecodeKeys(table *catalog.Table) (keys []change.Tuple) {
	if len(table.KeyColumns) == 0 || table.HasFullIdentity {
		return nil
	}
	for _, oldKey := range w.OldKeys {
		if values := decodeKey(table, oldKey); values != nil && !w.needsConversion(values) {
			keys = append(keys, change.AppendTuple(nil, values...))
		}
	}
	return keys
}

func (w Writes) needsConversion(values []change.Value) bool {
	return w.HasOtherEncoding && slices.ContainsFunc(values, func(value change.Value) bool {
		return bytes.ContainsFunc(value.Data, func(r rune) bool { return r > unicode.MaxASCII })
	})
}

// decodeKey returns nil for an unknown type or layout. Every other column of an old key is null, which takes no space.
func decodeKey(table *catalog.Table, oldKey []byte) []change.Value {
	reader, values := newValueReader(oldKey), make([]change.Value, len(table.KeyColumns))
	for _, column := range table.Columns {
		index := slices.Index(table.KeyColumns, column.Name)
		if index < 0 {
			continue
		}
		layout, isKnown := storedTypes[column.TypeOID]
		if !isKnown {
			return nil
		}
		value, isPlain := reader.readValue(layout)
		text, isValid := convertValue(column.TypeOID, value)
		if values[index] = (change.Value{Kind: change.ValueText, Data: text}); !isPlain || !isValid {
			return nil
		}
	}
	if !reader.isExhausted() {
		return nil
	}
	return values
}
