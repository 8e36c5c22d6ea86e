package checker

import (
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/test/chaos/history"
)

// checkPrefixes checks P2 on every state that a replica committed, and on every snapshot that a client read.
func (c *shardChecker) checkPrefixes() {
	indexByPosition := map[int64]int64{}
	corruptedSites := map[string]bool{}
	for _, disk := range c.disks {
		corruptedSites[disk.Site] = c.checkCommittedStates(disk.Site, disk.Commits,
			corruptedSites[disk.Site], indexByPosition)
	}
	for _, disk := range c.replacedDisks {
		isCorrupted := slices.ContainsFunc(disk.Commits[:disk.firstLostIndex], func(commit history.Commit) bool {
			return commit.IsCorruption
		})
		c.checkCommittedStates(disk.Site, disk.getLostTransitions(), isCorrupted, indexByPosition)
	}
	positions := slices.Sorted(maps.Keys(indexByPosition))
	if !slices.IsSortedFunc(positions, func(a, b int64) int { return int(indexByPosition[a] - indexByPosition[b]) }) {
		c.reportf(PromisePrefix, "positions do not increase from one log generation to the next")
	}
	c.checkReads(corruptedSites)
}

// checkCommittedStates checks consecutive commits of site, and adds their positions to indexByPosition. It returns
// whether the copy has been corrupted on purpose, before those commits (isCorrupted) or by one of them.
func (c *shardChecker) checkCommittedStates(
	site string, commits []history.Commit, isCorrupted bool, indexByPosition map[int64]int64,
) bool {
	var previousIndex int64
	for _, commit := range commits {
		isCorrupted = isCorrupted || commit.IsCorruption
		if !commit.Row.IsReported {
			continue
		}
		if commit.Row.HasDeviated && !isCorrupted && !c.isRecoveringLostState(commit.At, commit.At) {
			c.reportf(PromiseRecovery, "%s withheld position %d at %s although no state was lost",
				site, commit.Row.Position, formatTime(commit.At))
		}
		c.checkState(site+" committed", commit.At, commit.Row, commit.Digest, isCorrupted)
		index := c.log.getIndex(commit.Row)
		if index < previousIndex {
			c.reportf(PromisePrefix, "%s went back to position %d at %s",
				site, commit.Row.Position, formatTime(commit.At))
		}
		if otherIndex, isUsed := indexByPosition[commit.Row.Position]; isUsed && otherIndex != index {
			c.reportf(PromisePrefix, "position %d was assigned twice", commit.Row.Position)
		}
		previousIndex, indexByPosition[commit.Row.Position] = index, index
	}
	return isCorrupted
}

// checkReads requires that a read endpoint serves no inconsistent copy. A read that was admitted just before a resync
// may still see the position withdrawn. It must then be the first read to see that, and the rows must be unchanged.
func (c *shardChecker) checkReads(corruptedSites map[string]bool) {
	withdrawnRows := map[string]history.PositionRow{}
	for _, read := range c.record.Reads {
		if read.Shard != c.shard {
			continue
		}
		isJustWithdrawn := read.IsThroughGateway && read.Row.State == history.StateResyncRequired &&
			read.Row != withdrawnRows[read.Site] && c.wasReported(read.Site, read.Row)
		if read.Row.State == history.StateResyncRequired {
			withdrawnRows[read.Site] = read.Row
		}
		switch {
		case read.Row.IsReported, isJustWithdrawn:
			c.checkState("a client of "+read.Site+" read", read.At, read.Row, read.Digest,
				corruptedSites[read.Site] || c.isReadOfLostCommit(read))
		case read.IsThroughGateway && read.Row.State != history.StatePrimary:
			c.reportf(PromisePrefix, "the read endpoint of %s served a copy in state %s at %s",
				read.Site, read.Row.State, formatTime(read.At))
		}
	}
}

// wasReported reports whether site has ever reported the position and generation of row.
func (c *shardChecker) wasReported(site string, row history.PositionRow) bool {
	return slices.ContainsFunc(c.listAllDisks(), func(disk history.Disk) bool {
		return disk.Site == site && slices.ContainsFunc(disk.Commits, func(commit history.Commit) bool {
			return commit.Row.IsReported && commit.Row.Position == row.Position &&
				commit.Row.Generation == row.Generation
		})
	})
}

// checkState requires that digest is that of the log's prefix up to row's position. After a deliberate
// corruption, only the rows that are never corrupted are compared.
func (c *shardChecker) checkState(
	observation string, at time.Time, row history.PositionRow, digest history.Digest, isCorrupted bool,
) {
	c.coverage[CoveredReplicaStates]++
	switch entry, isFound := c.log.entryByIndex[c.log.getIndex(row)]; {
	case !isFound:
		c.reportf(PromisePrefix, "at %s, %s position %d of generation %d, at which no transaction ends",
			formatTime(at), observation, row.Position, row.Generation)
	case digest.Intact != entry.Digest.Intact, !isCorrupted && digest != entry.Digest:
		c.reportf(PromisePrefix, "at %s, %s position %d of generation %d with other rows than the primary had there",
			formatTime(at), observation, row.Position, row.Generation)
	}
}
