package walscan

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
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

// ScanNetWrites adds the transactions that committed in [start, end) to the elements of files, which is keyed by file node.
// Unless walStart is 0, it precedes all their writes. visit is that of ScanGap. The result is ErrUnavailable if a write may be missing.
func (s *Server) ScanNetWrites(
	ctx context.Context, walStart, start, end change.LSN, files map[uint32]*NetWrites, visit func(Commit),
) error {
	for _, file := range files {
		file.Versions, file.Removed.HasOtherEncoding = map[RowLocation]VersionKind{}, s.isUTF8 == 0
	}
	gap, err := s.scanGap(ctx, Horizon{WALStart: walStart, OldestXID: 1}, start, end, files, visit)
	if err == nil && !gap.IsComplete() {
		return fmt.Errorf("%w: the server has removed a write of the gap at %s, or it has over %d", ErrUnavailable, start, maxLocationCount)
	}
	return err
}

// mergeCommittedWrites relies on the order of commits: a row version is replaced, and its location reused, only after its
// writer has committed.
func (c *commitCollector) mergeCommittedWrites() {
	// The writes of subtransactions follow those of their parent.
	slices.SortStableFunc(c.committedWrites, func(first, second openWrite) int { return cmp.Compare(first.lsn, second.lsn) })
	for index := range c.committedWrites {
		write := &c.committedWrites[index]
		c.netWrites[write.fileNode].mergeWrite(write)
	}
	c.committedWrites = c.committedWrites[:0]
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
