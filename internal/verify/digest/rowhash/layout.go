// Package rowhash computes the keyed digest of a row from its values in PostgreSQL's text form.
//
// A row is first reduced to an Image, which lists its columns in name order. The row digest is
// SHA-256 over the table key and the image, truncated to 128 bits. The table key is derived from the
// migration's secret, the table name and the column names. Nothing depends on a type, an OID or the
// column order, all of which can differ between copies. After an alteration of the table, the names
// are the original ones of its Lineage, and the added columns follow.
package rowhash

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// DigestSize is the length of a Digest in bytes.
const DigestSize = 16

// Digest is a SHA-256 digest truncated to 128 bits.
type Digest [DigestSize]byte

// HashBytes returns the unkeyed digest of data.
func HashBytes(data []byte) Digest {
	sum := sha256.Sum256(data)
	return Digest(sum[:DigestSize])
}

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(DigestSize) {
		return fmt.Errorf("digest has %d characters, expected %d", len(text), hex.EncodedLen(DigestSize))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Layout defines the digests and keys of one table. It is immutable.
type Layout struct {
	tableKey Digest
	// keyIndexes refers to lineage.Columns.
	lineage    Lineage
	keyIndexes []int
}

// NewLayout returns the layout of a table. keyColumns is a subset of columnNames, and is empty for a keyless table.
func NewLayout(secret []byte, table change.TableName, columnNames, keyColumns []string) (*Layout, error) {
	return NewLineage(table, columnNames).NewLayout(secret, keyColumns)
}

// NewLayout returns the layout of a table with the lineage. keyColumns has the current names.
func (l Lineage) NewLayout(secret []byte, keyColumns []string) (*Layout, error) {
	layout, table := &Layout{lineage: l}, l.OriginalTable
	for _, name := range keyColumns {
		index := slices.Index(l.Columns, name)
		if index < 0 {
			return nil, fmt.Errorf("key column %q is not a hashed column of table %s", name, table)
		}
		layout.keyIndexes = append(layout.keyIndexes, index)
	}
	mac := hmac.New(sha256.New, secret)
	for _, identifier := range append([]string{table.Schema, table.Table}, l.OriginalColumns...) {
		mac.Write(append([]byte(identifier), 0))
	}
	layout.tableKey = Digest(mac.Sum(nil)[:DigestSize])
	return layout, nil
}

// GetColumnNames returns the columns in the order of an Image.
func (l *Layout) GetColumnNames() []string { return l.lineage.Columns }

// IsKeyless reports whether the table is a multiset, in which the key of a row is its digest.
func (l *Layout) IsKeyless() bool { return len(l.keyIndexes) == 0 }

// Binding maps the columns of a source of tuples to a Layout. It is immutable.
type Binding struct {
	layout *Layout
	// tupleIndexes has the tuple index of each column of the layout. It can end before the last unnamed columns.
	tupleIndexes     []int
	tupleColumnCount int
}

// Bind returns the binding for tuples with the given columns. unnamedIndexes has the tuple indexes of the first
// unnamed columns of the lineage; the others have their missing values. Columns outside the layout are ignored.
func (l *Layout) Bind(tupleColumns []string, unnamedIndexes ...int) (*Binding, error) {
	if knownCount := len(l.lineage.GetUnnamedValues()); len(unnamedIndexes) > knownCount {
		return nil, fmt.Errorf("tuples have %d unnamed columns, expected at most %d", len(unnamedIndexes), knownCount)
	}
	var tupleIndexes []int
	for _, name := range l.lineage.Columns {
		tupleIndex := slices.Index(tupleColumns, name)
		if tupleIndex < 0 {
			return nil, fmt.Errorf("tuples lack column %q", name)
		}
		tupleIndexes = append(tupleIndexes, tupleIndex)
	}
	tupleIndexes = append(tupleIndexes, unnamedIndexes...)
	return &Binding{layout: l, tupleIndexes: tupleIndexes, tupleColumnCount: len(tupleColumns)}, nil
}
