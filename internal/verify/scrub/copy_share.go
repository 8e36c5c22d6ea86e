package scrub

import (
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// copyIdleTimeout is how long after the last sign of an initial copy the first pass leaves pages to it.
const copyIdleTimeout = 10 * time.Second

// copyShare divides the first pass of the primary's large tables between the scrub and the reads of initial copies, so
// that each row is read once. Either claims a range before it reads it. While a copy is active, the scrub claims only the
// ranges that the copy has passed without hashing them. The pass's own record says which those are, so a range that a copy
// omits is still hashed. It is safe for concurrent use.
type copyShare struct {
	service *Service
	index   *digestindex.Index

	mutex  sync.Mutex
	tables map[digestindex.TableID]*sharedTable
	// copyClaimCount is the number of open claims of copies.
	copyClaimCount int
}

type sharedTable struct {
	copyClaims, scrubClaims snapshot.RangeSet
	// copyEnd follows the last range that a copy has read.
	copyEnd snapshot.TupleID
	// rowsPerTupleID is that of the last range.
	rowsPerTupleID float64
}

// isShareable reports whether a copy's reads can serve the pass of table. They do not show the stored generated columns
// or the text of xml, and a table without a key needs a single snapshot.
func isShareable(table digestindex.Table) bool {
	return !table.IsBuilt && table.Pass.Stage == digestindex.StageReading && table.Pass.SizeBytes > foregroundChunkSize &&
		!table.Gap.IsOpen() && !table.Pass.LacksInserts && !table.Pass.ReadsKeysOnly &&
		!table.IsKeyless() && !table.HasGeneratedColumns() &&
		!slices.ContainsFunc(table.Catalog.Columns, tablesql.IsXML)
}

// ExpectReads implements backfill.RangeHasher.
func (s *Service) ExpectReads() { s.copyTime.Store(new(time.Now())) }

// ClaimRange implements backfill.RangeHasher.
func (s *Service) ClaimRange(definition *catalog.Table, tuples snapshot.Range) backfill.RangeClaim {
	s.ExpectReads()
	running, _ := s.scheduler.Get()
	if running == nil {
		return nil
	}
	table, claimed, isClaimed := running.share.claimForCopy(definition, tuples)
	if !isClaimed {
		return nil
	}
	return &copyRead{scheduler: running, table: table, requested: tuples, tuples: claimed}
}

func (s *copyShare) getTableLocked(id digestindex.TableID) *sharedTable {
	if s.tables[id] == nil {
		s.tables[id] = &sharedTable{}
	}
	return s.tables[id]
}

// claimForCopy omits the pages that were added after the start of the pass, whose rows the feed has hashed.
func (s *copyShare) claimForCopy(
	definition *catalog.Table, tuples snapshot.Range,
) (table digestindex.Table, claimed snapshot.Range, isClaimed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table, err := s.index.FindTable(definition.Name)
	if err != nil || !isShareable(table) {
		return table, tuples, false
	}
	shared := s.getTableLocked(table.ID)
	tuples.End = min(tuples.End, digestindex.PageRange{End: table.Pass.PageCount}.GetTuples().End)
	isSameColumn := func(a, b catalog.Column) bool { return a.Name == b.Name && a.SQLType == b.SQLType }
	if tuples.Start >= tuples.End || !slices.EqualFunc(definition.Columns, table.Catalog.Columns, isSameColumn) ||
		!shared.listUnclaimed(table.Pass).Subtract(shared.scrubClaims...).Covers(tuples) {
		shared.copyEnd = max(shared.copyEnd, tuples.End)
		return table, tuples, false
	}
	shared.copyClaims.AddRange(tuples)
	s.copyClaimCount++
	return table, tuples, true
}

// releaseCopyClaim reports whether the table has no other claim of a copy.
func (s *copyShare) releaseCopyClaim(id digestindex.TableID, tuples snapshot.Range, wasRead bool, rowCount int) (isLast bool) {
	s.service.ExpectReads()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := s.getTableLocked(id)
	shared.copyClaims.RemoveRange(tuples)
	if s.copyClaimCount--; wasRead {
		shared.copyEnd = max(shared.copyEnd, tuples.End)
	}
	if rowCount > 0 {
		shared.rowsPerTupleID = float64(rowCount) / float64(tuples.End-tuples.Start)
	}
	return len(shared.copyClaims) == 0
}

// estimateRowCount has a margin, because a chunk that outgrows its memory copies all of it.
func (s *copyShare) estimateRowCount(id digestindex.TableID, tuples snapshot.Range) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int(1.1 * s.getTableLocked(id).rowsPerTupleID * float64(tuples.End-tuples.Start))
}

// listUnclaimed returns the pending tuples that no copy is reading.
func (t *sharedTable) listUnclaimed(pass digestindex.Pass) snapshot.RangeSet {
	return pass.GetPendingTuples().Subtract(t.copyClaims...)
}

// listScrubTuples returns the pending tuples of table that the scrub may read now.
func (s *copyShare) listScrubTuples(table digestindex.Table) snapshot.RangeSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listScrubTuplesLocked(table)
}

func (s *copyShare) listScrubTuplesLocked(table digestindex.Table) snapshot.RangeSet {
	if !isShareable(table) {
		return table.Pass.GetPendingTuples()
	}
	shared, copyTime := s.getTableLocked(table.ID), s.service.copyTime.Load()
	if s.copyClaimCount == 0 && (copyTime == nil || time.Since(*copyTime) > copyIdleTimeout) {
		return table.Pass.GetPendingTuples()
	}
	return shared.listUnclaimed(table.Pass).Subtract(snapshot.Range{Start: shared.copyEnd, End: snapshot.EndOfTable})
}

// awaitsCopy reports whether the pass of table has pending tuples, all of which it leaves to a copy.
func (s *copyShare) awaitsCopy(table digestindex.Table) bool {
	return isShareable(table) && len(table.Pass.PendingPages) > 0 && len(s.listScrubTuples(table)) == 0
}

// claimForScrub returns nil if the scrub may no longer read tuples of a shareable table.
func (s *copyShare) claimForScrub(id digestindex.TableID, tuples snapshot.Range) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if table, err := s.index.GetTable(id); err != nil || !s.listScrubTuplesLocked(table).Covers(tuples) {
		return nil
	}
	shared := s.getTableLocked(id)
	shared.scrubClaims.AddRange(tuples)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		shared.scrubClaims.RemoveRange(tuples)
	}
}
