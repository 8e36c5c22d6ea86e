package scrub

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const (
	// pollTimeout is how long a call of RunEndpoint waits for the end of the scrub.
	pollTimeout = 500 * time.Millisecond
	// requestTimeout is the time without a call after which the continuous scrub takes over the passes of a request.
	requestTimeout = 30 * time.Second
)

// RunEndpoint starts a new pass of the requested tables when it first sees Request.ID, and reports the progress
// of those passes. The caller repeats the call until Progress.IsDone.
const RunEndpoint rpc.Endpoint[Request, Progress] = "/scrub/run"

var errCatalogIsStale = rpc.Errorf(rpc.CodeUnavailable, "the table definitions are being read")

// Request identifies one run of the scrub command.
type Request struct {
	ID string `json:"id"`
	// Table, if not empty, limits the request to one table, named as change.TableName.String prints it.
	Table string `json:"table,omitempty"`
	// IsComplete includes the PostgreSQL indexes and the standbys.
	IsComplete bool `json:"is_complete,omitempty"`
	// IncludesLargeIndexes permits checks that hold a long snapshot at the primary site.
	IncludesLargeIndexes bool `json:"includes_large_indexes,omitempty"`
}

// Progress is the state of a Request on one copy.
type Progress struct {
	IsDone     bool  `json:"is_done"`
	ReadBytes  int64 `json:"read_bytes"`
	TotalBytes int64 `json:"total_bytes"`
	RowCount   int64 `json:"row_count"`
	// Damage is in table order.
	Damage []TableDamage `json:"damage"`
	// Indexes lists those that are damaged or were not checked.
	Indexes  []IndexFinding  `json:"indexes,omitempty"`
	Standbys []StandbyStatus `json:"standbys,omitempty"`
}

// TableDamage is what the passes of a Request found in one table.
type TableDamage struct {
	Table change.TableName `json:"table"`
	// NewRowCount is the number of stored rows that differed from the index.
	NewRowCount int64 `json:"new_row_count"`
	// KnownRowCount is the number of rows that this or an earlier pass found damaged, and that have not been written
	// since.
	KnownRowCount       int64 `json:"known_row_count"`
	UnreadablePageCount int64 `json:"unreadable_page_count"`
}

// request is the state of a Request.
type request struct {
	Request
	// requiredPasses has the number of the pass that each table has yet to end.
	requiredPasses          map[digestindex.TableID]uint32
	initialCorrections      map[digestindex.TableID]int64
	progress                Progress
	startTime, lastCallTime time.Time
}

// ScrubTable runs a new pass of table on this copy and waits for its end. A table that is not migrated needs none.
func (s *Service) ScrubTable(ctx context.Context, table change.TableName) error {
	received := Request{ID: rand.Text(), Table: table.String()}
	for ctx.Err() == nil {
		progress, err := s.handleRequest(ctx, received)
		if rpc.GetCode(err) == rpc.CodeInvalid {
			return nil
		}
		if err != nil || progress.IsDone {
			return err
		}
	}
	return ctx.Err()
}

