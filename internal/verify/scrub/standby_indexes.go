package scrub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// isReplayBlockedSQL is true while a standby's replay waits for a query, which it cancels after
// max_standby_streaming_delay. It is also true while the replay is far behind $1, the end of the leader's WAL, because a
// check then takes the disk and a processor from a standby for which the commits wait.
var isReplayBlockedSQL = `
	SELECT $1::text::pg_lsn - pg_last_wal_replay_lsn() > pg_size_bytes('256MB') OR EXISTS (
		SELECT FROM ` + postgres.FormatActivity("pg_stat_get_backend_dbid(backend_id) = 0") + `
		WHERE backend_type = 'startup' AND (wait_event_type = 'Lock' OR wait_event LIKE 'RecoveryConflict%'))`

// standbyIndexChecker checks the B-trees of one standby during one round. It connects on demand.
type standbyIndexChecker struct {
	scrubber *standbyScrubber
	comparer *pageComparer
	session  indexSession
}

func newStandbyIndexChecker(scrubber *standbyScrubber, comparer *pageComparer) *standbyIndexChecker {
	checker := &standbyIndexChecker{scrubber: scrubber, comparer: comparer}
	checker.session.waitForBytes = scrubber.scheduler.foregroundLimiter.WaitForBytes
	return checker
}

// isDue is true at the primary site only for a request.
func (c *standbyIndexChecker) isDue(table digestindex.Table, record standbyTable) bool {
	service := c.scrubber.service
	renewalAge := service.env.Config.Scrub.MaxAge / passesPerMaxAge
	return !service.isPrimary() && time.Since(record.IndexesCheckedAt.Round(0)).Abs() >= renewalAge ||
		record.IndexesCheckedAt.Before(c.scrubber.scheduler.getRequestTime(table.Catalog.Name))
}

// checkTable updates the index fields of record. An index that it does not check stays damaged until it is rebuilt.
func (c *standbyIndexChecker) checkTable(ctx context.Context, table digestindex.Table, record *standbyTable) error {
	isDue, startTime := c.isDue(table, *record), time.Now()
	if !isDue && len(record.DamagedIndexes) == 0 {
		return nil
	}
	indexes, err := queryIndexes(ctx, c.comparer.standby, table.Catalog.OID)
	if err != nil {
		return err
	}
	next := *record
	next.DamagedIndexes, next.DamagedFileNodes = nil, nil
	if isDue {
		next.IndexesCheckedAt, next.uncheckedIndexes = startTime, nil
	}
	for _, index := range indexes {
		isDamaged := record.isIndexDamaged(index)
		if isDue && index.AccessMethod == "btree" {
			switch hasDamage, err := c.checkIndex(ctx, index); {
			case err == nil:
				isDamaged = hasDamage
			case ctx.Err() != nil || !c.session.isOpen() && !isReplayConflict(err):
				return fmt.Errorf("check index %s: %w", index.Name, err)
			case !errors.Is(err, errAmcheckIsUnusable):
				c.scrubber.service.env.Logger.Warn("an index of a standby was not checked",
					"address", c.scrubber.address, "index", index.Name, "error", err)
				fallthrough
			default:
				next.uncheckedIndexes = append(next.uncheckedIndexes, IndexFinding{Name: index.Name, Reason: err.Error()})
			}
		}
		if isDamaged {
			next.DamagedIndexes = append(next.DamagedIndexes, index.Name)
			next.DamagedFileNodes = append(next.DamagedFileNodes, index.FileNode)
		}
	}
	if isDue {
		next.HasCheckedEveryIndex = len(next.uncheckedIndexes) == 0
	}
	*record = next
	return nil
}

func isReplayConflict(err error) bool {
	return errors.Is(err, errYieldedLock) || postgres.GetSQLState(err) == pgerrcode.SerializationFailure
}

// isIndexDamaged reports whether the last check found damage in this build of index.
func (r standbyTable) isIndexDamaged(index indexDefinition) bool {
	if len(r.DamagedFileNodes) == 0 {
		return slices.Contains(r.DamagedIndexes, index.Name)
	}
	return slices.Contains(r.DamagedFileNodes, index.FileNode)
}

func (c *standbyIndexChecker) checkIndex(ctx context.Context, index indexDefinition) (isDamaged bool, err error) {
	if !c.session.isOpen() {
		err = c.session.open(ctx, c.scrubber.service.env.GetStageDatabase(stage.Scrub), c.scrubber.address)
	}
	if err == nil && c.session.checkFunction == "" {
		err = errAmcheckIsUnusable
	}
	if err == nil {
		err = c.scrubber.scheduler.checkSnapshotAllowed(ctx, &c.session, index)
	}
	if err != nil {
		return false, err
	}
	// With hot_standby_feedback, the snapshot must not outlast a cutover to this site.
	wasPrimary := c.scrubber.service.isPrimary()
	c.session.isBlocking = func(ctx context.Context, backendID uint32) bool {
		return c.scrubber.service.isPrimary() != wasPrimary || c.isReplayBlocked(ctx, backendID)
	}
	if err = c.session.checkIndex(ctx, index, &checkProgress{}); !postgres.IsCorruption(err) {
		return false, err
	}
	isDamaged, queryErr := c.session.hasIndexFile(ctx, index.indexFile)
	if isDamaged {
		c.scrubber.service.env.Logger.Error("the scrub found a damaged index on a standby",
			"address", c.scrubber.address, "index", index.Name, "error", err)
	}
	return isDamaged, queryErr
}

func (c *standbyIndexChecker) isReplayBlocked(ctx context.Context, _ uint32) (isBlocked bool) {
	leaderLSN := "0/0"
	_ = c.comparer.leader.QueryRow(ctx, "SELECT pg_current_wal_lsn()::text").Scan(&leaderLSN)
	_ = c.comparer.standby.QueryRow(ctx, isReplayBlockedSQL, leaderLSN).Scan(&isBlocked)
	return isBlocked
}
