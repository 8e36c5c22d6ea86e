// Package maintenance builds the deferred indexes of a replica, and vacuums and analyzes its tables, while the log is applied.
//
// The indexes of a small table are built together under a lock that blocks the applier, if it has no backlog and their WAL
// fits the slot's limit. Any other is built concurrently as lagproof_deferred_*, and DDL on its table cancels that build.
// Tables are frozen during the copy, because a new primary must otherwise rewrite every page within 2^31 transactions.
package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

// MaxBlockingLag is how long after Queue.RecordCaughtUp a build may block the applier.
const MaxBlockingLag = 5 * time.Second

// MaxTablesPerConnection bounds the caches and plans of a backend, all of which it visits for each change of another table's
// definition or statistics.
const MaxTablesPerConnection = 100

// MinLoggedBytes is the size of a table from which the steps of its initial copy are logged.
const MinLoggedBytes = 16 << 20

const (
	// A build may block the applier if the heap has at most maxBlockingHeapBytes and a logSizeDivisor-th of log.max_size.
	// That takes a minute or two, where concurrent builds, which read the heap twice each, can outlast the other loads.
	maxBlockingHeapBytes = 8 << 30
	logSizeDivisor       = 64
	// Even a lagging applier loses less to the build of tinyHeapBytes than a concurrent one would wait.
	tinyHeapBytes = 512 << 10
	// A smaller table is frozen and analyzed by one statement, after its builds.
	minEarlyFreezeBytes = 256 << 20
	// maxCancelCount is the number of cancellations for DDL after which a table's work is left to postdata.Finish.
	maxCancelCount       = 3
	blockerCheckInterval = 200 * time.Millisecond

	// These read no index and take no exclusive lock.
	freezeSQL           = "VACUUM (FREEZE, INDEX_CLEANUP off, TRUNCATE off)"
	freezeAndAnalyzeSQL = "VACUUM (FREEZE, INDEX_CLEANUP off, TRUNCATE off, ANALYZE)"

	// vacuumTargetSQL returns the name of table $1, and whether the IndexBuilder has work on it or on a partition. A
	// statement that waited for that build's lock would hold a snapshot, for which the build waits in turn.
	vacuumTargetSQL = `
		SELECT oid::regclass::text, EXISTS (
			SELECT FROM lagproof.pending_index
			WHERE error IS NULL AND (table_oid = $1 OR $1 IN (SELECT pg_partition_ancestors(table_oid)::oid)))
		FROM pg_class WHERE oid = $1`

	// cancelBlockersSQL cancels a Queue's statements for whose lock on a table DDL waits. It avoids pg_stat_activity,
	// which is slow with thousands of sessions.
	cancelBlockersSQL = `
		SELECT pg_cancel_backend(blocker.pid)
		FROM pg_locks, pg_stat_get_activity(pg_locks.pid) AS waiter, unnest(pg_blocking_pids(waiter.pid)) AS blocker_pid,
			pg_stat_get_activity(blocker_pid) AS blocker
		WHERE NOT granted AND locktype = 'relation' AND mode <> 'RowExclusiveLock'
		  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		  AND blocker.application_name = 'lagproof maintenance' AND waiter.application_name <> blocker.application_name
		  AND waiter.backend_type IS DISTINCT FROM 'autovacuum worker'`
)

// Queue runs index builds and vacuums on schema.index_workers connections, and cancels one that holds up DDL. It keeps no
// durable state. An index whose build fails stays deferred for postdata.Finish.
type Queue struct {
	env *host.Environment
	// caughtUpTime is when the applier last committed a recent barrier.
	caughtUpTime atomic.Pointer[time.Time]
	// changed is updated whenever a task is added or ends.
	changed host.Watched[struct{}]

	mutex                    sync.Mutex
	tables                   map[uint32]*tableWork
	builds, vacuums, running []*task
	isSlotFull               bool
}

type tableWork struct {
	postdata.ExactTable
	// signature is that of the exact table, or empty before.
	signature               string
	buildCount, cancelCount int
	hasFailed, hasAnalyzed  bool
	hasEarlyFreeze          bool
	// waitingStatements are those of addStatement that have not started.
	waitingStatements []string
}

