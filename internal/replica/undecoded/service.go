// Package undecoded copies, follows and proves the data that logical decoding omits: large objects and the rows of
// unlogged tables. It is outside the log's order, so no position and no verdict covers it.
//
// Each agent keeps an index with a digest for each key of each collection, and refreshes it from its own database. A
// replica asks the primary what has changed in its index, fetches those items, writes them and reads them back. In the
// pause of a cutover, the source refreshes its indexes behind the closed fence, and the target must reach the same sums.
package undecoded

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	component   = "undecoded"
	workerCount = 3
	// roundInterval applies to a shard with large objects or unlogged tables, and idleInterval to any other.
	roundInterval = 250 * time.Millisecond
	idleInterval  = 2 * time.Second
	// listIdleRatio limits the share of time that the search for unlogged tables takes in a large catalog.
	listIdleRatio = 50
	// checkTimeout bounds CheckCopy, whose round then continues in the background.
	checkTimeout = 3 * time.Second
)

// Service runs on each agent.
type Service struct {
	environment *host.Environment
	// sharedPool serves a copy without large objects and unlogged tables, which thus needs no further connection.
	sharedPool, pool *pgxpool.Pool
	waitForBytes     func(context.Context, int) error
	tasks            chan func(context.Context)
	// published is what other goroutines may read of the collections.
	published atomic.Pointer[publishedState]
	status    host.Watched[Status]
	// isAnyExpected is true if the latest round found a collection on this copy or on the primary.
	isAnyExpected atomic.Bool

	// The remaining fields belong to the goroutine of Run.
	// connection is used by every refresh. Its loss is the only sign of a crash, a restore or a failover.
	connection  *pgx.Conn
	collections map[string]*collection
	history     historyVersion
	// recordedCursor is the state of the index of large objects at the latest increase of history.
	recordedCursor cursor
	sealed         sealedState
	follower       followerState
	listDuration   time.Duration
	// listedEpoch is the epoch in which the collections were last listed. A replica takes an unlisted one for empty.
	listedEpoch uint64
}

// New registers the service's endpoints. waitForBytes paces the bulk reads of the copy.
func New(environment *host.Environment, sharedPool *pgxpool.Pool, waitForBytes func(context.Context, int) error) (*Service, error) {
	pool, err := postgres.NewPool(environment.GetDatabase(), component, workerCount+1)
	if err != nil {
		return nil, err
	}
	s := &Service{
		environment: environment, sharedPool: sharedPool, pool: pool, waitForBytes: waitForBytes,
		tasks: make(chan func(context.Context)), collections: map[string]*collection{},
	}
	s.published.Store(&publishedState{})
	changesEndpoint.Handle(environment.Server, s.serveChanges)
	itemsEndpoint.Handle(environment.Server, s.serveItems)
	return s, nil
}

// Run refreshes a primary's indexes, or follows the primary, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.pool.Close()
	defer s.disconnect()
	var lastMessage string
	for nextRoundTime := time.Now(); ctx.Err() == nil; {
		select {
		case task := <-s.tasks:
			task(ctx)
		case <-time.After(time.Until(nextRoundTime)):
			err := s.runRound(ctx, false)
			if err != nil && err.Error() != lastMessage && ctx.Err() == nil && s.isAnyExpected.Load() {
				lastMessage = err.Error()
				s.environment.Logger.Warn("operation failed and will be retried", "operation", "follow large objects and unlogged tables", "error", err)
			}
			interval := roundInterval
			if !s.isAnyExpected.Load() {
				interval = idleInterval
			}
			nextRoundTime = time.Now().Add(max(interval, min(listIdleRatio*s.listDuration, 5*time.Second)))
		case <-ctx.Done():
		}
	}
}

// runTask runs task on the goroutine of Run, and with its context, because a cancelled query would end the connection
// and cost a full scan. It returns when task or ctx has ended.
func (s *Service) runTask(ctx context.Context, task func(context.Context) error) error {
	result := make(chan error, 1)
	if err := host.SendValue(ctx, s.tasks, func(ctx context.Context) { result <- task(ctx) }); err != nil {
		return err
	}
	taskError, err := host.ReceiveValue(ctx, result)
	return cmp.Or(err, taskError)
}

// CheckCopy brings the status up to date, unless that takes long.
func (s *Service) CheckCopy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	// The status has the error.
	_ = s.runTask(ctx, func(ctx context.Context) error { return s.runRound(ctx, true) })
}

