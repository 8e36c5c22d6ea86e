package main

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// kindTerminate terminates lagproof's own backends on a copy, one at a time.
	kindTerminate     = "terminate-backends"
	terminateInterval = 100 * time.Millisecond
	// terminateBackendSQL prefers a backend that is working.
	terminateBackendSQL = `SELECT pg_terminate_backend(pid) FROM (
		SELECT pid FROM pg_stat_activity WHERE usename = 'lagproof'
		ORDER BY state <> 'active', random() LIMIT 1) AS backend`
	// kindStallReaders pauses each walsender of lagproof's slots on a copy, which makes even a small backlog last.
	kindStallReaders    = "stall-walsenders"
	readerStallDuration = 2500 * time.Millisecond
	captureRoundCount   = 2
	// highRateLeadTime lets capture change to SQL batches.
	highRateLeadTime = 3 * time.Second
	backlogDuration  = 5 * time.Second
)

// longStyles stay open across many batches of the decoder, and exceed logical_decoding_work_mem.
var longStyles = []writeStyle{
	newSequentialStyle("a long transaction", "BEGIN", insertScanSQL, "SELECT pg_sleep(random() * 6)", "COMMIT"),
	newSequentialStyle("a long and large transaction", "BEGIN", insertScanSQL, "SELECT pg_sleep(random() * 2)",
		"SAVEPOINT kept", "UPDATE ledger SET amount = amount + 1 WHERE id <= 1500", "SELECT pg_sleep(random())",
		"SAVEPOINT discarded", "DELETE FROM ledger WHERE id <= 1500", "SELECT pg_sleep(random())",
		"ROLLBACK TO discarded", "COMMIT"),
	newSequentialStyle("a long transaction that fails", "BEGIN", insertScanSQL,
		"UPDATE ledger SET amount = 0 WHERE id > 1500", "SELECT pg_sleep(random() * 4)", "SELECT 1 / 0"),
}

const createLedgerSQL = `
	CREATE TABLE ledger (id integer PRIMARY KEY, amount bigint NOT NULL);
	INSERT INTO ledger SELECT n, n FROM generate_series(1, 3000) AS n;
`

// generateCaptureSchedule stops both of the primary's log stores while clients write a backlog. Another fault then hits
// its decoding.
func generateCaptureSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 18))
	plan.setupSQL, plan.changesSchema = createStyleRoutinesSQL+createLedgerSQL, false
	plan.settings, plan.steps = nil, []step{{waitsForMatch: true}}
	primarySite := "onprem"
	for index := range captureRoundCount {
		if index == captureRoundCount/2 {
			plan.steps, primarySite = append(plan.steps, step{action: actionRequiredCutover}), "cloud-a"
		}
		outage := fault{
			kind: "kill", site: primarySite, role: roleAgent,
			options: []string{onlyProcessOption}, duration: backlogDuration,
		}
		mirrorOutage, interruption := outage, outage
		mirrorOutage.role = roleStandby
		interruption.kind = chooseItem(random, kindTerminate, kindTerminate, "kill", "pause", "failover")
		interruption.delay, interruption.duration = chooseDuration(random, 2*time.Second), 2*time.Second
		interruption.options = nil
		if interruption.kind == "kill" || interruption.kind == "pause" {
			interruption.options = chooseItem(random, []string{onlyProcessOption}, []string{onlyDatabaseOption})
		}
		replicaInterruption := fault{
			kind: kindTerminate, site: "cloud-b", role: roleAgent,
			duration: backlogDuration,
		}
		plan.steps = append(plan.steps,
			step{activity: activityBacklog, faults: []fault{outage, mirrorOutage}},
			step{activity: activityBacklog, faults: []fault{interruption, replicaInterruption}, waitsForMatch: true})
		stall := fault{kind: kindStallReaders, site: primarySite, role: roleAgent, duration: 3 * readerStallDuration}
		lateInterruption := interruption
		lateInterruption.delay += readerStallDuration
		plan.steps = append(plan.steps, step{
			activity: activityBacklog, waitsForMatch: true, faults: []fault{stall, lateInterruption}[:1+index%2],
		})
		highRate := step{activity: activityHighRate, waitsForMatch: true, faults: []fault{interruption}}
		highRate.faults[0].delay += highRateLeadTime
		if index == captureRoundCount-1 {
			highRate.action, highRate.actionDelay = actionCutover, highRateLeadTime
		}
		plan.steps = append(plan.steps, highRate)
	}
	return plan
}

