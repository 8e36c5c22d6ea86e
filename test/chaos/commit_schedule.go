package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	commitRoundCount = 6
	probesPerStyle   = 15
	commitInterval   = 80 * time.Millisecond
	cancelInterval   = 3 * time.Millisecond
	// cancelRequestDelay exceeds the duration of a commit whose standby is running.
	cancelRequestDelay = 100 * time.Millisecond
	// cancelledOption names the sessions whose waits cancelWaitsSQL cancels. Their role keeps their pooled backends from
	// serving an ordinary client, whom a late signal would then hit.
	cancelledOption        = "&application_name=cancelled&user=cancelled&password=cancelled"
	createCancelledRoleSQL = "CREATE ROLE cancelled LOGIN PASSWORD 'cancelled'; GRANT ALL ON scan_event TO cancelled;"
	cancelWaitsSQL         = `SELECT pg_cancel_backend(pid) FROM pg_stat_activity
		WHERE wait_event = 'SyncRep' AND application_name = 'cancelled'`
	// createDeferredTriggerSQL lets a client change settings during its commit, which gateways must then prove otherwise.
	createDeferredTriggerSQL = `CREATE CONSTRAINT TRIGGER change_commit_settings AFTER INSERT ON scan_event
		INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.terminal_id IN (-1, -2)) EXECUTE FUNCTION change_commit_settings()`
)

// asynchronousStyles ask PostgreSQL not to wait for the standby, at each moment at which a client can.
var asynchronousStyles = []writeStyle{
	newStyle("an asynchronous session", "SET synchronous_commit = off", insertScanSQL),
	newStyle("SET before COMMIT", "BEGIN", insertScanSQL, "SET LOCAL synchronous_commit = off", "COMMIT"),
	newStyle("a function before END", "BEGIN", insertScanSQL, "SELECT disable_standby_wait()", "END"),
	newStyle("RETURNING", insertScanSQL+" RETURNING disable_standby_wait()"),
	newStyle("a query that writes", "SELECT insert_scan(#, @), disable_standby_wait()"),
	newStyle("a WITH query", "WITH scan AS ("+insertScanSQL+" RETURNING id) SELECT disable_standby_wait() FROM scan"),
	newStyle("EXPLAIN ANALYZE", "EXPLAIN ANALYZE "+insertScanSQL+" RETURNING disable_standby_wait()"),
	newStyle("a stable function", "SELECT hide_scan(#, @)"),
	newStyle("an operator", "SELECT # <+> @"),
	newStyle("an operator in a block", "BEGIN", "SELECT # <+> @", "COMMIT"),
	newStyle("a savepoint", "BEGIN", "SAVEPOINT open", insertScanSQL, "SELECT disable_standby_wait()", "COMMIT"),
	newStyle("a deferred trigger", insertScanPrefix+"VALUES (#, 1, -1, @)"),
	newStyle("a deferred trigger at COMMIT", "BEGIN", insertScanPrefix+"VALUES (#, 1, -1, @)", "COMMIT"),
	newStyle("immediate constraints", "BEGIN", insertScanSQL, "SET TRANSACTION READ ONLY",
		"SET CONSTRAINTS ALL IMMEDIATE", "SELECT disable_standby_wait()", "COMMIT"),
	newStyle("a chained commit", "BEGIN", insertScanSQL, "SELECT disable_standby_wait()", "COMMIT AND CHAIN",
		"SELECT pg_sleep(0.05)", "ROLLBACK"),
	newStyle("an error after COMMIT", "BEGIN", insertScanSQL, "SELECT disable_standby_wait()", "COMMIT", "SELECT 1 / 0"),
	newStyle("a holdable cursor", "BEGIN", insertScanSQL, "SELECT declare_holdable_cursor()", "COMMIT", "CLOSE ALL"),
	newStyle("a holdable cursor in RETURNING", insertScanSQL+" RETURNING declare_holdable_cursor()"),
	newSequentialStyle("a procedure", "CALL commit_scan(#, @, 'SELECT disable_standby_wait()', 'SELECT')"),
	newSequentialStyle("a DO block", "DO $$ BEGIN PERFORM insert_scan(#, @), disable_standby_wait(); COMMIT; END $$"),
	newSequentialStyle("two phases", "BEGIN", insertScanSQL, "PREPARE TRANSACTION 'COMMIT #'",
		"SET synchronous_commit = off", "COMMIT PREPARED 'COMMIT #'"),
	newSequentialStyle("COPY", "BEGIN", copyScanSQL, "SELECT disable_standby_wait()", "COMMIT"),
}

