package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	indexFaultsPerTerm = 4
	// slowKeySQL makes the build of an index on table charge last about a second.
	slowKeySQL = "(md5(repeat(amount::text, 4000)))"
	// validIndexSQL has the name of an index in place of %s.
	validIndexSQL = "EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass('%s') AND indisvalid)"
)

// createRatesSQL adds the tables whose rows fit an index only while it exists.
const createRatesSQL = `
	CREATE TABLE rate (id integer PRIMARY KEY, code integer, divisor integer, amount bigint);
	INSERT INTO rate SELECT n, n, 1, n FROM generate_series(1, 10000) AS n;
	CREATE TABLE toll (id integer, lane integer, amount bigint, PRIMARY KEY (id, lane)) PARTITION BY LIST (lane);
	CREATE TABLE toll_0 PARTITION OF toll FOR VALUES IN (0);
	CREATE TABLE toll_1 PARTITION OF toll FOR VALUES IN (1);
	INSERT INTO toll SELECT n, n % 2, n FROM generate_series(1, 10000) AS n;
`

// indexScripts are sequences of transactions, of which all but the first reach a replica during or just after a build.
var indexScripts = [][]string{
	{
		"DROP INDEX CONCURRENTLY IF EXISTS charge_slow", "CREATE INDEX CONCURRENTLY charge_slow ON charge (" + slowKeySQL + ")",
		"ALTER INDEX charge_slow RENAME TO charge_renamed", "ALTER INDEX charge_renamed RENAME TO charge_slow",
		"REINDEX INDEX CONCURRENTLY charge_slow",
	},
	{
		"DROP INDEX IF EXISTS charge_plain", "CREATE INDEX charge_plain ON charge (" + slowKeySQL + ") WHERE id % 2 = 0",
		"COMMENT ON INDEX charge_plain IS 'built'", "ALTER INDEX charge_plain SET (fillfactor = 80)",
	},
	{
		"DELETE FROM rate WHERE id < 0", "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS rate_code ON rate (code, " + slowKeySQL + ")",
		"UPDATE rate SET code = -code WHERE id <= 50; UPDATE rate SET code = 51 + code WHERE code < 0",
		"DROP INDEX CONCURRENTLY rate_code", "INSERT INTO rate SELECT -id, code, divisor, amount FROM rate WHERE id % 1000 = 0",
	},
	{
		"UPDATE rate SET divisor = 1 WHERE divisor = 0",
		"CREATE INDEX CONCURRENTLY IF NOT EXISTS rate_inverse ON rate ((100 / divisor), " + slowKeySQL + ")",
		"DROP INDEX rate_inverse", "UPDATE rate SET divisor = 0 WHERE id % 1000 = 0",
	},
	{
		"ALTER TABLE rate DROP CONSTRAINT IF EXISTS rate_pair", "DROP INDEX IF EXISTS rate_pair",
		"CREATE UNIQUE INDEX CONCURRENTLY rate_pair ON rate (code, id)", "ALTER TABLE rate ADD UNIQUE USING INDEX rate_pair",
	},
	{
		"ALTER TABLE rate ADD COLUMN IF NOT EXISTS zone integer DEFAULT 1",
		"CREATE INDEX CONCURRENTLY IF NOT EXISTS rate_zone ON rate (zone, " + slowKeySQL + ")",
		"ALTER TABLE rate RENAME zone TO area; ALTER TABLE rate RENAME area TO zone", "ALTER TABLE rate DROP COLUMN zone",
	},
	{
		"DROP INDEX IF EXISTS toll_slow, toll_0_slow, toll_1_slow", "CREATE INDEX toll_slow ON ONLY toll (" + slowKeySQL + ")",
		"CREATE INDEX CONCURRENTLY toll_0_slow ON toll_0 (" + slowKeySQL + ")", "ALTER INDEX toll_slow ATTACH PARTITION toll_0_slow",
		"CREATE INDEX CONCURRENTLY toll_1_slow ON toll_1 (" + slowKeySQL + ")", "ALTER INDEX toll_slow ATTACH PARTITION toll_1_slow",
	},
	{
		"DROP TABLE IF EXISTS rate_copy", "CREATE TABLE rate_copy (LIKE toll_0); INSERT INTO rate_copy SELECT * FROM toll",
		"CREATE INDEX CONCURRENTLY ON rate_copy (" + slowKeySQL + ")", "ALTER TABLE rate_copy RENAME TO rate_moved",
		"ALTER TABLE rate_moved RENAME TO rate_copy",
	},
}

