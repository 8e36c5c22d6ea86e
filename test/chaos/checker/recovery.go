package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/test/chaos/history"
)

// brokenConnectionWindow is how long after a fault a client may first use a connection that the fault broke.
const brokenConnectionWindow = 3 * time.Second

// checkResyncs requires that a streaming copy loses its position only after a fault that destroyed state.
func (c *shardChecker) checkResyncs() {
	for _, disk := range c.disks {
		c.checkResyncsOfCopy(disk.Site, disk.Commits)
	}
	for _, disk := range c.replacedDisks {
		c.checkResyncsOfCopy(disk.Site, disk.getLostTransitions())
	}
}

func (c *shardChecker) checkResyncsOfCopy(site string, commits []history.Commit) {
	wasConsistent := false
	for index, commit := range commits {
		if index > 0 && commits[index-1].Row.State == history.StateCopying && commit.Row.State == history.StateResyncRequired {
			c.coverage[CoveredCopyResyncs]++
		}
		isConsistent := commit.Row.IsReported || commit.Row.State == history.StatePrimary
		if wasConsistent && !isConsistent {
			c.coverage[CoveredResyncs]++
			if !c.isRecoveringLostState(commit.At, commit.At) {
				c.reportf(PromiseRecovery, "%s entered state %s at %s although no disk or slot was lost",
					site, commit.Row.State, formatTime(commit.At))
			}
		}
		wasConsistent = isConsistent
	}
}

// checkAcceptances requires that rows are unproven only after lost state or a corruption.
func checkAcceptances(record *history.History, list *violationList, coverage Coverage) {
	for _, acceptedAt := range record.UnprovenAcceptances {
		coverage[CoveredAcceptances]++
		hasLostState := slices.ContainsFunc(record.Faults, func(fault history.Fault) bool {
			return fault.LosesState && fault.InjectedAt.Before(acceptedAt)
		})
		isCorrupted := slices.ContainsFunc(record.Disks, func(disk history.Disk) bool {
			return slices.ContainsFunc(disk.Commits, func(commit history.Commit) bool {
				return commit.IsCorruption && commit.At.Before(acceptedAt)
			})
		})
		if !hasLostState && !isCorrupted {
			list.addf(PromiseRecovery, "unproven rows blocked a cutover at %s although no state was lost", formatTime(acceptedAt))
		}
	}
}

// checkAlarms requires that no healthy copy is hashed again or reported as damaged.
func (c *shardChecker) checkAlarms() {
	losesDigests := func(fault history.Fault) bool { return fault.LosesState && !fault.KeepsDigests }
	for _, alarm := range c.record.Alarms {
		if alarm.Shard != c.shard {
			continue
		}
		c.coverage[CoveredAlarms]++
		if !c.isRecovering(alarm.At, alarm.At, losesDigests) && !c.isCausedByDamagedFile(alarm) {
			c.reportf(PromiseRecovery, "%s logged %q at %s although no state was lost",
				alarm.Node, alarm.Message, formatTime(alarm.At))
		}
	}
}

// isCausedByDamagedFile reports whether alarm's node found the corruption of a file that a fault had damaged. It does
// so when it reads the damaged block, which can be after further matches.
func (c *shardChecker) isCausedByDamagedFile(alarm history.Alarm) bool {
	return strings.Contains(alarm.Cause, "corrupt") &&
		slices.ContainsFunc(c.record.Faults, func(fault history.Fault) bool {
			return fault.DamagedNode == alarm.Node && fault.InjectedAt.Before(alarm.At) &&
				strings.Contains(alarm.Cause, fault.DamagedFile)
		})
}

// CheckClientErrors returns the violations of checkClientErrors in a record of one shard that has no disks.
func CheckClientErrors(record *history.History, shard string) []Violation {
	checker := shardChecker{
		violationList: &violationList{countByFormat: map[string]int{}}, record: record, shard: shard,
	}
	checker.checkClientErrors()
	return checker.violations
}

// checkClientErrors requires that a gateway's client sees an error only from a fault on its own path, never from
// a cutover or another node's failure, and never a duplicate key from a sequence that a cutover left behind.
func (c *shardChecker) checkClientErrors() {
	for _, write := range c.record.Writes {
		if write.Shard != c.shard || write.Epoch != 0 || write.Style != "" || write.Error == "" {
			continue
		}
		isExplained := slices.ContainsFunc(c.record.Faults, func(fault history.Fault) bool {
			isOnPath := cmp.Or(fault.Shard, write.Shard) == write.Shard &&
				cmp.Or(fault.Gateway, write.Route) == write.Route
			return fault.CanFailWrites && isOnPath && fault.InjectedAt.Before(write.FinishedAt) &&
				write.SentAt.Before(fault.RecoveredAt.Add(brokenConnectionWindow))
		})
		if !isExplained || strings.Contains(write.Error, "SQLSTATE "+pgerrcode.UniqueViolation) {
			c.reportf(PromiseRecovery, "a client of %s saw an error at %s that no fault explains: %s",
				write.Route, formatTime(write.FinishedAt), write.Error)
		}
	}
}
