package scrub

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const (
	// standbyRetryDelay separates the attempts to read a host that failed or is no standby.
	standbyRetryDelay = 10 * time.Second
	// maxStandbyWait is the wait for replay after which the scrub command reports a standby as not read.
	maxStandbyWait = 10 * time.Second
)

var (
	errStandbyLags  = errors.New("its replay is behind")
	errTableChanged = errors.New("the table was dropped or rewritten")
	errPreempted    = errors.New("another table has been requested")
)

// standbyScrubber compares one host of the connection string with the copy's server, whenever that host is a standby.
type standbyScrubber struct {
	scheduler *scheduler
	service   *Service
	address   string
	// These belong to the goroutine of run.
	saveTime, adoptionTime time.Time
	roundDuration          time.Duration
	// roundRequests were requested when the current round began, and requestCheckTime is when hasNewRequest last looked.
	roundRequests    []digestindex.TableID
	requestCheckTime time.Time

	// mutex guards the writes of run, and the reads of other goroutines.
	mutex sync.Mutex
	// tables is keyed by OID.
	tables map[uint32]standbyTable
	// err is that of the round that began at attemptTime.
	err         error
	attemptTime time.Time
	isBehind    bool
}

func newStandbyScrubbers(owner *scheduler) (scrubbers []*standbyScrubber) {
	if len(owner.service.addresses) < 2 {
		return nil
	}
	for _, address := range owner.service.addresses {
		scrubber := &standbyScrubber{
			scheduler: owner, service: owner.service, address: address, err: postgres.ErrNotStandby,
		}
		if !owner.service.loadState(getStandbyFileName(address), &scrubber.tables) || scrubber.tables == nil {
			scrubber.tables = map[uint32]standbyTable{}
		}
		scrubbers = append(scrubbers, scrubber)
	}
	return scrubbers
}

func getStandbyFileName(address string) string {
	return "standby-" + url.QueryEscape(address) + ".json"
}

func (s *standbyScrubber) update(modify func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	modify()
}

func (s *standbyScrubber) save() error {
	s.saveTime = time.Now()
	return s.service.saveState(getStandbyFileName(s.address), s.tables)
}

func (s *standbyScrubber) run(ctx context.Context) {
	for ctx.Err() == nil {
		_, evaluation := s.scheduler.evaluations.Get()
		isRequested := s.attemptTime.Before(s.scheduler.getLatestRequestTime())
		if isRequested || s.err == nil || time.Since(s.attemptTime) > standbyRetryDelay {
			s.runRound(ctx)
		}
		_, _ = host.ReceiveValue(ctx, evaluation)
	}
}

func (s *standbyScrubber) runRound(ctx context.Context) {
	tables, hasCurrentCatalog := s.scheduler.index.GetTables()
	// The first round must not compete with the build of the digest index.
	isBuilding := func(table digestindex.Table) bool {
		return !table.IsBuilt && table.Pass.Stage != digestindex.StageEnded
	}
	if !hasCurrentCatalog || s.attemptTime.IsZero() && slices.ContainsFunc(tables, isBuilding) {
		return
	}
	s.adoptTables(tables)
	if s.err == nil && !slices.ContainsFunc(tables, s.isDue) {
		return
	}
	startTime := time.Now()
	err := s.compareTables(ctx, tables)
	if errors.Is(err, postgres.ErrNotStandby) {
		// The scrub of the copy reads this host now.
		if slices.ContainsFunc(slices.Collect(maps.Values(s.tables)), func(record standbyTable) bool { return record.Process != "" }) {
			// A failure only costs a pass.
			_ = s.service.saveState(promotedFileName, s.tables)
		}
		s.update(func() { s.tables, s.adoptionTime = map[uint32]standbyTable{}, time.Time{} })
	} else {
		s.roundDuration = time.Since(startTime)
	}
	err = cmp.Or(err, s.save())
	s.update(func() { s.err, s.attemptTime = err, startTime })
	s.scheduler.notify()
}

