package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/history"
)

const largeFaultsPerTerm = 4

// createChargesSQL fills table charge with four ranges of 5,000 rows, which choose_range picks at random. Every 500th
// row has a TOAST value. A code is free if it is negative.
const createChargesSQL = `
	ALTER TABLE charge ALTER note SET STORAGE EXTERNAL;
	INSERT INTO charge SELECT n, n, n, n, repeat(md5(n::text), CASE WHEN n % 500 = 0 THEN 100 ELSE 2 END)
	FROM generate_series(1, 20000) AS n;
	CREATE SEQUENCE charge_number START 1000000;
	CREATE TABLE charge_log (charge_id bigint, amount bigint);
	CREATE FUNCTION choose_range() RETURNS int8range LANGUAGE sql
		AS 'SELECT int8range(start + 1, start + 5001) FROM (SELECT 5000 * floor(random() * 4)::bigint) AS chosen (start)';
	CREATE FUNCTION choose_charge() RETURNS bigint LANGUAGE sql AS 'SELECT 1 + floor(random() * 20000)::bigint';
	CREATE FUNCTION update_in_subtransactions(ids int8range) RETURNS void LANGUAGE plpgsql AS $$
	BEGIN
		FOR start IN lower(ids)..upper(ids) - 1 BY 25 LOOP
			BEGIN
				UPDATE charge SET amount = amount + 7 WHERE id BETWEEN start AND start + 30;
				PERFORM 1 / floor(random() * 3);
			EXCEPTION WHEN division_by_zero THEN
			END;
		END LOOP;
	END $$;
`

const (
	inRangeSQL     = " WHERE id <@ (SELECT choose_range())"
	updateRangeSQL = "UPDATE charge SET amount = amount + 1" + inRangeSQL
	deleteRangeSQL = "DELETE FROM charge" + inRangeSQL
	insertRangeSQL = `INSERT INTO charge SELECT n, n, n, 0, md5(n::text)
		FROM (SELECT nextval('charge_number') FROM generate_series(1, 6000)) AS numbers (n)`
	pauseSQL = "SELECT pg_sleep(random())"
)

func newLargeStyle(name string, statements ...string) writeStyle {
	return newSequentialStyle(name, append([]string{"BEGIN", insertScanSQL}, statements...)...)
}

// largeStyles wait for each other's rows and for those of shortCharges, and sometimes deadlock.
var largeStyles = []writeStyle{
	newLargeStyle("large updates", updateRangeSQL, pauseSQL, updateRangeSQL, pauseSQL, "COMMIT"),
	newLargeStyle("an update of every row", "UPDATE charge SET amount = amount + 1", pauseSQL, "COMMIT"),
	newLargeStyle("a large insert", "DELETE FROM charge WHERE id >= 1000000", pauseSQL, insertRangeSQL, pauseSQL,
		"UPDATE charge SET amount = 1 WHERE id >= 1000000 AND id % 3 = 0", "COMMIT"),
	newLargeStyle("a large rollback", updateRangeSQL, insertRangeSQL, pauseSQL, deleteRangeSQL, pauseSQL, "SELECT 1 / 0"),
	newLargeStyle("a large savepoint that is rolled back", "SAVEPOINT discarded", deleteRangeSQL, pauseSQL,
		"ROLLBACK TO discarded", pauseSQL, pauseSQL, updateRangeSQL, "COMMIT"),
	newLargeStyle("nested large savepoints", updateRangeSQL, "SAVEPOINT outer_part", updateRangeSQL,
		"SAVEPOINT inner_part", insertRangeSQL, pauseSQL, "RELEASE inner_part", updateRangeSQL, pauseSQL,
		"ROLLBACK TO outer_part", "SAVEPOINT kept", updateRangeSQL, pauseSQL, "COMMIT"),
	newLargeStyle("hundreds of subtransactions", "SELECT update_in_subtransactions(choose_range())", pauseSQL, "COMMIT"),
	newLargeStyle("a large exchange of unique values", "UPDATE charge SET code = -code WHERE code BETWEEN 1 AND 5000",
		pauseSQL, "UPDATE charge SET code = 5001 + code WHERE code BETWEEN -5000 AND -1", "COMMIT"),
	newLargeStyle("a large change of keys", "UPDATE charge SET id = -id"+inRangeSQL, pauseSQL,
		"UPDATE charge SET id = -id, amount = amount + 1 WHERE id < 0", "COMMIT"),
	newLargeStyle("a large transaction in two phases", updateRangeSQL, "PREPARE TRANSACTION 'COMMIT #'",
		"SELECT pg_sleep(random() / 2)", "COMMIT PREPARED 'COMMIT #'"),
	newLargeStyle("a large write without a key", "DELETE FROM charge_log WHERE charge_id % 50 > 0", pauseSQL,
		"INSERT INTO charge_log SELECT id / 2, amount % 3 FROM charge"+inRangeSQL,
		"UPDATE charge_log SET amount = amount + 1 WHERE charge_id % 40 = 0", "COMMIT"),
}

