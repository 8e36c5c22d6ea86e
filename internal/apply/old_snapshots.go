package apply

import (
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

// A snapshot keeps the versions that each later commit leaves of lagproof.position and of every hot row, and each read
// and write of such a row visits all of them. See journal/decisions/batch-growth.md.
const (
	// maxYoungAge is the age of a snapshot, in transactions, up to which that costs nothing measurable.
	maxYoungAge = 256
	// Beyond it, small batches commit commitIntervalPerAge apart for each transaction, up to maxCommitInterval.
	commitIntervalPerAge = 20 * time.Microsecond
	maxCommitInterval    = 250 * time.Millisecond

	snapshotPollInterval = 2 * time.Second

	// Unlike hidePositionSQL, this rewrite keeps the row for older snapshots. A plain VACUUM could not truncate the
	// table, because the row stays on the last page.
	compactPositionSQL = "VACUUM (FULL, SKIP_LOCKED) lagproof.position"
)

// snapshotAgeSQL returns no row unless lagproof.position has more pages than the versions of a young snapshot fill.
var snapshotAgeSQL = `
	SELECT coalesce(greatest((SELECT max(age(xmin)) FROM pg_replication_slots), (
		SELECT max(age(backend_xmin)) FROM ` + postgres.FormatActivity("pg_stat_get_backend_dbid(backend_id) = "+
	"(SELECT oid FROM pg_database WHERE datname = current_database())") + `
		WHERE pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum))), 0)
	WHERE pg_relation_size('lagproof.position') > 8 * current_setting('block_size')::integer`

// watchSnapshots sets batchHistory.minCommitInterval, and compacts lagproof.position once an old snapshot has ended.
// It ignores errors, and holds no connection while the pipeline commits little.
func (p *Pipeline) watchSnapshots(pool *pgxpool.Pool) {
	defer pool.Close()
	checkedCount, isBloated := 0, true
	for host.Sleep(p.ctx, snapshotPollInterval) == nil {
		p.mutex.Lock()
		commitCount := p.history.commitCount
		p.mutex.Unlock()
		if !isBloated && commitCount < checkedCount+maxYoungAge {
			continue
		}
		var age int
		isBloated = pool.QueryRow(p.ctx, snapshotAgeSQL).Scan(&age) == nil
		checkedCount = commitCount
		p.mutex.Lock()
		p.history.minCommitInterval = min(time.Duration(max(0, age-maxYoungAge))*commitIntervalPerAge, maxCommitInterval)
		p.mutex.Unlock()
		if isBloated && age <= maxYoungAge {
			// A batch would time out on the lock.
			p.commitMutex.Lock()
			// A standby that is down must not prolong the lock.
			_, _ = pool.Exec(p.ctx, "SET synchronous_commit = local")
			_, _ = pool.Exec(p.ctx, compactPositionSQL)
			p.commitMutex.Unlock()
		}
	}
}