type task struct {
	table *tableWork
	// buildID is 0 for a vacuum.
	buildID int64
	// readyTime follows the commits of the rows that a vacuum freezes. A build has it from its start.
	readyTime time.Time
	// isExclusive is false for a build that blocks the applier, because several of those can share a table.
	isExclusive bool
	// vacuumSQL lacks the name of the table.
	vacuumSQL      string
	isFinalAnalyze bool
}

// NewQueue returns an empty queue for the node's own copy.
func NewQueue(env *host.Environment) *Queue {
	return &Queue{env: env, tables: map[uint32]*tableWork{}}
}

func (q *Queue) modify(change func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	q.changed.Update(func(*struct{}) {})
}

// AddExactTables queues the builds of tables of the initial copy, and then freezes and analyzes them. signatures has a
// text for each OID that changes with a rewrite. It ignores a table that is not exact, or that it has taken before.
func (q *Queue) AddExactTables(ctx context.Context, conn *pgx.Conn, signatures map[uint32]string) error {
	var oids []uint32
	q.mutex.Lock()
	for oid, signature := range signatures {
		if known := q.tables[oid]; known == nil || known.signature != signature {
			oids = append(oids, oid)
		}
	}
	q.mutex.Unlock()
	if len(oids) == 0 {
		return nil
	}
	exactTables, err := postdata.ListExactTables(ctx, conn, oids)
	q.modify(func() {
		for _, exact := range exactTables {
			table := &tableWork{ExactTable: exact, signature: signatures[exact.OID], buildCount: len(exact.EarlyBuildIDs)}
			q.tables[exact.OID] = table
			q.queueEarlyFreezeLocked(table)
			for _, id := range exact.EarlyBuildIDs {
				q.builds = append(q.builds, &task{table: table, buildID: id})
			}
			q.queueFinalVacuumLocked(table)
		}
	})
	return err
}

// ForgetTable makes AddExactTables take a table again, because it is not settled.
func (q *Queue) ForgetTable(oid uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if table := q.tables[oid]; table != nil && table.signature != "" {
		delete(q.tables, oid)
	}
}

// FreezeLoadedRows vacuums a table that is still loading.
func (q *Queue) FreezeLoadedRows(oid uint32) {
	q.addStatement(oid, freezeSQL)
}

// addStatement queues sql for a table, unless it is waiting already. A running one may have missed the latest rows.
func (q *Queue) addStatement(oid uint32, sql string) {
	q.modify(func() {
		if q.tables[oid] == nil {
			q.tables[oid] = &tableWork{ExactTable: postdata.ExactTable{OID: oid}}
		}
		if table := q.tables[oid]; !slices.Contains(table.waitingStatements, sql) {
			table.waitingStatements = append(table.waitingStatements, sql)
			q.vacuums = append(q.vacuums, &task{table: table, readyTime: time.Now(), isExclusive: true, vacuumSQL: sql})
		}
	})
}

// queueEarlyFreezeLocked freezes a large table before its builds, unless another build's snapshot prevents that. Afterwards its
// pages have left the cache, and the applier's backlog would make the vacuum write most of them again.
func (q *Queue) queueEarlyFreezeLocked(table *tableWork) {
	isBuild := func(other *task) bool { return other.buildID != 0 }
	if table.buildCount == 0 || table.SizeBytes < minEarlyFreezeBytes || slices.ContainsFunc(q.running, isBuild) {
		return
	}
	table.hasEarlyFreeze = true
	q.vacuums = slices.DeleteFunc(q.vacuums, func(waiting *task) bool { return waiting.table.OID == table.OID })
	q.builds = append(q.builds, &task{table: table, readyTime: time.Now(), isExclusive: true, vacuumSQL: freezeSQL})
}

func (q *Queue) queueFinalVacuumLocked(table *tableWork) {
	if table.buildCount > 0 {
		return
	}
	// Each VACUUM reads all of pg_class, which is more than a tiny table.
	freezes, analyzes := table.SizeBytes > tinyHeapBytes && !table.hasEarlyFreeze, !table.NeedsLateAnalyze && !table.hasFailed
	final := &task{table: table, readyTime: time.Now(), isExclusive: true, isFinalAnalyze: analyzes}
	switch {
	case freezes && analyzes:
		final.vacuumSQL = freezeAndAnalyzeSQL
	case freezes:
		final.vacuumSQL = freezeSQL
	case analyzes:
		final.vacuumSQL = analyzeSQL
	default:
		return
	}
	q.vacuums = append(q.vacuums, final)
}

