package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

// refuseWALRule keeps lagproof's role from reading WAL over a physical replication connection.
const refuseWALRule = "host replication lagproof all reject\n"

var intactNotePattern = regexp.MustCompile(`"note-[0-9a-f]{32}"`)

// gapWrites run while the primary's slot has no reader.
const gapWrites = `DELETE FROM charge WHERE id IN (SELECT id FROM charge WHERE random() < 0.01);
	UPDATE charge SET amount = amount + 1 WHERE random() < 0.2;
	UPDATE charge SET note = reverse(note) WHERE id % 500 = 0;
	UPDATE charge SET id = nextval('charge_number') WHERE random() < 0.01;
	DELETE FROM charge_log WHERE random() < 0.5; INSERT INTO charge_log SELECT n / 2, 1 FROM generate_series(1, 50) AS n`

// gap is a loss of the primary's slot, with damage that the resync finds among the missed writes.
type gap struct {
	// primaryDamage is empty, damageByte or damagePage.
	primaryDamage string
	// rewritesTable runs VACUUM FULL on the damaged table before the new slot exists.
	rewritesTable bool
	refusesWAL    bool
	// interruption hits the resync.
	interruption fault
}

// generateGapSchedule requires that no resync destroys a row, and that no cutover follows damage without an operator.
func generateGapSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 23))
	plan.setupSQL, plan.hasArchive, plan.changesSchema, plan.settings = createChargesSQL, true, false, nil
	plan.steps = []step{{waitsForMatch: true}}
	damages := []string{"", damageByte, damagePage, chooseItem(random, damageByte, damagePage)}
	if plan.usesNewPostgres {
		// With data checksums, the rewrite fails on a changed byte.
		damages[len(damages)-1] = damagePage
	}
	primarySite := devcluster.SourceSite
	for round, index := range random.Perm(len(damages)) {
		if round == len(damages)/2 {
			plan.steps, primarySite = append(plan.steps, step{action: actionRequiredCutover, waitsForMatch: true}), "cloud-a"
		}
		planned := &gap{
			primaryDamage: damages[index], rewritesTable: index == len(damages)-1, refusesWAL: random.IntN(2) == 0,
			interruption: generateInterruption(random, primarySite, random.IntN(4) == 0),
		}
		planned.interruption.delay = chooseDuration(random, 3*time.Second)
		plan.steps = append(plan.steps, step{activity: activityShortCharges, gap: planned, waitsForMatch: true})
	}
	return plan
}

// startShortCharges also updates rows without their TOAST values, which a gap has changed.
func (a *activityClients) startShortCharges() {
	a.repeatStatements(20*time.Millisecond, a.shard.Gateway, shortCharges...)
	a.repeatStatements(50*time.Millisecond, a.shard.Gateway, "UPDATE charge SET amount = amount + 1 WHERE id = (SELECT choose_charge() / 500 * 500)")
}

func (r *run) runGap(ctx context.Context, planned gap) error {
	shard, primarySite := r.endpoints.Shards[0], r.getPrimarySite()
	record := history.Fault{
		Description: fmt.Sprintf("gap %+v", planned), Shard: shard.Name, LosesState: true, DamagesStorage: true,
		CanFailWrites: planned.primaryDamage != "", InjectedAt: time.Now(),
	}
	defer func() {
		record.RecoveredAt = time.Now()
		r.updateHistory(func(h *history.History) { h.Faults = append(h.Faults, record) })
	}()
	r.logf("fault: %s", record.Description)
	notesBySite, err := r.injectGap(ctx, planned)
	if err != nil {
		return fmt.Errorf("inject %s: %w", record.Description, err)
	}
	if err := r.runFault(ctx, planned.interruption); err != nil {
		return err
	}
	resyncErr := r.waitForResync(ctx, planned)
	if planned.primaryDamage != "" && !r.hasReplacedDamagedServer(ctx, planned) {
		// runCutover would also accept the unproven rows.
		r.acceptHistorySlot(ctx)
		result := r.runCommand(ctx, "cutover", "--to", r.getCutoverTarget(), "--dry-run", "--timeout", stagedCutoverTimeout.String())
		r.logf("dry run: %s", result)
		if result.ExitStatus == harness.ExitSuccess {
			r.recordLoss("a cutover is permitted although the primary has %s", planned.primaryDamage)
		}
	}
	for site, notes := range notesBySite {
		err = errors.Join(err, r.checkPreserved(ctx, site, history.ArchiveTable, notes, record.InjectedAt))
	}
	if err = errors.Join(resyncErr, err); err == nil && planned.primaryDamage != "" {
		err = r.restoreArchive(ctx, planned)
	}
	if err = errors.Join(err, r.waitForMatch(ctx)); err == nil {
		for _, site := range devcluster.Sites {
			r.checkArchive(ctx, 0, site, "after "+record.Description)
		}
	}
	return errors.Join(err, r.setWALRule(ctx, primarySite, false))
}

// hasReplacedDamagedServer reports whether the interruption has promoted the primary's standby, and that has every row intact.
func (r *run) hasReplacedDamagedServer(ctx context.Context, planned gap) bool {
	var intactRowCount int
	site := r.getPrimarySite()
	return planned.interruption.kind == "failover" && planned.interruption.site == site &&
		queryRow(ctx, r.endpoints.Shards[0].Copies[site].DSN, countIntactRowsSQL, &intactRowCount) == nil && intactRowCount == archiveRowCount
}

