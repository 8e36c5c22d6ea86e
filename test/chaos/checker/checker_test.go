package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/checker"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

const (
	onprem = iota
	cloudA
	cloudB
)

// historyBuilder simulates one shard at three sites.
type historyBuilder struct {
	history.History
	now      time.Time
	position int64
	primary  int
	epoch    int64
}

func (b *historyBuilder) advanceClock() time.Time {
	b.now = b.now.Add(time.Second)
	return b.now
}

func (b *historyBuilder) addCommit(site int, modify func(*history.Commit)) {
	commit := history.Commit{At: b.advanceClock()}
	if commits := b.Disks[site].Commits; len(commits) > 0 {
		commit.Row, commit.Digest = commits[len(commits)-1].Row, commits[len(commits)-1].Digest
	}
	modify(&commit)
	b.Disks[site].Commits = append(b.Disks[site].Commits, commit)
}

// addTransaction commits a client write, or a marker of markerKind, and applies it everywhere but on laggingSites.
func (b *historyBuilder) addTransaction(markerKind string, laggingSites ...int) {
	b.position++
	applyChange := func(commit *history.Commit) {
		if markerKind == "" {
			commit.Digest.All += 1 << b.position
			commit.Digest.Intact += 1 << b.position
		}
	}
	b.addCommit(b.primary, func(commit *history.Commit) {
		applyChange(commit)
		commit.ChangeCount, commit.MarkerKind = 1, markerKind
		if markerKind == "" {
			commit.IsFromClient, commit.ClientEpoch, commit.RequestIDs = true, b.epoch, []int64{b.position}
			record := workload.Record{RequestID: b.position, Outcome: workload.OutcomeAcknowledged}
			b.Writes = append(b.Writes, history.Write{Record: record, ScanCount: 1})
		}
	})
	for site := range b.Disks {
		if site != b.primary && !slices.Contains(laggingSites, site) {
			b.addCommit(site, func(commit *history.Commit) {
				applyChange(commit)
				commit.Row = history.PositionRow{
					State: history.StateStreaming, IsReported: true, Position: b.position,
					IsCheckpoint: markerKind != "",
				}
			})
		}
	}
}

// addUnstampedTransaction commits a client write without an epoch. A zero beginTime is a gateway's failure to stamp.
func (b *historyBuilder) addUnstampedTransaction(beginTime time.Time) {
	b.addTransaction("")
	commit := &b.Disks[b.primary].Commits[len(b.Disks[b.primary].Commits)-1]
	commit.ClientEpoch, commit.UnstampedBeginTime = 0, beginTime
}

func (b *historyBuilder) addVerdict(verdict string, laggingSites ...int) {
	b.addTransaction("checkpoint", laggingSites...)
	b.Verdicts = append(b.Verdicts, history.Verdict{Position: b.position, Verdict: verdict, At: b.advanceClock()})
}

func (b *historyBuilder) toggleCorruption() {
	b.addCommit(cloudB, func(commit *history.Commit) {
		commit.IsCorruption, commit.Digest.All = true, commit.Digest.All^1
	})
}

// addWithdrawnRead adds a read through cloud-b's endpoint that finds its last position withdrawn, and returns it.
func (b *historyBuilder) addWithdrawnRead() *history.Read {
	last := b.Disks[cloudB].Commits[len(b.Disks[cloudB].Commits)-1]
	row := history.PositionRow{State: history.StateResyncRequired, Position: last.Row.Position}
	b.Reads = append(b.Reads, history.Read{Site: "cloud-b", IsThroughGateway: true, Row: row, Digest: last.Digest})
	return &b.Reads[len(b.Reads)-1]
}

func (b *historyBuilder) switchPrimary() {
	b.addCommit(b.primary, func(commit *history.Commit) {
		commit.Row = history.PositionRow{State: history.StateStreaming, IsReported: true, Position: b.position}
	})
	b.primary, b.epoch = 1-b.primary, b.epoch+1
	b.addPromotion(b.primary)
}

func (b *historyBuilder) addPromotion(site int) {
	b.addCommit(site, func(commit *history.Commit) {
		commit.Row.State, commit.Row.IsReported = history.StatePrimary, false
	})
}

