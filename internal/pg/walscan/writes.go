package walscan

import (
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// Writes summarizes the writes to one table.
type Writes struct {
	// OldestXID is the oldest transaction or subtransaction that wrote.
	OldestXID uint32
	// OldestChangeXID is the oldest that can have changed an existing row, or 0. It omits the inserts that fill a
	// new file, as those of a rewriting ALTER TABLE do, which give a damaged row a new xmin too.
	OldestChangeXID uint32
	// NetRowCount is the number of inserts minus that of deletes.
	NetRowCount int64
	// RemovedCount is the number of deletes and of updates that logged an old key or row.
	RemovedCount int64
	// OldKeys holds, for DecodeKey, the key of each deleted row and the old key of each update that changed it.
	// It is empty under REPLICA IDENTITY FULL.
	OldKeys [][]byte
}

// TableWrites is keyed by the file node of each table of the database.
type TableWrites map[uint32]Writes

// Add adds other to t.
func (t TableWrites) Add(other TableWrites) {
	for fileNode, writes := range other {
		t.addWrites(fileNode, writes)
	}
}

// AddCommit adds the writes of commit to t, which holds those of the earlier commits. A file that replaces a changed
// one counts as changed.
func (t TableWrites) AddCommit(commit Commit) {
	t.Add(commit.Writes)
	if replaced, _ := t.Combine(commit.droppedFiles); replaced.OldestChangeXID != 0 {
		xid := getOlderXID(replaced.OldestChangeXID, commit.XID)
		for _, fileNode := range commit.createdFiles {
			t.addWrites(fileNode, Writes{OldestXID: xid, OldestChangeXID: xid})
		}
	}
}

// Combine returns the writes to any of fileNodes, and whether there are some.
func (t TableWrites) Combine(fileNodes []uint32) (Writes, bool) {
	combined := TableWrites{}
	for _, fileNode := range fileNodes {
		if writes, isFound := t[fileNode]; isFound {
			combined.addWrites(0, writes)
		}
	}
	return combined[0], len(combined) > 0
}

func (t TableWrites) addWrites(fileNode uint32, added Writes) {
	sum := t[fileNode]
	sum.OldestXID = getOlderXID(sum.OldestXID, added.OldestXID)
	sum.OldestChangeXID = getOlderXID(sum.OldestChangeXID, added.OldestChangeXID)
	sum.NetRowCount += added.NetRowCount
	sum.RemovedCount += added.RemovedCount
	sum.OldKeys = append(sum.OldKeys, added.OldKeys...)
	t[fileNode] = sum
}

// getOlderXID takes 0 for no transaction.
func getOlderXID(first, second uint32) uint32 {
	if first == 0 || second != 0 && int32(second-first) < 0 {
		return second
	}
	return first
}

// Commit is a committed transaction of any database of the server.
type Commit struct {
	LSN  change.LSN
	XID  uint32
	Time time.Time
	// Writes lacks the writes that precede the start of the scan.
	Writes        TableWrites
	TruncatedOIDs []uint32

	createdFiles, droppedFiles []uint32
}
