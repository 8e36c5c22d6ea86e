package apply

import (
	"fmt"
	"sync/atomic"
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

	// minPagesPerRow is the mean number of heap pages, a few hundred versions, from which the writes that wait for the
	// previous batch show that they are slow because of old versions. A write otherwise reads two to five.
	minPagesPerRow = 10
	// minOverloadedCount is the number of batches before one of an applier that is behind. Memory may admit no more.
	minOverloadedCount = 7
	pageCountSQL       = "SELECT coalesce(sum(pg_stat_get_xact_blocks_fetched(oid)), 0)::bigint FROM unnest($1::oid[]) AS oid"

	// Unlike hidePositionSQL, this rewrite keeps the row for older snapshots. A plain VACUUM could not truncate the
	// table, because the row stays on the last page.
	compactPositionSQL = "VACUUM (FULL, SKIP_LOCKED) lagproof.position"
)

// snapshotHolders is a FROM item with the backends whose snapshots keep row versions.
var snapshotHolders = postgres.FormatActivity(
	"pg_stat_get_backend_dbid(backend_id) = (SELECT oid FROM pg_database WHERE datname = current_database())",
) + " WHERE pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum)"

// snapshotAgeSQL returns no row unless lagproof.position has more pages than the versions of a young snapshot fill.
var snapshotAgeSQL = `
	SELECT coalesce(greatest((SELECT max(age(xmin)) FROM pg_replication_slots), (SELECT max(age(backend_xmin)) FROM ` + snapshotHolders + `)), 0)
	WHERE pg_relation_size('lagproof.position') > 8 * current_setting('block_size')::integer`

// oldestReaderSQL returns no row if the snapshot of age $1 is not a client's.
var oldestReaderSQL = `
	SELECT pid FROM ` + snapshotHolders + ` AND age(backend_xmin) >= $1 AND backend_type = 'client backend'
	  AND NOT (pg_get_userbyid(usesysid) = session_user AND starts_with(application_name, 'lagproof ')) LIMIT 1`

// snapshotState is shared by watchSnapshots and the batches.
type snapshotState struct {
	isOld atomic.Bool
	// overloadTime is when old versions began to make the applier fall behind, or nil.
	overloadTime atomic.Pointer[time.Time]
}

// measureLastStage precedes the writes of current that wait for its predecessor, and finish follows them. Together they
// maintain snapshotState.overloadTime.
func (p *Pipeline) measureLastStage(current *batch, earlierCount int) (finish func(rowCount int64)) {
	state := &p.snapshots
	// While it keeps up, the applier runs few batches at once.
	if !state.isOld.Load() || earlierCount < min(p.options.Config.Connections-1, minOverloadedCount) {
		state.overloadTime.Store(nil)
		return func(int64) {}
	}
	var oids []uint32
	for target := range current.changes.tables {
		if target.hasKey() {
			oids = append(oids, target.OID)
		}
	}
	countPages := func() (pageCount int64) {
		// An error also fails the next statement of the transaction.
		_ = current.session.conn.QueryRow(p.ctx, pageCountSQL, oids).Scan(&pageCount)
		return pageCount
	}
	startTime, startCount := time.Now(), countPages()
	return func(rowCount int64) {
		p.mutex.Lock()
		isSerialPath := 2*time.Since(startTime) >= time.Since(p.history.commitTime)
		p.mutex.Unlock()
		if isSerialPath && rowCount > 0 && countPages()-startCount >= minPagesPerRow*rowCount {
			state.overloadTime.CompareAndSwap(nil, &startTime)
		} else {
			state.overloadTime.Store(nil)
		}
	}
}

// endOldestReader ends the session with the snapshot of age once that has made the applier fall behind for
// config.Apply.MaxLockWait, as a standby does after max_standby_streaming_delay.
func (p *Pipeline) endOldestReader(pool *pgxpool.Pool, age int) {
	overloadTime := p.snapshots.overloadTime.Load()
	var pid int
	if overloadTime == nil || time.Since(*overloadTime) < p.options.Config.MaxLockWait ||
		pool.QueryRow(p.ctx, oldestReaderSQL, age).Scan(&pid) != nil {
		return
	}
	message := fmt.Sprintf("the snapshot of backend %d has made the applier fall behind for %s (apply.max_lock_wait)",
		pid, p.options.Config.MaxLockWait)
	if _, err := pool.Exec(p.ctx, "SELECT pg_terminate_backend($1)", pid); err != nil {
		message += fmt.Sprintf("; end it, or grant pg_signal_backend to lagproof's role: %v", err)
	} else {
		message += ", so its session was ended"
	}
	if p.options.OnBlocked != nil {
		p.options.OnBlocked(message)
	}
}

// watchSnapshots limits the cost of an old snapshot, and compacts lagproof.position once that has ended.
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
		p.snapshots.isOld.Store(age > maxYoungAge)
		if age > maxYoungAge {
			p.endOldestReader(pool, age)
		} else if isBloated {
			// A batch would time out on the lock.
			p.commitMutex.Lock()
			// A standby that is down must not prolong the lock.
			_, _ = pool.Exec(p.ctx, "SET synchronous_commit = local")
			_, _ = pool.Exec(p.ctx, compactPositionSQL)
			p.commitMutex.Unlock()
		}
	}
}
