package main

import "math/rand/v2"

// generateIntegritySchedule damages stored pages below the WAL, and changes roles and definitions during cutovers.
func generateIntegritySchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	g := scheduleGenerator{Rand: rand.New(rand.NewPCG(seed, 4)), hasLostCoordinatorDisk: true}
	plan.hasArchive, plan.steps = true, []step{{waitsForMatch: true}}
	servers := []string{serverTarget, serverTarget, serverRegion, serverPrimary, serverPromotedStandby}
	for _, index := range g.Perm(len(servers)) {
		damage := &storageDamage{
			server: servers[index], shardIndex: g.IntN(shardCount), kind: chooseItem(g.Rand, damageByte, damagePage),
		}
		if damage.server == serverTarget {
			damage.kind = chooseItem(g.Rand, damageByte, damagePage, damageIndex)
		}
		cutover := step{
			action: actionCutover, cutoverStage: chooseItem(g.Rand, stageStarted, stageStarted, stageFenced),
			changesCatalog: true, waitsForMatch: true,
		}
		if candidate := g.generateFault(); !candidate.losesState() {
			cutover.faults = []fault{candidate}
		}
		plan.steps = append(plan.steps, step{damage: damage, waitsForMatch: true}, cutover)
	}
	return plan
}
