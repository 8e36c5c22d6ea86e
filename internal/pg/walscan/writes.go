package walscan

import (
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// Writes summarizes the writes to one table.
type Writes struct {
	// NetRowCount is the number of inserts minus that of deletes.
	NetRowCount int64
	// RemovedCount is the number of deletes and of updates that logged an old key or row.
	RemovedCount int64
	// IsNewFile is true if a transaction created the file, as TRUNCATE and a rewrite do.
	IsNewFile bool
	// OldKeys holds, for DecodeKeys, the key of each deleted row and the old key of each update that changed it.
	// It is empty under REPLICA IDENTITY FULL.
	OldKeys [][]byte
	// hasOtherEncoding is true if stored text may not be UTF-8.
	hasOtherEncoding bool
	// xids wrote row versions to blocks.
	xids, blocks RangeSet
}

// TableWrites is keyed by the file node of each table of the database.
type TableWrites map[uint32]Writes

// Add adds other to t.
func (t TableWrites) Add(other TableWrites) {
	for fileNode, writes := range other {
		t.addWrites(fileNode, writes)
	}
}

func (t TableWrites) addWrites(fileNode uint32, added Writes) {
	sum := t[fileNode]
	sum.NetRowCount += added.NetRowCount
	sum.RemovedCount += added.RemovedCount
	sum.IsNewFile = sum.IsNewFile || added.IsNewFile
	sum.OldKeys = append(sum.OldKeys, added.OldKeys...)
	sum.hasOtherEncoding = sum.hasOtherEncoding || added.hasOtherEncoding
	sum.xids = sum.xids.add(added.xids, compactXIDs)
	sum.blocks = sum.blocks.add(added.blocks, compactBlocks)
	t[fileNode] = sum
}

// Commit is a committed transaction of any database of the server.
type Commit struct {
	LSN  change.LSN
	XID  uint32
	Time time.Time
	// Writes lacks the writes that precede the start of the scan.
	Writes TableWrites

	// partialXIDs has the transaction and its subtransactions if Writes may be incomplete.
	partialXIDs RangeSet
}