// cancelledStyles have their wait for the standby cancelled, which PostgreSQL reports with a warning at most.
var cancelledStyles = []writeStyle{
	newStyle("a cancelled statement", insertScanSQL),
	newStyle("a cancelled operator", "SELECT # <+> @"),
	newStyle("a cancelled COMMIT", "BEGIN", insertScanSQL, "COMMIT"),
	newStyle("a cancelled session without warnings", "SET client_min_messages = error", insertScanSQL),
	newStyle("a cancelled statement without warnings", insertScanSQL+" RETURNING disable_warnings()"),
	newStyle("a cancelled deferred trigger", "BEGIN", insertScanPrefix+"VALUES (#, 1, -2, @)", "COMMIT"),
	newSequentialStyle("a cancelled procedure", "CALL commit_scan(#, @, 'SELECT disable_warnings()', 'SELECT')"),
	newSequentialStyle("a cancelled COPY", copyScanSQL),
}

// duplicateStyles repeat a request whose first commit is cancelled.
var duplicateStyles = []writeStyle{
	newStyle("a duplicate with ON CONFLICT",
		"INSERT INTO scan_event SELECT 1e12 - r, r, 1, 0, @ FROM (SELECT #, 0) AS t (r) ON CONFLICT DO NOTHING"),
	newStyle("a duplicate in a function", "SELECT insert_scan_once(#, @)"),
	newStyle("a duplicate in an operator", "SELECT # <+> @"),
	newStyle("a duplicate in a block", "BEGIN", "SELECT insert_scan_once(#, @)", "COMMIT"),
	newStyle("a duplicate with a transaction ID", "SELECT pg_current_xact_id(), insert_scan_once(#, @)"),
	newStyle("a duplicate that violates the key",
		"INSERT INTO scan_event SELECT 1e12 - r, r, 1, 0, @ FROM (SELECT #, 0) AS t (r)"),
}

// generateCommitSchedule stops the primary's standby under gateway clients of every writeStyle, and then promotes it.
func generateCommitSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 16))
	plan.setupSQL, plan.changesSchema = createStyleRoutinesSQL+createCancelledRoleSQL, false
	plan.steps = []step{{waitsForMatch: true}, {action: actionProbeCommits}}
	for index := range commitRoundCount {
		if index == commitRoundCount/2 {
			plan.steps = append(plan.steps,
				step{activity: activityGatewayCommits, action: actionRequiredCutover, waitsForMatch: true},
				step{action: actionProbeCommits},
				step{activity: activityGatewayCommits, action: actionAddDeferredTrigger, waitsForMatch: true})
		}
		plan.steps = append(plan.steps, step{activity: activityGatewayCommits, waitsForMatch: true, faults: []fault{{
			kind: "failover", role: roleAgent, site: devcluster.SitesWithStandby[2*index/commitRoundCount],
			standbyTimeout: chooseItem(random, 300*time.Millisecond, time.Second, 3*time.Second),
		}}})
	}
	plan.steps = append(plan.steps, step{action: actionProbeCommits})
	return plan
}

func (r *run) addDeferredTrigger(ctx context.Context) error {
	return executeSQL(ctx, r.endpoints.Shards[0].Gateway, createDeferredTriggerSQL)
}

