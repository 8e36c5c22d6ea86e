package scrub

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const (
	minScheduleDelay = 20 * time.Millisecond
	scheduleInterval = time.Second
	// idleIntervalPerTable gives the time between two runs of schedule while nobody waits for the scrub.
	idleIntervalPerTable = time.Millisecond
	// idleTimeFactor limits schedule, which visits every table, to a small part of the time.
	idleTimeFactor = 20
	// passesPerMaxAge leaves a margin: the evidence of a pass is two passes old just before it is replaced.
	passesPerMaxAge = 3
	// jobsPerWorker lets a connection read other small tables while earlier ones wait for their markers.
	jobsPerWorker = 32

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// unreadableRetryDelay separates the attempts at the first pass of a table with an unreadable page.
	unreadableRetryDelay = 30 * time.Second
)

// jobKind is a class of work. Each has its own concurrency limit.
type jobKind int

const (
	// jobQueue reads the missed rows or the queued keys of a table.
	jobQueue jobKind = iota
	// jobForeground is a pass that a verdict, a cutover or an operator is waiting for.
	jobForeground
	// jobBackground is a pass of the continuous scrub.
	jobBackground
	jobKindCount
)

type job struct {
	tableID digestindex.TableID
	kind    jobKind
}

type failure struct {
	message   string
	delay     time.Duration
	retryTime time.Time
	// readBytes is the progress of the table's pass at the failure.
	readBytes int64
}

// scheduler derives the jobs that should run from the state of the index, and runs them.
type scheduler struct {
	service *Service
	index   *digestindex.Index
	window  *window
	share   *copyShare
	// lifetime ends the merges of copyBacklog.
	lifetime    context.Context
	copyBacklog host.Watched[copyBacklog]
	*rates
	indexChecker *indexChecker
	standbys     []*standbyScrubber
	// events is updated when an awaited job ends or a request arrives, and evaluations after each run of schedule.
	events, evaluations host.Watched[struct{}]
	workers             sync.WaitGroup

	mutex    sync.Mutex
	waiting  [jobKindCount][]job
	running  map[job]context.CancelFunc
	failures map[job]failure
	requests map[string]*request
	sample   progressSample
	// passDurations has the duration of each table's last continuous pass, and roundDuration is their sum.
	passDurations map[digestindex.TableID]time.Duration
	roundDuration time.Duration
}

func newScheduler(lifetime context.Context, service *Service, index *digestindex.Index) *scheduler {
	created := &scheduler{
		service: service, index: index, rates: newRates(service),
		window: newWindow(service.env.Config.Scrub.Workers),
		share:  &copyShare{service: service, index: index, tables: map[digestindex.TableID]*sharedTable{}}, lifetime: lifetime,
		running: map[job]context.CancelFunc{}, failures: map[job]failure{}, requests: map[string]*request{},
		passDurations: map[digestindex.TableID]time.Duration{},
	}
	created.indexChecker, created.standbys = newIndexChecker(created), newStandbyScrubbers(created)
	return created
}

