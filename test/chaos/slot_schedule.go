package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// kindDropSlot drops lagproof's slots on a copy whose agent is down.
	kindDropSlot = "drop-slot"
	// gapDuration is the time for which the load writes what no slot will deliver.
	gapDuration     = time.Second
	dropSlotTimeout = 30 * time.Second
)

// dropSlotsSQL may fail while a terminated walsender still holds its slot.
const dropSlotsSQL = `
	SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots
	WHERE slot_name ~ '^lagproof_(log|hash)_' AND NOT temporary
	  AND coalesce(pg_terminate_backend(active_pid), true)`

// generateSlotSchedule takes the slot from each kind of copy under load: by dropping it, and by a failover of
// PostgreSQL 15. Another fault, a corruption or a cutover then hits the recovery.
func generateSlotSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	g := scheduleGenerator{Rand: rand.New(rand.NewPCG(seed, 6))}
	plan.usesNewPostgres, plan.steps = false, []step{{waitsForMatch: true}}
	// A scrub makes the new digest indexes durable. Without it, a lost slot may cost a new index.
	hasDurableIndexes := seed%2 == 0
	if hasDurableIndexes {
		plan.steps = append(plan.steps, step{action: actionScrub, waitsForMatch: true})
	}
	losses := []fault{
		{kind: kindDropSlot, site: "onprem"}, {kind: kindDropSlot, site: "cloud-a"},
		{kind: kindDropSlot, site: "cloud-b"},
		{kind: "failover", site: "onprem"}, {kind: "failover", site: "cloud-a"},
	}
	for _, index := range g.Perm(len(losses)) {
		loss := losses[index]
		loss.role, loss.shardIndex, loss.duration = roleAgent, g.IntN(shardCount), 200*time.Millisecond
		loss.keepsDigests = hasDurableIndexes && loss.kind == kindDropSlot
		faults := []fault{loss}
		if loss.kind == kindDropSlot && loss.site != "cloud-b" {
			// The mirror of the log would otherwise capture the gap.
			faults = append(faults, fault{
				kind: "kill", site: loss.site, role: roleStandby, shardIndex: loss.shardIndex,
				options: []string{onlyProcessOption}, duration: 2 * gapDuration,
			})
		}
		recovery := step{action: chooseItem(g.Rand, "", actionCorrupt, actionCutover), waitsForMatch: true}
		if candidate := g.generateFault(); !candidate.losesState() {
			recovery.faults = []fault{candidate}
		}
		plan.steps = append(plan.steps, step{faults: faults}, recovery)
	}
	return plan
}

func (r *run) dropSlots(ctx context.Context, planned fault) error {
	if err := r.runDev(ctx, "fault", "kill", planned.getTarget(), onlyProcessOption); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, dropSlotTimeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, r.endpoints.Shards[planned.shardIndex].Copies[planned.site].DSN)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	for delay := gapDuration; host.Sleep(ctx, delay) == nil; delay = flapInterval {
		var slotCount int
		if err = connection.QueryRow(ctx, dropSlotsSQL).Scan(&slotCount); err == nil && slotCount > 0 {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("no slot of %s was dropped within %s", planned.getTarget(), dropSlotTimeout), err)
}