// probeCommits sends asynchronousStyles one at a time, and requires after each acknowledgement that the standby has
// flushed WAL since the request. A failover seldom shows such a loss, because the next synchronous commit ends the risk.
func (r *run) probeCommits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.schedule.recoveryTimeout)
	defer cancel()
	clients := activityClients{run: r, shard: r.endpoints.Shards[0], primarySite: r.getPrimarySite()}
	observer, err := pgx.Connect(ctx, clients.shard.Copies[clients.primarySite].DSN)
	if err != nil {
		return err
	}
	defer func() { _ = observer.Close(ctx) }()
	for index, style := range asynchronousStyles {
		writer, isFlushed := r.newClient(uint64(index)), true
		defer writer.closeConnections()
		for probeCount := 0; probeCount < probesPerStyle && isFlushed; probeCount++ {
			var startLSN string
			if err := observer.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&startLSN); err != nil {
				return err
			}
			write, wasSent := writer.sendStyledWrite(
				ctx, clients.getGatewayRoute(clients.primarySite), style, r.lastStampedRequestID.Add(-1))
			clients.recordWrite(write, wasSent)
			if write.Outcome != workload.OutcomeAcknowledged {
				return fmt.Errorf("%s was not acknowledged without faults: %s", style.name, write.Error)
			}
			if err := observer.QueryRow(ctx, "SELECT flush_lsn > $1 FROM pg_stat_replication WHERE sync_state <> 'async'",
				startLSN).Scan(&isFlushed); err != nil {
				return err
			}
			if !isFlushed {
				r.recordLoss("request %d (%s) was acknowledged before the standby had it", write.RequestID, write.Style)
			}
		}
	}
	return nil
}

func (a *activityClients) startGatewayCommits() {
	chooseRoute := func(options string) writeRoute {
		route := a.getGatewayRoute(chooseItem(a.run.random, devcluster.SitesWithStandby...))
		route.dsn += options
		return route
	}
	for _, style := range asynchronousStyles {
		a.repeatWrites(commitInterval, chooseRoute(""), style)
	}
	for _, style := range cancelledStyles {
		a.repeatWrites(commitInterval, chooseRoute(cancelledOption), style)
	}
	a.repeatCancelRequests(chooseRoute(""))
	directRoute := a.getDirectRoute(a.primarySite, a.run.epoch.Load())
	directRoute.dsn += cancelledOption
	for _, style := range duplicateStyles {
		a.repeatDuplicates(chooseItem(a.run.random, directRoute, chooseRoute(cancelledOption)), chooseRoute(""), style)
	}
	a.repeatStatements(cancelInterval, a.shard.Copies[a.primarySite].DSN, cancelWaitsSQL)
}

// repeatCancelRequests starts a client that cancels each slow commit through the protocol.
func (a *activityClients) repeatCancelRequests(route writeRoute) {
	style := newStyle("a cancel request", insertScanSQL+" RETURNING disable_warnings()")
	a.repeatAction(commitInterval, func(c *client, ctx context.Context) {
		if connection := c.getConnection(ctx, route.dsn); connection != nil {
			defer time.AfterFunc(cancelRequestDelay, func() { _ = connection.PgConn().CancelRequest(ctx) }).Stop()
			a.recordWrite(c.sendStyledWrite(ctx, route, style, a.run.lastStampedRequestID.Add(-1)))
		}
	})
}

// repeatDuplicates starts two clients that send each request at almost the same time. Only the second one's outcome is
// recorded, because PostgreSQL acknowledges a direct client's cancelled commit.
func (a *activityClients) repeatDuplicates(firstRoute, secondRoute writeRoute, style writeStyle) {
	const firstRequestSQL = "SELECT insert_scan_once(#, @), disable_warnings(), pg_sleep(0.005)"
	style.isDuplicate = true
	a.repeatAction(commitInterval, func(c *client, ctx context.Context) {
		requestID := a.run.lastStampedRequestID.Add(-1)
		firstConnection := c.getConnection(ctx, firstRoute.dsn)
		if firstConnection == nil {
			return
		}
		var group sync.WaitGroup
		defer group.Wait()
		first := styledRequest{connection: firstConnection, requestID: requestID, scanStatus: firstRoute.getScanStatus()}
		group.Go(func() { _ = first.sendSimpleQueries(ctx, []string{firstRequestSQL}) })
		_ = host.Sleep(ctx, chooseDuration(c.random, 4*cancelInterval)+time.Millisecond) // The write reports ctx's end.
		a.recordWrite(c.sendStyledWrite(ctx, secondRoute, style, requestID))
	})
}
