package checker

import (
	"strings"

	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/history"
)

// checkDurability checks P1: the log holds each acknowledged write exactly once and no refused one, a cutover
// loses none, and every copy ends with the log's final rows.
func (c *shardChecker) checkDurability() {
	scanCounts := map[int64]int{}
	for index, term := range c.log.terms {
		for _, commit := range term.commits {
			for _, requestID := range commit.RequestIDs {
				scanCounts[requestID]++
			}
		}
		if index > 0 && term.commits[0].Digest != c.log.entryByIndex[c.log.terms[index-1].endIndex].Digest {
			c.reportf(PromiseDurability, "%s became primary at %s with other rows than its predecessor had",
				term.site, formatTime(term.getStartTime()))
		}
	}
	for _, write := range c.record.Writes {
		if write.Shard == c.shard {
			c.checkWrite(write, scanCounts[write.RequestID])
		}
	}
	isCompleteBySite := map[string]bool{}
	for _, disk := range c.disks {
		isCompleteBySite[disk.Site] = len(disk.Commits) > 0 &&
			disk.Commits[len(disk.Commits)-1].Digest == c.log.finalDigest
	}
	for _, site := range c.sites {
		if c.record.HasConverged && !isCompleteBySite[site] {
			c.reportf(PromiseDurability, "%s does not end with the primary's rows", site)
		}
	}
}

// checkWrite requires that committedScanCount agrees with the outcome of write.
func (c *shardChecker) checkWrite(write history.Write, committedScanCount int) {
	if write.Outcome == workload.OutcomeAcknowledged {
		c.coverage[CoveredWrites]++
		if write.IsPrepared {
			c.coverage[CoveredPreparedWrites]++
		}
		if write.Style != "" {
			c.coverage[CoveredStyledWrites]++
		}
	}
	isValidCommit := committedScanCount == write.ScanCount && write.Outcome != workload.OutcomeRefused
	isValidRollback := committedScanCount == 0 && write.Outcome != workload.OutcomeAcknowledged
	if !isValidCommit && !isValidRollback {
		// The style is part of the format, so that each one counts as its own kind of violation.
		styleSuffix := strings.TrimSuffix(" ("+write.Style+")", " ()")
		c.reportf(PromiseDurability,
			"request %d"+styleSuffix+" through %s was %s at %s (%s), but the primaries committed %d of its %d scans",
			write.RequestID, write.Route, write.Outcome, formatTime(write.FinishedAt), write.Error,
			committedScanCount, write.ScanCount)
	}
}
