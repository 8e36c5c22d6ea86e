// Package change defines the committed row changes and markers that flow from
// capture through the change log to appliers and hashers.
//
// A Transaction and everything that it references are immutable once handed to
// a consumer, which may retain them.
package change

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
)

// Position is the number of committed row changes and markers in a shard's
// log. The first change has position 1; position 0 is the empty log.
type Position uint64

// LSN is a location in the WAL of one PostgreSQL server.
type LSN = pglogrepl.LSN

// Operation is the kind of a Change.
type Operation byte

// Operations. A TRUNCATE of several tables is one consecutive Change per table.
const (
	OperationInsert   Operation = 'I'
	OperationUpdate   Operation = 'U'
	OperationDelete   Operation = 'D'
	OperationTruncate Operation = 'T'
	OperationMarker   Operation = 'M'
)

// Column describes one column of a Relation.
type Column struct {
	Name string
	// TypeOID is local to the server that produced the change unless the type is built in.
	TypeOID      uint32
	TypeModifier int32
	// IsKey marks the replica identity. It is true for every column under REPLICA IDENTITY FULL.
	IsKey bool
}

// Relation describes the tuples of a leaf table at one point of the stream.
// Consecutive changes share the pointer, so consumers can cache by it; an equal
// Relation can also reappear under a new pointer.
type Relation struct {
	// OID is local to the server that produced the change. Unlike Name, it survives a rename.
	OID             uint32
	Name            TableName
	HasFullIdentity bool
	Columns         []Column
}

// Equal reports whether both describe the same table with the same columns.
func (r *Relation) Equal(other *Relation) bool {
	return r.OID == other.OID && r.Name == other.Name && r.HasFullIdentity == other.HasFullIdentity &&
		slices.Equal(r.Columns, other.Columns)
}

// Change is one row change or marker. It occupies one Position.
type Change struct {
	Operation Operation
	// Relation is nil for a marker.
	Relation *Relation
	// Old is set for a delete, and for an update if the key changed, the key is stored out of
	// line or the relation HasFullIdentity. It has every column; those outside the key are NULL.
	Old Tuple
	// New is set for an insert and an update.
	New Tuple
	// Marker is set for OperationMarker.
	Marker *Marker
}

// changeOverhead approximates the size of the Change struct.
const changeOverhead = 72

// GetSize returns the approximate number of bytes of memory that the change occupies.
func (c *Change) GetSize() int {
	if c.Marker != nil {
		return changeOverhead + len(c.Marker.Payload)
	}
	return changeOverhead + len(c.Old) + len(c.New)
}

// Validate checks that a row change has the tuples that its operation needs, each with the columns of its Relation.
func (c *Change) Validate() error {
	var hasExpectedTuples bool
	switch c.Operation {
	case OperationInsert:
		hasExpectedTuples = c.Old == nil && c.New != nil
	case OperationUpdate:
		hasExpectedTuples = c.New != nil
	case OperationDelete:
		hasExpectedTuples = c.Old != nil && c.New == nil
	case OperationTruncate:
		hasExpectedTuples = c.Old == nil && c.New == nil
	}
	for _, tuple := range [...]Tuple{c.Old, c.New} {
		if !hasExpectedTuples || (tuple != nil && int(binary.BigEndian.Uint16(tuple)) != len(c.Relation.Columns)) {
			return fmt.Errorf("the tuples of operation %q do not match table %s", byte(c.Operation), c.Relation.Name)
		}
	}
	return nil
}

// Transaction is a committed transaction, or one fragment of a transaction that
// is too large for memory. Fragments are consecutive and repeat the header.
type Transaction struct {
	// Epoch, Generation and StartPosition are assigned by the log store and are zero in the output of capture.
	Epoch      uint64
	Generation uint64
	// StartPosition is the position before this fragment: Changes[i] has position StartPosition+i+1.
	StartPosition Position

	XID       XID
	CommitLSN LSN
	// EndLSN is the end of the commit record. It is zero in every fragment except the last.
	EndLSN     LSN
	CommitTime time.Time

	Changes []Change
	// HasMore is true on every fragment of a transaction except the last.
	HasMore bool
	// Compressed, if set, spares the log store the encoding of Changes. Only capture sets it.
	Compressed *CompressedChanges
}

// CompressedChanges is the log's form of the changes that a fragment had when it was captured. It is out of date once
// the fragment has fewer.
type CompressedChanges struct {
	ChangeCount int
	Data        []byte
}

// EndPosition returns the position of the last change of the fragment.
func (t *Transaction) EndPosition() Position {
	return t.StartPosition + Position(len(t.Changes))
}

// GetLastMarker returns the last change of the fragment if that is a marker, and otherwise nil.
func (t *Transaction) GetLastMarker() *Marker {
	if len(t.Changes) == 0 {
		return nil
	}
	return t.Changes[len(t.Changes)-1].Marker
}

// GetCommitMarker returns the marker that ends the whole transaction, if this fragment has it, and otherwise nil.
func (t *Transaction) GetCommitMarker() *Marker {
	if t.HasMore {
		return nil
	}
	return t.GetLastMarker()
}
