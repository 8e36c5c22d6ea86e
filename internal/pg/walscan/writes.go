package walscan

import (
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// RowLocation is a ctid: the block in the high bits, and the offset in the low 16.
type RowLocation uint64

func newRowLocation(block uint32, offset uint16) RowLocation {
	return RowLocation(block)<<16 | RowLocation(offset)
}

func (l RowLocation) getBlock() uint64 { return uint64(l >> 16) }

// String returns the text of the ctid.
func (l RowLocation) String() string { return fmt.Sprintf("(%d,%d)", l.getBlock(), uint16(l)) }

// Writes summarizes the writes to one file.
type Writes struct {
	// NetRowCount is the number of inserts minus that of deletes.
	NetRowCount int64 `json:"net_row_count"`
	// RemovedCount is the number of deletes and of updates that logged an old key or row.
	RemovedCount int64 `json:"removed_count"`
	// IsNewFile is true if a transaction created the file, as TRUNCATE and a rewrite do.
	IsNewFile bool `json:"is_new_file"`
	// OldKeys holds, for DecodeKeys, the key of each deleted row and the old key of each update that changed it.
	// It is empty under REPLICA IDENTITY FULL.
	OldKeys [][]byte `json:"old_keys"`
	// HasOtherEncoding is true if stored text may not be UTF-8.
	HasOtherEncoding bool `json:"has_other_encoding"`
	// Locations has the new row version of each insert and update, and XIDs their transactions.
	Locations []RowLocation `json:"locations"`
	XIDs      RangeSet      `json:"xids"`
}

// TableWrites is keyed by the file node of each table of the database.
type TableWrites map[uint32]*Writes

// Get returns the zero value for a file without writes.
func (t TableWrites) Get(fileNode uint32) Writes {
	if writes := t[fileNode]; writes != nil {
		return *writes
	}
	return Writes{}
}

// Commit is a committed transaction of any database of the server.
type Commit struct {
	LSN  change.LSN
	XID  uint32
	Time time.Time
}
