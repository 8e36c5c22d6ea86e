package walscan

import (
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// Writes summarizes the writes to one table.
type Writes struct {
	// NetRowCount is the number of inserts minus that of deletes. It omits a transaction that filled a new file.
	NetRowCount int64
	// RemovedCount is the number of deletes and of updates that logged an old key or row.
	RemovedCount int64
	HasUpdates   bool
	// HasChangedFill is true if a transaction that filled a new file also updated or deleted rows in it.
	HasChangedFill bool
	// OldKeys holds, for DecodeKeys, the key of each deleted row and the old key of each update that changed it.
	// It is empty under REPLICA IDENTITY FULL.
	OldKeys [][]byte
	// updatedRows has the first bytes of the updated rows, other than those written since Gap.DiscardCommits.
	updatedRows [][]byte
	// hasOtherEncoding is true if stored text may not be UTF-8.
	hasOtherEncoding bool
	// xids wrote row versions to blocks. fillXIDs wrote a file that they had created, as a rewriting ALTER TABLE does,
	// which gives a damaged row a new xmin too.
	xids, fillXIDs, blocks RangeSet
}

// GetFillers returns the transactions that wrote a file that they had created.
func (w Writes) GetFillers() Writers { return Writers{XIDs: compactXIDs(w.fillXIDs)} }

// TableWrites is keyed by the file node of each table of the database.
type TableWrites map[uint32]Writes

// Add adds other to t.
func (t TableWrites) Add(other TableWrites) {
	for fileNode, writes := range other {
		t.addWrites(fileNode, writes)
	}
}

// Combine returns the writes to any of fileNodes.
func (t TableWrites) Combine(fileNodes []uint32) Writes {
	combined := TableWrites{}
	for _, fileNode := range fileNodes {
		combined.addWrites(0, t[fileNode])
	}
	return combined[0]
}

func (t TableWrites) addWrites(fileNode uint32, added Writes) {
	sum := t[fileNode]
	sum.NetRowCount += added.NetRowCount
	sum.RemovedCount += added.RemovedCount
	sum.HasChangedFill = sum.HasChangedFill || added.HasChangedFill
	sum.HasUpdates = sum.HasUpdates || added.HasUpdates
	sum.OldKeys = append(sum.OldKeys, added.OldKeys...)
	sum.updatedRows = append(sum.updatedRows, added.updatedRows...)
	sum.hasOtherEncoding = sum.hasOtherEncoding || added.hasOtherEncoding
	sum.xids = sum.xids.add(added.xids, compactXIDs)
	sum.fillXIDs = sum.fillXIDs.add(added.fillXIDs, compactXIDs)
	sum.blocks = sum.blocks.add(added.blocks, compactBlocks)
	t[fileNode] = sum
}

// Commit is a committed transaction of any database of the server.
type Commit struct {
	LSN  change.LSN
	XID  uint32
	Time time.Time
	// Writes lacks the writes that precede the start of the scan.
	Writes        TableWrites
	TruncatedOIDs []uint32

	// xids are XID and its subtransactions.
	xids []uint32
	// partialXIDs has the transaction and its subtransactions if Writes may be incomplete.
	partialXIDs                RangeSet
	createdFiles, droppedFiles []uint32
}

// HasXID reports whether xid is the transaction or one of its committed subtransactions.
func (c Commit) HasXID(xid uint32) bool { return slices.Contains(c.xids, xid) }
