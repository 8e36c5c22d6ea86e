package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
)

// generateStorageSchedule fills the disk of every kind of node, puts unrelated databases at the addresses of lost ones,
// starts a coordinator member from an old disk while another is down, and stops a majority of the members.
func generateStorageSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	g := scheduleGenerator{Rand: rand.New(rand.NewPCG(seed, 2))}
	plan.steps = []step{{faults: g.generateFullDisk(roleAgent), waitsForMatch: true}}
	faultSets := [][]fault{
		g.generateFullDisk(roleAgent, onlyProcessOption), g.generateFullDisk(roleAgent, onlyDatabaseOption),
		g.generateFullDisk(roleStandby, chooseItem(g.Rand, onlyProcessOption, onlyDatabaseOption)),
		g.generateFullDisk(roleGateway), g.generateFullDisk(roleCoordinator),
		g.generateUnrelatedDatabase("recreate"), g.generateUnrelatedDatabase("reload"), g.generateOutdatedQuorum(),
	}
	for _, index := range g.Perm(len(faultSets)) {
		next := step{
			faults: faultSets[index], action: chooseItem(g.Rand, "", actionCorrupt, actionCutover, actionCutover),
			waitsForMatch: true,
		}
		first := &next.faults[0]
		// Gateways and coordinator members write to their disks only when the topology changes.
		if !first.hasDatabase() {
			next.action = actionCutover
		}
		if next.action == actionCutover {
			next.cutoverStage = chooseItem(g.Rand, "", stageStarted, stageFenced, stageFenced, stageSwitched)
		}
		first.requiresMatch = len(next.faults) == 1 && first.hitsRedundantNode()
		plan.steps = append(plan.steps, next)
	}
	plan.steps = append(plan.steps, step{faults: g.generateLostQuorum(), action: chooseItem(g.Rand, "", actionCorrupt)})
	return plan
}

func (g *scheduleGenerator) generateFullDisk(role string, options ...string) []fault {
	generated := fault{
		kind: "fill", role: role, options: options, site: chooseItem(g.Rand, devcluster.SitesWithStandby...),
		shardIndex: g.IntN(shardCount),
		duration:   chooseItem(g.Rand, time.Second, 3*time.Second, 7*time.Second),
	}
	if role == roleAgent && g.IntN(3) == 0 {
		generated.site = "cloud-b"
	}
	generated.restartsWhenFull = !slices.Contains(options, onlyDatabaseOption) && g.IntN(2) == 0
	return []fault{generated}
}

func (g *scheduleGenerator) generateUnrelatedDatabase(kind string) []fault {
	return []fault{{
		kind: kind, role: roleAgent, site: chooseItem(g.Rand, devcluster.SitesWithStandby...),
		shardIndex: g.IntN(shardCount),
		duration:   chooseItem(g.Rand, time.Second, 3*time.Second),
	}}
}

// generateOutdatedQuorum lets two members decide while the third is down. Then one of the two goes down, and the other
// returns from an old disk together with the third, so that a quorum exists in which no member has the decision.
func (g *scheduleGenerator) generateOutdatedQuorum() []fault {
	return g.assignMembers(
		fault{kind: "rewind", duration: 200 * time.Millisecond},
		fault{kind: "kill", delay: snapshotAge, duration: chooseItem(g.Rand, 3*time.Second, 7*time.Second)},
		fault{kind: "kill", duration: snapshotAge + 200*time.Millisecond},
	)
}

// generateLostQuorum stops two members until the cluster has matched without them.
func (g *scheduleGenerator) generateLostQuorum() []fault {
	stop := fault{kind: chooseItem(g.Rand, "kill", "pause"), duration: 3 * time.Second, requiresMatch: true}
	return g.assignMembers(stop, stop)
}

// assignMembers directs each fault at another coordinator member.
func (g *scheduleGenerator) assignMembers(faults ...fault) []fault {
	const memberCount = 3
	order := g.Perm(memberCount)
	for index := range faults {
		faults[index].role, faults[index].site = roleCoordinator, devcluster.Sites[order[index]]
	}
	return faults
}
