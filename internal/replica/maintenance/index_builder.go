package maintenance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

const (
	// buildRetryDelay lets a series of statements on one table pass before its build starts again.
	buildRetryDelay = time.Second
	// A failed build is repeated after failedBuildDelayFactor times its duration, because a repair can remove the cause.
	failedBuildDelayFactor = 10

	// cancelBlockingBuildsSQL cancels those backends of $1 for whose lock DDL waits. A VACUUM can wait, because its
	// request blocks no writer.
	cancelBlockingBuildsSQL = `
		SELECT pg_cancel_backend(blocker_pid)
		FROM pg_locks, pg_stat_get_activity(pg_locks.pid) AS waiter, unnest(pg_blocking_pids(waiter.pid)) AS blocker_pid
		WHERE NOT granted AND locktype = 'relation' AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
		  AND blocker_pid = ANY ($1) AND waiter.backend_type IS DISTINCT FROM 'autovacuum worker'
		  AND (waiter.application_name, mode) <> ('lagproof maintenance', 'ShareUpdateExclusiveLock')`
)

// IndexBuilder builds the indexes of ddl.ListPendingIndexes on up to schema.index_workers connections, in any state of
// the copy. It implements apply.IndexBuilder.
type IndexBuilder struct {
	env *host.Environment
	// wakeCount is the number of calls of Wake.
	wakeCount  host.Watched[int64]
	pending    host.Watched[pendingIndexes]
	builtCount atomic.Int64

	mutex sync.Mutex
	// backendIDs has the running build of each table, or 0 until that has connected.
	backendIDs map[uint32]uint32
	// retryTimes and cancelCounts are keyed by the OID of an index.
	retryTimes   map[uint32]time.Time
	cancelCounts map[uint32]int
}

type pendingIndexes struct {
	indexes []ddl.PendingIndex
	// wakeCount is that of the IndexBuilder before indexes was read.
	wakeCount int64
}

// NewIndexBuilder returns the builder of the node's own copy. It does nothing before the first Wake.
func NewIndexBuilder(env *host.Environment) *IndexBuilder {
	return &IndexBuilder{
		env: env, backendIDs: map[uint32]uint32{}, retryTimes: map[uint32]time.Time{}, cancelCounts: map[uint32]int{},
	}
}

// Wake makes the builder read lagproof.pending_index.
func (b *IndexBuilder) Wake() { b.wakeCount.Update(func(count *int64) { *count++ }) }

// GetBuiltCount returns the number of builds that this process has completed.
func (b *IndexBuilder) GetBuiltCount() int64 { return b.builtCount.Load() }

// WaitForRequiredIndexes returns once the builds have ended for which the replay of DDL has failed with err. An earlier
// replay would cancel them.
func (b *IndexBuilder) WaitForRequiredIndexes(ctx context.Context, err error) {
	oids := ddl.ListRequiredIndexes(err)
	if oids == nil {
		return
	}
	b.Wake()
	wakeCount, _ := b.wakeCount.Get()
	_, _ = b.pending.WaitUntil(ctx, func(pending pendingIndexes) bool {
		return pending.wakeCount >= wakeCount && !slices.ContainsFunc(pending.indexes, func(index ddl.PendingIndex) bool {
			return index.Error == "" && slices.Contains(oids, index.OID)
		})
	})
}

// ListConditions implements readiness.Source.
func (b *IndexBuilder) ListConditions() (conditions []readiness.Condition) {
	pending, _ := b.pending.Get()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range pending.indexes {
		condition := readiness.Condition{
			Kind: readiness.KindIndex, IsTargetOnly: true, Remedy: "wait",
			Message: fmt.Sprintf("index %s is still being built", index.Name),
		}
		if index.Error != "" {
			condition.Message = fmt.Sprintf("the build of index %s has failed and is retried: %s", index.Name, index.Error)
			condition.Remedy = "remove the cause, or drop the index on the primary"
		} else if cancelCount := b.cancelCounts[index.OID]; cancelCount > 1 {
			condition.Remedy = fmt.Sprintf("wait, and run no DDL on its table meanwhile, which has restarted the build %d times", cancelCount)
		}
		conditions = append(conditions, condition)
	}
	return conditions
}

