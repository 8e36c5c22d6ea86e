package checker

import (
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

// getWriteEpoch returns the epoch of a client's commit. A deliberate write without one takes the epoch in which its
// transaction began.
func (c *shardChecker) getWriteEpoch(commit history.Commit) int64 {
	if commit.ClientEpoch != 0 || commit.UnstampedBeginTime.IsZero() {
		return commit.ClientEpoch
	}
	return c.getEpochAt(commit.UnstampedBeginTime)
}

// checkFence checks P3 within one shard: only the primary commits client writes, and only those of its epoch.
func (c *shardChecker) checkFence() {
	for _, disk := range c.listAllDisks() {
		for _, commit := range disk.Commits {
			if commit.IsFromClient && !isPrimaryCommit(disk.Site, commit) {
				c.reportf(PromiseFence, "%s committed a write of epoch %d at %s in state %s",
					disk.Site, commit.ClientEpoch, formatTime(commit.At), commit.Row.State)
			}
		}
	}
	// `start` installs the fence table by table, and has finished before the first marker, apart from pending fences.
	isFenceInstalled := false
	for index, term := range c.log.terms {
		for _, commit := range term.commits {
			isFenceInstalled = isFenceInstalled || commit.MarkerKind != ""
			if epoch := c.getWriteEpoch(commit); commit.IsFromClient && epoch != int64(index+1) && isFenceInstalled &&
				!c.isFencePending(index+1, commit) {
				c.reportf(PromiseFence, "%s committed a write of epoch %d at %s in epoch %d",
					term.site, epoch, formatTime(commit.At), index+1)
			}
			if index > 0 && !commit.UnstampedBeginTime.IsZero() {
				c.coverage[CoveredUnstampedWrites]++
			}
		}
	}
	c.checkLostWrites()
	for _, write := range c.record.Writes {
		if write.Shard == c.shard && write.Epoch > 0 && write.Epoch < c.getEpochAt(write.SentAt) {
			c.coverage[CoveredStaleWrites]++
			if write.Outcome == workload.OutcomeAcknowledged {
				c.reportf(PromiseFence, "%s acknowledged a write of epoch %d sent at %s, after that epoch ended",
					write.Route, write.Epoch, formatTime(write.SentAt))
			}
		}
	}
}

// isFencePending can be true only in the first epoch, in which no write can have an older one.
func (c *shardChecker) isFencePending(epoch int, commit history.Commit) bool {
	return epoch == 1 && commit.At.Before(c.record.FenceTimes[c.shard])
}

// checkLostWrites requires the current epoch also of the client writes that a primary's standby never received.
func (c *shardChecker) checkLostWrites() {
	for _, disk := range c.replacedDisks {
		for _, commit := range disk.getLostCommits() {
			epoch := c.getEpochAt(commit.At)
			// The commit that made this site the next primary can itself be among the lost ones.
			writeEpoch := c.getWriteEpoch(commit)
			if c.log.terms[epoch-1].site != disk.Site {
				epoch++
				if commit.ClientEpoch == 0 &&
					commit.UnstampedBeginTime.After(findPromotionTime(disk.getLostCommits())) {
					writeEpoch = epoch
				}
			}
			if commit.IsFromClient && writeEpoch != epoch && !c.isFencePending(int(epoch), commit) {
				c.reportf(PromiseFence, "%s committed a write of epoch %d at %s in epoch %d, and then lost it",
					disk.Site, writeEpoch, formatTime(commit.At), epoch)
			}
		}
	}
}

// findPromotionTime returns the time of the first of commits in the primary's state, or else of the last one.
func findPromotionTime(commits []history.Commit) time.Time {
	for _, commit := range commits {
		if commit.Row.State == history.StatePrimary {
			return commit.At
		}
	}
	return commits[len(commits)-1].At
}

func (c *shardChecker) getEpochAt(at time.Time) int64 {
	startedCount, _ := slices.BinarySearchFunc(c.log.terms, at, func(term term, at time.Time) int {
		return term.getStartTime().Compare(at)
	})
	return int64(startedCount)
}

func (c *shardChecker) listPrimarySites() []string {
	var sites []string
	for _, term := range c.log.terms {
		sites = append(sites, term.site)
	}
	return sites
}

// checkCutovers checks P3 across shards: all have the same succession of primaries, no shard accepts a write
// once another has entered the next epoch, and `cutover` reports the truth.
func checkCutovers(shards []*shardChecker) {
	first := shards[0]
	for _, shard := range shards {
		if !slices.Equal(shard.listPrimarySites(), first.listPrimarySites()) {
			shard.reportf(PromiseFence, "the primaries were %v, but those of %s were %v",
				shard.listPrimarySites(), first.shard, first.listPrimarySites())
		}
		for _, other := range shards {
			shard.checkSingleWriter(other)
		}
	}
	first.checkCutoverCommands()
	first.coverage[CoveredCutovers] = len(first.log.terms) - 1
	first.coverage[CoveredAborts] = -first.coverage[CoveredCutovers]
	for _, entry := range first.log.entryByIndex {
		if entry.MarkerKind == finalMarkerKind {
			first.coverage[CoveredAborts]++
		}
	}
}

func (c *shardChecker) checkSingleWriter(other *shardChecker) {
	for index, term := range c.log.terms {
		for _, commit := range term.commits {
			if commit.IsFromClient && other.getEpochAt(commit.At) > int64(index+1) {
				c.reportf(PromiseFence, "%s committed a write in epoch %d at %s, when %s had left that epoch",
					term.site, index+1, formatTime(commit.At), other.shard)
			}
		}
	}
}

// checkCutoverCommands requires that exit status 0 leaves the target as the primary, and that status 3 leaves the
// primary unchanged, unless an earlier command has left its attempt undecided.
func (c *shardChecker) checkCutoverCommands() {
	isEarlierAttemptOpen := false
	for index, cutover := range c.record.Cutovers {
		epochBeforeNextCommand := int64(len(c.log.terms))
		if index+1 < len(c.record.Cutovers) {
			epochBeforeNextCommand = c.getEpochAt(c.record.Cutovers[index+1].StartedAt)
		}
		switch cutover.ExitStatus {
		case harness.ExitSuccess:
			if site := c.log.terms[c.getEpochAt(cutover.FinishedAt)-1].site; site != cutover.TargetSite {
				c.reportf(PromiseFence, "cutover to %s succeeded at %s, but the primary was %s",
					cutover.TargetSite, formatTime(cutover.FinishedAt), site)
			}
			isEarlierAttemptOpen = false
		case harness.ExitRefused:
			if !isEarlierAttemptOpen && epochBeforeNextCommand != c.getEpochAt(cutover.StartedAt) {
				c.reportf(PromiseNoGuess, "cutover to %s was refused at %s, but the primary changed",
					cutover.TargetSite, formatTime(cutover.FinishedAt))
			}
		default:
			isEarlierAttemptOpen = true
		}
	}
}