// largeDefinitionStyles change definitions between their rows.
var largeDefinitionStyles = []writeStyle{
	newLargeStyle("a large new table", "DROP TABLE IF EXISTS charge_copy",
		"CREATE TABLE charge_copy (LIKE charge INCLUDING ALL)", "INSERT INTO charge_copy SELECT * FROM charge"+inRangeSQL,
		pauseSQL, updateRangeSQL, "COMMIT"),
	newLargeStyle("DDL amid large updates", updateRangeSQL, pauseSQL, "ALTER TABLE charge ADD COLUMN fee integer DEFAULT 3",
		"UPDATE charge SET fee = 4, amount = amount + fee"+inRangeSQL, "ALTER TABLE charge DROP COLUMN fee", "COMMIT"),
	newLargeStyle("DDL that is rolled back amid large updates", updateRangeSQL, "SAVEPOINT discarded",
		"ALTER TABLE charge ADD COLUMN tax integer", "UPDATE charge SET tax = 4, amount = 0"+inRangeSQL,
		"SELECT pg_sleep(random() / 3)", "ROLLBACK TO discarded", pauseSQL, updateRangeSQL, "COMMIT"),
	newLargeStyle("DDL on another table amid large updates", updateRangeSQL, pauseSQL,
		"DROP INDEX IF EXISTS charge_log_id", "CREATE INDEX charge_log_id ON charge_log (charge_id)", updateRangeSQL, "COMMIT"),
}

// shortCharges commit while a large transaction is open that has released their rows or values, or takes them later.
var shortCharges = []string{
	"UPDATE charge SET amount = amount * 3 % 1000003 WHERE id = (SELECT choose_charge())",
	"UPDATE charge SET note = reverse(note) WHERE id = (SELECT choose_charge() / 500 * 500)",
	`WITH deleted AS (DELETE FROM charge WHERE id = (SELECT choose_charge()) RETURNING *)
		INSERT INTO charge SELECT id, shipment_id, code, -amount, note FROM deleted`,
	`SET LOCAL lock_timeout = '20ms';
		UPDATE charge SET amount = amount - 1 WHERE id IN (SELECT choose_charge() FROM generate_series(1, 2))`,
	`UPDATE charge SET amount = amount * 5 % 1000003
		WHERE id IN (SELECT id FROM charge WHERE id % 997 = 0 FOR UPDATE SKIP LOCKED)`,
	"INSERT INTO charge_log VALUES (1, 1)",
}

// generateLargeSchedule runs several large transactions at once, beside short ones on the same rows, through faults of
// the primary and the replicas, repairs and cutovers.
func generateLargeSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 20))
	plan.setupSQL, plan.changesSchema, plan.settings = createChargesSQL, false, nil
	plan.steps = []step{{activity: activityLargeTransactions, waitsForMatch: true, faults: []fault{
		generateInterruption(random, devcluster.SourceSite, false),
	}}}
	for _, primarySite := range devcluster.SitesWithStandby {
		for index := range largeFaultsPerTerm {
			plan.steps = append(plan.steps, step{
				activity: activityLargeTransactions, waitsForMatch: index%2 == 1,
				faults: []fault{generateInterruption(random, primarySite, index == largeFaultsPerTerm-1)},
				action: chooseItem(random, "", actionVerify, actionCorrupt), actionDelay: chooseDuration(random, 3*time.Second),
			})
		}
		plan.steps = append(plan.steps, step{action: actionMatchDuringOpenTransaction, waitsForMatch: true})
		if primarySite == devcluster.SourceSite {
			plan.steps = append(plan.steps, step{
				activity: activityOccasionalLargeTransactions, action: actionRequiredCutover, actionDelay: 2 * time.Second,
				waitsForMatch: true,
			})
		}
	}
	return plan
}

