package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
)

const (
	shardCount             = 2
	copyStepCount          = 2
	compoundRoundCount     = 4
	defaultLoadRate        = 160
	defaultRecoveryTimeout = 2 * time.Minute
)

// Actions that a step performs while its faults are active.
const (
	actionVerify  = "verify"
	actionAdopt   = "adopt"
	actionCorrupt = "corrupt"
	actionCutover = "cutover"
	// actionRequiredCutover must succeed, so that later steps know the primary.
	actionRequiredCutover = "required cutover"
	// actionRollback is two required cutovers, after which the first primary has the third epoch.
	actionRollback           = "rollback"
	actionProbeCommits       = "probe commits"
	actionAddDeferredTrigger = "add a deferred trigger"
	actionScrub              = "scrub"

	actionMatchDuringOpenTransaction = "match during an open transaction"
	actionCompareIndexes             = "compare indexes"
	actionCutoverAfterIndexBuild     = "cutover after an index build"
	actionRehearse                   = "rehearse"
	actionRequiredRehearsal          = "required rehearsal"
	// actionLongCutover leaves time for the drain of long transactions.
	actionLongCutover = "long cutover"
	actionCorruptLoad = "corrupt a loading replica"
)

// Roles of the node that a fault hits.
const (
	roleAgent       = "agent"
	roleStandby     = "standby"
	roleGateway     = "gateway"
	roleCoordinator = "coordinator"
)

// stressSettings make the initial copy of the small sample last several seconds, chunks and rounds, make a
// backlog span many concurrent batches, and keep the scrub running.
var stressSettings = []string{
	"copy.chunk_size=32KiB", "copy.rate=400kB", "copy.round_duration=1s", "apply.batch_size=50", "scrub.interval=8s",
}

// schedule is the plan of one run. It is a function of its seed alone.
type schedule struct {
	seed uint64
	// usesNewPostgres selects PostgreSQL 18, on which a slot can survive a failover.
	usesNewPostgres bool
	// postgresDirectories are values of `dev up --postgres-bin`.
	postgresDirectories []string
	changesSchema       bool
	// hasArchive creates the table and the roles that step.damage and step.changesCatalog need.
	hasArchive bool
	// setupSQL creates what the steps' activities need. A schedule that has it runs on one shard.
	setupSQL string
	// backgroundActivity, if set, is a key of activityStarters that runs from before start to the end.
	backgroundActivity string
	// checkState, if set, follows each match of the steps, after the step's activity. It records its own violations.
	checkState func(*run, context.Context) error
	// isPeakLoad selects one large shard and bulk updates. Such a run writes too much to record a history.
	isPeakLoad bool
	// restoresPrimaries is set if steps have a primaryRestore. No client then prepares a transaction, because
	// resolveTransactions would commit it again on the restored server.
	restoresPrimaries bool
	// settings override configuration keys.
	settings []string
	// loadRate is the number of transactions per second of both loads together.
	loadRate float64
	// restorations precede start.
	restorations []restoration
	// steps begin during the initial copy.
	steps []step
	// siteLosses, if set, replace steps.
	siteLosses []siteLoss
	// recoveryTimeout is how long a cluster without faults may take to match, to accept writes or to cut over.
	recoveryTimeout time.Duration
}

func (s schedule) getShardCount() int {
	if s.setupSQL != "" {
		return 1
	}
	return shardCount
}

func (s schedule) hasFault(isSought func(fault) bool) bool {
	return slices.ContainsFunc(s.steps, func(planned step) bool {
		return slices.ContainsFunc(planned.faults, isSought)
	})
}

// step injects its faults concurrently, and removes each after its duration.
type step struct {
	faults []fault
	// action is empty or one of the action constants.
	action string
	// actionDelay is the time from the start of the step to an action without a cutoverStage.
	actionDelay time.Duration
	// cutoverStage, if set, delays the faults until the cutover has reached that stage.
	cutoverStage string
	// changesCatalog changes roles and definitions from cutoverStage on.
	changesCatalog bool
	// activity, if set, is a key of activityStarters. It runs from before the faults until their removal.
	activity string
	// damage, if set, replaces the faults and the action.
	damage *storageDamage
	// gap, if set, replaces the faults and the action.
	gap *gap
	// massCorruption, if set, is one of massCorruptions. It precedes the step's only fault.
	massCorruption string
	// primaryRestore, if set, replaces the faults and the action.
	primaryRestore *primaryRestore
	// restoration, if set, precedes the faults, and is adopted by the end of the step.
	restoration *restoration
	// waitsForMatch is false if the next step begins while the cluster is still recovering.
	waitsForMatch bool
	// isMeasured records the recovery from the step's only fault.
	isMeasured bool
}

