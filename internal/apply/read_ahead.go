package apply

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// minReadAheadChangeCount is the size of the smallest set that is read ahead. An applier that keeps up has smaller ones.
	minReadAheadChangeCount = 256
	// readersPerConnection is the most connections of the read-ahead for each of config.Apply.Connections.
	readersPerConnection = 8
	// Each latencyPerReader of the disk's latency adds a connection, from minReaderCount on. That supplies more lookups than
	// the writers use. Further ones would only take processor time and memory from them.
	latencyPerReader = 6 * time.Microsecond
	minReaderCount   = 24
	// latencyAverageLength is the number of samples that readAhead.latency follows.
	latencyAverageLength = 8
	// lookupsPerQuery is small enough that one batch occupies every connection.
	lookupsPerQuery = 128
	// A set samples at most maxQuietTableCount tables that turn out to be cached.
	maxQuietTableCount = 2

	// A query must neither delay a schema change for long, nor wait for one.
	readerSettingsSQL = `SET enable_seqscan = off; SET enable_bitmapscan = off; SET max_parallel_workers_per_gather = 0;
		SET effective_io_concurrency = 128; SET lock_timeout = '20ms'; SET statement_timeout = '5s'`

	// The read-ahead takes at most half of the server's free connections, and none if fewer than minFreeConnectionCount are.
	freeConnectionsSQL = `
		SELECT current_setting('max_connections')::integer - current_setting('superuser_reserved_connections')::integer
			- sum(pg_stat_get_db_numbackends(oid)) FROM pg_database`
	minFreeConnectionCount = 8
	limitRefreshInterval   = 2 * time.Second
)

// readAhead reads the pages that writes are about to need, on many connections, because a backend waits for each
// page of a B-tree by itself. It only fills the caches: no write waits for it, and it ignores every error. It reads only
// what a sample shows to be on disk. See journal/decisions/read-ahead.md.
type readAhead struct {
	// ctx outlives a set, because a cancelled query closes its connection.
	ctx      context.Context
	workers  *sync.WaitGroup
	pool     *pgxpool.Pool
	maxLimit int

	mutex sync.Mutex
	// changed is signalled when runningCount falls or limit rises.
	changed             sync.Cond
	runningCount, limit int
	limitTime           time.Time
	// latency is the moving average of the disk's latency, or 0 before its first sample.
	latency time.Duration
	// lastQueued is closed once the latest set has started all its queries.
	lastQueued chan struct{}
}

// readRequest is the read-ahead of one changeSet.
type readRequest struct {
	tables    map[*table]*tableChanges
	isStopped atomic.Bool
}

func (r *readRequest) hasActivePath() bool {
	for target := range r.tables {
		if paths := target.readPaths.paths.Load(); paths != nil && slices.ContainsFunc(*paths, (*readPath).isActive) {
			return true
		}
	}
	return false
}

func newReadAhead(ctx context.Context, workers *sync.WaitGroup, database postgres.Database, maxConnections int) (*readAhead, error) {
	config, err := newPoolConfig(database, "apply read-ahead", maxConnections)
	if err != nil {
		return nil, err
	}
	config.ConnConfig.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := configureWriter(ctx, conn); err != nil {
			return err
		}
		return conn.Exec(ctx, readerSettingsSQL).Close()
	}
	r := &readAhead{ctx: ctx, workers: workers, maxLimit: maxConnections, lastQueued: make(chan struct{})}
	r.changed.L = &r.mutex
	close(r.lastQueued)
	r.pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return r, err
}

// start reads ahead for changes, after the earlier sets, until stop is called. changes must not be modified any more.
// It is safe for concurrent use.
func (r *readAhead) start(changes *changeSet) (stop func()) {
	if len(changes.changes) < minReadAheadChangeCount {
		return func() {}
	}
	request, queued := &readRequest{tables: changes.tables}, make(chan struct{})
	var previousQueued chan struct{}
	enqueue := sync.OnceFunc(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		previousQueued, r.lastQueued = r.lastQueued, queued
	})
	// Later sets wait for this one's samples only while they would otherwise read nothing.
	if !request.hasActivePath() {
		enqueue()
	}
	r.workers.Go(func() {
		defer close(queued)
		r.sampleTables(request)
		enqueue()
		<-previousQueued
		for target, changes := range request.tables {
			r.readTable(request, target, changes.netChanges)
		}
	})
	return func() { request.isStopped.Store(true) }
}

// waitUntilIdle must precede a schema change, after every set has been stopped. A query that was built for the previous
// definition could otherwise run a new index's function as lagproof's role.
func (r *readAhead) waitUntilIdle() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.runningCount > 0 {
		r.changed.Wait()
	}
}