func (s *scheduler) run(ctx context.Context) {
	defer s.workers.Wait()
	s.workers.Go(func() { host.RunWithRetry(ctx, s.service.env.Logger, "check the indexes", s.indexChecker.run) })
	for _, standby := range s.standbys {
		s.workers.Go(func() { standby.run(ctx) })
	}
	for ctx.Err() == nil {
		_, event := s.events.Get()
		startTime := time.Now()
		interval := s.schedule(ctx)
		s.evaluations.Update(func(*struct{}) {})
		// With few tables, a long run has only waited for the index.
		maxDelay := min(max(idleIntervalPerTable*time.Duration(s.tableCount.Load()), minScheduleDelay), scheduleInterval)
		_ = host.Sleep(ctx, min(idleTimeFactor*time.Since(startTime), maxDelay))
		select {
		case <-event:
		case <-s.index.GetScrubSignal():
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

func (s *scheduler) notify() { s.events.Update(func(*struct{}) {}) }

// schedule cancels the jobs that are no longer needed and starts the needed ones, oldest table first. It returns
// the time after which it must run again without an event.
func (s *scheduler) schedule(ctx context.Context) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tables, hasCurrentCatalog := s.index.GetTables()
	s.tableCount.Store(int64(len(tables)))
	s.adoptStandbyEvidence(tables)
	s.updateRequestsLocked(tables, hasCurrentCatalog)
	s.measureRoundLocked(tables, s.index.IsFollowingLoad())
	s.measureChangeRate(s.index.GetCursor().Position)

	s.waiting = s.listJobsLocked(tables)
	isAwaited := !hasCurrentCatalog || slices.ContainsFunc(tables, isShareable) ||
		len(s.requests)+len(s.waiting[jobQueue])+len(s.waiting[jobForeground]) > 0
	for running, cancel := range s.running {
		if !slices.Contains(s.waiting[running.kind], running) {
			cancel()
		}
	}
	maps.DeleteFunc(s.failures, func(failed job, _ failure) bool {
		return !slices.Contains(s.waiting[failed.kind], failed)
	})
	for kind := range jobKindCount {
		s.waiting[kind] = slices.DeleteFunc(s.waiting[kind], func(needed job) bool { return !s.canStartLocked(needed) })
		s.startWaitingJobsLocked(ctx, kind)
	}
	s.publishStatusLocked(tables)
	if isAwaited {
		return scheduleInterval
	}
	return max(scheduleInterval, idleIntervalPerTable*time.Duration(len(tables)))
}

func (s *scheduler) startWaitingJobsLocked(ctx context.Context, kind jobKind) {
	freeCount := jobsPerWorker * s.service.env.Config.Scrub.Workers
	if kind == jobBackground {
		freeCount = 1
	}
	for running := range s.running {
		if running.kind == kind {
			freeCount--
		}
	}
	for ; freeCount > 0 && len(s.waiting[kind]) > 0 && ctx.Err() == nil; freeCount-- {
		s.startJobLocked(ctx, s.waiting[kind][0])
		s.waiting[kind] = s.waiting[kind][1:]
	}
}

func (s *scheduler) listJobsLocked(tables []digestindex.Table) (jobs [jobKindCount][]job) {
	var selected [jobKindCount][]*digestindex.Table
	server, _ := s.service.server.Get()
	for index, table := range tables {
		if table.IsBuilt && table.QueuedCount > 0 || table.HasMissedRows() {
			selected[jobQueue] = append(selected[jobQueue], &tables[index])
		}
		// The identity of the server decides whether a voided pass must be repeated.
		if table.HasMissedRows() || table.HasVoidedPass() && server.Identity == "" {
			continue
		}
		// A loading table that TRUNCATE has emptied is indexed again after its load.
		if table.IsBuilt && table.Pass.LacksInserts || s.share.awaitsCopy(table) && s.running[job{table.ID, jobForeground}] == nil {
			continue
		}
		if s.awaitsPassLocked(table) {
			selected[jobForeground] = append(selected[jobForeground], &tables[index])
		} else if s.isDueLocked(table) {
			selected[jobBackground] = append(selected[jobBackground], &tables[index])
		}
	}
	for kind := range jobKindCount {
		slices.SortFunc(selected[kind], func(a, b *digestindex.Table) int {
			return a.Pass.StartedAt.Compare(b.Pass.StartedAt)
		})
		for _, table := range selected[kind] {
			jobs[kind] = append(jobs[kind], job{table.ID, kind})
		}
	}
	return jobs
}

// awaitsPassLocked reports whether a verdict, a cutover or an operator waits for a pass of table. A pass that has
// met an unreadable page on this server is repeated only by the continuous scrub.
func (s *scheduler) awaitsPassLocked(table digestindex.Table) bool {
	server, _ := s.service.server.Get()
	hasFailed := table.Pass.Stage == digestindex.StageEnded && table.Pass.UnreadablePageCount > 0 &&
		server.isCoveredBy(table.Pass.StartedAt)
	isOutdated := server.Identity != "" && !server.isTableCovered(table) && !hasFailed
	return table.Gap.IsOpen() || table.ScrubbedAt.IsZero() || isOutdated || s.getRequiredPassLocked(table.ID) > 0
}

// isDueLocked reports whether the continuous scrub has work on table. A start in the future means that the clock has
// jumped.
func (s *scheduler) isDueLocked(table digestindex.Table) bool {
	age := time.Since(table.Pass.StartedAt.Round(0))
	return table.Pass.Stage != digestindex.StageEnded || age.Abs() >= s.getPassInterval(s.roundDuration)
}

// measureRoundLocked sets roundDuration, and forgets the tables that no longer exist. A pass that was not continuous ran beside
// others, so only the longest of those counts. isFollowingLoad is true during an initial copy of this site.
func (s *scheduler) measureRoundLocked(tables []digestindex.Table, isFollowingLoad bool) {
	durations := make(map[digestindex.TableID]time.Duration, len(tables))
	var continuousDuration, longestOtherDuration time.Duration
	for _, table := range tables {
		pass := table.Pass
		if duration, isMeasured := s.passDurations[table.ID]; isMeasured {
			durations[table.ID], continuousDuration = duration, continuousDuration+duration
		} else if pass.Stage == digestindex.StageEnded && !pass.EndedAt.IsZero() {
			longestOtherDuration = max(longestOtherDuration, pass.EndedAt.Sub(pass.StartedAt))
		} else if pass.Stage != digestindex.StageEnded && !table.IsBuilt {
			longestOtherDuration = max(longestOtherDuration, time.Since(pass.StartedAt))
		}
	}
	if s.passDurations, s.roundDuration = durations, max(continuousDuration, longestOtherDuration); isFollowingLoad {
		s.roundDuration = s.service.env.Config.Scrub.MaxAge
	}
}

// heapSummary is what the check of an index needs to know about its table.
type heapSummary struct {
	awaitsPass, hasDamagedRows, hasUnreadablePages bool
}

// describeHeaps returns a summary for the OID of each table.
func (s *scheduler) describeHeaps() (heaps map[uint32]heapSummary, hasCurrentCatalog bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tables, hasCurrentCatalog := s.index.GetTables()
	heaps = make(map[uint32]heapSummary, len(tables))
	for _, table := range tables {
		hasUnreadablePages := table.Pass.UnreadablePageCount > 0
		heaps[table.Catalog.OID] = heapSummary{
			awaitsPass: s.awaitsPassLocked(table) && !hasUnreadablePages, hasDamagedRows: table.DamagedCount > 0,
			hasUnreadablePages: hasUnreadablePages,
		}
	}
	return heaps, hasCurrentCatalog
}

// canStartLocked allows one pass and one queue job for each table.
func (s *scheduler) canStartLocked(candidate job) bool {
	for kind := range jobKindCount {
		if _, isRunning := s.running[job{candidate.tableID, kind}]; isRunning && (kind == jobQueue) == (candidate.kind == jobQueue) {
			return false
		}
	}
	return !time.Now().Before(s.failures[candidate].retryTime)
}

func (s *scheduler) startJobLocked(parent context.Context, started job) {
	ctx, cancel := context.WithCancel(parent)
	s.running[started] = cancel
	requiredPass := s.getRequiredPassLocked(started.tableID)
	s.workers.Go(func() {
		defer cancel()
		startTime := time.Now()
		err := s.runJob(ctx, started, requiredPass)

		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.running, started)
		if err == nil && started.kind == jobBackground {
			s.passDurations[started.tableID] = time.Since(startTime)
		}
		if err == nil || ctx.Err() != nil {
			delete(s.failures, started)
		} else {
			s.recordFailureLocked(started, err)
		}
		s.startWaitingJobsLocked(parent, started.kind)
		// The continuous scrub goes on to its next table without another visit of all.
		if started.kind != jobBackground || err != nil || len(s.waiting[jobBackground]) == 0 || len(s.requests) > 0 {
			s.notify()
		}
	})
}

func (s *scheduler) runJob(ctx context.Context, started job, requiredPass uint32) error {
	table, err := s.index.GetTable(started.tableID)
	if err != nil {
		return err
	}
	ctx, worker := stage.StartWorker(ctx, stage.Scrub)
	defer worker.Stop()
	scrubber := &tableScrubber{scheduler: s, table: table, isBackground: started.kind == jobBackground}
	if table.HasMissedRows() && started.kind == jobQueue {
		return scrubber.readMissedRows(ctx)
	} else if started.kind == jobQueue {
		return scrubber.readQueuedKeys(ctx)
	}
	if table.Gap.IsOpen() {
		return scrubber.runGapPass(ctx)
	}
	return scrubber.runPass(ctx, requiredPass)
}

func (s *scheduler) recordFailureLocked(failed job, err error) {
	previous := s.failures[failed]
	next := failure{message: err.Error(), delay: min(max(2*previous.delay, minRetryDelay), maxRetryDelay)}
	if errors.Is(err, errUnreadablePages) {
		next.delay = unreadableRetryDelay
	}
	if errors.Is(err, digestindex.ErrTableDropped) || fence.IsRefusal(err) {
		// The hasher is about to replace the table, or a cutover has closed the fence.
		next.message = ""
	} else if next.message != previous.message {
		s.service.env.Logger.Warn("operation failed and will be retried", "operation", "scrub", "error", next.message)
	}
	if table, err := s.index.GetTable(failed.tableID); err == nil {
		next.readBytes = table.Pass.GetReadBytes()
	}
	next.retryTime = time.Now().Add(next.delay)
	s.failures[failed] = next
	time.AfterFunc(next.delay, s.notify)
}
