package snapshot

import (
	"encoding/json"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
)

// Key holds the text of a row's key columns, in the order of catalog.Table.KeyColumns.
type Key []string

// NewKey returns the key that consists of values.
func NewKey(values []change.Value) Key {
	key := make(Key, len(values))
	for index, value := range values {
		key[index] = string(value.Data)
	}
	return key
}

// MarshalJSON encodes the columns as bytes, because the text of a SQL_ASCII database need not be UTF-8.
func (k Key) MarshalJSON() ([]byte, error) {
	return json.Marshal(change.AppendTuple(nil, k.GetValues()...))
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (k *Key) UnmarshalJSON(data []byte) error {
	var encoded []byte
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	tuple, _, err := change.ParseTuple(encoded)
	if err == nil {
		*k = NewKey(tuple.AppendValues(nil))
	}
	return err
}

// GetValues returns the key's columns as text values.
func (k Key) GetValues() []change.Value {
	values := make([]change.Value, len(k))
	for index, text := range k {
		values[index] = change.NewText(text)
	}
	return values
}

// TupleID numbers the ctids of a table in physical order, with TupleIDsPerPage for each page. The last of a page also
// stands for all greater offsets.
type TupleID int64

// The limits of a TupleID.
const (
	TupleIDsPerPage TupleID = 256
	EndOfTable      TupleID = TupleIDsPerPage * (1<<32 - 1)
)

// Range selects the tuples in [Start, End).
type Range struct {
	Start TupleID `json:"start"`
	End   TupleID `json:"end"`
}

// WholeTable selects every tuple.
var WholeTable = Range{End: EndOfTable}

func (id TupleID) formatLiteral() string {
	return fmt.Sprintf("'(%d,%d)'", id/TupleIDsPerPage, id%TupleIDsPerPage)
}

// formatCondition omits the bound EndOfTable, whose page number is invalid.
func (r Range) formatCondition() string {
	condition := "ctid >= " + r.Start.formatLiteral()
	if r.End < EndOfTable {
		condition += " AND ctid < " + r.End.formatLiteral()
	}
	return condition
}
