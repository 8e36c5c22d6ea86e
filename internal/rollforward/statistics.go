package rollforward

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
)

// statisticsDelay exceeds the time after which an idle session reports its writes: PGSTAT_IDLE_INTERVAL after the
// PGSTAT_MIN_INTERVAL in which it may have become idle without a report.
const statisticsDelay = 12 * time.Second

var errIncompleteStatistics = fmt.Errorf("%w: it is a backup of an earlier release, and its statistics do not reach back "+
	"to its restore or promotion, so it may have accepted other writes (if it has not, restore the backup again with "+
	"standby.signal and track_counts = on, and promote it while the nodes run)", ErrDiverged)

// promotionEvidenceSQL returns whether the statistics cover the whole time since the recovery that ended at $1, and
// whether there are signs of a write since.
//
// The statistics of a standby do not count replayed changes. A crash resets them, and its recovery then ends after $1.
// After a clean restart no recovery has run, so an earlier crash cannot be excluded. DDL leaves a row in
// lagproof.ddl_history, and TRUNCATE a new version of a row of pg_class; the anchor's row precedes the promotion.
const promotionEvidenceSQL = `
	SELECT coalesce(current_setting('track_counts')::boolean AND pg_last_wal_replay_lsn() <= $1::text::pg_lsn AND NOT EXISTS (
			SELECT FROM pg_stat_database WHERE datname = current_database() AND stats_reset > pg_postmaster_start_time()), false),
		EXISTS (SELECT FROM pg_stat_user_tables WHERE schemaname <> '` + control.SchemaName +
	`' AND n_tup_ins + n_tup_upd + n_tup_del > 0)
		OR EXISTS (SELECT FROM lagproof.ddl_history WHERE local_lsn >= $1::text::pg_lsn)
		OR EXISTS (
			SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace, lagproof.log_anchor
			WHERE ` + catalog.UserSchemaCondition +
	` AND relkind = 'r' AND age(pg_class.xmin) BETWEEN 0 AND age(log_anchor.xmin))`

// requireNoCountedWrites returns nil only if the statistics prove that the fenced primary has accepted no write after
// its promotion or restore. It is for a backup of an earlier release, whose fence kept no record of that.
func (r *attempt) requireNoCountedWrites(ctx context.Context, found evidence) error {
	recoveryEndLSN := found.switchLSN
	if recoveryEndLSN == 0 {
		// The recovery of a later run also replays the writes of the first, and counts none of them.
		if isFirstRun, err := r.isFirstRunOfBaseBackup(ctx); err != nil || !isFirstRun {
			return cmp.Or(err, errIncompleteStatistics)
		}
		recoveryEndLSN = found.replayLSN
	}
	if err := r.checkStatistics(ctx, recoveryEndLSN); err != nil {
		return err
	}
	if err := r.waitForStatistics(ctx); err != nil {
		return err
	}
	return r.checkStatistics(ctx, recoveryEndLSN)
}

func (r *attempt) checkStatistics(ctx context.Context, recoveryEndLSN change.LSN) error {
	var hasCompleteStatistics, hasWrites bool
	err := r.connection.QueryRow(ctx, promotionEvidenceSQL, recoveryEndLSN.String()).Scan(&hasCompleteStatistics, &hasWrites)
	switch {
	case err != nil:
		return err
	case hasWrites:
		return errLaterWrites
	case !hasCompleteStatistics:
		return errIncompleteStatistics
	}
	return nil
}

// waitForStatistics returns once every session has reported its writes, which it does only while it is idle.
func (r *attempt) waitForStatistics(ctx context.Context) error {
	if err := host.Sleep(ctx, statisticsDelay); err != nil {
		return err
	}
	var processIDs []int32 // nil selects all
	for deadline := time.Now().Add(fenceLockTimeout); ; {
		if err := r.connection.QueryRow(ctx, `
			SELECT array_agg(pid) FROM pg_stat_activity
			WHERE datname = current_database() AND pid <> pg_backend_pid() AND ($1::int[] IS NULL OR pid = ANY ($1))
				AND (backend_type IN ('autovacuum worker', 'walsender') OR state = 'idle'
					OR backend_type <> 'client backend' AND state IS NULL) IS NOT TRUE`,
			processIDs,
		).Scan(&processIDs); err != nil || len(processIDs) == 0 {
			return err
		} else if time.Now().After(deadline) {
			return fmt.Errorf("the primary lacks logged transactions and is fenced; "+
				"its recovery waits until backends %v are idle and outside a transaction", processIDs)
		}
		if err := host.Sleep(ctx, writerPollInterval); err != nil {
			return err
		}
	}
}
