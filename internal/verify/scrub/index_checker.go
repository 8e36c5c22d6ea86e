package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	indexListInterval = 5 * time.Second
	// saveInterval bounds the finished work that a restart of the agent repeats.
	saveInterval = 2 * time.Second
	// indexRetryDelay, plus idleTimeFactor times the duration of a failed attempt, separates it from the next.
	indexRetryDelay = 3 * time.Second
	// maxPrimaryCheckSize is the size of an index and its table that amcheck reads in a few seconds. A longer snapshot
	// on the primary, or on its standby, would keep the server from pruning the application's dead rows.
	maxPrimaryCheckSize = 256 << 20
)

var (
	errCopyIsPrimary     = errors.New("lagproof rebuilds no index of the primary")
	errAmcheckIsUnusable = errors.New("lagproof's role cannot use amcheck")
	errCheckIsLong       = errors.New("its check holds a long snapshot on the primary; run lagproof scrub --large-indexes")
	errTableIsDamaged    = errors.New("its table has damaged rows")
	errRebuildBlocks     = errors.New("that would lock a table larger than repair.max_rewrite_size")
)

// indexChecker keeps evidence that each PostgreSQL index of the copy is intact. It checks a B-tree with amcheck:
// on the primary only for a Request. On a replica it rebuilds an index that is damaged, or that it cannot check and that
// was not built recently.
type indexChecker struct {
	scheduler *scheduler
	service   *Service
	// session is closed while there is no work. It and saveTime belong to the goroutine of run.
	session  *indexSession
	saveTime time.Time

	// mutex guards the writes of run, and the reads of other goroutines.
	mutex    sync.Mutex
	state    indexState
	isListed bool
	// rebuildTimes has, by name, the start of the last attempt that rebuilt a damaged index.
	rebuildTimes map[string]time.Time
}

func newIndexChecker(owner *scheduler) *indexChecker {
	checker := &indexChecker{scheduler: owner, service: owner.service, rebuildTimes: map[string]time.Time{}}
	checker.session = &indexSession{isBlocking: owner.service.isBlockingDDL, waitForBytes: owner.foregroundLimiter.WaitForBytes}
	if !owner.service.loadState(indexFileName, &checker.state) {
		checker.state = indexState{}
	}
	return checker
}

