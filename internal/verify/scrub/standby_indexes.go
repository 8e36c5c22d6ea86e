package scrub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// isReplayBlockedSQL is true while a standby's replay waits for a query, which it cancels after
// max_standby_streaming_delay.
const isReplayBlockedSQL = `
	SELECT EXISTS (
		SELECT FROM pg_stat_activity
		WHERE backend_type = 'startup' AND (wait_event_type = 'Lock' OR wait_event LIKE 'RecoveryConflict%'))`

// standbyIndexChecker checks the B-trees of one standby during one round. It connects on demand.
type standbyIndexChecker struct {
	scrubber *standbyScrubber
	comparer *pageComparer
	session  *indexSession
}

// isDue is true for a table with a damaged index in every round, so that a rebuild clears the finding.
func (c *standbyIndexChecker) isDue(table digestindex.Table, record standbyTable) bool {
	renewalAge := c.scrubber.service.env.Config.Scrub.MaxAge / passesPerMaxAge
	return len(record.DamagedIndexes) > 0 || time.Since(record.IndexesCheckedAt.Round(0)).Abs() >= renewalAge ||
		record.IndexesCheckedAt.Before(c.scrubber.scheduler.getRequestTime(table.Catalog.Name))
}

// checkTable updates the index fields of record. A check that would delay the standby's replay keeps its earlier
// result.
func (c *standbyIndexChecker) checkTable(ctx context.Context, table digestindex.Table, record *standbyTable) error {
	if !c.isDue(table, *record) {
		return nil
	}
	startTime := time.Now()
	indexes, err := queryIndexes(ctx, c.comparer.standby, table.Catalog.OID)
	if err != nil {
		return err
	}
	var damagedNames []string
	for _, index := range indexes {
		if index.AccessMethod != "btree" {
			continue
		}
		isDamaged, err := c.checkIndex(ctx, index)
		if errors.Is(err, errYieldedLock) || postgres.GetSQLState(err) == pgerrcode.SerializationFailure {
			c.scrubber.service.env.Logger.Warn("the check of an index on a standby conflicts with its replay",
				"address", c.scrubber.address, "index", index.Name)
			isDamaged = slices.Contains(record.DamagedIndexes, index.Name)
		} else if isUnresolvedName(err) {
			isDamaged = slices.Contains(record.DamagedIndexes, index.Name)
		} else if err != nil {
			return fmt.Errorf("check index %s: %w", index.Name, err)
		}
		if isDamaged {
			damagedNames = append(damagedNames, index.Name)
		}
	}
	record.IndexesCheckedAt, record.DamagedIndexes = startTime, damagedNames
	return nil
}

func (c *standbyIndexChecker) checkIndex(ctx context.Context, index indexDefinition) (isDamaged bool, err error) {
	if err := c.openSession(ctx); err != nil || c.session.checkFunction == "" {
		return false, err
	}
	if _, err := c.session.waitForRate(ctx, c.scrubber.scheduler, index); err != nil {
		return false, err
	}
	if err = c.session.checkIndex(ctx, index); !isDamage(err) {
		return false, err
	}
	isDamaged, queryErr := c.session.hasIndexFile(ctx, index.indexFile)
	if isDamaged {
		c.scrubber.service.env.Logger.Error("the scrub found a damaged index on a standby",
			"address", c.scrubber.address, "index", index.Name, "error", err)
	}
	return isDamaged, queryErr
}

func (c *standbyIndexChecker) openSession(ctx context.Context) error {
	if c.session != nil && !c.session.conn.IsClosed() {
		return nil
	}
	conn, err := postgres.ConnectToStandby(ctx, c.scrubber.service.env.GetDatabase(), c.scrubber.address, "scrub")
	if err != nil {
		return err
	}
	c.session = &indexSession{conn: conn, isBlocking: c.isReplayBlocked}
	if err = c.session.prepare(ctx); err != nil {
		c.close()
	}
	return err
}

func (c *standbyIndexChecker) isReplayBlocked(ctx context.Context, _ uint32) (isBlocked bool) {
	_ = c.comparer.standby.QueryRow(ctx, isReplayBlockedSQL).Scan(&isBlocked)
	return isBlocked
}

func (c *standbyIndexChecker) close() {
	if c.session != nil {
		postgres.Close(c.session.conn)
	}
}