// addReadOfLostCorruption adds a read of onprem that sees a corruption which a failover then loses, and returns it.
func (b *historyBuilder) addReadOfLostCorruption() *history.Read {
	b.failOver(onprem, func() {
		b.addCommit(onprem, func(commit *history.Commit) {
			commit.IsCorruption, commit.Digest.All = true, commit.Digest.All^1
			b.Reads = append(b.Reads, history.Read{Site: "onprem", Row: commit.Row, Digest: commit.Digest})
		})
	})
	return &b.Reads[len(b.Reads)-1]
}

// failOver replaces site's server with a standby that lacks the commits of addLostCommits.
func (b *historyBuilder) failOver(site int, addLostCommits func()) {
	survivingDisk := b.Disks[site]
	addLostCommits()
	b.ReplacedDisks = append(b.ReplacedDisks, b.Disks[site])
	b.Disks[site].Commits = slices.Clone(survivingDisk.Commits)
}

// applyAgain repeats on site the last commit that the latest failOver lost.
func (b *historyBuilder) applyAgain(site int) {
	lostCommits := b.ReplacedDisks[len(b.ReplacedDisks)-1].Commits
	lost := lostCommits[len(lostCommits)-1]
	b.addCommit(site, func(commit *history.Commit) { commit.Row, commit.Digest = lost.Row, lost.Digest })
}

// buildInitialHistory returns a write and a match in the first epoch.
func buildInitialHistory() *historyBuilder {
	b := &historyBuilder{now: time.Unix(0, 0), epoch: 1}
	b.Disks, b.HasConverged = []history.Disk{{Site: "onprem"}, {Site: "cloud-a"}, {Site: "cloud-b"}}, true
	b.addCommit(onprem, func(commit *history.Commit) { commit.ChangeCount = 1000 })
	b.addTransaction("")
	b.addVerdict(history.VerdictMatch)
	return b
}

// buildValidHistory returns writes, a reported and repaired corruption, and a cutover to cloud-a.
func buildValidHistory() *historyBuilder {
	b := buildInitialHistory()
	b.toggleCorruption()
	b.addVerdict(history.VerdictMismatch)
	b.toggleCorruption()
	b.addTransaction("final")
	b.switchPrimary()
	b.addTransaction("")
	b.addVerdict(history.VerdictMatch)
	b.addWithdrawnRead()
	return b
}

func TestValidHistoryHasNoViolation(t *testing.T) {
	t.Parallel()
	violations, coverage := checker.Check(&buildValidHistory().History)
	require.Empty(t, violations)
	require.Subset(t, coverage, checker.Coverage{
		checker.CoveredCutovers: 1, checker.CoveredDivergences: 1, checker.CoveredMatches: 2,
	})
}

func TestWriteWithoutAnEpochTakesTheEpochInWhichItBegan(t *testing.T) {
	t.Parallel()
	builder := buildValidHistory()
	builder.addUnstampedTransaction(builder.now)
	violations, coverage := checker.Check(&builder.History)
	require.Empty(t, violations)
	require.Subset(t, coverage, checker.Coverage{checker.CoveredUnstampedWrites: 1})
}

func TestOnlyTheReplacedDiskProvesAMatchThatItsStandbyLacked(t *testing.T) {
	t.Parallel()
	builder := buildValidHistory()
	builder.failOver(onprem, func() { builder.addVerdict(history.VerdictMatch) })
	builder.applyAgain(onprem)
	violations, coverage := checker.Check(&builder.History)
	require.Empty(t, violations)
	require.Subset(t, coverage, checker.Coverage{checker.CoveredLostCommits: 1, checker.CoveredLostMatches: 1})

	builder.ReplacedDisks = nil
	violations, _ = checker.Check(&builder.History)
	require.Len(t, violations, 1)
	require.Contains(t, violations[0].Description, "onprem had not reached that checkpoint")
}

func TestFailoverMayLoseACorruptionOrAJustifiedPromotion(t *testing.T) {
	t.Parallel()
	builder := buildValidHistory()
	builder.addReadOfLostCorruption()
	builder.addTransaction("final")
	builder.failOver(onprem, func() { builder.addPromotion(onprem) })
	builder.switchPrimary()
	violations, _ := checker.Check(&builder.History)
	require.Empty(t, violations)
}

