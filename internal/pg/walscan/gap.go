package walscan

import (
	"context"
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// MaxGapTransactions keeps the xmin of a row that was written in a gap comparable in 32 bits.
const MaxGapTransactions = 1 << 30

// Gap collects what is known about the transactions that a change stream has lost. It is not safe for concurrent use.
type Gap struct {
	Horizon Horizon
	// HasEveryCommit is set by the owner once the scan has passed the start of the gap. Scan clears it if it misses WAL.
	HasEveryCommit bool
	// KeepsUpdatedKeys enables Writes.DecodeUpdatedKeys.
	KeepsUpdatedKeys bool
	// Writes has those of the commits of AddCommit.
	Writes TableWrites

	// partialXIDs belong to the commits whose first writes the scan may lack.
	partialXIDs RangeSet
	// partialOIDs has the relations that those commits can have written unseen, unless lacksAnyWrite.
	partialOIDs   []uint32
	lacksAnyWrite bool
	truncatedOIDs map[uint32]bool
	// replacedFiles has, for each new file, those that its transaction dropped.
	replacedFiles map[uint32][]uint32
	// transientFiles has, for each new file, those that its transaction both created and dropped.
	transientFiles map[uint32][]uint32
	collector      *commitCollector
	scanStart      change.LSN
}

// Scan passes to visit each commit up to end. The first call begins at start or, if the server has removed that, at its
// oldest segment. A later call continues the previous one.
func (g *Gap) Scan(ctx context.Context, server *Server, start, end change.LSN, visit func(Commit)) error {
	if previous := g.collector; previous != nil {
		start = previous.lastLSN
		if timelineID := previous.server.getTimeline(); timelineID != server.getTimeline() &&
			!server.HasInherited(timelineID, start) {
			start, g.collector, g.HasEveryCommit = server.GetSwitchLSN(timelineID), nil, false
		}
	}
	oldestLSN, err := server.FindOldestSegment(ctx, start)
	if err != nil {
		return err
	}
	if g.collector == nil || oldestLSN > start {
		g.HasEveryCommit = g.HasEveryCommit && g.collector == nil
		start = max(start, oldestLSN)
		g.collector, g.scanStart = newCommitCollector(start), start
		g.resetPrefixBudget()
		if start <= g.Horizon.WALStart {
			g.collector.firstWholeXID = g.Horizon.OldestXID
		} else if start <= g.Horizon.InsertLSN {
			g.collector.firstWholeXID = g.Horizon.NextXID
		}
	}
	return g.collector.scan(ctx, server, end, visit)
}

// GetScanStart returns the location from which Scan has missed no WAL.
func (g *Gap) GetScanStart() change.LSN { return g.scanStart }

// AddCommit records a commit of the gap.
func (g *Gap) AddCommit(commit Commit) {
	if g.truncatedOIDs == nil {
		g.Writes, g.truncatedOIDs, g.replacedFiles = TableWrites{}, map[uint32]bool{}, map[uint32][]uint32{}
		g.transientFiles = map[uint32][]uint32{}
	}
	g.Writes.Add(commit.Writes)
	g.partialXIDs = g.partialXIDs.add(commit.partialXIDs, compactXIDs)
	if len(commit.partialXIDs) > 0 {
		oids, isListed := g.Horizon.Open.LockedOIDs[commit.partialXIDs[0].Start]
		g.partialOIDs = append(g.partialOIDs, oids...)
		g.lacksAnyWrite = g.lacksAnyWrite || !isListed || g.scanStart > g.Horizon.InsertLSN || g.collector.lacksOldKeys
	}
	for _, oid := range commit.TruncatedOIDs {
		g.truncatedOIDs[oid] = true
	}
	transientFiles := slices.DeleteFunc(slices.Clone(commit.droppedFiles), func(fileNode uint32) bool {
		return !slices.Contains(commit.createdFiles, fileNode)
	})
	for _, fileNode := range commit.createdFiles {
		g.replacedFiles[fileNode], g.transientFiles[fileNode] = commit.droppedFiles, transientFiles
	}
}

// DiscardCommits undoes every AddCommit. The visitor of Scan calls it at the start of the gap.
func (g *Gap) DiscardCommits() {
	g.Writes, g.partialXIDs, g.truncatedOIDs, g.replacedFiles, g.transientFiles = nil, nil, nil, nil, nil
	g.partialOIDs, g.lacksAnyWrite = nil, false
	g.collector.writtenLocations = map[rowLocation]bool{}
	g.resetPrefixBudget()
}

// MarkFirstWrite records that no transaction of the gap wrote before the current commit of Scan.
func (g *Gap) MarkFirstWrite() { g.collector.firstWholeXID = 0 }

func (g *Gap) resetPrefixBudget() {
	if g.KeepsUpdatedKeys {
		g.collector.prefixBudget = maxLocationCount
	}
}

// IsComplete reports whether the scan has read every write of every transaction of the gap.
func (g *Gap) IsComplete() bool { return g.HasEveryCommit && len(g.partialXIDs) == 0 }

// HasEveryWrite is IsComplete for the table with oid alone.
func (g *Gap) HasEveryWrite(oid uint32) bool {
	return g.HasEveryCommit && !g.lacksAnyWrite && !slices.Contains(g.partialOIDs, oid)
}

// FollowsFill reports whether a transaction of the gap filled the file with fileNode, or one that this has replaced.
func (g *Gap) FollowsFill(fileNode uint32) bool {
	return len(g.Writes.Combine(append(g.ListReplacedFiles([]uint32{fileNode}), fileNode)).fillXIDs) > 0
}

// IsTruncated reports whether the scan has read a TRUNCATE of the table with oid.
func (g *Gap) IsTruncated(oid uint32) bool { return g.truncatedOIDs[oid] }

// ListReplacedFiles returns the files that the table with fileNodes may also have had in the gap. They can belong to
// another table that the same transaction rewrote or dropped.
func (g *Gap) ListReplacedFiles(fileNodes []uint32) []uint32 {
	isKnown := func(fileNode uint32) bool { return slices.Contains(fileNodes, fileNode) }
	isListed := map[uint32]bool{}
	for queue := slices.Clone(fileNodes); len(queue) > 0; queue = queue[1:] {
		replaced := g.replacedFiles[queue[0]]
		if slices.ContainsFunc(replaced, isKnown) {
			// The transaction can have rewritten the table more than once.
			replaced = g.transientFiles[queue[0]]
		}
		for _, fileNode := range replaced {
			if !isListed[fileNode] && !isKnown(fileNode) {
				isListed[fileNode], queue = true, append(queue, fileNode)
			}
		}
	}
	return slices.Collect(maps.Keys(isListed))
}

// GetWriters returns the writers of the table with fileNodes, in a gap whose transactions precede nextXID. It omits
// those that only filled a new file.
func (g *Gap) GetWriters(fileNodes []uint32, nextXID uint64) Writers {
	writes := g.Writes.Combine(fileNodes)
	writers := Writers{XIDs: slices.Concat(writes.xids, g.partialXIDs)}
	switch {
	case g.IsComplete() && len(fileNodes) == 1:
		writers.Blocks = compactBlocks(writes.blocks)
	case !g.HasEveryCommit:
		estimated := g.Horizon.estimateWriters(nextXID)
		writers.XIDs, writers.UnknownXIDs = slices.Concat(writers.XIDs, estimated.XIDs), estimated.UnknownXIDs
	}
	writers.XIDs = compactXIDs(writers.XIDs)
	return writers
}

// GetLaterWriters returns the transactions below previous.XMax that may commit after the last Scan, which followed
// the snapshot previous.
func (g *Gap) GetLaterWriters(previous snapshot.Snapshot) Writers {
	xids := newRangeSet(previous.InProgress...)
	if g.collector != nil {
		for _, open := range g.collector.openWrites {
			for _, writes := range open {
				xids = append(xids, writes.xids...)
			}
		}
	}
	return Writers{XIDs: compactXIDs(xids)}
}