// adoptTables forgets the files that the leader no longer has, and with them their damage. A new file counts
// as compared at the previous call, because the standby has written it since.
func (s *standbyScrubber) adoptTables(tables []digestindex.Table) {
	adopted := make(map[uint32]standbyTable, len(tables))
	server, _ := s.service.server.Get()
	for _, table := range tables {
		record, isKnown := s.tables[table.Catalog.OID]
		if record.FileNode != table.FileNode {
			record = standbyTable{
				FileNode: table.FileNode, ComparedAt: s.adoptionTime, IndexesCheckedAt: s.adoptionTime,
			}
			// A host that joins after a failover is the former leader, or a copy of this one. They were equal after the repair.
			if !isKnown && !server.getComparisonTime(table).IsZero() {
				record.CorrectionCount = table.CorrectionCount
			}
		}
		record.Name = table.Catalog.Name.SQL()
		adopted[table.Catalog.OID] = record
	}
	s.update(func() { s.tables, s.adoptionTime = adopted, time.Now() })
}

func (s *standbyScrubber) isRequested(table digestindex.Table) bool {
	record := s.tables[table.Catalog.OID]
	return record.precedesRepair(table) || record.ComparedAt.Before(s.scheduler.getRequestTime(table.Catalog.Name))
}

func (s *standbyScrubber) listRequestedTables() (ids []digestindex.TableID) {
	tables, _ := s.scheduler.index.GetTables()
	for _, table := range tables {
		if s.isRequested(table) {
			ids = append(ids, table.ID)
		}
	}
	return ids
}

// hasNewRequest reports whether a background comparison, which can take hours, must end the round.
func (s *standbyScrubber) hasNewRequest() bool {
	if time.Since(s.requestCheckTime) < time.Second {
		return false
	}
	s.requestCheckTime = time.Now()
	return slices.ContainsFunc(s.listRequestedTables(), func(id digestindex.TableID) bool { return !slices.Contains(s.roundRequests, id) })
}

func (s *standbyScrubber) isDue(table digestindex.Table) bool {
	readTime := s.tables[table.Catalog.OID].ComparedAt
	if server, _ := s.service.server.Get(); readTime.IsZero() && (server.Identity == "" || len(server.AsStandby) > 0) {
		// A host that joins after a failover was the leader, which the scrub has read, or has just been copied from this one.
		readTime = cmp.Or(server.ValidFrom, time.Now())
	}
	age := time.Since(readTime.Round(0))
	return s.isRequested(table) || age.Abs() >= s.scheduler.getPassInterval(s.roundDuration)
}

func (s *standbyScrubber) compareTables(ctx context.Context, tables []digestindex.Table) error {
	ctx, worker := stage.StartWorker(ctx, stage.Scrub)
	defer worker.Stop()
	worker.Set(stage.WaitDatabase)
	database := s.service.env.GetStageDatabase(stage.Scrub)
	standby, err := postgres.ConnectToStandby(ctx, database, s.address, "scrub")
	if err != nil {
		return err
	}
	defer postgres.Close(standby)
	leader, err := postgres.Connect(ctx, database, "scrub")
	if err != nil {
		return err
	}
	defer postgres.Close(leader)
	s.update(func() { s.err = nil })
	comparer := &pageComparer{leader: leader, standby: standby, reportWait: func(duration time.Duration) {
		s.update(func() { s.isBehind = duration > maxStandbyWait })
	}}
	// The standby needs the definitions of the tables.
	if err := comparer.waitForReplay(ctx); err != nil {
		return err
	}
	checker := newStandbyIndexChecker(s, comparer)
	defer checker.session.close()
	var firstErr error
	s.roundRequests = s.listRequestedTables()
	isUnrequested := func(table digestindex.Table) bool { return !s.isRequested(table) }
	for _, table := range slices.Concat(slices.DeleteFunc(slices.Clone(tables), isUnrequested), slices.DeleteFunc(tables, s.isRequested)) {
		if !s.isDue(table) {
			continue
		}
		if err := s.compareTable(ctx, checker, table); errors.Is(err, errPreempted) {
			break
		} else if !errors.Is(err, errTableChanged) {
			firstErr = cmp.Or(firstErr, err)
		}
		if leader.IsClosed() || standby.IsClosed() || errors.Is(firstErr, postgres.ErrNotStandby) {
			break
		}
	}
	return firstErr
}
