package walscan

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// VersionKind says how a row version that a gap has left relates to the rows before the gap.
type VersionKind uint8

// Version kinds.
const (
	// VersionHeapOnly replaces a row with the same value in every column of a B-tree or GiST index.
	VersionHeapOnly VersionKind = iota
	// VersionUpdated replaces a row with the same replica identity.
	VersionUpdated
	// VersionInserted replaces no row, or one of NetWrites.Removed.
	VersionInserted
)

// NetWrites is the combined effect of the transactions of a gap on one file.
type NetWrites struct {
	// KeepsInsertedRows makes the scan collect InsertedRows, which has every insert as a logged tuple.
	KeepsInsertedRows bool
	InsertedRows      [][]byte
	// Versions has the row versions that the gap wrote and did not replace.
	Versions map[RowLocation]VersionKind
	// Removed has, in RemovedCount, OldKeys and HasOtherEncoding, the rows from before the gap that it deleted or gave another
	// replica identity. OldKeys has whole rows under REPLICA IDENTITY FULL.
	Removed Writes
	// IsNewFile is true if the gap created the file.
	IsNewFile bool
}

// NetScan describes a gap whose end is not known yet.
type NetScan struct {
	Database postgres.Database
	// The gap has the commits from Start on. Unless WALStart is 0, it precedes all their writes. The end is not before MinEnd.
	WALStart, Start, MinEnd change.LSN
	// PollEnd returns the end, or 0 if that has not become known within a short time.
	PollEnd func() (change.LSN, error)
	// Files is keyed by file node. The scan adds those that are created.
	Files map[uint32]*NetWrites
	// IsTruncated receives the OID of each table that the gap truncated.
	IsTruncated map[uint32]bool
	// Visit is that of ScanGap.
	Visit func(Commit)
}

// pendingCommit can follow the end of the gap. Its writes end at an index of commitCollector.committedWrites.
type pendingCommit struct {
	Commit
	endIndex int
}

// Run adds the transactions of the gap to Files. The result is ErrUnavailable if a write may be missing.
func (n NetScan) Run(ctx context.Context) error {
	server, err := openConnected(ctx, n.Database)
	if err != nil {
		return err
	}
	defer server.disconnect()
	for _, file := range n.Files {
		file.initialize(server)
	}
	collector, end := newCommitCollector(server, n.Start, nil), n.MinEnd
	var pending []pendingCommit
	mergePending := func() {
		startIndex := 0
		for ; len(pending) > 0 && pending[0].LSN < end; pending = pending[1:] {
			n.mergeTransaction(collector.committedWrites[startIndex:pending[0].endIndex])
			n.Visit(pending[0].Commit)
			startIndex = pending[0].endIndex
		}
		collector.committedWrites = collector.committedWrites[:0]
	}
	collector.netWrites, collector.visit = n.Files, func(commit Commit) {
		if pending = append(pending, pendingCommit{commit, len(collector.committedWrites)}); len(pending) == 1 && commit.LSN < end {
			mergePending()
		}
	}
	err = collector.scanGap(ctx, Horizon{WALStart: n.WALStart, OldestXID: 1}, func() (change.LSN, bool, error) {
		final, err := n.PollEnd()
		if err == nil {
			err = server.refreshEnd(ctx)
		}
		if err != nil || final != 0 {
			end = final
			return final, true, err
		}
		return server.GetEnd(), false, nil
	})
	if err != nil {
		return err
	} else if !collector.gap.IsComplete() {
		return fmt.Errorf("%w: the server has removed a write of the gap at %s, or it has over %d", ErrUnavailable, n.Start, maxLocationCount)
	}
	mergePending()
	return nil
}

// mergeTransaction relies on the order of commits: a row version is replaced, and its location reused, only after its
// writer has committed.
func (n NetScan) mergeTransaction(writes []openWrite) {
	// The writes of subtransactions follow those of their parent.
	slices.SortFunc(writes, func(first, second openWrite) int { return cmp.Compare(first.lsn, second.lsn) })
	for index := range writes {
		if write := &writes[index]; write.truncatedOID != 0 {
			n.IsTruncated[write.truncatedOID] = true
		} else {
			n.Files[write.fileNode].mergeWrite(write)
		}
	}
}

func (n *NetWrites) initialize(server *Server) {
	n.Versions, n.Removed.HasOtherEncoding = map[RowLocation]VersionKind{}, server.isUTF8 == 0
}

func (c *commitCollector) addNewFile(creation record, fileNode uint32) {
	if c.netWrites != nil && c.netWrites[fileNode] == nil {
		c.netWrites[fileNode] = &NetWrites{}
		c.netWrites[fileNode].initialize(c.server)
	}
	c.addWrite(creation, openWrite{fileNode: fileNode, isNewFile: true})
}

func (c *commitCollector) addTruncation(truncation record, data *decoder) {
	databaseOID, tableCount := data.readUint32(), data.readUint32()
	data.readUint32() // flags and padding
	for ; tableCount > 0 && uint64(databaseOID) == c.server.databaseOID && !data.isTruncated; tableCount-- {
		c.addWrite(truncation, openWrite{truncatedOID: data.readUint32()})
	}
}

func (n *NetWrites) mergeWrite(write *openWrite) {
	n.IsNewFile = n.IsNewFile || write.isNewFile
	kind := VersionInserted
	if write.oldLocation != 0 {
		kind = n.Versions[write.oldLocation]
		delete(n.Versions, write.oldLocation)
	} else if write.tuple != nil {
		n.InsertedRows = append(n.InsertedRows, write.tuple)
	}
	switch {
	case kind == VersionInserted:
	case write.isRemoval || write.location == 0:
		kind = VersionInserted
		if n.Removed.RemovedCount++; write.tuple != nil {
			n.Removed.OldKeys = append(n.Removed.OldKeys, write.tuple)
		}
	case !write.isHeapOnly:
		kind = VersionUpdated
	}
	if write.location != 0 {
		n.Versions[write.location] = kind
	}
}