// generateInterruption returns a fault of a copy or its links, a few seconds into a step's activity. It loses no disk.
func generateInterruption(random *rand.Rand, primarySite string, isFailover bool) fault {
	interruption := fault{
		kind: chooseItem(random, "kill", "kill", "kill", "pause", kindTerminate, "flap", "partition", "stall"),
		site: chooseItem(random, primarySite, primarySite, "onprem", "cloud-a", "cloud-b"), role: roleAgent,
		delay: 2*time.Second + chooseDuration(random, 3*time.Second), duration: chooseItem(random, time.Second, 3*time.Second),
	}
	switch {
	case isFailover:
		interruption.kind, interruption.site = "failover", chooseItem(random, devcluster.SitesWithStandby...)
	case interruption.kind == "kill" || interruption.kind == "pause":
		interruption.options = chooseItem(random, nil, []string{onlyProcessOption}, []string{onlyDatabaseOption})
	case interruption.kind != kindTerminate:
		interruption.role = ""
	}
	return interruption
}

func (a *activityClients) startLargeTransactions() {
	route := a.getGatewayRoute(a.primarySite)
	for range 3 {
		a.repeatWrites(500*time.Millisecond, route, largeStyles...)
	}
	if a.run.schedule.seed%4 < 2 {
		a.repeatWrites(2*time.Second, route, largeDefinitionStyles...)
	}
	for range 3 {
		a.repeatStatements(30*time.Millisecond, route.dsn, shortCharges...)
	}
	for range 2 {
		a.repeatAction(time.Second, (*client).readOldSnapshot)
	}
}

// readOldSnapshot reads a read region with a snapshot that precedes seconds of commits, and that held no lock meanwhile.
func (c *client) readOldSnapshot(ctx context.Context) {
	shard := c.run.endpoints.Shards[0]
	read := history.Read{Shard: shard.Name, Site: "cloud-c", At: time.Now()}
	connection := c.getConnection(ctx, shard.Copies[read.Site].DSN)
	if connection == nil {
		return
	}
	_, err := connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(random() * 7)")
	if err == nil {
		read.Row, read.Digest, err = history.ReadSnapshot(ctx, connection)
	}
	_, _ = connection.Exec(ctx, "ROLLBACK") // getConnection replaces a connection that this closes.
	if err == nil {
		c.run.updateHistory(func(h *history.History) { h.Reads = append(h.Reads, read) })
	}
}

// startOccasionalLargeTransactions leaves the intervals without an open transaction that a cutover needs.
func (a *activityClients) startOccasionalLargeTransactions() {
	route := a.getGatewayRoute(a.primarySite)
	a.repeatWrites(time.Second, route, largeStyles...)
	a.repeatStatements(30*time.Millisecond, route.dsn, shortCharges...)
}

// matchDuringOpenTransaction requires that replication, a repair of its rows, an index build and verification all proceed
// while a large transaction stays open.
func (r *run) matchDuringOpenTransaction(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, r.endpoints.Shards[0].Gateway)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	// The corruption comes first, because it would wait for a replica's copy of the open transaction.
	r.corruptCopy(ctx, r.endpoints.Shards[0], "cloud-b", "UPDATE charge SET note = 'corrupt' WHERE id IN (3, 19, 19987)")
	if _, err := connection.Exec(ctx, `BEGIN; UPDATE charge SET amount = amount + 1 WHERE id <= 15000;
		SAVEPOINT discarded; DELETE FROM charge WHERE id > 15000; SELECT pg_sleep(1); ROLLBACK TO discarded`); err != nil {
		return err
	}
	for _, statement := range []string{
		"UPDATE charge SET amount = amount + 1 WHERE id BETWEEN 15001 AND 15100",
		"DROP INDEX IF EXISTS invoice_amount; CREATE INDEX invoice_amount ON invoice (amount)",
	} {
		if err := executeSQL(ctx, r.endpoints.Shards[0].Gateway, statement); err != nil {
			return err
		}
	}
	if err := r.waitForMatch(ctx); err != nil {
		return fmt.Errorf("while a large transaction is open: %w", err)
	}
	_, err = connection.Exec(ctx, chooseItem(r.random, "COMMIT", "COMMIT", "ROLLBACK"))
	return err
}

func executeSQL(ctx context.Context, dsn, sql string) error {
	connection, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	_, err = connection.Exec(ctx, sql)
	return errors.Join(err, connection.Close(ctx))
}