// runRound with isCheck also refreshes the indexes that are not due, unless that is slow.
func (s *Service) runRound(ctx context.Context, isCheck bool) error {
	known, _ := s.environment.Topology.Get()
	site := s.environment.Node.Site
	if !known.IsRunningAt(site) {
		s.disconnect()
		s.pool.Reset()
		clear(s.collections)
		s.follower, s.listedEpoch = followerState{}, 0
		s.publishState(known, nil)
		return nil
	}
	ctx, cancel := topology.CancelUnless(ctx, s.environment.Topology, func(state topology.State) bool { return state.IsRunningAt(site) })
	defer cancel()
	position, err := control.ReadPosition(ctx, s.sharedPool)
	if errors.Is(err, control.ErrNotInstalled) {
		return nil
	}
	if err == nil {
		var targetAttempt uint64
		if known.Cutover.TargetSite == site && known.Cutover.Phase != topology.CutoverAborted {
			targetAttempt = known.Cutover.Attempt
		}
		_, err = s.sharedPool.Exec(ctx, "SELECT lagproof.refresh_large_object_fence($1)", targetAttempt)
	}
	isDue := func(c *collection) bool {
		return !time.Now().Before(c.nextRefreshTime) || isCheck && c.getRefreshDuration() < checkTimeout/3
	}
	switch isPrimary := position.State == control.StatePrimary; {
	case err != nil:
	case isPrimary != (site == known.PrimarySite), s.follower.provedAttempt > 0 && !known.IsDecided(s.follower.provedAttempt):
		return nil // A cutover is being decided or applied.
	case isPrimary:
		err = s.refreshPrimary(ctx, known, isDue)
	default:
		err = s.followPrimary(ctx, known, isDue)
	}
	s.publishState(known, err)
	return err
}

func (s *Service) disconnect() {
	if s.connection != nil {
		postgres.Close(s.connection)
	}
	for _, c := range s.collections {
		c.store.reset()
		c.refreshTime, c.nextRefreshTime, c.durations = time.Time{}, time.Time{}, nil
	}
	s.connection, s.history, s.follower.origin = nil, historyVersion{}, nil
}

// ensureConnection replaces a connection that has failed. It pings one that may have.
func (s *Service) ensureConnection(ctx context.Context) (err error) {
	if s.connection == nil || s.connection.Ping(ctx) != nil {
		s.disconnect()
		s.connection, err = postgres.Connect(ctx, s.environment.GetDatabase(), component)
	}
	return err
}

// updateCollections makes the collections those of the database. The large objects stay once there has been one.
func (s *Service) updateCollections(ctx context.Context, known topology.State) error {
	startTime := time.Now()
	listed, err := listCollections(ctx, s.sharedPool, s.environment.Config.Schema.Exclude)
	if err != nil {
		return err
	}
	s.listDuration = min(time.Since(startTime), 2*s.listDuration+time.Millisecond)
	maps.DeleteFunc(s.collections, func(_ string, c *collection) bool {
		return c.table != nil && !slices.ContainsFunc(listed, func(entry listedCollection) bool {
			return entry.OID == c.table.oid && entry.TableName == c.table.name
		})
	})
	if len(listed)+len(s.collections) == 0 {
		s.disconnect()
		s.listedEpoch = known.Epoch
		return nil
	}
	if err := s.ensureConnection(ctx); err != nil {
		return err
	}
	for _, entry := range listed {
		c := s.addCollection(entry)
		if c.table == nil {
			continue
		}
		// Any other table is measured before its refresh.
		if !entry.IsFenced || c.isOversized || c.prepareError != nil {
			c.prepareError = c.prepareTable(ctx, s.connection, entry.IsFenced)
		}
		if c.isOversized || isAcceptedAsEmpty(known, c.name) {
			// The index is useless, and can be large.
			c.index.update(nil, true)
			c.table.state.Store(nil)
			c.refreshTime, c.durations = time.Time{}, nil
		}
	}
	s.listedEpoch = known.Epoch
	return nil
}

// addCollection returns the collection of entry, which it creates if necessary.
func (s *Service) addCollection(entry listedCollection) *collection {
	name := entry.String()
	if existing := s.collections[name]; existing != nil {
		return existing
	}
	c := &collection{name: name, index: newIndex()}
	if entry.OID == 0 {
		c.objects = &objectStore{
			database: s.environment.GetDatabase(), pool: s.pool, logger: s.environment.Logger, index: c.index, waitForBytes: s.waitForBytes,
		}
		c.store = c.objects
	} else {
		c.table = &tableStore{pool: s.pool, index: c.index, oid: entry.OID, name: entry.TableName}
		c.store = c.table
	}
	s.collections[name] = c
	return c
}

// refreshCollections refreshes the index of each collection that is copied and for which isDue is true.
func (s *Service) refreshCollections(ctx context.Context, known topology.State, isDue func(*collection) bool) error {
	if err := s.updateCollections(ctx, known); err != nil {
		return err
	}
	var failures []error
	var due []*collection
	for _, name := range slices.Sorted(maps.Keys(s.collections)) {
		switch c := s.collections[name]; {
		case c.prepareError != nil:
			failures = append(failures, c.prepareError)
		case c.isOversized, isAcceptedAsEmpty(known, name):
		case c.refreshTime.IsZero() || c.refreshError != nil || isDue(c):
			due = append(due, c)
			s.isAnyExpected.Store(true)
		}
	}
	for _, c := range refreshUnchangedTables(ctx, s.connection, due) {
		if c.table != nil {
			if c.prepareError = c.prepareTable(ctx, s.connection, true); c.prepareError != nil || c.isOversized {
				failures = append(failures, c.prepareError)
				continue
			}
		}
		if c.refreshTime.IsZero() {
			s.publishState(known, nil) // The first refresh can take long.
		}
		failures = append(failures, c.refreshIndex(ctx, s.connection))
	}
	return cmp.Or(failures...)
}

func isAcceptedAsEmpty(known topology.State, name string) bool {
	return known.IsAccepted(readiness.FormatName(KindUnloggedTable, name))
}