// fault is a fault of a node if role is set, and otherwise of a site's links.
type fault struct {
	kind       string
	site       string
	role       string
	shardIndex int
	// options are further arguments of `dev fault`.
	options []string
	// delay is the time from the start of the step to the fault.
	delay    time.Duration
	duration time.Duration
	// restartsWhenFull makes the kind "fill" also restart the node's process on the full disk.
	restartsWhenFull bool
	// keepsDigests requires that the digest index survives a fault that loses state.
	keepsDigests bool
	// requiresMatch keeps the fault active until the cluster has matched in spite of it.
	requiresMatch bool
	// standbyTimeout, if set, first kills the target's standby, and waits at most that long for the match of a new
	// checkpoint.
	standbyTimeout time.Duration
	// isAsynchronous makes a replica continue without the standby that standbyTimeout kills.
	isAsynchronous bool
	// seed chooses the file and offset of the kind "damage".
	seed uint64
}

func (f fault) getTarget() string {
	switch f.role {
	case "":
		return f.site
	case roleAgent:
		return fmt.Sprintf("%s-%d", f.site, f.shardIndex)
	case roleStandby:
		return fmt.Sprintf("%s-%d%s", f.site, f.shardIndex, standbySuffix)
	default:
		return f.site + "-" + f.role
	}
}

func (f fault) String() string {
	return strings.Join(
		slices.Concat([]string{f.kind, f.getTarget()}, f.options, []string{"for", f.duration.String()}), " ",
	)
}

func (f fault) losesState() bool {
	return slices.Contains([]string{"wipe", "rewind", "damage", "failover", kindDropSlot}, f.kind) ||
		f.replacesDatabase()
}

func (f fault) replacesDatabase() bool { return f.kind == "recreate" || f.kind == "reload" }

func (f fault) fillsDisk() bool { return f.kind == "fill" }

// canFailWrites reports whether clients depend on the fault's target. They use only the sites with standbys, and
// need neither a gateway's disk nor any other lagproof process.
func (f fault) canFailWrites() bool {
	isGatewayRunning := f.role == roleGateway && f.fillsDisk() && !f.restartsWhenFull
	return slices.Contains(devcluster.SitesWithStandby, f.site) && f.role != roleCoordinator && !isGatewayRunning &&
		!slices.Contains(f.options, onlyProcessOption) && f.kind != kindDropSlot && f.kind != kindStallReaders
}

// hitsRedundantNode reports whether the fault stops only a coordinator member or one of two log stores.
func (f fault) hitsRedundantNode() bool {
	return f.role == roleCoordinator || (f.role == roleStandby && slices.Contains(f.options, onlyProcessOption))
}

type scheduleGenerator struct {
	*rand.Rand
	// hasLostCoordinatorDisk limits a run to one such loss, because no step waits for a member to catch up.
	hasLostCoordinatorDisk bool
}

func generateMixedSchedule(seed uint64) schedule {
	generator := scheduleGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
	plan := schedule{
		seed: seed, usesNewPostgres: generator.IntN(3) == 0, changesSchema: seed%3 == 0,
		settings: stressSettings, loadRate: defaultLoadRate, recoveryTimeout: defaultRecoveryTimeout,
	}
	for index := range copyStepCount {
		plan.steps = append(plan.steps, step{
			faults: generator.generateFaults(), waitsForMatch: index == copyStepCount-1,
		})
	}
	actions := []string{"", "", actionVerify, actionCorrupt, actionCorrupt, actionCutover, actionCutover, actionCutover}
	for _, index := range generator.Perm(len(actions)) {
		next := step{action: actions[index], faults: generator.generateFaults()}
		next.waitsForMatch = next.action == "" || generator.IntN(2) == 0
		if next.action == actionCutover {
			next.cutoverStage = chooseItem(generator.Rand, "", stageStarted, stageFenced, stageFenced, stageSwitched)
		}
		next.faults[0].requiresMatch = len(next.faults) == 1 && next.faults[0].hitsRedundantNode() &&
			plan.steps[len(plan.steps)-1].waitsForMatch
		plan.steps = append(plan.steps, next)
	}
	return plan
}