func TestOnlyARollbackMayOmitASiteAndOnlyInItsInitialCopy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isRollback, isAllowed bool
		state                 string
	}{
		"rollback beside a copy":      {true, true, history.StateCopying},
		"rollback beside a resync":    {true, false, history.StateResyncRequired},
		"first cutover beside a copy": {false, false, history.StateCopying},
	} {
		builder := buildInitialHistory()
		if test.isRollback {
			builder = buildValidHistory()
		}
		builder.Cutovers = []history.Cutover{{ExitStatus: harness.ExitFailure, StartedAt: builder.advanceClock()}}
		builder.addCommit(cloudB, func(commit *history.Commit) { commit.Row = history.PositionRow{State: test.state} })
		builder.addTransaction("final", cloudB)
		builder.switchPrimary()
		violations, _ := checker.Check(&builder.History)
		require.Equal(t, !test.isAllowed, hasViolation(violations, checker.PromiseNoGuess, "cloud-b had not reached"), name)
	}
}

func TestPendingFenceExcusesOnlyEarlierWritesOfTheFirstEpoch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		builder     *historyBuilder
		fenceDelay  time.Duration
		isViolation bool
	}{
		"before the fence": {buildInitialHistory(), time.Hour, false},
		"after the fence":  {buildInitialHistory(), 0, true},
		"after a cutover":  {buildValidHistory(), time.Hour, true},
	} {
		test.builder.FenceTimes = map[string]time.Time{"": test.builder.now.Add(test.fenceDelay)}
		test.builder.epoch++
		test.builder.addTransaction("")
		violations, _ := checker.Check(&test.builder.History)
		require.Equal(t, test.isViolation, hasViolation(violations, checker.PromiseFence, "committed a write of epoch"), name)
	}
}

func TestDamagedFileExplainsOnlyItsOwnCorruption(t *testing.T) {
	t.Parallel()
	const node, cause = "cloud-b-0", "stored data is corrupt: file rows/1-13.run has a wrong checksum"
	now := buildValidHistory().now
	for name, test := range map[string]struct {
		alarm                  history.Alarm
		expectedViolationCount int
	}{
		"that file":         {history.Alarm{Node: node, Cause: cause, At: now}, 0},
		"before the damage": {history.Alarm{Node: node, Cause: cause, At: now.Add(-2 * time.Nanosecond)}, 1},
		"another node":      {history.Alarm{Node: "cloud-a-0", Cause: cause, At: now}, 1},
		"another file":      {history.Alarm{Node: node, Cause: strings.Replace(cause, "1-13", "2-14", 1), At: now}, 1},
		"another cause":     {history.Alarm{Node: node, Cause: "slot 1-13 is missing", At: now}, 1},
	} {
		builder := buildValidHistory()
		builder.Faults = []history.Fault{
			{DamagedNode: node, DamagedFile: "1-13", InjectedAt: now.Add(-time.Nanosecond)},
		}
		builder.Alarms = []history.Alarm{test.alarm}
		violations, _ := checker.Check(&builder.History)
		require.Len(t, violations, test.expectedViolationCount, name)
	}
}

