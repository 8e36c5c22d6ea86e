package main

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/schema/control"
)

const lostSlotGoalSeconds = 10

// dropLogSlotTemplate repeats until it drops the slot before its reader has connected again.
const dropLogSlotTemplate = `
	DO $$ DECLARE
		log_slot name := (SELECT slot_name FROM pg_replication_slots WHERE starts_with(slot_name, '%s') AND NOT temporary);
	BEGIN
		ASSERT log_slot IS NOT NULL, 'the log has no slot';
		LOOP
			PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = log_slot;
			BEGIN
				PERFORM pg_drop_replication_slot(log_slot);
				RETURN;
			EXCEPTION WHEN object_in_use THEN
				PERFORM pg_sleep(0.002);
			END;
		END LOOP;
	END $$`

// dropLogSlots causes a gap in the log of each shard of the source site, and waits for the next match.
func dropLogSlots(ctx context.Context, p *plan, result *stepResult) error {
	copies := p.listCopies(sourceSite)
	readPause, err := p.measureRegionalReads(ctx, copies, func() error {
		err := executeOnCopies(ctx, copies, fmt.Sprintf(dropLogSlotTemplate, control.SlotPrefix+string(control.SlotLog)))
		if err == nil {
			result.ShardSeconds, err = p.timeNextMatches(ctx, time.Now())
		}
		return err
	})
	if err != nil {
		return err
	}
	result.checkGoal(result.ShardSeconds.getMaximum(), lostSlotGoalSeconds)
	result.describef("every shard matches again (%s); regional reads paused for %.1f s",
		result.ShardSeconds, readPause.Seconds())
	return p.requireMatch(ctx)
}