func (s *Service) handleRequest(ctx context.Context, received Request) (Progress, error) {
	running, _ := s.scheduler.Get()
	switch state, _ := s.env.Topology.Get(); {
	case state.Controls.IsPaused:
		return Progress{}, rpc.Errorf(rpc.CodeRefused, "the migration is paused; run lagproof resume")
	case running == nil || running.index.GetCursor().Feed == "":
		return Progress{}, rpc.Errorf(rpc.CodeUnavailable, "the copy has no digest index yet")
	}
	if _, isFound := running.pollRequest(received.ID); !isFound {
		// A pass does not look for a row that the feed writes after its start.
		if err := s.hasher.WaitUntilCurrent(ctx); err != nil {
			return Progress{}, err
		}
		if err := running.addRequest(received); err != nil {
			return Progress{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var progress Progress
	_, _ = running.evaluations.WaitUntil(ctx, func(struct{}) bool {
		progress, _ = running.pollRequest(received.ID)
		return progress.IsDone
	})
	if progress.IsDone {
		// A crash must not lose the findings that the caller is about to report.
		return progress, running.index.Flush()
	}
	return progress, nil
}

func (r Request) excludesName(table change.TableName) bool {
	return r.Table != "" && r.Table != table.String()
}

func (r Request) excludesTable(table digestindex.Table) bool {
	return r.excludesName(table.Catalog.Name)
}

func (s *scheduler) addRequest(received Request) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tables, hasCurrentCatalog := s.index.GetTables()
	tables = slices.DeleteFunc(tables, received.excludesTable)
	if !hasCurrentCatalog {
		return errCatalogIsStale
	} else if received.Table != "" && len(tables) == 0 {
		return rpc.Errorf(rpc.CodeInvalid, "%s is not a migrated table; name a table or leaf partition as schema.table",
			received.Table)
	}
	added := &request{
		Request: received, startTime: time.Now(), lastCallTime: time.Now(),
		requiredPasses: map[digestindex.TableID]uint32{}, initialCorrections: map[digestindex.TableID]int64{},
	}
	for _, table := range tables {
		added.requiredPasses[table.ID], added.initialCorrections[table.ID] = table.Pass.Number+1, table.CorrectionCount
	}
	s.requests[received.ID] = added
	s.notify()
	return nil
}

func (s *scheduler) pollRequest(id string) (progress Progress, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	polled := s.requests[id]
	if polled == nil {
		return Progress{}, false
	}
	polled.lastCallTime = time.Now()
	return polled.progress, true
}

// getRequiredPassLocked returns 0 if no request waits for the table.
func (s *scheduler) getRequiredPassLocked(id digestindex.TableID) (number uint32) {
	for _, waiting := range s.requests {
		number = max(number, waiting.requiredPasses[id])
	}
	return number
}

func (s *scheduler) updateRequestsLocked(tables []digestindex.Table, hasCurrentCatalog bool) {
	for id, updated := range s.requests {
		if time.Since(updated.lastCallTime) > requestTimeout {
			delete(s.requests, id)
		} else if !updated.progress.IsDone {
			updated.update(tables, hasCurrentCatalog)
			s.addFindings(updated, tables)
		}
	}
}

// addFindings extends the progress of a complete request to the indexes and the standbys.
func (s *scheduler) addFindings(updated *request, tables []digestindex.Table) {
	if !updated.IsComplete {
		return
	}
	progress := &updated.progress
	var areIndexesDone bool
	progress.Indexes, areIndexesDone = s.indexChecker.listFindings(updated)
	isWaiting := func(standby *standbyScrubber) bool { return !standby.hasAnswered(updated, tables) }
	progress.IsDone = progress.IsDone && areIndexesDone && !slices.ContainsFunc(s.standbys, isWaiting)
	for _, standby := range s.standbys {
		if status, isStandby := standby.getStatus(); isStandby {
			status.UncheckedIndexes = standby.listUncheckedIndexes(updated.startTime)
			progress.Standbys = append(progress.Standbys, status)
		}
	}
}

// getRequestTime returns the start of the latest unfinished complete request that includes table, or zero.
func (s *scheduler) getRequestTime(table change.TableName) time.Time {
	return s.findRequestTime(func(waiting *request) bool { return !waiting.excludesName(table) })
}

// getLatestRequestTime is getRequestTime for any table.
func (s *scheduler) getLatestRequestTime() time.Time {
	return s.findRequestTime(func(*request) bool { return true })
}

func (s *scheduler) findRequestTime(isSelected func(*request) bool) (latest time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, waiting := range s.requests {
		if waiting.IsComplete && !waiting.progress.IsDone && waiting.startTime.After(latest) && isSelected(waiting) {
			latest = waiting.startTime
		}
	}
	return latest
}

func (r *request) update(tables []digestindex.Table, hasCurrentCatalog bool) {
	progress := Progress{IsDone: hasCurrentCatalog, Damage: []TableDamage{}}
	for _, table := range tables {
		if r.excludesTable(table) {
			continue
		}
		hasStarted, hasEnded :=
			table.Pass.Number >= r.requiredPasses[table.ID], table.Pass.Stage == digestindex.StageEnded
		if hasStarted && hasEnded && (table.QueuedCount == 0 || !table.IsBuilt) {
			delete(r.requiredPasses, table.ID)
		}
		isDone := r.requiredPasses[table.ID] == 0 && (table.IsBuilt || hasEnded)
		if isDone {
			progress.ReadBytes += table.Pass.SizeBytes
		} else if hasStarted {
			progress.ReadBytes += table.Pass.GetReadBytes()
		}
		progress.IsDone = progress.IsDone && isDone
		progress.TotalBytes += table.Pass.SizeBytes
		progress.RowCount += table.Root.Count
		damage := TableDamage{
			NewRowCount: table.CorrectionCount - r.initialCorrections[table.ID], KnownRowCount: table.DamagedCount,
			UnreadablePageCount: table.Pass.UnreadablePageCount,
		}
		if damage != (TableDamage{}) {
			damage.Table = table.Catalog.Name
			progress.Damage = append(progress.Damage, damage)
		}
	}
	slices.SortFunc(progress.Damage, func(a, b TableDamage) int { return a.Table.Compare(b.Table) })
	r.progress = progress
}
