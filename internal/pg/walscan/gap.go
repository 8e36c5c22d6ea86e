package walscan

import (
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// Gap collects what the WAL shows of the transactions that a change stream has lost. It is not safe for concurrent use.
type Gap struct {
	Horizon Horizon
	// HasEveryCommit is true if the scan has read the WAL from the start of the gap to its end.
	HasEveryCommit bool
	// Writes has those of the commits of the gap.
	Writes TableWrites

	// partialXIDs belong to the commits whose first writes the scan may lack.
	partialXIDs RangeSet
	// partialOIDs has the relations that those commits can have written unseen, unless lacksAnyWrite.
	partialOIDs   []uint32
	lacksAnyWrite bool
}

// Scan reads the commits in [start, end) as the gap, as far as server has their WAL. It also passes to visit the earlier
// commits that it reads on the way to the first writes of those.
func (g *Gap) Scan(ctx context.Context, server *Server, start, end change.LSN, visit func(Commit)) error {
	scanStart := min(g.Horizon.WALStart, start)
	oldestLSN, err := server.FindOldestSegment(ctx, scanStart)
	if err != nil {
		return err
	}
	scanStart, g.Writes = max(scanStart, oldestLSN), TableWrites{}
	collector := newCommitCollector(server)
	if scanStart <= g.Horizon.WALStart {
		collector.firstWholeXID = g.Horizon.OldestXID
	} else if scanStart <= g.Horizon.InsertLSN {
		collector.firstWholeXID = g.Horizon.NextXID
	}
	err = collector.scan(ctx, scanStart, end, func(commit Commit) {
		if visit(commit); commit.LSN >= start {
			g.addCommit(commit, scanStart <= g.Horizon.InsertLSN && !collector.lacksOldKeys)
		}
	})
	g.HasEveryCommit = err == nil && scanStart <= start
	return err
}

// addCommit takes whether the scan has every write that follows the locks of the horizon.
func (g *Gap) addCommit(commit Commit, hasWritesAfterHorizon bool) {
	g.Writes.Add(commit.Writes)
	g.partialXIDs = g.partialXIDs.add(commit.partialXIDs, compactXIDs)
	if len(commit.partialXIDs) > 0 {
		oids, isListed := g.Horizon.Open.LockedOIDs[commit.partialXIDs[0].Start]
		g.partialOIDs = append(g.partialOIDs, oids...)
		g.lacksAnyWrite = g.lacksAnyWrite || !isListed || !hasWritesAfterHorizon
	}
}

// IsComplete reports whether the scan has read every write of every transaction of the gap.
func (g *Gap) IsComplete() bool { return g.HasEveryCommit && len(g.partialXIDs) == 0 }

// HasEveryWrite is IsComplete for the table with oid alone.
func (g *Gap) HasEveryWrite(oid uint32) bool {
	return g.HasEveryCommit && !g.lacksAnyWrite && !slices.Contains(g.partialOIDs, oid)
}

// GetWriters returns the possible writers of the table with oid and fileNode, in a gap whose transactions precede nextXID.
func (g *Gap) GetWriters(oid, fileNode uint32, nextXID uint64) Writers {
	switch writes := g.Writes[fileNode]; {
	case g.HasEveryWrite(oid):
		return Writers{XIDs: compactXIDs(writes.xids), Blocks: compactBlocks(writes.blocks)}
	case g.HasEveryCommit:
		return Writers{XIDs: compactXIDs(slices.Concat(writes.xids, g.partialXIDs))}
	default:
		return g.Horizon.GetWriters(nextXID)
	}
}
