package checker

import (
	"slices"
	"time"

	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

// reportDeadline is how soon after every copy has passed a checkpoint P4 requires the report of a mismatch.
const reportDeadline = 2 * time.Minute

// findDivergences returns each run of consecutive checkpoints at which the streaming copy on disk differed.
func (c *shardChecker) findDivergences(disk history.Disk) [][]*checkpoint {
	var divergences [][]*checkpoint
	wasDivergent := false
	for _, arrival := range listArrivals(disk) {
		point := c.checkpoints[arrival.Row.Position]
		isDivergent := arrival.Row.IsReported && point.isDivergent(arrival)
		if isDivergent && !wasDivergent {
			divergences = append(divergences, nil)
		}
		wasDivergent = isDivergent
		if isDivergent {
			divergences[len(divergences)-1] = append(divergences[len(divergences)-1], point)
		}
	}
	return divergences
}

// checkDivergenceIsReported requires a mismatch verdict at one of the divergence's checkpoints, in time.
// A divergence that ends while a lost digest index is being rebuilt cannot be seen, and needs none.
func (c *shardChecker) checkDivergenceIsReported(site string, divergence []*checkpoint) {
	first, last := divergence[0], divergence[len(divergence)-1]
	c.coverage[CoveredDivergences]++
	deadline := c.getPassingTime(first.position).Add(reportDeadline)
	isReported := slices.ContainsFunc(c.verdicts, func(verdict history.Verdict) bool {
		return verdict.Verdict == history.VerdictMismatch && verdict.At.Before(deadline) &&
			first.position <= verdict.Position && verdict.Position <= last.position
	})
	// A verifier can be killed after it has stored a verdict and before it has logged it.
	isReported = isReported || (c.getNextMatchTime(last.position).Before(deadline) &&
		slices.ContainsFunc(c.record.Mismatches, func(mismatch harness.Mismatch) bool {
			return mismatch.Shard == c.shard && mismatch.Site == site && first.position <= mismatch.Position &&
				mismatch.Position <= last.position
		}))
	if !isReported && !c.isRecoveringLostState(last.primary.At, c.getNextMatchTime(last.position)) {
		c.reportf(PromiseVerdicts,
			"%s differed from position %d (%s) to %d, but no mismatch was reported there within %s",
			site, first.position, formatTime(first.primary.At), last.position, reportDeadline)
	}
}

// getPassingTime returns when the last copy first reached position or a later one.
func (c *shardChecker) getPassingTime(position int64) time.Time {
	var latest time.Time
	hasPassed := map[string]bool{}
	for _, disk := range c.disks {
		index := slices.IndexFunc(disk.Commits, func(commit history.Commit) bool {
			return commit.Row.Position >= position
		})
		if index >= 0 && !hasPassed[disk.Site] {
			hasPassed[disk.Site] = true
			latest = slices.MaxFunc([]time.Time{latest, disk.Commits[index].At}, time.Time.Compare)
		}
	}
	return latest
}

// getNextMatchTime returns the time of the first match after position, or the zero time if there is none.
func (c *shardChecker) getNextMatchTime(position int64) time.Time {
	for _, verdict := range c.verdicts {
		if verdict.Verdict == history.VerdictMatch && verdict.Position > position {
			return verdict.At
		}
	}
	return time.Time{}
}

// isRecoveringLostState reports whether, at some time from start to end, the shard had not matched since the
// migration began or since a fault destroyed state.
func (c *shardChecker) isRecoveringLostState(start, end time.Time) bool {
	return c.isRecovering(start, end, func(fault history.Fault) bool { return fault.LosesState })
}

// isRecovering is isRecoveringLostState for the faults that isLoss selects.
func (c *shardChecker) isRecovering(start, end time.Time, isLoss func(history.Fault) bool) bool {
	var lastLossAt time.Time
	for _, fault := range c.record.Faults {
		if fault.Shard == c.shard && isLoss(fault) && fault.InjectedAt.Before(end) &&
			fault.RecoveredAt.After(lastLossAt) {
			lastLossAt = fault.RecoveredAt
		}
	}
	return !slices.ContainsFunc(c.verdicts, func(verdict history.Verdict) bool {
		point := c.checkpoints[verdict.Position]
		return verdict.Verdict == history.VerdictMatch && verdict.At.Before(start) && point != nil &&
			point.primary.At.After(lastLossAt)
	})
}
