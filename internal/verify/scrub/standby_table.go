package scrub

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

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