// injectGap returns the rows of table archive that each replica had at the end of the gap.
func (r *run) injectGap(ctx context.Context, planned gap) (map[string]noteSet, error) {
	shard, primarySite := r.endpoints.Shards[0], r.getPrimarySite()
	primary := shard.Copies[primarySite]
	path, err := r.flushRelation(ctx, storageDamage{server: serverPrimary}, primarySite, "archive")
	if err := errors.Join(err, r.setWALRule(ctx, primarySite, planned.refusesWAL),
		r.runDev(ctx, "fault", "kill", primary.Node+standbySuffix, onlyProcessOption),
		r.runDev(ctx, "fault", "kill", primary.Node, onlyProcessOption), executeSQL(ctx, shard.Gateway, gapWrites),
		r.dropSlots(ctx, fault{site: primarySite, role: roleAgent}),
	); err != nil {
		return nil, err
	}
	r.corruptCopy(ctx, shard, "cloud-b", fmt.Sprintf(`UPDATE archive SET note = 'corrupt-%d-' || id WHERE id %% 100 = 7;
		INSERT INTO archive VALUES (-1, 'extra', 'extra-%[1]d')`, time.Now().UnixMilli()))
	notesBySite := map[string]noteSet{}
	for _, site := range []string{r.getCutoverTarget(), "cloud-b", "cloud-c"} {
		if notesBySite[site], err = readNotes(ctx, shard.Copies[site].DSN, "SELECT note FROM archive"); err != nil {
			return nil, err
		}
	}
	if planned.primaryDamage != "" {
		err = errors.Join(r.runDev(ctx, "fault", "kill", primary.Node, onlyDatabaseOption),
			r.damageRelationFile(path, planned.primaryDamage), r.runDev(ctx, "fault", "start", primary.Node, onlyDatabaseOption))
	}
	if err == nil && planned.rewritesTable {
		err = executeSQL(ctx, primary.DSN, "VACUUM FULL archive")
	}
	return notesBySite, errors.Join(err, r.startNode(ctx, primary.Node), r.startNode(ctx, primary.Node+standbySuffix))
}

// setWALRule adds or removes refuseWALRule on the server that is primary at site.
func (r *run) setWALRule(ctx context.Context, site string, isPresent bool) error {
	connection, err := pgx.Connect(ctx, r.endpoints.Shards[0].Copies[site].DSN)
	if err != nil {
		return err
	}
	rules := "host all,replication all all scram-sha-256\n"
	if isPresent {
		rules = refuseWALRule + rules
	}
	// A backend works in the data directory.
	if err = os.WriteFile(fmt.Sprintf("/proc/%d/cwd/pg_hba.conf", connection.PgConn().PID()), []byte(rules), 0o600); err == nil {
		_, err = connection.Exec(ctx, "SELECT pg_reload_conf()")
	}
	return errors.Join(err, connection.Close(ctx))
}

// waitForResync waits until the replicas have passed the gap, or a verdict has named the primary's damage.
func (r *run) waitForResync(ctx context.Context, planned gap) error {
	if planned.primaryDamage == "" {
		return r.waitForMatch(ctx)
	}
	for deadline := time.Now().Add(r.schedule.recoveryTimeout); time.Now().Before(deadline) && ctx.Err() == nil; {
		if status := r.runVerify(ctx, actionTimeout).ExitStatus; status == harness.ExitSuccess || status == harness.ExitMismatch {
			return nil
		}
	}
	return fmt.Errorf("no verdict within %s of a gap with %s", r.schedule.recoveryTimeout, planned.primaryDamage)
}

// restoreArchive does what the manual tells the operator of a damaged primary, whether or not the replicas have followed it.
func (r *run) restoreArchive(ctx context.Context, planned gap) error {
	selection := []string{"--table", history.ArchiveTable}
	exportPath := filepath.Join(r.directory, "unproven.jsonl")
	for deadline := time.Now().Add(r.schedule.recoveryTimeout); time.Now().Before(deadline) && host.Sleep(ctx, time.Second) == nil; {
		r.logf("%s", r.runCommand(ctx, append([]string{"repair", "--from", "cloud-c", "--timeout", "20s"}, selection...)...))
		var intactLines []byte
		export := r.runCommand(ctx, append([]string{"quarantine", "export", "--unproven", "--site", "cloud-c"}, selection...)...)
		for line := range strings.Lines(export.Stdout) {
			if intactNotePattern.MatchString(line) {
				intactLines = append(intactLines, line...)
			}
		}
		if len(intactLines) > 0 {
			if err := os.WriteFile(exportPath, intactLines, 0o600); err != nil {
				return err
			}
			r.logf("%s", r.runCommand(ctx, "quarantine", "restore", "--overwrite", exportPath))
		}
		var intactRowCount int
		err := queryRow(ctx, r.endpoints.Shards[0].Copies[r.getPrimarySite()].DSN, countIntactRowsSQL, &intactRowCount)
		if err == nil && intactRowCount == archiveRowCount {
			return nil
		}
	}
	return fmt.Errorf("%s on the primary was not repaired within %s", planned.primaryDamage, r.schedule.recoveryTimeout)
}

// waitUntilTrue repeats query at dsn, also after an error, for at most the schedule's recoveryTimeout.
func (r *run) waitUntilTrue(ctx context.Context, dsn, query string) (err error) {
	for deadline := time.Now().Add(r.schedule.recoveryTimeout); time.Now().Before(deadline) && ctx.Err() == nil; {
		var isTrue bool
		if err = queryRow(ctx, dsn, query, &isTrue); isTrue {
			return nil
		}
		_ = host.Sleep(ctx, terminateInterval) // The loop's condition checks ctx.
	}
	return errors.Join(fmt.Errorf("%q was not true within %s", query, r.schedule.recoveryTimeout), err)
}
