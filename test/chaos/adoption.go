package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

const (
	adoptionRoundCount = 3
	// kindFollow leaves the target a standby of the primary, which the adoption promotes.
	kindFollow = "follow"
)

// restoration replaces the database of a target with a copy of the primary's.
type restoration struct {
	// kind is the name of a `dev fault`.
	kind       string
	site       string
	shardIndex int
}

func generateAdoptionSchedule(seed uint64) schedule {
	return generateSeededSchedule(seed, "restore-dump", "restore-backup", "restore-standby")
}

func generateFollowerSchedule(seed uint64) schedule { return generateSeededSchedule(seed, kindFollow) }

// generateSeededSchedule starts from targets that one of kinds has seeded, and later seeds the read regions again, in every
// epoch. Faults coincide with each adoption.
func generateSeededSchedule(seed uint64, kinds ...string) schedule {
	plan := generateMixedSchedule(seed)
	g := scheduleGenerator{Rand: rand.New(rand.NewPCG(seed, 15)), hasLostCoordinatorDisk: true}
	chooseKind := func() string { return chooseItem(g.Rand, kinds...) }
	for _, site := range devcluster.Sites[1:] {
		for shardIndex := range shardCount {
			plan.restorations = append(plan.restorations, restoration{chooseKind(), site, shardIndex})
		}
	}
	// A schema change between a restoration and start is refused by design.
	plan.steps, plan.changesSchema = plan.steps[:copyStepCount], false
	for range adoptionRoundCount {
		restored := restoration{chooseKind(), chooseItem(g.Rand, "cloud-b", "cloud-c"), g.IntN(shardCount)}
		faults := g.generateFaults()
		if g.IntN(2) == 0 {
			faults = []fault{{
				kind: "kill", role: roleAgent, site: restored.site, shardIndex: restored.shardIndex,
				options: chooseItem(g.Rand, nil, []string{onlyProcessOption}, []string{onlyDatabaseOption}),
				delay:   time.Duration(g.Int64N(int64(3 * time.Second))),
			}}
		}
		plan.steps = append(plan.steps,
			step{restoration: &restored, faults: faults, action: actionAdopt, waitsForMatch: true},
			step{action: actionCutover, cutoverStage: stageStarted, waitsForMatch: true})
	}
	return plan
}

// startMigration seeds the targets first, if the schedule does.
func (r *run) startMigration(ctx context.Context) error {
	if len(r.schedule.restorations) > 0 {
		return r.restoreAndAdopt(ctx, r.schedule.restorations, step{})
	}
	if result := r.runCommand(ctx, "start"); result.ExitStatus != harness.ExitSuccess {
		return errors.New(result.String())
	}
	return nil
}

// restoreAndAdopt runs planned after the restorations, and then repeats the adoption until it succeeds.
func (r *run) restoreAndAdopt(ctx context.Context, restorations []restoration, planned step) error {
	startedAt := time.Now()
	defer r.updateHistory(func(h *history.History) {
		for _, restored := range restorations {
			h.Faults = append(h.Faults, history.Fault{
				Description: fmt.Sprint(restored), Shard: r.endpoints.Shards[restored.shardIndex].Name,
				LosesState: true, InjectedAt: startedAt, RecoveredAt: time.Now(),
			})
		}
	})
	for _, restored := range restorations {
		if err := r.restoreDatabase(ctx, restored); err != nil {
			return err
		}
	}
	planned.restoration = nil
	if err := r.runStep(ctx, planned); err != nil {
		return err
	}
	for deadline := time.Now().Add(r.schedule.recoveryTimeout); ; {
		result := r.runAdoption(ctx, r.schedule.recoveryTimeout)
		if result.ExitStatus == harness.ExitSuccess {
			r.unadoptedNodes.Clear()
			return r.dropFollowerSlots(ctx)
		}
		if err := host.Sleep(ctx, readInterval); err != nil || time.Now().After(deadline) {
			return fmt.Errorf("no adoption without faults: %s", result)
		}
	}
}

func (r *run) restoreDatabase(ctx context.Context, restored restoration) error {
	endpoints := r.endpoints.Shards[restored.shardIndex].Copies[restored.site]
	// A follower inherits the fence, so clients keep trying to write to it.
	if restored.kind != kindFollow {
		r.unadoptedNodes.Store(endpoints.Node, true)
	}
	r.logf("%s %s from %s", restored.kind, endpoints.Node, r.getPrimarySite())
	if err := r.runDev(ctx, "fault", restored.kind, endpoints.Node, r.getPrimarySite()); err != nil {
		return err
	}
	if restored.kind == kindFollow {
		r.followTimes[endpoints.Node] = append(r.followTimes[endpoints.Node], time.Now())
		return nil
	}
	connection, err := pgx.Connect(ctx, endpoints.DSN)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	// This is the remedy that check gives for the prepared transactions of a physical copy.
	rows, _ := connection.Query(ctx, "SELECT gid FROM pg_prepared_xacts")
	inherited, err := pgx.CollectRows(rows, pgx.RowTo[preparedTransaction])
	if err != nil {
		return err
	}
	for _, prepared := range inherited {
		_, _ = connection.Exec(ctx, prepared.formatSQL("ROLLBACK PREPARED")) // A client may have resolved it.
	}
	// The transaction ID makes the commit durable.
	_, err = connection.Exec(ctx, history.LabelSeedSQL+", pg_current_xact_id()")
	return err
}

// dropFollowerSlots does what the adoption asks for.
func (r *run) dropFollowerSlots(ctx context.Context) (err error) {
	for index := 0; index < len(r.endpoints.Shards) && len(r.followTimes) > 0 && err == nil; index++ {
		err = r.waitUntilTrue(ctx, r.endpoints.Shards[index].Copies[r.getPrimarySite()].DSN,
			"SELECT count(pg_drop_replication_slot(slot_name)) >= 0 FROM pg_replication_slots WHERE slot_name ~ '^(cloud|onprem)_'")
	}
	return err
}

// omitInheritedCommits removes the primary's commits from those of node, if the server has followed it.
func (r *run) omitInheritedCommits(node string, commits []history.Commit) []history.Commit {
	isInherited := func(commit history.Commit) bool {
		return commit.Row.State == "" || commit.Row.State == history.StatePrimary
	}
	for _, followTime := range r.followTimes[node] {
		index := slices.IndexFunc(commits, func(commit history.Commit) bool { return commit.At.After(followTime) })
		if index >= 0 && isInherited(commits[index]) {
			for commits = commits[index:]; len(commits) > 0 && isInherited(commits[0]); {
				commits = commits[1:]
			}
		}
	}
	return commits
}

// runAdoption interrupts the command after timeout.
func (r *run) runAdoption(ctx context.Context, timeout time.Duration) harness.Result {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result := r.runCommand(ctx, "start", "--adopt")
	r.logf("start --adopt exited with status %d: %q", result.ExitStatus, result.Stderr)
	return result
}
