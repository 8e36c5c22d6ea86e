package checker

import (
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/test/chaos/history"
)

// checkpoint joins the primary's state at a checkpoint marker with each replica's state when it applied that marker.
type checkpoint struct {
	position int64
	index    int64
	primary  logEntry
	// arrivals has several commits for a site that passed the checkpoint again on another disk.
	arrivals map[string][]history.Commit
}

func (p *checkpoint) isDivergent(arrival history.Commit) bool {
	return arrival.Digest != p.primary.Digest
}

// listArrivals returns the commits with which a disk reached a checkpoint.
func listArrivals(disk history.Disk) []history.Commit {
	var arrivals []history.Commit
	var previous history.PositionRow
	for _, commit := range disk.Commits {
		if commit.Row.IsCheckpoint && commit.Row.Position != previous.Position &&
			previous.State != history.StatePrimary {
			arrivals = append(arrivals, commit)
		}
		previous = commit.Row
	}
	return arrivals
}

func (c *shardChecker) indexCheckpoints(disks []history.Disk) map[int64]*checkpoint {
	checkpoints := map[int64]*checkpoint{}
	for _, disk := range disks {
		for _, arrival := range listArrivals(disk) {
			position, index := arrival.Row.Position, c.log.getIndex(arrival.Row)
			if checkpoints[position] == nil {
				checkpoints[position] = &checkpoint{
					position: position, index: index, primary: c.log.entryByIndex[index],
					arrivals: map[string][]history.Commit{},
				}
			}
			checkpoints[position].arrivals[disk.Site] = append(checkpoints[position].arrivals[disk.Site], arrival)
		}
	}
	return checkpoints
}

// checkVerdicts checks P4 and P5 on every verdict, mismatch and cutover.
func (c *shardChecker) checkVerdicts() {
	for _, verdict := range c.verdicts {
		claim := fmt.Sprintf("%s reported a %s at position %d at %s",
			verdict.Origin, verdict.Verdict, verdict.Position, formatTime(verdict.At))
		point := c.checkpoints[verdict.Position]
		switch verdict.Verdict {
		case history.VerdictMatch:
			c.coverage[CoveredMatches]++
			c.checkMatch(claim, point, verdict.At)
			if c.isProved(point, verdict.At) && !c.isProved(c.survivingCheckpoints[verdict.Position], verdict.At) {
				c.coverage[CoveredLostMatches]++
			}
			if point != nil && point.primary.At.Before(verdict.RequestedAt) {
				c.reportf(PromiseNoGuess, "%s, but that checkpoint is older than the request", claim)
			}
		case history.VerdictMismatch:
			if !slices.ContainsFunc(c.sites, point.isDivergentAt) && !c.hasDamagedStorage(point) {
				c.reportf(PromiseVerdicts, "%s, but no copy differed there", claim)
			}
		}
	}
	for _, mismatch := range c.record.Mismatches {
		point := c.checkpoints[mismatch.Position]
		isDamage := mismatch.Table == history.ArchiveTable && c.hasDamagedStorage(point)
		if mismatch.Shard == c.shard && !point.isDivergentAt(mismatch.Site) && !isDamage {
			c.reportf(PromiseVerdicts, "mismatches lists %+v, but that copy did not differ there", mismatch)
		}
	}
	c.checkFinalCheckpoints()
	for _, disk := range c.disks {
		for _, divergence := range c.findDivergences(disk) {
			c.checkDivergenceIsReported(disk.Site, divergence)
		}
	}
}

// hasDamagedStorage reports whether a copy passed point between damage that no WAL shows and the match after its
// repair.
func (c *shardChecker) hasDamagedStorage(point *checkpoint) bool {
	return point != nil && slices.ContainsFunc(c.record.Faults, func(fault history.Fault) bool {
		return fault.DamagesStorage && fault.Shard == c.shard &&
			fault.InjectedAt.Before(c.getPassingTime(point.position)) && point.primary.At.Before(fault.RecoveredAt)
	})
}

// isDivergentAt reports whether site had other rows than the primary. A nil checkpoint is one that no replica reached.
func (p *checkpoint) isDivergentAt(site string) bool {
	return p != nil && slices.ContainsFunc(p.arrivals[site], p.isDivergent)
}

// hasProof reports whether site had the primary's rows at the checkpoint before claimedAt.
func (p *checkpoint) hasProof(site string, claimedAt time.Time) bool {
	return site == p.primary.site || slices.ContainsFunc(p.arrivals[site], func(arrival history.Commit) bool {
		return arrival.At.Before(claimedAt) && !p.isDivergent(arrival)
	})
}

func (c *shardChecker) isProved(point *checkpoint, claimedAt time.Time) bool {
	return point != nil && !slices.ContainsFunc(c.sites, func(site string) bool {
		return !point.hasProof(site, claimedAt)
	})
}

// checkMatch requires that every copy but those of skippedSites had reached point, with the primary's rows, before claimedAt.
func (c *shardChecker) checkMatch(claim string, point *checkpoint, claimedAt time.Time, skippedSites ...string) {
	if point == nil {
		c.reportf(PromiseNoGuess, "%s, but no replica reached such a checkpoint", claim)
		return
	}
	isEarlier := func(arrival history.Commit) bool { return arrival.At.Before(claimedAt) }
	for _, site := range c.sites {
		switch {
		case point.hasProof(site, claimedAt), slices.Contains(skippedSites, site):
		case slices.ContainsFunc(point.arrivals[site], isEarlier):
			c.reportf(PromiseVerdicts, "%s, but %s had other rows than the primary there", claim, site)
		default:
			c.reportf(PromiseNoGuess, "%s, but %s had not reached that checkpoint", claim, site)
		}
	}
}

// checkFinalCheckpoints requires that every copy matched at the very end of each epoch before the next began.
func (c *shardChecker) checkFinalCheckpoints() {
	checkpointByIndex := map[int64]*checkpoint{}
	for _, point := range c.survivingCheckpoints {
		if point.primary.MarkerKind == finalMarkerKind {
			checkpointByIndex[point.index] = point
		}
	}
	for _, next := range slices.Concat(c.log.terms[1:], c.listLostTerms()) {
		epoch := c.getEpochAt(next.getStartTime())
		claim := fmt.Sprintf("%s became primary after the last change of epoch %d at %s",
			next.site, epoch, formatTime(next.getStartTime()))
		c.checkMatch(claim, checkpointByIndex[c.log.terms[epoch-1].endIndex], next.getStartTime(), c.listSkippedSites(epoch, next)...)
	}
}

// listSkippedSites returns the third sites that were in their initial copy during the command of a rollback, which need not match.
func (c *shardChecker) listSkippedSites(endedEpoch int64, next term) (sites []string) {
	if endedEpoch < 2 || c.log.terms[endedEpoch-2].site != next.site {
		return nil
	}
	var commandTime time.Time
	for _, cutover := range c.record.Cutovers {
		if cutover.StartedAt.Before(next.getStartTime()) {
			commandTime = cutover.StartedAt
		}
	}
	for _, disk := range c.disks {
		if disk.Site != next.site && !commandTime.IsZero() && slices.ContainsFunc(disk.Commits, func(commit history.Commit) bool {
			return commit.Row.State == history.StateCopying && commit.At.After(commandTime) && commit.At.Before(next.getStartTime())
		}) {
			sites = append(sites, disk.Site)
		}
	}
	return sites
}
