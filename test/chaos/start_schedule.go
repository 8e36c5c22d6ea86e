package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/history"
)

const (
	startFaultCount = 4
	insertChargeSQL = "INSERT INTO charge SELECT n, n, n, 0, md5(n::text) FROM (SELECT 2e6 + floor(random() * 1e15)) AS numbers (n)"
)

// heldChargeTransactions overlap, so that table charge is never free. The last one gets its transaction ID only at its end.
var heldChargeTransactions = []string{
	"BEGIN; " + insertChargeSQL + "; SELECT pg_sleep(2 + random() * 2); " + insertChargeSQL + "; COMMIT",
	"BEGIN; " + insertChargeSQL + "; SELECT pg_sleep(2 + random() * 2); ROLLBACK",
	"BEGIN; DELETE FROM charge WHERE false; SELECT pg_sleep(2 + random() * 2); " + insertChargeSQL + "; COMMIT",
}

// generateStartSchedule starts beside long transactions, so that the fence of table charge is pending until the first
// cutover, through faults. Direct clients try to write that table on every copy.
func generateStartSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 26))
	plan.setupSQL, plan.changesSchema, plan.steps = createChargesSQL, false, nil
	plan.settings, plan.backgroundActivity, plan.checkState = nil, activityHeldCharges, (*run).countPendingFences
	for index := range startFaultCount {
		// A fault of the source would end the long transactions, and so free the table.
		interruption := generateInterruption(random, devcluster.SourceSite, false)
		if interruption.role == roleAgent && interruption.site == devcluster.SourceSite && seed%2 == 1 {
			interruption.kind, interruption.options = "kill", []string{onlyProcessOption}
		}
		plan.steps = append(plan.steps, step{faults: []fault{interruption}, waitsForMatch: index > 0})
	}
	plan.steps = append(plan.steps, step{action: actionRequiredCutover, waitsForMatch: true})
	return plan
}

func (a *activityClients) startHeldCharges() {
	for _, statement := range heldChargeTransactions {
		a.repeatStatements(20*time.Millisecond, a.shard.Gateway, statement)
	}
	for _, site := range devcluster.Sites {
		a.repeatAction(directWriteInterval, func(c *client, ctx context.Context) {
			if connection := c.getConnection(ctx, a.shard.Copies[site].DSN); connection != nil {
				_, _ = connection.Exec(ctx, insertChargeSQL) // The WAL shows whether a copy has accepted it.
			}
		})
	}
}

// observeFences fills history.History.FenceTimes in the background.
func (r *run) observeFences(ctx context.Context) (wait func()) {
	const isFencedSQL = "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'scan_event'::regclass AND tgname = 'lagproof_fence')"
	var group sync.WaitGroup
	for _, shard := range r.endpoints.Shards {
		group.Go(func() {
			if r.waitUntilTrue(ctx, shard.Copies[devcluster.SourceSite].DSN, isFencedSQL) == nil {
				r.updateHistory(func(h *history.History) { h.FenceTimes[shard.Name] = time.Now() })
			}
		})
	}
	return group.Wait
}

func (r *run) countPendingFences(ctx context.Context) error {
	var count int
	err := queryRow(ctx, r.endpoints.Shards[0].Copies[devcluster.SourceSite].DSN, "SELECT count(*) FROM lagproof.pending_fence", &count)
	r.coverage["matches with a pending fence"] += count
	return err
}
