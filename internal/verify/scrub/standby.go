package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/readiness"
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

// StandbyStatus describes a physical standby that the copy's connection string lists.
type StandbyStatus struct {
	Address string `json:"address"`
	// ComparedAt is the start of the oldest comparison of a table. It is zero until each has had one.
	ComparedAt time.Time       `json:"compared_at,omitzero"`
	Damage     []StandbyDamage `json:"damage,omitempty"`
	// DamagedIndexes are qualified and quoted for SQL.
	DamagedIndexes []string `json:"damaged_indexes,omitempty"`
	// UncheckedIndexes has the B-trees for which the last check had no result. Only a Progress lists them.
	UncheckedIndexes []IndexFinding `json:"unchecked_indexes,omitempty"`
	// Error says why the standby is not being read.
	Error string `json:"error,omitempty"`
}

// StandbyDamage is a table that a standby stores differently from its intact leader.
type StandbyDamage struct {
	// Table is quoted for SQL.
	Table string `json:"table"`
	// RowCount includes the rows of the pages that were read together with an unreadable one.
	RowCount int64 `json:"row_count"`
}

// DescribeDamage returns one sentence, with its remedy, for each damaged table or index.
func (s StandbyStatus) DescribeDamage() (sentences []string) {
	for _, condition := range s.listDamage() {
		sentences = append(sentences, condition.Message+"; "+condition.Remedy)
	}
	return sentences
}

func (s StandbyStatus) listDamage() (conditions []readiness.Condition) {
	for _, damage := range s.Damage {
		rows := english.Plural(int(damage.RowCount), "damaged row", "")
		message := fmt.Sprintf("standby %s has %s in table %s", s.Address, rows, damage.Table)
		conditions = append(conditions, s.newCondition(message, "VACUUM FULL "+damage.Table))
	}
	for _, name := range s.DamagedIndexes {
		message := fmt.Sprintf("standby %s has the damaged index %s", s.Address, name)
		conditions = append(conditions, s.newCondition(message, "REINDEX INDEX CONCURRENTLY "+name))
	}
	return conditions
}

func (s StandbyStatus) newCondition(message, remedySQL string) readiness.Condition {
	return readiness.Condition{
		Kind: readiness.KindStandby, IsTargetOnly: true, Name: readiness.FormatName(readiness.KindStandby, s.Address),
		Message: message,
		Remedy: "do not fail over to it: create it again with pg_basebackup, or run " + remedySQL +
			" on the server that it follows, and then run lagproof scrub",
	}
}

// standbyTable is the stored state of one file of one table on a standby.
type standbyTable struct {
	Name     string `json:"name"`
	FileNode uint32 `json:"file_node"`
	// ComparedAt is the start of the last complete comparison, which found DamagedRowCount.
	ComparedAt      time.Time `json:"compared_at,omitzero"`
	DamagedRowCount int64     `json:"damaged_row_count"`
	// Process is the standby's result of processSQL at the end of that comparison.
	Process string `json:"process,omitempty"`
	// The comparison that began at StartedAt has found DifferingRowCount before NextPage.
	StartedAt         time.Time `json:"started_at,omitzero"`
	NextPage          uint32    `json:"next_page"`
	DifferingRowCount int64     `json:"differing_row_count"`
	// StartCorrectionCount is getRepairedCount at StartedAt, and CorrectionCount is the same at ComparedAt.
	StartCorrectionCount int64 `json:"start_correction_count"`
	CorrectionCount      int64 `json:"correction_count"`
	// IndexesCheckedAt is the start of the last check of the table's B-trees, which found DamagedIndexes.
	IndexesCheckedAt time.Time `json:"indexes_checked_at,omitzero"`
	DamagedIndexes   []string  `json:"damaged_indexes,omitempty"`
	// HasCheckedEveryIndex is true if that check had a result for each B-tree.
	HasCheckedEveryIndex bool `json:"has_checked_every_index,omitempty"`
	// DamagedFileNodes corresponds to DamagedIndexes by index. The file of release 63c854af lacks it.
	DamagedFileNodes []uint32 `json:"damaged_file_nodes,omitempty"`
	// uncheckedIndexes are those for which the last check had no result.
	uncheckedIndexes []IndexFinding
}

// getRepairedCount returns the number of damaged rows that the leader has had, or 0 while one of them is not repaired.
func getRepairedCount(table digestindex.Table) int64 {
	if table.DamagedCount > 0 {
		return 0
	}
	return table.CorrectionCount
}

