package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/history"
)

// createDivergingChargesSQL lets seven of eight rows of table charge be corrupted, so a range that repair replaces also
// has rows that must stay those of the reported position.
var createDivergingChargesSQL = createChargesSQL +
	fmt.Sprintf("UPDATE charge SET shipment_id = CASE WHEN id %% 8 = 0 THEN 0 ELSE %d END;", history.CorruptibleRemainder)

// massCorruptions have a unique text in place of #. No client writes a row whose id ends with 1 to 5.
var massCorruptions = []string{
	"UPDATE charge SET note = '#' || id WHERE shipment_id > 0",
	"UPDATE charge SET note = '#' || id WHERE shipment_id > 0 AND id BETWEEN 4000 AND 9000",
	"UPDATE charge SET note = '#' || id WHERE shipment_id > 0 AND (id <= 3000 OR id % 1009 = 0)",
	"DELETE FROM charge WHERE shipment_id > 0 AND id > 8000",
	"INSERT INTO charge SELECT -n, 3, 100000 + n, 0, '#' || n FROM generate_series(1, 10000) AS n",
	`UPDATE charge SET code = -code WHERE shipment_id > 0 AND id % 8 IN (1, 7);
		UPDATE charge SET code = 20000 + code, note = '#' || id WHERE code < 0`,
}

// generateDivergenceSchedule corrupts thousands of rows on one or two replicas, also during the initial copy. Clients
// write the same ranges, and a fault interrupts the search or the repair.
func generateDivergenceSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 22))
	plan.setupSQL, plan.changesSchema = createDivergingChargesSQL, false
	plan.settings = []string{"copy.chunk_size=64KiB", "copy.rate=1MB", "repair.rate=1MB"}
	plan.steps = []step{{action: actionCorruptLoad, waitsForMatch: true}}
	primarySite := devcluster.SourceSite
	for round, index := range random.Perm(len(massCorruptions)) {
		if round == len(massCorruptions)/2 {
			plan.steps, primarySite = append(plan.steps, step{action: actionRequiredCutover}), "cloud-a"
		}
		interruption := generateInterruption(random, primarySite, round == 1 || round == 4)
		interruption.delay = chooseDuration(random, 4*time.Second)
		plan.steps = append(plan.steps, step{
			activity: activityChargeUpdates, massCorruption: massCorruptions[index], faults: []fault{interruption},
			waitsForMatch: true,
		})
	}
	return plan
}

func (a *activityClients) startChargeUpdates() {
	a.repeatStatements(10*time.Millisecond, a.shard.Gateway,
		"UPDATE charge SET amount = amount + 1 WHERE id = (SELECT choose_charge() / 10 * 10)",
		"UPDATE charge SET amount = amount + 1 WHERE id = (SELECT choose_charge() / 10 * 10 + 7)",
		`WITH deleted AS (DELETE FROM charge WHERE id = (SELECT choose_charge() / 40 * 40) RETURNING *)
			INSERT INTO charge SELECT id, shipment_id, code, -amount, note FROM deleted`,
		"INSERT INTO charge SELECT n, 0, n, 0, '' FROM nextval('charge_number') AS n")
}

// runMassCorruption requires that the copies match again, and that each corrupt row that no client wrote is in the quarantine.
func (r *run) runMassCorruption(ctx context.Context, planned step) error {
	startedAt, shard := time.Now(), r.endpoints.Shards[0]
	sites := chooseItem(r.random, []string{r.getCutoverTarget()}, []string{"cloud-b"}, []string{"cloud-b", "cloud-c"})
	notesBySite := map[string]noteSet{}
	for _, site := range sites {
		prefix := fmt.Sprintf("corrupt-%s-%d-", site, startedAt.UnixMilli())
		notesBySite[site] = r.corruptCopy(ctx, shard, site, strings.ReplaceAll(planned.massCorruption, "#", prefix),
			"SELECT note FROM charge WHERE starts_with(note, '"+prefix+"') AND abs(id) % 10 BETWEEN 1 AND 5")
	}
	if err := r.runFault(ctx, planned.faults[0]); err != nil {
		return err
	}
	err := r.waitForMatch(ctx)
	for site, notes := range notesBySite {
		err = errors.Join(err, r.checkPreserved(ctx, site, "public.charge", notes, startedAt))
	}
	return err
}

// loadCorruptions change rows that a replica has loaded, and may already have read back.
var loadCorruptions = []string{
	"UPDATE charge SET note = 'corrupt' WHERE id = (SELECT max(id) FROM charge WHERE shipment_id > 0)",
	"DELETE FROM charge WHERE id = (SELECT min(id) FROM charge WHERE shipment_id > 0)",
	"UPDATE document SET content = content || '?' WHERE id = " + chooseDocumentSQL,
	"DELETE FROM document WHERE id = " + chooseDocumentSQL,
	"WITH deleted AS (DELETE FROM document WHERE id = " + chooseDocumentSQL + ` RETURNING *)
		INSERT INTO document SELECT id, shipment_id, revision + 1, content FROM deleted`,
	"INSERT INTO document SELECT -id, shipment_id + 16e9, 1, content FROM document WHERE id = " + chooseDocumentSQL + " ON CONFLICT DO NOTHING",
}

const chooseDocumentSQL = "(SELECT id FROM document WHERE shipment_id % 16 = 3 AND id > 0 ORDER BY random() LIMIT 1)"

// corruptLoad corrupts two replicas until their initial copies have ended.
func (r *run) corruptLoad(ctx context.Context) error {
	shard, sites := r.endpoints.Shards[0], []string{"cloud-a", "cloud-b"}
	if err := r.waitUntilTrue(ctx, shard.Copies[sites[0]].DSN, "SELECT EXISTS (SELECT FROM charge)"); err != nil {
		return err
	}
	for state := history.StateCopying; state == history.StateCopying; r.sleepUpTo(ctx, time.Second) {
		site := chooseItem(r.random, sites...)
		r.corruptCopy(ctx, shard, site, chooseItem(r.random, loadCorruptions...))
		if err := queryRow(ctx, shard.Copies[sites[0]].DSN, "SELECT state FROM lagproof.position", &state); err != nil {
			return err
		}
	}
	return nil
}
