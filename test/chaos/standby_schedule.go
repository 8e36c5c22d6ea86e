package main

import (
	"math/rand/v2"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
)

const standbyStepCount = 8

// generateStandbySchedule replaces servers with standbys that lack their last commits. The other families lose only the
// commits of a few milliseconds.
func generateStandbySchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 3))
	plan.steps = nil
	for range standbyStepCount {
		loss := fault{
			kind: chooseItem(random, "failover", "failover", "wipe", "reload"), role: roleAgent,
			site: chooseItem(random, devcluster.SitesWithStandby...), shardIndex: random.IntN(shardCount),
			standbyTimeout: chooseItem(random, time.Second, 3*time.Second),
			duration:       chooseItem(random, 200*time.Millisecond, time.Second),
		}
		if loss.kind == "wipe" {
			loss.options = chooseItem(random, nil, []string{onlyDatabaseOption})
		}
		next := step{
			faults: []fault{loss}, action: chooseItem(random, "", "", actionCorrupt, actionCutover),
			waitsForMatch: random.IntN(4) > 0,
		}
		if next.action == actionCutover {
			next.cutoverStage = chooseItem(random, stageStarted, stageFenced, stageSwitched)
		}
		plan.steps = append(plan.steps, next)
	}
	return plan
}