// precedesRepair reports whether the leader was repaired after the last complete comparison began. A standby
// that still has a page which the leader lost replays the repair too, and then has the rows of that page twice.
func (r standbyTable) precedesRepair(table digestindex.Table) bool {
	repairedCount := getRepairedCount(table)
	return repairedCount > 0 && repairedCount != r.CorrectionCount
}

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

// compareTable continues the table's comparison, and begins it anew for a later request.
func (s *standbyScrubber) compareTable(
	ctx context.Context, checker *standbyIndexChecker, table digestindex.Table,
) error {
	comparer := checker.comparer
	table, err := s.scheduler.index.GetTable(table.ID)
	if err != nil {
		return errTableChanged
	}
	definition, err := loadCurrentTable(ctx, comparer, table)
	if err != nil {
		return err
	}
	record := s.tables[definition.OID]
	pageCount := uint32(definition.PageCount)
	pageSize := max(1, definition.SizeBytes/max(1, definition.PageCount))
	chunkPageCount := uint32(max(1, backgroundChunkSize/pageSize))
	if record.StartCorrectionCount != getRepairedCount(table) {
		record.StartedAt, record.StartCorrectionCount = time.Time{}, getRepairedCount(table)
	}
	for {
		if record.StartedAt.IsZero() || record.StartedAt.Before(s.scheduler.getRequestTime(definition.Name)) {
			record.StartedAt, record.NextPage, record.DifferingRowCount = time.Now(), 0, 0
		}
		if record.NextPage >= pageCount {
			break
		} else if !s.isRequested(table) && s.hasNewRequest() {
			return errPreempted
		}
		pages := digestindex.PageRange{Start: record.NextPage, End: min(pageCount, record.NextPage+chunkPageCount)}
		if err := s.scheduler.waitForRate(
			ctx, int64(pages.End-pages.Start)*pageSize, !s.isRequested(table),
		); err != nil {
			return err
		}
		rowCount, err := comparer.comparePages(ctx, definition, pages)
		if err != nil && !errors.Is(err, errLeaderIsDamaged) {
			return err
		}
		record.NextPage, record.DifferingRowCount = pages.End, record.DifferingRowCount+rowCount
		s.update(func() { s.tables[definition.OID] = record })
		if time.Since(s.saveTime) > saveInterval {
			_ = s.save() // The end of the round reports a lasting failure.
		}
	}
	return s.finishComparison(ctx, checker, table, record)
}

// finishComparison takes the record of a comparison that has read every page.
func (s *standbyScrubber) finishComparison(
	ctx context.Context, checker *standbyIndexChecker, table digestindex.Table, record standbyTable,
) (err error) {
	comparer, definition := checker.comparer, table.Catalog
	if err := comparer.standby.QueryRow(ctx, "SELECT "+processSQL).Scan(&record.Process); err != nil {
		return err
	}
	hasDifferences := record.DifferingRowCount > 0
	if hasDifferences {
		if record.DifferingRowCount, err = s.attributeDifferences(ctx, table, record.DifferingRowCount); err != nil {
			return err
		}
	}
	record.ComparedAt, record.DamagedRowCount, record.StartedAt =
		record.StartedAt, record.DifferingRowCount, time.Time{}
	defer s.update(func() { s.tables[definition.OID] = record })
	if record.DamagedRowCount > 0 && record.precedesRepair(table) {
		err := s.rewriteTable(ctx, definition.Name)
		if err == nil {
			record.DamagedRowCount = 0
			err = comparer.waitForReplay(ctx)
		}
		if err != nil && !errors.Is(err, ErrTableTooLarge) {
			return fmt.Errorf("rewrite the repaired table %s: %w", definition.Name, err)
		}
	}
	record.CorrectionCount = record.StartCorrectionCount
	// amcheck reports a damaged row as a missing index entry.
	if hasDifferences || table.DamagedCount > 0 {
		return nil
	}
	// A repair does not wait for the indexes, but the scrub command does.
	s.update(func() {
		stored := s.tables[definition.OID]
		stored.CorrectionCount = record.CorrectionCount
		s.tables[definition.OID] = stored
	})
	return checker.checkTable(ctx, table, &record)
}

