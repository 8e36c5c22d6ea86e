package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

const drainRoundCount = 4

// slowStyles are mostly longer than a cutover's pause. They wait for no lock, so only a fault explains an error.
var slowStyles = []writeStyle{
	newSequentialStyle("a write before a long read", "BEGIN", insertScanSQL, "SELECT pg_sleep(1 + random() * 3)", "COMMIT"),
	newSequentialStyle("a write after a long read", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT pg_sleep(1 + random() * 3)",
		insertScanSQL, "COMMIT"),
}

// generateDrainSchedule cuts over and rehearses while gateway clients always have long transactions open. Short faults hit the
// drain, the hold and the rehearsal's abort.
func generateDrainSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	g := scheduleGenerator{Rand: rand.New(rand.NewPCG(seed, 24)), hasLostCoordinatorDisk: true}
	plan.changesSchema, plan.steps = false, []step{{waitsForMatch: true}}
	for range drainRoundCount {
		for _, action := range []string{actionRehearse, actionLongCutover} {
			interruption := g.generateFault()
			for interruption.losesState() || interruption.duration > 3*time.Second {
				interruption = g.generateFault()
			}
			interruption.delay = slowLeadTime + chooseDuration(g.Rand, 5*time.Second)
			plan.steps = append(plan.steps, step{
				activity: activitySlowTransactions, action: action, actionDelay: slowLeadTime, faults: []fault{interruption},
				waitsForMatch: true,
			})
		}
	}
	for _, action := range []string{actionRequiredRehearsal, actionRequiredCutover} {
		plan.steps = append(plan.steps, step{activity: activitySlowTransactions, action: action, actionDelay: slowLeadTime})
	}
	return plan
}

// slowLeadTime lets the gateways see that the sessions of slowStyles run long transactions.
const slowLeadTime = 4 * time.Second

func (a *activityClients) startSlowTransactions() {
	for _, site := range devcluster.SitesWithStandby {
		route := a.getGatewayRoute(site)
		for _, style := range slowStyles {
			a.repeatAction(20*time.Millisecond, func(c *client, ctx context.Context) {
				// A transaction can wait for the drain of the others.
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), a.run.schedule.recoveryTimeout)
				defer cancel()
				write, wasSent := c.sendStyledWrite(ctx, route, style, a.run.lastStampedRequestID.Add(-1))
				write.Style = ""
				a.recordWrite(write, wasSent)
			})
		}
	}
}

// rehearseCutover is recorded as a refused cutover, because it must not change the primary.
func (r *run) rehearseCutover(ctx context.Context, timeout time.Duration) harness.Result {
	result := r.runCutover(ctx, timeout, "--rehearse")
	r.updateHistory(func(h *history.History) { h.Cutovers[len(h.Cutovers)-1].ExitStatus = harness.ExitRefused })
	return result
}

func (r *run) requireRehearsal(ctx context.Context) error {
	if result := r.rehearseCutover(ctx, r.schedule.recoveryTimeout); result.ExitStatus != harness.ExitSuccess {
		return fmt.Errorf("no rehearsal without faults: %s", result)
	}
	return nil
}