var invalidHistories = []struct {
	promise      checker.Promise
	expectedText string
	modify       func(*historyBuilder)
}{
	{checker.PromiseDurability, "committed 0 of its 1 scans", func(b *historyBuilder) { b.Writes[0].RequestID = 99 }},
	{
		checker.PromiseDurability, "was refused",
		func(b *historyBuilder) { b.Writes[0].Outcome = workload.OutcomeRefused },
	},
	{checker.PromiseDurability, "cloud-b does not end with", func(b *historyBuilder) { b.addTransaction("", cloudB) }},
	{
		checker.PromiseDurability, "other rows than its predecessor",
		func(b *historyBuilder) { b.addTransaction("", onprem); b.switchPrimary() },
	},
	{
		checker.PromisePrefix, "cloud-b committed position 8",
		func(b *historyBuilder) { b.addTransaction("", cloudB); b.addTransaction("") },
	},
	{checker.PromisePrefix, "went back", func(b *historyBuilder) {
		b.addCommit(cloudB, func(commit *history.Commit) { commit.Row.Position-- })
	}},
	{checker.PromisePrefix, "read position 1", func(b *historyBuilder) {
		b.Reads = []history.Read{{Row: history.PositionRow{IsReported: true, Position: 1}}}
	}},
	{checker.PromisePrefix, "served a copy in state copying", func(b *historyBuilder) {
		b.Reads = []history.Read{{IsThroughGateway: true, Row: history.PositionRow{State: "copying"}}}
	}},
	{checker.PromisePrefix, "served a copy in state resync_required", func(b *historyBuilder) { b.addWithdrawnRead() }},
	{
		checker.PromisePrefix, "served a copy in state resync_required",
		func(b *historyBuilder) { b.Reads[0].Row.Position++ },
	},
	{checker.PromisePrefix, "a client of cloud-b read", func(b *historyBuilder) { b.Reads[0].Digest.Intact++ }},
	{checker.PromiseFence, "in epoch 2", func(b *historyBuilder) { b.epoch = 1; b.addTransaction("") }},
	{checker.PromiseFence, "a write of epoch 0", func(b *historyBuilder) { b.addUnstampedTransaction(time.Time{}) }},
	{
		checker.PromiseFence, "a write of epoch 1",
		func(b *historyBuilder) { b.addUnstampedTransaction(b.Disks[onprem].Commits[1].At) },
	},
	{checker.PromiseFence, "in state streaming", func(b *historyBuilder) {
		b.addCommit(onprem, func(commit *history.Commit) { commit.IsFromClient = true })
	}},
	{checker.PromiseFence, "the primaries were", func(b *historyBuilder) {
		b.Disks = append(b.Disks, history.Disk{Shard: "shard1", Site: "onprem", Commits: b.Disks[onprem].Commits[:2]})
	}},
	{
		checker.PromiseVerdicts, "cloud-b had other rows",
		func(b *historyBuilder) { b.toggleCorruption(); b.addVerdict(history.VerdictMatch) },
	},
	{checker.PromiseVerdicts, "no copy differed", func(b *historyBuilder) { b.addVerdict(history.VerdictMismatch) }},
	{
		checker.PromiseVerdicts, "no mismatch was reported",
		func(b *historyBuilder) { b.Verdicts[1].Verdict = "pending" },
	},
	{checker.PromiseVerdicts, "within 2m0s", func(b *historyBuilder) { b.Verdicts[1].At = b.now.Add(2 * time.Minute) }},
	{
		checker.PromiseNoGuess, "cloud-b had not reached",
		func(b *historyBuilder) { b.addVerdict(history.VerdictMatch, cloudB) },
	},
	{
		checker.PromiseNoGuess, "onprem became primary",
		func(b *historyBuilder) { b.addTransaction("final", cloudB); b.switchPrimary() },
	},
	{checker.PromiseNoGuess, "older than the request", func(b *historyBuilder) { b.Verdicts[0].RequestedAt = b.now }},
	{checker.PromiseNoGuess, "but the primary changed", func(b *historyBuilder) {
		b.Cutovers = []history.Cutover{{ExitStatus: harness.ExitRefused, StartedAt: b.Verdicts[0].At}}
	}},
	{checker.PromiseRecovery, "no fault explains", func(b *historyBuilder) { b.Writes[0].Error = "connection reset" }},
	{checker.PromiseRecovery, "a client of onprem-gateway", func(b *historyBuilder) {
		b.Writes[0].Route, b.Writes[0].Error, b.Writes[0].FinishedAt = "onprem-gateway", "connection reset", b.now
		b.Faults = []history.Fault{
			{CanFailWrites: true, Gateway: "cloud-a-gateway"}, {CanFailWrites: true, Shard: "shard1"},
		}
	}},
	{
		checker.PromiseRecovery, "although no state was lost",
		func(b *historyBuilder) { b.Alarms = []history.Alarm{{At: b.now}} },
	},
	{checker.PromiseRecovery, "although no disk or slot was lost", func(b *historyBuilder) {
		b.addCommit(cloudB, func(commit *history.Commit) { commit.Row = history.PositionRow{State: "resync_required"} })
	}},
	// In each history below, a standby replaces its server.
	{checker.PromiseDurability, "committed 0 of its 1 scans", func(b *historyBuilder) {
		b.failOver(cloudA, func() { b.addTransaction("", onprem, cloudB) })
	}},
	{
		checker.PromiseDurability, "onprem does not end with",
		func(b *historyBuilder) { b.failOver(onprem, func() { b.addTransaction("") }) },
	},
	{
		checker.PromisePrefix, "cloud-b committed position 7",
		func(b *historyBuilder) { b.failOver(cloudA, func() { b.addTransaction("") }) },
	},
	{checker.PromisePrefix, "onprem committed position 6", func(b *historyBuilder) {
		b.failOver(onprem, func() { b.addCommit(onprem, func(commit *history.Commit) { commit.Digest.All++ }) })
	}},
	{checker.PromisePrefix, "onprem committed position 6", func(b *historyBuilder) {
		b.failOver(onprem, func() { b.addCommit(onprem, func(commit *history.Commit) { commit.IsCorruption = true }) })
		b.addCommit(onprem, func(commit *history.Commit) { commit.Digest.All++ })
	}},
	{checker.PromiseFence, "in state streaming", func(b *historyBuilder) {
		b.failOver(onprem, func() { b.addCommit(onprem, func(commit *history.Commit) { commit.IsFromClient = true }) })
	}},
	{checker.PromiseFence, "in epoch 2, and then lost it", func(b *historyBuilder) {
		b.failOver(cloudA, func() { b.epoch = 1; b.addTransaction("", onprem, cloudB) })
	}},
	{checker.PromiseVerdicts, "onprem had other rows", func(b *historyBuilder) {
		b.failOver(onprem, func() {
			b.addCommit(onprem, func(commit *history.Commit) { commit.IsCorruption, commit.Digest.All = true, 0 })
			b.addVerdict(history.VerdictMatch)
		})
	}},
	{checker.PromiseNoGuess, "onprem had not reached", func(b *historyBuilder) {
		b.failOver(onprem, func() { b.addVerdict("pending"); b.addVerdict(history.VerdictMatch, onprem) })
	}},
	{checker.PromiseNoGuess, "onprem had not reached", func(b *historyBuilder) {
		b.failOver(onprem, func() {
			b.addVerdict(history.VerdictMatch, onprem)
			b.addCommit(onprem, func(commit *history.Commit) { commit.Row.Position++ })
		})
	}},
	{checker.PromiseNoGuess, "onprem became primary", func(b *historyBuilder) {
		b.failOver(onprem, func() { b.addTransaction("final") })
		b.switchPrimary()
	}},
	{checker.PromiseNoGuess, "onprem became primary", func(b *historyBuilder) {
		b.failOver(onprem, func() { b.addPromotion(onprem) })
	}},
	{checker.PromiseNoGuess, "cloud-b had not reached", func(b *historyBuilder) {
		b.addTransaction("final", cloudB)
		b.failOver(onprem, func() { b.addPromotion(onprem) })
	}},
	{checker.PromiseVerdicts, "onprem had other rows", func(b *historyBuilder) {
		b.failOver(onprem, func() { b.addTransaction("final") })
		b.applyAgain(onprem)
		b.Disks[onprem].Commits[len(b.Disks[onprem].Commits)-1].Digest.All++
		b.switchPrimary()
	}},
	{
		checker.PromisePrefix, "a client of onprem read",
		func(b *historyBuilder) { b.addReadOfLostCorruption().Digest.All++ },
	},
	{
		checker.PromisePrefix, "a client of cloud-a read",
		func(b *historyBuilder) { b.addReadOfLostCorruption().Site = "cloud-a" },
	},
	{checker.PromiseRecovery, "although no disk or slot was lost", func(b *historyBuilder) {
		b.failOver(onprem, func() {
			b.addCommit(onprem, func(commit *history.Commit) {
				commit.Row = history.PositionRow{State: "resync_required"}
			})
		})
	}},
}

func TestEachInvalidHistoryViolatesItsPromise(t *testing.T) {
	t.Parallel()
	for _, invalid := range invalidHistories {
		builder := buildValidHistory()
		invalid.modify(builder)
		violations, _ := checker.Check(&builder.History)
		require.True(t, hasViolation(violations, invalid.promise, invalid.expectedText),
			"expected %s: %q in %v", invalid.promise, invalid.expectedText, violations)
	}
}

func hasViolation(violations []checker.Violation, promise checker.Promise, text string) bool {
	return slices.ContainsFunc(violations, func(violation checker.Violation) bool {
		return violation.Promise == promise && strings.Contains(violation.Description, text)
	})
}