// GetChanged returns a channel that is closed when a task is added or ends.
func (q *Queue) GetChanged() <-chan struct{} {
	_, changed := q.changed.Get()
	return changed
}

// IsIdle reports whether every task has ended.
func (q *Queue) IsIdle() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.builds)+len(q.vacuums)+len(q.running) == 0
}

// IsBuilding reports whether a build is running.
func (q *Queue) IsBuilding() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.running, func(running *task) bool { return running.buildID != 0 })
}

// IsBlockingApplier reports whether a build of more than a moment holds a lock that conflicts with writes.
func (q *Queue) IsBlockingApplier() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.running, func(running *task) bool {
		return running.buildID != 0 && !running.isExclusive && running.table.HeapBytes > tinyHeapBytes
	})
}

// SetSlotFull keeps any task from starting while isSlotFull, because its WAL could invalidate the hasher's slot.
func (q *Queue) SetSlotFull(isSlotFull bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isSlotFull != isSlotFull {
		q.isSlotFull = isSlotFull
		q.changed.Update(func(*struct{}) {})
	}
}

// RecordCaughtUp says that the applier has no backlog.
func (q *Queue) RecordCaughtUp() {
	q.caughtUpTime.Store(new(time.Now()))
}

// ListAnalyzedTables returns the tables that postdata.Finish need not analyze.
func (q *Queue) ListAnalyzedTables() (oids []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for oid, table := range q.tables {
		if table.hasAnalyzed {
			oids = append(oids, oid)
		}
	}
	return oids
}

// takeTask returns nil if no task can start now.
func (q *Queue) takeTask() *task {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isSlotFull {
		return nil
	}
	caughtUpTime := q.caughtUpTime.Load()
	blockingLimit := int64(-1)
	if caughtUpTime != nil && time.Since(*caughtUpTime) < MaxBlockingLag {
		blockingLimit = getBlockingLimit(q.env.Config.Log.MaxSize)
	}
	for _, queue := range []*[]*task{&q.builds, &q.vacuums} {
		for index, next := range *queue {
			if next.buildID != 0 {
				next.isExclusive = next.table.HeapBytes > max(blockingLimit, tinyHeapBytes) || next.table.BuildsEndangerSlot
				next.readyTime = time.Now()
			}
			if !slices.ContainsFunc(q.running, next.mustFollow) {
				// Moving the few tasks before it costs less than moving the many after it.
				copy((*queue)[1:], (*queue)[:index])
				*queue, q.running = (*queue)[1:], append(q.running, next)
				next.table.waitingStatements = slices.DeleteFunc(next.table.waitingStatements, func(sql string) bool {
					return sql == next.vacuumSQL
				})
				return next
			}
		}
	}
	return nil
}

// getBlockingLimit returns the largest heap whose builds may block the applier. A maxLogSize of 0 is no fixed limit.
func getBlockingLimit(maxLogSize config.ByteSize) int64 {
	return min(maxBlockingHeapBytes, int64(cmp.Or(maxLogSize, math.MaxInt64))/logSizeDivisor)
}

// mustFollow reports whether the task needs a lock of running, or could freeze nothing because of its snapshot.
func (t *task) mustFollow(running *task) bool {
	return t.table.OID == running.table.OID && (t.isExclusive || running.isExclusive) ||
		t.buildID == 0 && running.buildID != 0 && running.readyTime.Before(t.readyTime)
}

func (q *Queue) completeTask(ended *task, err error) {
	table := ended.table
	isCancelled := postgres.GetSQLState(err) == pgerrcode.QueryCanceled || postgres.GetSQLState(err) == pgerrcode.DeadlockDetected
	q.modify(func() {
		q.running = slices.DeleteFunc(q.running, func(other *task) bool { return other == ended })
		if isCancelled && table.cancelCount < maxCancelCount {
			table.cancelCount++
			if ended.buildID != 0 {
				q.builds = append(q.builds, ended)
			} else {
				q.vacuums = append(q.vacuums, ended)
			}
			return
		}
		if err != nil {
			table.hasFailed = true
			q.env.Logger.Info("a maintenance statement failed, and is left for later", "error", err.Error())
		}
		if ended.buildID != 0 {
			table.buildCount--
			q.queueFinalVacuumLocked(table)
		} else {
			table.hasAnalyzed = ended.isFinalAnalyze && err == nil
		}
	})
}

