package scrub

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/digestindex"
	"lagproof.dev/lagproof/internal/host"
	"lagproof.dev/lagproof/internal/throttle"
)

const (
	scheduleInterval = time.Second
	// idleTimeFactor limits schedule, which visits every table, to a small part of the time.
	idleTimeFactor = 20
	// minAutomaticRate is the lowest rate, in bytes per second, that a zero scrub.rate selects.
	minAutomaticRate = 2 << 20
	// passesPerMaxAge leaves a margin: the evidence of a pass is two passes old just before it is replaced.
	passesPerMaxAge = 3
	// chunksPerWorker lets a connection read while earlier chunks wait for their barriers.
	chunksPerWorker = 3

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// unreadableRetryDelay separates the attempts at the first pass of a table with an unreadable page.
	unreadableRetryDelay = 30 * time.Second
)

// jobKind is a class of work. Each has its own concurrency limit.
type jobKind int

const (
	// jobQueue reads the queued keys of a table.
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
}

// scheduler derives the jobs that should run from the state of the index, and runs them.
type scheduler struct {
	service *Service
	index   *digestindex.Index
	// chunkSlots bounds the chunks in memory.
	chunkSlots                           *semaphore.Weighted
	foregroundLimiter, backgroundLimiter *throttle.Limiter
	// events is updated when a job ends or a request arrives, and evaluations after each run of schedule.
	events, evaluations host.Watched[struct{}]
	workers             sync.WaitGroup

	mutex    sync.Mutex
	waiting  [jobKindCount][]job
	running  map[job]context.CancelFunc
	failures map[job]failure
	requests map[string]*request
	sample   progressSample
}

func newScheduler(service *Service, index *digestindex.Index) *scheduler {
	settings := service.env.Config.Scrub
	getThrottledRate := func() int64 {
		state, _ := service.env.Topology.Get()
		return state.Controls.ScrubRate
	}
	getAutomaticRate := func() int64 {
		return max(minAutomaticRate, int64(float64(service.GetStatus().TotalBytes)*passesPerMaxAge/settings.MaxAge.Seconds()))
	}
	return &scheduler{
		service: service, index: index,
		chunkSlots:        semaphore.NewWeighted(int64(chunksPerWorker * settings.Workers)),
		foregroundLimiter: throttle.NewLimiter(func() int64 { return cmp.Or(getThrottledRate(), int64(settings.ForegroundRate)) }),
		backgroundLimiter: throttle.NewLimiter(func() int64 { return cmp.Or(getThrottledRate(), int64(settings.Rate), getAutomaticRate()) }),
		running:           map[job]context.CancelFunc{}, failures: map[job]failure{}, requests: map[string]*request{},
	}
}

func (s *scheduler) run(ctx context.Context) {
	defer s.workers.Wait()
	for ctx.Err() == nil {
		_, event := s.events.Get()
		startTime := time.Now()
		s.schedule(ctx)
		s.evaluations.Update(func(*struct{}) {})
		_ = host.Sleep(ctx, min(idleTimeFactor*time.Since(startTime), scheduleInterval/10))
		select {
		case <-event:
		case <-s.index.GetScrubSignal():
		case <-time.After(scheduleInterval):
		case <-ctx.Done():
		}
	}
}

func (s *scheduler) notify() { s.events.Update(func(*struct{}) {}) }

// schedule cancels the jobs that are no longer needed and starts the needed ones, oldest table first.
func (s *scheduler) schedule(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tables, hasCurrentCatalog := s.index.GetTables()
	slices.SortFunc(tables, func(a, b digestindex.Table) int { return a.Pass.StartedAt.Compare(b.Pass.StartedAt) })
	s.updateRequestsLocked(tables, hasCurrentCatalog)

	s.waiting = s.listJobsLocked(tables)
	for running, cancel := range s.running {
		if !slices.Contains(s.waiting[running.kind], running) {
			cancel()
		}
	}
	maps.DeleteFunc(s.failures, func(failed job, _ failure) bool { return !slices.Contains(s.waiting[failed.kind], failed) })
	for kind := range jobKindCount {
		s.waiting[kind] = slices.DeleteFunc(s.waiting[kind], func(needed job) bool { return !s.canStartLocked(needed) })
		s.startWaitingJobsLocked(ctx, kind)
	}
	s.publishStatusLocked(tables)
}

func (s *scheduler) startWaitingJobsLocked(ctx context.Context, kind jobKind) {
	freeCount := chunksPerWorker * s.service.env.Config.Scrub.Workers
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
	for _, table := range tables {
		if table.IsBuilt && table.QueuedCount > 0 {
			jobs[jobQueue] = append(jobs[jobQueue], job{table.ID, jobQueue})
		}
		if table.Gap.IsOpen() || table.ScrubbedAt.IsZero() || s.getRequiredPassLocked(table.ID) > 0 {
			jobs[jobForeground] = append(jobs[jobForeground], job{table.ID, jobForeground})
		} else if s.isDue(table) {
			jobs[jobBackground] = append(jobs[jobBackground], job{table.ID, jobBackground})
		}
	}
	return jobs
}

// isDue reports whether the continuous scrub has work on table. A start in the future means that the clock has jumped.
func (s *scheduler) isDue(table digestindex.Table) bool {
	settings, age := s.service.env.Config.Scrub, time.Since(table.Pass.StartedAt.Round(0))
	return table.Pass.Stage != digestindex.StageEnded || age.Abs() >= min(settings.Interval, settings.MaxAge/passesPerMaxAge)
}

// canStartLocked allows one pass and one queue job for each table.
func (s *scheduler) canStartLocked(candidate job) bool {
	for running := range s.running {
		if running.tableID == candidate.tableID && (running.kind == jobQueue) == (candidate.kind == jobQueue) {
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
		defer s.notify()
		defer cancel()
		err := s.runJob(ctx, started, requiredPass)

		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.running, started)
		if err == nil || ctx.Err() != nil {
			delete(s.failures, started)
		} else {
			s.recordFailureLocked(started, err)
		}
		s.startWaitingJobsLocked(parent, started.kind)
	})
}

func (s *scheduler) runJob(ctx context.Context, started job, requiredPass uint32) error {
	table, err := s.index.GetTable(started.tableID)
	if err != nil {
		return err
	}
	scrubber := &tableScrubber{scheduler: s, table: table, isBackground: started.kind == jobBackground}
	if started.kind == jobQueue {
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
	if errors.Is(err, digestindex.ErrTableDropped) {
		// The hasher is about to replace the table.
		next.message = ""
	} else if next.message != previous.message {
		s.service.env.Logger.Warn("operation failed and will be retried", "operation", "scrub", "error", next.message)
	}
	next.retryTime = time.Now().Add(next.delay)
	s.failures[failed] = next
	time.AfterFunc(next.delay, s.notify)
}