// rewriteTable completes a repair of the leader, by replacing the pages of the standby.
func (s *standbyScrubber) rewriteTable(ctx context.Context, table change.TableName) error {
	env := s.service.env
	conn, err := postgres.Connect(ctx, env.GetDatabase(), "scrub")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	env.Logger.Info("a standby differs from a repaired table", "address", s.address, "table", table.String())
	return RewriteTable(ctx, conn, table, int64(env.Config.Repair.MaxRewriteSize))
}

func loadCurrentTable(ctx context.Context, comparer *pageComparer, table digestindex.Table) (*catalog.Table, error) {
	definition, err := catalog.LoadTable(ctx, comparer.leader, table.Catalog.Name)
	if err != nil {
		return nil, err
	}
	if definition == nil || definition.OID != table.Catalog.OID {
		return nil, errTableChanged
	}
	return definition, catalog.MeasureSizes(ctx, comparer.leader, []*catalog.Table{definition})
}

// attributeDifferences returns rowCount if a new pass proves the leader intact. Otherwise the damage may be
// the leader's, which is a mismatch, and the result is 0.
func (s *standbyScrubber) attributeDifferences(
	ctx context.Context, before digestindex.Table, rowCount int64,
) (int64, error) {
	if err := s.service.ScrubTable(ctx, before.Catalog.Name); err != nil {
		return 0, err
	}
	after, err := s.scheduler.index.GetTable(before.ID)
	if err != nil {
		return 0, errTableChanged
	}
	if before.DamagedCount+after.DamagedCount+after.Pass.UnreadablePageCount > 0 ||
		after.CorrectionCount != before.CorrectionCount {
		return 0, nil
	}
	s.service.env.Logger.Error("the scrub found damage on a standby",
		"address", s.address, "table", before.Catalog.Name.String(), "row_count", rowCount)
	return rowCount, nil
}

// getStatus returns false for a host that is not known to be a standby.
func (s *standbyScrubber) getStatus() (StandbyStatus, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := StandbyStatus{Address: s.address}
	for position, oid := range slices.Sorted(maps.Keys(s.tables)) {
		record := s.tables[oid]
		if position == 0 || record.ComparedAt.Before(status.ComparedAt) {
			status.ComparedAt = record.ComparedAt
		}
		status.DamagedIndexes = append(status.DamagedIndexes, record.DamagedIndexes...)
		if record.DamagedRowCount > 0 {
			status.Damage = append(status.Damage, StandbyDamage{Table: record.Name, RowCount: record.DamagedRowCount})
		}
	}
	if s.isBehind {
		status.Error = errStandbyLags.Error()
	} else if s.err != nil {
		status.Error = s.err.Error()
	}
	return status, !errors.Is(s.err, postgres.ErrNotStandby)
}

// listUncheckedIndexes returns those of the checks since startTime.
func (s *standbyScrubber) listUncheckedIndexes(startTime time.Time) (findings []IndexFinding) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, oid := range slices.Sorted(maps.Keys(s.tables)) {
		if record := s.tables[oid]; !record.IndexesCheckedAt.Before(startTime) {
			findings = append(findings, record.uncheckedIndexes...)
		}
	}
	return findings
}

// listConditions returns why a failover to this host could give wrong results after a cutover to the copy.
func (s *standbyScrubber) listConditions(repairedTables []digestindex.Table) (conditions []readiness.Condition) {
	status, isStandby := s.getStatus()
	if !isStandby {
		return nil
	}
	conditions = status.listDamage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, table := range repairedTables {
		if status.Error == "" && s.tables[table.Catalog.OID].precedesRepair(table) {
			const format = "the scrub has not read table %s on standby %s since its repair"
			conditions = append(conditions, readiness.Condition{
				Kind: readiness.KindScrub, IsTargetOnly: true, Remedy: "wait for the scrub",
				Message: fmt.Sprintf(format, table.Catalog.Name, s.address),
			})
		}
	}
	return conditions
}

// hasAnswered reports whether each of tables was compared since the start of polled, or the host cannot be read.
func (s *standbyScrubber) hasAnswered(polled *request, tables []digestindex.Table) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return !s.attemptTime.Before(polled.startTime)
	}
	return s.isBehind || !slices.ContainsFunc(tables, func(table digestindex.Table) bool {
		return !polled.excludesTable(table) && s.tables[table.Catalog.OID].ComparedAt.Before(polled.startTime)
	})
}