// Run works until ctx ends.
func (b *IndexBuilder) Run(ctx context.Context) {
	host.RunWithRetry(ctx, b.env.Logger, "build the indexes of the log", func(ctx context.Context) error {
		pending, _ := b.pending.Get()
		_, err := b.wakeCount.WaitUntil(ctx, func(count int64) bool {
			return count > pending.wakeCount || len(pending.indexes) > 0
		})
		if err != nil {
			return err
		}
		return b.buildAll(ctx)
	})
}

// buildAll returns nil once no index is pending.
func (b *IndexBuilder) buildAll(ctx context.Context) error {
	conn, err := postgres.Connect(ctx, b.env.GetDatabase(), "maintenance locks")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	var builds sync.WaitGroup
	defer builds.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		wakeCount, _ := b.wakeCount.Get()
		indexes, err := ddl.ListPendingIndexes(ctx, conn)
		if postgres.GetSQLState(err) == pgerrcode.UndefinedTable {
			// The database was replaced by an empty one, or lagproof was uninstalled.
			indexes, err = nil, nil
		}
		if err != nil {
			return err
		}
		b.pending.Update(func(pending *pendingIndexes) { *pending = pendingIndexes{indexes, wakeCount} })
		if len(indexes) == 0 {
			return nil
		}
		for _, index := range indexes {
			if b.reserveWorker(index) {
				builds.Go(func() { b.runBuild(ctx, index) })
			}
		}
		if err := b.yieldToDDL(ctx, conn); err != nil {
			return err
		}
		if err := host.Sleep(ctx, blockerCheckInterval); err != nil {
			return err
		}
	}
}

// reserveWorker admits one build for each table, because a second would wait for its lock.
func (b *IndexBuilder) reserveWorker(index ddl.PendingIndex) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, isTableBusy := b.backendIDs[index.TableOID]
	if isTableBusy || len(b.backendIDs) >= b.env.Config.Schema.IndexWorkers || time.Now().Before(b.retryTimes[index.OID]) {
		return false
	}
	b.backendIDs[index.TableOID] = 0
	return true
}

func (b *IndexBuilder) yieldToDDL(ctx context.Context, conn *pgx.Conn) error {
	var backendIDs []int32
	b.mutex.Lock()
	for _, backendID := range b.backendIDs {
		backendIDs = append(backendIDs, int32(backendID))
	}
	b.mutex.Unlock()
	_, err := conn.Exec(ctx, cancelBlockingBuildsSQL, backendIDs)
	return err
}

func (b *IndexBuilder) runBuild(ctx context.Context, index ddl.PendingIndex) {
	startTime := time.Now()
	err := b.connectAndBuild(ctx, index)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.backendIDs, index.TableOID)
	delete(b.retryTimes, index.OID)
	switch code := postgres.GetSQLState(err); {
	case err == nil:
		b.builtCount.Add(1)
		delete(b.cancelCounts, index.OID)
	case ctx.Err() != nil:
	case code == "" || pgerrcode.IsOperatorIntervention(code) || pgerrcode.IsTransactionRollback(code) ||
		code == pgerrcode.LockNotAvailable:
		if code == pgerrcode.QueryCanceled {
			b.cancelCounts[index.OID]++
		}
		b.retryTimes[index.OID] = time.Now().Add(buildRetryDelay)
		b.env.Logger.Info("an index build was interrupted, and starts again", "index", index.Name, "error", err.Error())
	default:
		b.retryTimes[index.OID] = time.Now().Add(buildRetryDelay + failedBuildDelayFactor*time.Since(startTime))
		b.env.Logger.Warn("an index build failed, and is retried", "index", index.Name, "error", err.Error())
	}
}

func (b *IndexBuilder) connectAndBuild(ctx context.Context, index ddl.PendingIndex) error {
	ctx, worker := stage.StartWorker(ctx, stage.IndexBuild)
	defer worker.Stop()
	if err := b.env.WaitUntilResumed(ctx); err != nil {
		return err
	}
	worker.Set(stage.WaitDatabase)
	conn, err := apply.Connect(ctx, b.env.GetStageDatabase(stage.IndexBuild), "maintenance")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	b.mutex.Lock()
	b.backendIDs[index.TableOID] = conn.PgConn().PID()
	b.mutex.Unlock()
	if err := postdata.ConfigureBuildSession(ctx, b.env, conn); err != nil {
		return err
	}
	return ddl.BuildPendingIndex(ctx, conn, index.OID)
}