func (a *activityClients) startBacklog() {
	route := a.getDirectRoute(a.primarySite, a.run.epoch.Load())
	for range 2 {
		a.repeatProcedureCommits(300*time.Millisecond, route, 200)
	}
	for _, style := range longStyles {
		a.repeatWrites(time.Second, route, style)
	}
	// A switch lengthens the backlog by a WAL segment, and a checkpoint writes a running-transactions record.
	a.repeatStatements(120*time.Millisecond, route.dsn, "SELECT pg_switch_wal()", "SELECT pg_switch_wal()",
		"SELECT pg_switch_wal()", "CHECKPOINT")
	a.repeatAction(3*time.Second, func(c *client, ctx context.Context) { c.changeShardSchema(ctx, a.shard) })
	a.observeReaders(route.dsn)
}

// startHighRate uses transaction identifiers as fast as a busy application, and keeps no transaction open for long.
func (a *activityClients) startHighRate() {
	route := a.getDirectRoute(a.primarySite, a.run.epoch.Load())
	a.repeatStatements(100*time.Millisecond, route.dsn,
		"DO $$ BEGIN FOR i IN 1..3000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$")
	a.repeatProcedureCommits(200*time.Millisecond, route, 100)
	a.repeatWrites(300*time.Millisecond, route, newSequentialStyle("a large transaction", "BEGIN", insertScanSQL,
		"UPDATE ledger SET amount = amount + 1 WHERE id <= 700", "SAVEPOINT discarded",
		"DELETE FROM ledger WHERE id <= 700", randomSleepSQL, "ROLLBACK TO discarded", "COMMIT"))
	a.repeatAction(2*time.Second, func(c *client, ctx context.Context) { c.changeShardSchema(ctx, a.shard) })
	a.observeReaders(route.dsn)
}

// observeReaders records the temporary slots at dsn, which show that a run has covered each kind of reader.
func (a *activityClients) observeReaders(dsn string) {
	a.repeatAction(50*time.Millisecond, func(c *client, ctx context.Context) {
		if connection := c.getConnection(ctx, dsn); connection != nil {
			var slot, backendType string
			rows, _ := connection.Query(ctx, `SELECT slot_name, backend_type
				FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
				WHERE temporary AND slot_name ~ '^lagproof_log_' AND query ~ '^START_REPLICATION|get_binary_changes'`)
			_, _ = pgx.ForEachRow(rows, []any{&slot, &backendType}, func() error { // A fault explains an error.
				a.run.temporarySlots.Store(slot, backendType)
				return nil
			})
		}
	})
}

func (r *run) terminateBackends(ctx context.Context, planned fault) error {
	terminator := r.newClient(0)
	defer terminator.closeConnections()
	dsn := r.endpoints.Shards[planned.shardIndex].Copies[planned.site].DSN
	for end := time.Now().Add(planned.duration); time.Now().Before(end); {
		if connection := terminator.getConnection(ctx, dsn); connection != nil {
			if _, err := connection.Exec(ctx, terminateBackendSQL); err != nil {
				return err
			}
		}
		if err := host.Sleep(ctx, terminateInterval); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) stallWalSenders(ctx context.Context, planned fault) error {
	observer := r.newClient(0)
	defer observer.closeConnections()
	for end := time.Now().Add(planned.duration); time.Now().Before(end) && ctx.Err() == nil; {
		var processIDs []int
		dsn := r.endpoints.Shards[planned.shardIndex].Copies[planned.site].DSN
		if connection := observer.getConnection(ctx, dsn); connection != nil {
			// Another fault can end the connection, and any of the processes.
			_ = connection.QueryRow(ctx, `SELECT array_agg(pid) FROM pg_replication_slots
				JOIN pg_stat_replication ON pid = active_pid WHERE slot_name ~ '^lagproof_(log|hash)_'`).Scan(&processIDs)
		}
		signalProcesses(processIDs, syscall.SIGSTOP)
		_ = host.Sleep(ctx, readerStallDuration) // The loop's condition checks ctx.
		signalProcesses(processIDs, syscall.SIGCONT)
		_ = host.Sleep(ctx, terminateInterval)
	}
	return ctx.Err()
}

func signalProcesses(processIDs []int, signal syscall.Signal) {
	for _, processID := range processIDs {
		_ = syscall.Kill(processID, signal)
	}
}