// dropInvalidIndexesSQL is what an operator does after an interrupted build on the primary.
const dropInvalidIndexesSQL = `DO $$ DECLARE name text; BEGIN
	FOR name IN SELECT indexrelid::regclass FROM pg_index JOIN pg_class ON oid = indexrelid
		WHERE NOT indisvalid AND NOT relispartition AND relnamespace = 'public'::regnamespace
	LOOP EXECUTE 'DROP INDEX ' || name; END LOOP; END $$`

// generateIndexSchedule builds indexes, and changes them and their tables at once, through faults. A cutover directly
// follows a build that the target can finish only later.
func generateIndexSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 21))
	plan.setupSQL, plan.changesSchema, plan.settings = createChargesSQL+createRatesSQL, false, nil
	plan.steps = []step{{waitsForMatch: true}}
	for _, primarySite := range devcluster.SitesWithStandby {
		for index := range indexFaultsPerTerm {
			interruption := generateInterruption(random, primarySite, index == indexFaultsPerTerm-1)
			plan.steps = append(plan.steps, step{activity: activityIndexBuilds, faults: []fault{interruption}})
			if index%2 == 1 {
				plan.steps = append(plan.steps, step{action: actionCompareIndexes, waitsForMatch: true})
			}
		}
		plan.steps = append(plan.steps,
			step{action: actionCutoverAfterIndexBuild, waitsForMatch: true}, step{action: actionCompareIndexes})
	}
	return plan
}

func (a *activityClients) startIndexBuilds() {
	a.repeatAction(100*time.Millisecond, func(c *client, ctx context.Context) {
		hasFailed := false
		for _, statement := range chooseItem(c.random, indexScripts...) {
			connection := c.getConnection(ctx, a.shard.Gateway)
			// REINDEX of the invalid index of an interrupted build is not replicated; see docs/schema-support.md.
			if connection == nil || hasFailed && strings.HasPrefix(statement, "REINDEX") {
				return
			}
			_, err := connection.Exec(ctx, statement)
			a.run.logf("%q: error %v", statement, err)
			hasFailed = hasFailed || err != nil
		}
	})
	a.repeatStatements(20*time.Millisecond, a.shard.Gateway, shortCharges[0], shortCharges[2],
		"UPDATE rate SET amount = amount + 1 WHERE id = 51 + (SELECT choose_charge() % 20)",
		"UPDATE toll SET lane = 1 - lane, amount = amount + 1 WHERE id = (SELECT choose_charge())")
	if a.run.schedule.seed%2 == 0 {
		a.repeatWrites(2*time.Second, a.getGatewayRoute(a.primarySite), largeStyles[0], largeStyles[4])
	}
}

// waitForEqualIndexes requires that every copy has the primary's valid indexes and no other, once its builds have ended.
func (r *run) waitForEqualIndexes(ctx context.Context) (err error) {
	if err := r.waitForWrites(ctx); err != nil {
		return err
	}
	if err := executeSQL(ctx, r.endpoints.Shards[0].Gateway, dropInvalidIndexesSQL); err != nil {
		return err
	}
	for deadline := time.Now().Add(r.schedule.recoveryTimeout); time.Now().Before(deadline); {
		if err = compareIndexes(ctx, r.endpoints.Shards[0]); err == nil || host.Sleep(ctx, readInterval) != nil {
			break
		}
	}
	return err
}

// cutOverAfterIndexBuild requires that the new primary has an acknowledged unique index as soon as the cutover has ended.
// A reader's snapshot delays the target's build for longer than a cutover takes.
func (r *run) cutOverAfterIndexBuild(ctx context.Context) error {
	shard, name := r.endpoints.Shards[0], fmt.Sprint("rate_of_epoch_", r.epoch.Load())
	targetDSN := shard.Copies[r.getCutoverTarget()].DSN
	readerDone := make(chan error)
	go func() { readerDone <- executeSQL(ctx, targetDSN, "SELECT pg_sleep(8)") }()
	defer func() { r.logf("the reader of the target has ended: error %v", <-readerDone) }()
	statement := "CREATE UNIQUE INDEX CONCURRENTLY " + name + " ON rate (id, " + slowKeySQL + ")"
	if err := executeSQL(ctx, shard.Gateway, statement); err != nil {
		return err
	}
	r.acknowledgedChanges = append(r.acknowledgedChanges,
		acknowledgedChange{catalogChange: catalogChange{statement, fmt.Sprintf(validIndexSQL, name)}})
	err := r.requireCutover(ctx)
	r.checkCatalogChanges(ctx)
	return err
}
