package change

import (
	"bytes"
	"errors"
	"fmt"
)

// tableNameFieldCount is the number of header fields of a MarkerRows payload that precede the column names.
const tableNameFieldCount = 2

var errTruncatedRecord = errors.New("record literal is truncated")

// ParseResentRows returns the inserts that the payload of a MarkerRows stands for. The payload is a sequence of
// PostgreSQL record literals. The first holds the schema, the table and the column names, and each other one a row.
// Their Relation has only a name and column names.
func ParseResentRows(payload []byte) ([]Change, error) {
	header, payload, err := parseRecord(nil, payload)
	if err != nil {
		return nil, fmt.Errorf("parse the header of a %q marker: %w", MarkerRows, err)
	}
	if len(header) < tableNameFieldCount {
		return nil, fmt.Errorf("the header of a %q marker has no table name", MarkerRows)
	}
	relation := &Relation{Name: TableName{Schema: string(header[0].Data), Table: string(header[1].Data)}}
	for _, field := range header[tableNameFieldCount:] {
		relation.Columns = append(relation.Columns, Column{Name: string(field.Data)})
	}
	var inserts []Change
	var values []Value
	for len(payload) > 0 {
		if values, payload, err = parseRecord(values[:0], payload); err != nil {
			return nil, fmt.Errorf("parse a resent row of table %s: %w", relation.Name, err)
		}
		// The literal of a row without columns is that of a single NULL.
		if len(values) != max(len(relation.Columns), 1) {
			return nil, fmt.Errorf("a resent row of table %s has %d values; expected %d",
				relation.Name, len(values), len(relation.Columns))
		}
		inserts = append(inserts, Change{
			Operation: OperationInsert, Relation: relation, New: AppendTuple(nil, values[:len(relation.Columns)]...),
		})
	}
	return inserts, nil
}

// parseRecord appends the fields of the record literal at the start of data to values, and returns the remaining bytes.
func parseRecord(values []Value, data []byte) (_ []Value, remainder []byte, err error) {
	if !bytes.HasPrefix(data, []byte("(")) {
		return nil, nil, errors.New("record literal does not start with a parenthesis")
	}
	for data[0] != ')' {
		var value Value
		if value, data, err = parseField(data[1:]); err != nil {
			return nil, nil, err
		}
		if len(data) == 0 {
			return nil, nil, errTruncatedRecord
		}
		values = append(values, value)
	}
	return values, data[1:], nil
}

// parseField reads one field as record_out writes it: empty for NULL, or quoted, with each quote and backslash doubled.
func parseField(data []byte) (_ Value, remainder []byte, err error) {
	if !bytes.HasPrefix(data, []byte(`"`)) {
		switch length := bytes.IndexAny(data, ",)"); {
		case length < 0:
			return Value{}, nil, errTruncatedRecord
		case length == 0:
			return Value{Kind: ValueNull}, data, nil
		default:
			return Value{Kind: ValueText, Data: data[:length]}, data[length:], nil
		}
	}
	text := []byte{}
	for data = data[1:]; ; {
		length := bytes.IndexAny(data, `"\`)
		if length < 0 || length+1 == len(data) {
			return Value{}, nil, errTruncatedRecord
		}
		if data[length] == '"' && data[length+1] != '"' {
			return Value{Kind: ValueText, Data: append(text, data[:length]...)}, data[length+1:], nil
		}
		text, data = append(text, data[:length+1]...), data[length+2:]
	}
}
