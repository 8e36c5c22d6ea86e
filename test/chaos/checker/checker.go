// Package checker judges the history of a chaos run against each promise of docs/guarantees.md. It does no I/O.
package checker

import (
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/test/chaos/history"
)

// Promise names what a violation breaks.
type Promise string

// The promises.
const (
	PromiseDurability Promise = "P1"
	PromisePrefix     Promise = "P2"
	PromiseFence      Promise = "P3"
	PromiseVerdicts   Promise = "P4"
	PromiseNoGuess    Promise = "P5"
	// PromiseRecovery is that the cluster recovers without an operator, a crash, or an unnecessary resync or
	// client error.
	PromiseRecovery Promise = "recovery"
)

const maxViolationsPerKind = 3

// Violation is one observation that contradicts a promise.
type Violation struct {
	Promise     Promise `json:"promise"`
	Description string  `json:"description"`
}

// violationList keeps the first violations of each kind, because one fault can cause thousands.
type violationList struct {
	violations    []Violation
	countByFormat map[string]int
}

func (l *violationList) addf(promise Promise, format string, arguments ...any) {
	l.countByFormat[format]++
	if l.countByFormat[format] <= maxViolationsPerKind {
		l.violations = append(l.violations, Violation{Promise: promise, Description: fmt.Sprintf(format, arguments...)})
	}
}

// Coverage counts what a history put to the test.
type Coverage map[string]int

// Keys of Coverage.
const (
	CoveredWrites          = "acknowledged writes"
	CoveredPreparedWrites  = "acknowledged prepared transactions"
	CoveredStyledWrites    = "acknowledged writes in unusual styles"
	CoveredStaleWrites     = "writes with an old epoch"
	CoveredUnstampedWrites = "writes without an epoch after a cutover"
	CoveredReplicaStates   = "replica states"
	CoveredMatches         = "matches"
	CoveredDivergences     = "divergences"
	CoveredCutovers        = "cutovers"
	CoveredAborts          = "cutovers aborted after the fence closed"
	CoveredAlarms          = "alarms after lost state"
	CoveredResyncs         = "resyncs of a copy"
	CoveredCopyResyncs     = "copies that ended with a resync"
	CoveredAcceptances     = "acceptances of unproven rows"
	CoveredLostCommits     = "commits that a standby lacked"
	CoveredLostMatches     = "matches that only such commits prove"
)

// shardChecker holds the part of a history that concerns one shard.
type shardChecker struct {
	*violationList
	coverage      Coverage
	record        *history.History
	shard         string
	sites         []string
	disks         []history.Disk
	replacedDisks []replacedDisk
	log           *referenceLog
	// checkpoints is keyed by position. survivingCheckpoints leaves out replacedDisks.
	checkpoints, survivingCheckpoints map[int64]*checkpoint
	// verdicts is in order of time.
	verdicts []history.Verdict
}

// Check returns the violations in record.
func Check(record *history.History) ([]Violation, Coverage) {
	list := &violationList{countByFormat: map[string]int{}}
	coverage := Coverage{}
	var shards []*shardChecker
	for _, disk := range record.Disks {
		index := slices.IndexFunc(shards, func(shard *shardChecker) bool { return shard.shard == disk.Shard })
		if index < 0 {
			index, shards = len(shards), append(shards, &shardChecker{
				violationList: list, coverage: coverage, record: record, shard: disk.Shard,
			})
		}
		shard := shards[index]
		shard.disks = append(shard.disks, disk)
		if !slices.Contains(shard.sites, disk.Site) {
			shard.sites = append(shard.sites, disk.Site)
		}
	}
	for _, shard := range shards {
		shard.checkPromises()
	}
	checkCutovers(shards)
	checkAcceptances(record, list, coverage)
	return list.violations, coverage
}

func (c *shardChecker) checkPromises() {
	c.replacedDisks = c.listReplacedDisks()
	c.log = buildReferenceLog(c.disks)
	c.log.inferOffsets(c.listAllDisks())
	c.checkpoints, c.survivingCheckpoints = c.indexCheckpoints(c.listAllDisks()), c.indexCheckpoints(c.disks)
	c.verdicts = slices.DeleteFunc(slices.Clone(c.record.Verdicts), func(verdict history.Verdict) bool {
		return verdict.Shard != c.shard
	})
	slices.SortFunc(c.verdicts, func(a, b history.Verdict) int { return a.At.Compare(b.At) })
	c.checkDurability()
	c.checkPrefixes()
	c.checkFence()
	c.checkVerdicts()
	c.checkResyncs()
	c.checkAlarms()
	c.checkClientErrors()
}

func (c *shardChecker) reportf(promise Promise, format string, arguments ...any) {
	c.addf(promise, c.shard+": "+format, arguments...)
}

func formatTime(at time.Time) string { return at.UTC().Format("15:04:05.000") }