// Run works until ctx ends or a connection fails.
func (q *Queue) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for range q.env.Config.Schema.IndexWorkers {
		group.Go(func() error { return q.runWhileBusy(ctx, q.runTasks) })
	}
	group.Go(func() error { return q.runWhileBusy(ctx, q.yieldToDDL) })
	return group.Wait()
}

// runWhileBusy calls work whenever the queue has tasks, so that an idle queue holds no connection.
func (q *Queue) runWhileBusy(ctx context.Context, work func(context.Context) error) (err error) {
	for err == nil {
		if changed := q.GetChanged(); q.IsIdle() {
			_, err = host.ReceiveValue(ctx, changed)
		} else {
			err = work(ctx)
		}
	}
	return err
}

// runTasks returns nil once the queue is idle, or its connection should be replaced.
func (q *Queue) runTasks(ctx context.Context) (err error) {
	ctx, worker := stage.StartWorker(ctx, stage.IndexBuild)
	defer worker.Stop()
	var conn *pgx.Conn
	usedTables := map[uint32]bool{}
	for changed := q.GetChanged(); !q.IsIdle() && len(usedTables) < MaxTablesPerConnection; changed = q.GetChanged() {
		worker.Set(stage.WaitInput)
		if err := q.env.WaitUntilResumed(ctx); err != nil {
			return err
		}
		next := q.takeTask()
		if next == nil {
			if _, err := host.ReceiveValue(ctx, changed); err != nil {
				return err
			}
			continue
		}
		worker.Set(stage.WaitDatabase)
		if conn == nil {
			if conn, err = apply.Connect(ctx, q.env.GetStageDatabase(stage.IndexBuild), "maintenance"); err != nil {
				return err
			}
			defer postgres.Close(conn)
			if err := postdata.ConfigureBuildSession(ctx, q.env, conn); err != nil {
				return err
			}
		}
		usedTables[next.table.OID] = true
		startTime := time.Now()
		err := next.run(ctx, conn)
		if conn.IsClosed() {
			return cmp.Or(err, net.ErrClosed)
		} else if err == nil && next.table.SizeBytes >= MinLoggedBytes {
			q.env.Logger.Info("completed a maintenance statement", "table_oid", next.table.OID,
				"statement", cmp.Or(next.vacuumSQL, "CREATE INDEX"), "duration", time.Since(startTime).Round(time.Millisecond).String())
		}
		q.completeTask(next, err)
	}
	return nil
}

func (t *task) run(ctx context.Context, conn *pgx.Conn) error {
	if t.buildID != 0 {
		return postdata.BuildEarly(ctx, conn, t.buildID, t.isExclusive)
	}
	var name string
	var isBuilding bool
	err := conn.QueryRow(ctx, vacuumTargetSQL, t.table.OID).Scan(&name, &isBuilding)
	for err == nil && isBuilding {
		if err = host.Sleep(ctx, buildRetryDelay); err == nil {
			err = conn.QueryRow(ctx, vacuumTargetSQL, t.table.OID).Scan(&name, &isBuilding)
		}
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err == nil {
		_, err = conn.Exec(ctx, t.vacuumSQL+" "+name)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", t.vacuumSQL, name, postgres.RedactError(err))
	}
	return nil
}

// yieldToDDL keeps a build from stopping the applier. A cancelled task starts again behind the DDL's lock.
func (q *Queue) yieldToDDL(ctx context.Context) error {
	conn, err := postgres.Connect(ctx, q.env.GetDatabase(), "maintenance locks")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	for err == nil && !q.IsIdle() {
		if err = host.Sleep(ctx, blockerCheckInterval); err == nil {
			_, err = conn.Exec(ctx, cancelBlockersSQL)
		}
	}
	return err
}