// run works until a cutover attempt begins, which must not wait for a long snapshot, or the primary site changes.
func (c *indexChecker) run(parent context.Context) error {
	env := c.service.env
	initial, err := topology.WaitUntil(parent, env.Topology, isOutsideCutover)
	if err != nil {
		return err
	}
	ctx, cancel := topology.CancelUnless(parent, env.Topology, func(state topology.State) bool {
		return isOutsideCutover(state) && state.PrimarySite == initial.PrimarySite
	})
	defer cancel()
	defer c.session.close()
	if !c.state.ListedAsPrimaryAt.IsZero() {
		// refreshList saves only a change of the indexes.
		if err := c.save(); err != nil {
			return err
		}
	}
	for listTime := (time.Time{}); ctx.Err() == nil; {
		_, evaluation := c.scheduler.evaluations.Get()
		var err error
		server, _ := c.service.server.Get()
		isOutdated := server.Identity != "" && !server.isCoveredBy(c.state.ListedAt)
		if isOutdated || time.Now().After(listTime) || c.state.ListedAt.Before(c.scheduler.getLatestRequestTime()) {
			err = c.refreshList(ctx)
			interval := max(indexListInterval, catalog.ReadScanInterval(ctx, c.service.pool))
			listTime = time.Now().Add(max(interval, idleTimeFactor*time.Since(c.state.ListedAt)))
		}
		if err == nil {
			err = c.processDueIndexes(ctx)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
		_, _ = host.ReceiveValue(ctx, evaluation)
	}
	return nil
}

func (c *indexChecker) update(modify func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	modify()
}

func (c *indexChecker) save() error {
	c.saveTime = time.Now()
	return c.service.saveState(indexFileName, c.state)
}

func (c *indexChecker) refreshList(ctx context.Context) error {
	listedAt := time.Now()
	definitions, err := c.service.listIndexes(ctx)
	if err != nil {
		return err
	}
	var hasChanged bool
	c.update(func() {
		hasChanged, c.isListed = c.state.replaceIndexes(definitions, listedAt), true
		if c.service.isPrimary() {
			c.state.ListedAsPrimaryAt = listedAt
		} else if c.isOfLostPrimary() {
			c.state.ListedAsPrimaryAt = time.Time{}
		}
	})
	if !hasChanged {
		return nil
	}
	return c.save()
}

// isOfLostPrimary reports whether a promotion has replaced this copy's site.
func (c *indexChecker) isOfLostPrimary() bool {
	state, _ := c.service.env.Topology.Get()
	start, _ := state.FindEpochStart(state.Epoch)
	return start.Promotion != nil && start.PreviousSite == c.service.env.Node.Site
}

func (c *indexChecker) openSession(ctx context.Context) error {
	if c.session.isOpen() {
		return nil
	}
	return c.session.open(ctx, c.service.env.GetStageDatabase(stage.Scrub), "")
}

// processDueIndexes waits for the pass over an index's table, so that a damaged row is not taken for a damaged index.
func (c *indexChecker) processDueIndexes(ctx context.Context) error {
	defer c.session.close()
	if err := c.dropLeftovers(ctx); err != nil {
		return err
	}
	heaps, hasCurrentCatalog := c.scheduler.describeHeaps()
	server, _ := c.service.server.Get()
	if !hasCurrentCatalog || server.Identity == "" {
		return nil
	}
	var hasWorked bool
	for position := range c.state.Indexes {
		record := &c.state.Indexes[position]
		heap := heaps[record.TableOID]
		if heap.awaitsPass || !c.isDue(record, server) {
			continue
		}
		if err := c.processIndex(ctx, record, heap, server); err != nil {
			return err
		}
		hasWorked = true
	}
	if !hasWorked {
		return nil
	}
	defer c.scheduler.notify()
	return errors.Join(c.refreshList(ctx), c.save())
}

// isDue renews a check after a third of scrub.max_age, and a build after two thirds.
func (c *indexChecker) isDue(record *indexRecord, server serverStorage) bool {
	if record.awaitsAttempt(c.scheduler.getRequestTime(record.Table)) {
		return true
	}
	if c.service.isPrimary() {
		return false
	}
	renewalAge := c.service.env.Config.Scrub.MaxAge / passesPerMaxAge
	if record.limitation != "" {
		if c.checkRebuildAllowed(record) != nil {
			return false
		}
		renewalAge *= 2
	}
	return !record.hasEvidence(server, renewalAge) && time.Now().After(record.retryTime)
}

// checkRebuildAllowed returns an error if the topology forbids a rebuild.
func (c *indexChecker) checkRebuildAllowed(record *indexRecord) error {
	switch state, _ := c.service.env.Topology.Get(); {
	case c.service.isPrimary():
		return errCopyIsPrimary
	case !record.IsDamaged && state.IsAccepted(record.getConditionName()):
		return errors.New("the operator has accepted it")
	}
	return nil
}

// processIndex makes one attempt. It records a failure that concerns only this index, and returns any other.
func (c *indexChecker) processIndex(
	ctx context.Context, record *indexRecord, heap heapSummary, server serverStorage,
) error {
	ctx, worker := stage.StartWorker(ctx, stage.Scrub)
	defer worker.Stop()
	if err := c.openSession(ctx); err != nil {
		return err
	}
	next := *record
	if !server.isCoveredBy(next.progress.startTime) ||
		next.progress.startTime.Before(c.scheduler.getRequestTime(record.Table)) ||
		time.Since(next.progress.startTime) > c.service.env.Config.Scrub.MaxAge/passesPerMaxAge {
		next.progress = checkProgress{}
	}
	next.attemptTime, next.limitation, next.failure, next.retryTime = time.Now(), "", "", time.Time{}
	if record.AccessMethod != "btree" {
		next.limitation = "amcheck cannot compare a " + record.AccessMethod + " index with its table"
	} else if c.session.checkFunction == "" {
		next.limitation = errAmcheckIsUnusable.Error()
	}

	var err error
	if next.limitation == "" {
		err = c.checkIndex(ctx, &next, heap)
	}
	buildAge := 2 * c.service.env.Config.Scrub.MaxAge / passesPerMaxAge
	needsBuild := next.limitation != "" && !next.hasEvidence(server, buildAge) && c.checkRebuildAllowed(&next) == nil
	if err == nil && (next.IsDamaged || needsBuild) {
		c.update(func() { record.IsDamaged, record.limitation = next.IsDamaged, next.limitation })
		err = c.rebuildIndex(ctx, &next, heap)
	}
	if ctx.Err() != nil {
		c.update(func() { record.progress = next.progress })
		return ctx.Err()
	}
	if err != nil {
		next.failure = err.Error()
		next.retryTime = time.Now().Add(indexRetryDelay + idleTimeFactor*time.Since(next.attemptTime))
	}
	c.update(func() { *record = next })
	if err := c.dropLeftovers(ctx); err != nil || time.Since(c.saveTime) < saveInterval {
		return err
	}
	return c.save()
}

func (c *indexChecker) checkIndex(ctx context.Context, record *indexRecord, heap heapSummary) error {
	if heap.hasUnreadablePages {
		return errTableIsDamaged
	}
	if err := c.scheduler.checkSnapshotAllowed(ctx, c.session, record.indexDefinition); err != nil {
		return err
	}
	switch err := c.session.checkIndex(ctx, record.indexDefinition, &record.progress); {
	case err == nil:
		record.VerifiedAt, record.IsDamaged, record.progress = record.progress.startTime, false, checkProgress{}
	case isUnresolvedName(err):
		record.limitation = "amcheck cannot resolve a name that its functions use"
	case errors.Is(err, errFilterIsFull):
		record.limitation = err.Error()
	case postgres.IsCorruption(err):
		return c.recordDamage(ctx, record, err)
	case postgres.IsValueError(err):
		// Damage is one possible cause, so the earlier evidence no longer counts.
		record.VerifiedAt, record.limitation, record.progress = time.Time{}, amcheckFailurePrefix+err.Error(), checkProgress{}
	default:
		return err
	}
	return nil
}

// checkSnapshotAllowed returns errCheckIsLong for a large index of the primary site, unless a request includes it.
func (s *scheduler) checkSnapshotAllowed(ctx context.Context, session *indexSession, index indexDefinition) error {
	isIncluded := func(waiting *request) bool { return waiting.IncludesLargeIndexes && !waiting.excludesName(index.Table) }
	if !s.service.isPrimary() || !s.findRequestTime(isIncluded).IsZero() {
		return nil
	}
	size, err := session.measureIndex(ctx, index)
	if err == nil && size.getReadBytes() > maxPrimaryCheckSize {
		return errCheckIsLong
	}
	return err
}

func (c *indexChecker) recordDamage(ctx context.Context, record *indexRecord, cause error) error {
	if isPresent, queryErr := c.session.hasIndexFile(ctx, record.indexFile); !isPresent {
		return queryErr
	}
	if !record.IsDamaged {
		c.service.env.Logger.Error("the scrub found a damaged index", "index", record.Name, "error", cause)
	}
	record.IsDamaged, record.progress = true, checkProgress{}
	return nil
}

// rebuildIndex leaves the indexes of a damaged table to repair, which rebuilds them around its own writes.
func (c *indexChecker) rebuildIndex(ctx context.Context, record *indexRecord, heap heapSummary) error {
	if err := c.checkRebuildAllowed(record); err != nil {
		return err
	}
	if heap.hasDamagedRows || heap.hasUnreadablePages {
		return errTableIsDamaged
	}
	size, err := c.session.measureIndex(ctx, record.indexDefinition)
	if err != nil {
		return err
	}
	if record.IsExclusion && size.tableBytes > int64(c.service.env.Config.Repair.MaxRewriteSize) {
		return errRebuildBlocks
	}
	if err := c.session.waitForBytes(ctx, int(size.getReadBytes())); err != nil {
		return err
	}
	c.update(func() { c.state.RebuiltTable = record.Table.SQL() })
	if err := c.save(); err != nil {
		return err
	}
	c.service.env.Logger.Info("rebuilding an index",
		"index", record.Name, "reason", cmp.Or(record.limitation, "it is damaged"))
	startTime := time.Now()
	if err := c.session.rebuildIndex(ctx, record.indexDefinition); err != nil {
		return err
	}
	if record.IsDamaged {
		c.update(func() { c.rebuildTimes[record.Name] = record.attemptTime })
	}
	const fileSQL = "SELECT oid, relfilenode FROM pg_class WHERE oid = $1::text::regclass"
	if err := c.session.conn.QueryRow(ctx, fileSQL, record.Name).Scan(&record.OID, &record.FileNode); err != nil {
		return err
	}
	record.VerifiedAt, record.IsDamaged = startTime, false
	return nil
}

func (c *indexChecker) dropLeftovers(ctx context.Context) error {
	if c.state.RebuiltTable == "" {
		return nil
	}
	if err := c.openSession(ctx); err != nil {
		return err
	}
	if err := DropLeftoverIndexes(ctx, c.session.conn, c.state.RebuiltTable); err != nil {
		return fmt.Errorf("clean up after an interrupted rebuild: %w", err)
	}
	c.update(func() { c.state.RebuiltTable = "" })
	return c.save()
}
