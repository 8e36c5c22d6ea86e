package main

import (
	"context"
	"math/rand/v2"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/history"
)

const (
	fenceRoundCount     = 3
	directWriteInterval = 60 * time.Millisecond
	// randomSleepSQL spans a cutover's closing of the fence without exceeding cutover.max_pause.
	randomSleepSQL = "SELECT pg_sleep(random() / 3)"
)

// directStyles hold cached plans, locks and snapshots while the fence changes. A session that already has its locks
// receives no catalog invalidation.
var directStyles = []writeStyle{
	newStyle("one statement", insertScanSQL),
	newStyle("an asynchronous session", "SET synchronous_commit = off", insertScanSQL),
	newStyle("an early write", "BEGIN", insertScanSQL, randomSleepSQL, "COMMIT"),
	newStyle("a late write", "BEGIN ISOLATION LEVEL REPEATABLE READ", randomSleepSQL, insertScanSQL, "COMMIT"),
	newStyle("a write after a lock", "BEGIN", "LOCK scan_event IN ROW EXCLUSIVE MODE", randomSleepSQL, insertScanSQL,
		"COMMIT"),
	newStyle("a write after an empty one", "BEGIN", "DELETE FROM scan_event WHERE false", randomSleepSQL,
		insertScanSQL, "COMMIT"),
	newStyle("a write after a rolled-back one", "BEGIN", "SAVEPOINT first", insertScanSQL, "ROLLBACK TO first",
		randomSleepSQL, insertScanSQL, "COMMIT"),
	newStyle("a statement with a late row", insertScanPrefix+"SELECT #, 1, 0, @ FROM pg_sleep(random() / 3)"),
	newStyle("a slow function", "SELECT insert_scan_slowly(#, @)"),
	newSequentialStyle("COPY", copyScanSQL),
}

// generateFenceSchedule cuts over back and forth, with restarts and failovers, while direct clients of every
// directStyle stay connected to both sites.
func generateFenceSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 17))
	plan.setupSQL, plan.changesSchema, plan.steps = createStyleRoutinesSQL, false, []step{{waitsForMatch: true}}
	for range fenceRoundCount {
		interruption := generateCutoverInterruption(random)
		plan.steps = append(plan.steps,
			step{activity: activityDirectWrites, action: actionRollback, waitsForMatch: true},
			step{
				activity: activityDirectWrites, faults: []fault{interruption}, action: actionCutover, waitsForMatch: true,
				cutoverStage: chooseItem(random, stageStarted, stageFenced, stageFenced, stageSwitched),
			})
	}
	return plan
}

// generateCutoverInterruption returns a fault of the agent or server of a cutover's source or target.
func generateCutoverInterruption(random *rand.Rand) fault {
	interruption := fault{
		kind: chooseItem(random, "kill", "kill", "pause", "failover", kindTerminate), role: roleAgent,
		site:     chooseItem(random, devcluster.SitesWithStandby...),
		duration: chooseItem(random, 200*time.Millisecond, time.Second, 3*time.Second),
	}
	switch interruption.kind {
	case "failover":
		interruption.standbyTimeout = time.Second
	case "kill", "pause":
		interruption.options = chooseItem(random, nil, []string{onlyProcessOption}, []string{onlyDatabaseOption})
	}
	return interruption
}

func (a *activityClients) startDirectWrites() {
	epoch := a.run.epoch.Load()
	for _, site := range devcluster.SitesWithStandby {
		siteEpoch, interval := epoch, directWriteInterval
		if site != a.primarySite {
			siteEpoch, interval = epoch+1, 2*directWriteInterval
		}
		chooseRoute := func() writeRoute {
			return a.getDirectRoute(site, chooseItem(a.run.random, siteEpoch, history.NoEpoch))
		}
		for _, style := range directStyles {
			a.repeatWrites(interval, chooseRoute(), style)
		}
		a.repeatProcedureCommits(2*interval, chooseRoute(), 20)
	}
}

// repeatProcedureCommits starts a client whose every call commits scanCount one-row transactions.
func (a *activityClients) repeatProcedureCommits(meanInterval time.Duration, route writeRoute, scanCount int64) {
	a.repeatAction(meanInterval, func(c *client, ctx context.Context) {
		connection := c.getConnection(ctx, route.dsn)
		if connection == nil {
			return
		}
		write := history.Write{Route: route.node, ScanCount: 1, Epoch: route.epoch, Style: "a procedure's loop"}
		lastRequestID := a.run.lastStampedRequestID.Add(-scanCount)
		write.SentAt, write.Outcome = time.Now(), workload.OutcomeAcknowledged
		if _, err := connection.Exec(ctx, "CALL commit_scans($1, $2, $3)",
			lastRequestID+scanCount-1, scanCount, route.getScanStatus()); err != nil {
			write.Outcome, write.Error = workload.OutcomeUnknown, err.Error()
		}
		write.FinishedAt = time.Now()
		for index := range scanCount {
			write.RequestID = lastRequestID + index
			a.recordWrite(write, true)
		}
	})
}
