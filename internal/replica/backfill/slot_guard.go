package backfill

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// maxSlotStall is how long the loaders wait for a slot that does not advance although no blocking build holds it.
	maxSlotStall = 30 * time.Second

	// slotUsageQuery returns the share of max_slot_wal_keep_size that the database's slots retain, and their restart point.
	slotUsageQuery = `
		SELECT coalesce(max(1 - safe_wal_size::float8 / nullif(pg_size_bytes(current_setting('max_slot_wal_keep_size')), 0)), 0),
			coalesce(min(restart_lsn - '0/0'), 0)::bigint
		FROM pg_replication_slots WHERE database = current_database() AND safe_wal_size IS NOT NULL`
	// maxSlotUsage leaves the rest for the WAL of builds, vacuums and the applier.
	maxSlotUsage = 0.5
)

// slotGuard pauses the loaders, and the start of builds and vacuums, before their WAL invalidates the hasher's slot. The slot retains it while the walsender is
// behind, and until a blocking build commits.
type slotGuard struct {
	isFull     bool
	checkTime  time.Time
	restartLSN int64
	// progressTime is the last time at which the slot had room, advanced or waited for a build.
	progressTime time.Time
}

// mustPause queries the server at most once in barrierInterval.
func (g *slotGuard) mustPause(ctx context.Context, querier postgres.Querier, isBuilding bool) (bool, error) {
	if time.Since(g.checkTime) > barrierInterval {
		var usage float64
		var restartLSN int64
		if err := querier.QueryRow(ctx, slotUsageQuery).Scan(&usage, &restartLSN); err != nil {
			return false, fmt.Errorf("read the WAL that the hasher's slot retains: %w", err)
		}
		g.recordUsage(time.Now(), usage, restartLSN, isBuilding)
	}
	return g.isFull, nil
}

func (g *slotGuard) recordUsage(now time.Time, usage float64, restartLSN int64, isBuilding bool) {
	if usage <= maxSlotUsage || restartLSN != g.restartLSN || isBuilding {
		g.progressTime = now
	}
	g.checkTime, g.restartLSN, g.isFull = now, restartLSN, usage > maxSlotUsage && now.Sub(g.progressTime) < maxSlotStall
}
