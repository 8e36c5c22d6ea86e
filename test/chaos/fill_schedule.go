package main

import (
	"context"
	_ "embed"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/harness"
)

//go:embed fill_schedule.sql
var createOddTablesSQL string

const fillsPerTerm = 4

var oddWrites = []string{
	"DELETE FROM odd_row WHERE random() < 0.03; INSERT INTO odd_row (revision) SELECT 0 FROM generate_series(1, 6)",
	"UPDATE odd_row SET revision = revision + 1 WHERE random() < 0.02",
	`DELETE FROM odd_key WHERE random() < 0.03;
		INSERT INTO odd_key (revision) SELECT 0 FROM generate_series(1, 10) ON CONFLICT DO NOTHING`,
	"UPDATE odd_key SET revision = revision + 1 WHERE random() < 0.05",
	"UPDATE odd_key SET stamp = clock_timestamp() WHERE random() < 0.02",
	"UPDATE booking SET dock = -dock; UPDATE booking SET dock = 1 - dock % 100",
	"UPDATE queue SET ordinal = 1 + ordinal % 50",
	"TRUNCATE tally; INSERT INTO tally SELECT generate_series(1, (random() * 300)::integer)",
	"TRUNCATE tally; INSERT INTO tally SELECT generate_series(1, 20); TRUNCATE tally; INSERT INTO tally SELECT generate_series(31, 60)",
	"BEGIN; SAVEPOINT discarded; TRUNCATE tally; ROLLBACK TO discarded; DELETE FROM tally WHERE random() < 0.1; COMMIT",
	"VACUUM odd_row, odd_key, booking, queue, counter, charge",
}

// counterUpserts conflict with each other, so that some speculative inserts are undone.
var counterUpserts = []string{
	"INSERT INTO counter SELECT generate_series(1, 200), 1 ON CONFLICT (id) DO UPDATE SET total = counter.total + 1",
	"INSERT INTO counter SELECT generate_series(1, 200), 1 ON CONFLICT DO NOTHING", "DELETE FROM counter",
}

// generateFillSchedule takes the log's slot under writes of every kind but DDL, so that a log store fills each gap. Every
// second time another fault hits the fill.
func generateFillSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 27))
	plan.setupSQL, plan.changesSchema, plan.settings = createChargesSQL+createMovingTablesSQL+createOddTablesSQL, false, nil
	plan.checkState, plan.steps = (*run).checkFill, []step{{waitsForMatch: true}}
	for _, site := range devcluster.SitesWithStandby {
		for index := range fillsPerTerm {
			// The mirror of the log would otherwise capture the gap.
			faults := []fault{
				{kind: chooseItem(random, kindDropSlot, kindDropSlot, "failover"), site: site, role: roleAgent, delay: time.Second},
				{kind: "kill", site: site, role: roleStandby, options: []string{onlyProcessOption}, duration: 4 * gapDuration},
			}
			if faults[0].kind == "failover" {
				faults = faults[:1]
			}
			if interruption := generateInterruption(random, site, false); index%2 == 1 {
				if interruption.site == site && interruption.role == roleAgent {
					interruption.kind, interruption.options, interruption.delay = "kill", []string{onlyProcessOption}, interruption.delay+4*gapDuration
				}
				faults = append(faults, interruption)
			}
			plan.steps = append(plan.steps, step{activity: activityGapWrites, faults: faults, waitsForMatch: true})
		}
		if site == devcluster.SourceSite {
			plan.steps = append(plan.steps, step{action: actionRequiredCutover, waitsForMatch: true})
		}
	}
	return plan
}

func (a *activityClients) startGapWrites() {
	a.repeatStatements(40*time.Millisecond, a.shard.Gateway, oddWrites...)
	a.repeatStatements(rowMovementInterval, a.shard.Gateway, rowMovements...)
	a.repeatStatements(50*time.Millisecond, a.shard.Gateway, shortCharges...)
	for range 2 {
		a.repeatStatements(rowMovementInterval, a.shard.Gateway, counterUpserts...)
	}
	a.repeatWrites(time.Second, a.getGatewayRoute(a.primarySite), largeStyles...)
}

// checkFill requires that a replica which has not resynchronized since the last check has had no row repaired. Repair would
// otherwise hide a wrong fill of a table that the history does not cover.
func (r *run) checkFill(ctx context.Context) (err error) {
	const countsSQL = "SELECT ARRAY[(SELECT value FROM lagproof.resync_count), (SELECT count(*) FROM lagproof.quarantine)]"
	var list harness.MismatchList
	err = r.runJSONCommand(ctx, &list, "mismatches")
	for _, site := range slices.DeleteFunc(slices.Clone(devcluster.Sites), func(site string) bool { return site == r.getPrimarySite() }) {
		var counts []int
		if queryErr := queryRow(ctx, r.endpoints.Shards[0].Copies[site].DSN, countsSQL, &counts); queryErr != nil {
			return errors.Join(err, queryErr)
		}
		current := repairCounts{resyncCount: counts[0], savedRowCount: counts[1]}
		for _, mismatch := range list.Mismatches {
			if mismatch.Site == site {
				current.mismatchCount++
			}
		}
		if earlier := r.repairCountsBySite[site]; current.resyncCount == earlier.resyncCount && current != earlier {
			r.recordLoss("%s differed from the primary without a resync: its counts went from %+v to %+v, and the last mismatches are %+v",
				site, earlier, current, list.Mismatches[max(0, len(list.Mismatches)-3):])
		}
		r.repairCountsBySite[site] = current
	}
	return err
}

type repairCounts struct{ resyncCount, savedRowCount, mismatchCount int }