func (r *readAhead) sampleTables(request *readRequest) {
	quietCount := 0
	for target, changes := range request.tables {
		state := &target.readPaths
		dueTime := state.nextSampleTime.Load()
		if quietCount == maxQuietTableCount || len(changes.netChanges) < 2*minSampleSize || time.Now().UnixNano() < dueTime ||
			!state.nextSampleTime.CompareAndSwap(dueTime, math.MaxInt64) {
			continue
		}
		isActive := false
		if r.acquireSlot(request, true) {
			r.useSlot(func(conn *pgx.Conn) {
				isActive, _ = target.sampleReadPaths(r.ctx, conn, changes.netChanges, r.recordLatency)
			})
		}
		if state.sampleInterval = min(max(2*state.sampleInterval, minSampleInterval), maxSampleInterval); isActive {
			state.sampleInterval = minSampleInterval
		} else {
			quietCount++
		}
		state.nextSampleTime.Store(time.Now().Add(state.sampleInterval).UnixNano())
	}
}

// readTable follows the order of the writes.
func (r *readAhead) readTable(request *readRequest, target *table, netChanges []netChange) {
	loaded := target.readPaths.paths.Load()
	if loaded == nil || request.isStopped.Load() {
		return
	}
	paths := slices.DeleteFunc(slices.Clone(*loaded), func(path *readPath) bool { return !path.isActive() })
	if len(paths) == 0 {
		return
	}
	chunks, order := make([][]*netChange, len(paths)), sortByKey(netChanges)
	for position, sorted := range order {
		for index, path := range paths {
			chunk := chunks[index]
			if next := &netChanges[sorted.index]; path.isUsedBy(next) {
				chunk = append(chunk, next)
			}
			if len(chunk) < lookupsPerQuery && (len(chunk) == 0 || position < len(order)-1) {
				chunks[index] = chunk
				continue
			}
			if !r.acquireSlot(request, false) {
				return
			}
			chunks[index] = nil
			r.workers.Go(func() { r.useSlot(func(conn *pgx.Conn) { _ = path.readPages(r.ctx, conn.PgConn(), chunk) }) })
		}
	}
}

// acquireSlot returns false if request has been stopped or the server has no connection to spare. useSlot must follow a
// true result. One slot is kept for samples, which are useless after the writes.
func (r *readAhead) acquireSlot(request *readRequest, isSample bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.ctx.Err() == nil && !request.isStopped.Load() {
		limit := min(r.limit, max(minReaderCount, int(r.latency/latencyPerReader)))
		if isSample && time.Since(r.limitTime) > limitRefreshInterval {
			limit = max(limit, 1)
		} else if !isSample && limit > 1 {
			limit--
		}
		if r.runningCount < limit {
			r.runningCount++
			return true
		} else if r.runningCount == 0 {
			return false
		}
		r.changed.Wait()
	}
	return false
}

// useSlot calls run unless the server refuses the connection, and releases the slot.
func (r *readAhead) useSlot(run func(*pgx.Conn)) {
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.runningCount--
		r.changed.Broadcast()
	}()
	conn, err := r.pool.Acquire(r.ctx)
	if err != nil {
		r.setLimit(int(r.pool.Stat().TotalConns()) / 2)
		return
	}
	limit := r.refreshLimit(conn.Conn())
	if limit > 0 {
		run(conn.Conn())
	}
	if int(r.pool.Stat().TotalConns()) > limit {
		postgres.Close(conn.Hijack())
	} else {
		conn.Release()
	}
}

func (r *readAhead) recordLatency(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latency = cmp.Or(r.latency, latency)
	r.latency += (latency - r.latency) / latencyAverageLength
	r.changed.Broadcast()
}

func (r *readAhead) setLimit(limit int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.limit, r.limitTime = min(limit, r.maxLimit), time.Now()
	r.changed.Broadcast()
	return r.limit
}

func (r *readAhead) refreshLimit(conn *pgx.Conn) int {
	r.mutex.Lock()
	limit, isDue := r.limit, time.Since(r.limitTime) > limitRefreshInterval
	if isDue {
		r.limitTime = time.Now()
	}
	r.mutex.Unlock()
	var freeCount int
	if !isDue || conn.QueryRow(r.ctx, freeConnectionsSQL).Scan(&freeCount) != nil {
		return limit
	}
	if freeCount += int(r.pool.Stat().TotalConns()); freeCount < minFreeConnectionCount {
		freeCount = 0
	}
	return r.setLimit(freeCount / 2)
}
