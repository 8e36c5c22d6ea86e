package walscan

import (
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// Gap is what the WAL shows of the transactions that a change stream has lost.
type Gap struct {
	// HasEveryCommit is true if the scan has read the WAL from the start of the gap to its end.
	HasEveryCommit bool `json:"has_every_commit"`
	// Writes has those of the commits of the gap.
	Writes TableWrites `json:"writes"`
	// PartialXIDs belong to the commits whose first writes the scan may lack.
	PartialXIDs RangeSet `json:"partial_xids"`
	// PartialOIDs has the relations that those commits can have written unseen, unless LacksAnyWrite.
	PartialOIDs   []uint32 `json:"partial_oids"`
	LacksAnyWrite bool     `json:"lacks_any_write"`
}

// ScanGap reads the commits in [start, end), which follow horizon, as far as the server has their WAL. It passes to visit each
// of them, and the earlier commits on the way from their first writes. The result is valid after an error too.
func (s *Server) ScanGap(ctx context.Context, horizon Horizon, start, end change.LSN, visit func(Commit)) (*Gap, error) {
	collector := newCommitCollector(s, start, visit)
	return collector.gap, collector.scanGap(ctx, horizon, func() (change.LSN, bool, error) { return end, true, nil })
}

func (c *commitCollector) scanGap(ctx context.Context, horizon Horizon, findEnd endFinder) error {
	scanStart := min(horizon.WALStart, c.gapStart)
	oldestLSN, err := c.server.FindOldestSegment(ctx, scanStart)
	if err != nil {
		return err
	}
	scanStart = max(scanStart, oldestLSN)
	if scanStart <= horizon.InsertLSN {
		c.firstWholeXID, c.lockedOIDs = horizon.NextXID, horizon.Open.LockedOIDs
	}
	if scanStart <= horizon.WALStart && horizon.OldestXID != 0 {
		c.firstWholeXID = horizon.OldestXID
	}
	err = c.scan(ctx, scanStart, findEnd)
	c.gap.HasEveryCommit = err == nil && scanStart <= c.gapStart
	return err
}

// IsComplete reports whether the scan has read every write of every transaction of the gap.
func (g *Gap) IsComplete() bool {
	return g.HasEveryCommit && !g.LacksAnyWrite && len(g.PartialXIDs) == 0
}

// HasEveryWrite is IsComplete for the table with oid alone.
func (g *Gap) HasEveryWrite(oid uint32) bool {
	return g.HasEveryCommit && !g.LacksAnyWrite && !slices.Contains(g.PartialOIDs, oid)
}

// GetWriters returns the possible writers of the table with oid and fileNode. It needs HasEveryCommit.
func (g *Gap) GetWriters(oid, fileNode uint32) Writers {
	writes := g.Writes.Get(fileNode)
	if !g.HasEveryWrite(oid) {
		return Writers{XIDs: compactXIDs(slices.Concat(writes.XIDs, g.PartialXIDs))}
	}
	var blocks RangeSet
	for _, location := range writes.Locations {
		blocks = blocks.add(location.getBlock(), compactBlocks)
	}
	return Writers{XIDs: compactXIDs(writes.XIDs), Blocks: compactBlocks(blocks)}
}