// generateCompoundSchedule concentrates short faults on the moments that generateMixedSchedule seldom hits: within a
// cutover's pause, and during the recovery from a lost disk or slot.
func generateCompoundSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	generator := scheduleGenerator{Rand: rand.New(rand.NewPCG(seed, 1)), hasLostCoordinatorDisk: true}
	generateShortFault := func(isSuitable func(fault) bool) []fault {
		for {
			candidate := generator.generateFault()
			if candidate.shardIndex == 0 && candidate.duration <= 3*time.Second && isSuitable(candidate) {
				return []fault{candidate}
			}
		}
	}
	hitsCutoverAtOnce := func(f fault) bool {
		return slices.Contains(devcluster.SitesWithStandby, f.site) && f.kind != "rewind"
	}
	plan.steps = nil
	for range compoundRoundCount {
		lossKind := chooseItem(generator.Rand, "failover", "failover", "wipe", "rewind")
		plan.steps = append(plan.steps,
			step{
				faults: generateShortFault(func(f fault) bool { return f.kind == lossKind && f.role == roleAgent }),
				action: actionCorrupt,
			},
			step{faults: generateShortFault(fault.hasDatabase), waitsForMatch: true},
			step{
				faults: generateShortFault(hitsCutoverAtOnce), action: actionCutover, cutoverStage: stageFenced,
				waitsForMatch: generator.IntN(2) == 0,
			},
			step{
				faults: generateShortFault(hitsCutoverAtOnce), action: actionCutover,
				cutoverStage: chooseItem(generator.Rand, stageFenced, stageSwitched),
			},
		)
	}
	return plan
}

// generateFaults returns one fault or, one time in three, two with different targets of which at most one loses state.
func (g *scheduleGenerator) generateFaults() []fault {
	faults := []fault{g.generateFault()}
	if g.IntN(3) == 0 {
		first, second := faults[0], g.generateFault()
		isSameCopy := first.site == second.site && first.shardIndex == second.shardIndex
		if !isSameCopy && first.getTarget() != second.getTarget() && (!first.losesState() || !second.losesState()) {
			faults = append(faults, second)
		}
	}
	return faults
}

func (g *scheduleGenerator) generateFault() fault {
	generated := fault{
		site: chooseItem(g.Rand, slices.Concat(devcluster.Sites, devcluster.SitesWithStandby)...),
		role: chooseItem(g.Rand, "", "", "", roleAgent, roleAgent, roleAgent, roleAgent, roleAgent, roleStandby,
			roleGateway, roleCoordinator),
		shardIndex: g.IntN(shardCount),
		duration:   chooseItem(g.Rand, 200*time.Millisecond, time.Second, time.Second, 3*time.Second, 7*time.Second),
		seed:       g.Uint64(),
	}
	if generated.role == "" {
		generated.kind, generated.options = g.generateLinkFault()
		return generated
	}
	generated.kind = chooseItem(g.Rand, "kill", "kill", "kill", "pause", "pause", "wipe", "rewind", "damage")
	switch generated.role {
	case roleCoordinator:
		if generated.losesState() && g.hasLostCoordinatorDisk {
			generated.kind = "kill"
		}
		g.hasLostCoordinatorDisk = g.hasLostCoordinatorDisk || generated.losesState()
	case roleStandby:
		generated.site = chooseItem(g.Rand, devcluster.SitesWithStandby...)
	case roleAgent:
		if slices.Contains(devcluster.SitesWithStandby, generated.site) && g.IntN(5) == 0 {
			generated.kind = "failover"
		}
	}
	if generated.hasDatabase() && slices.Contains([]string{"kill", "pause", "wipe"}, generated.kind) {
		generated.options = chooseItem(g.Rand, nil, []string{onlyProcessOption}, []string{onlyDatabaseOption})
	}
	return generated
}

func (f fault) hasDatabase() bool { return f.role == roleAgent || f.role == roleStandby }

func (g *scheduleGenerator) generateLinkFault() (kind string, options []string) {
	switch kind = chooseItem(g.Rand, "partition", "partition", "stall", "stall", "flap", "delay", "bandwidth"); kind {
	case "stall":
		options = []string{"--direction=" + chooseItem(g.Rand, "in", "out", "both")}
	case "delay":
		options = []string{chooseItem(g.Rand, "300ms", "2s")}
	case "bandwidth":
		options = []string{"20kB"}
	}
	return kind, options
}

func chooseItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }
