package scrub

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// minLoggedBytes is the size of a table from which the end of its first pass is logged.
const minLoggedBytes = 16 << 20

var errUnreadablePages = errors.New("unreadable pages prevent its first complete scrub; the PostgreSQL log names them")

// tableScrubber runs one job.
type tableScrubber struct {
	*scheduler
	// The TableState of table is that at the start of the job, apart from the Pass of a table with a key.
	table        digestindex.Table
	isBackground bool
	// rowsPerPage is that of the last chunk, rounded up, or 0 before the first.
	rowsPerPage atomic.Int64
}

// runPass completes the table's current pass, or a new one if that has ended, or precedes requiredPass
// or the start of the server. It returns earlier if the remaining pages are left to an initial copy.
func (s *tableScrubber) runPass(ctx context.Context, requiredPass uint32) error {
	readTable := s.readKeylessTable
	if !s.table.IsKeyless() {
		readTable = func(ctx context.Context) error { return s.readKeyedTable(ctx, requiredPass) }
	}
	if err := readTable(ctx); err != nil {
		return err
	}
	table, err := s.index.GetTable(s.table.ID)
	if err != nil || table.Pass.Stage != digestindex.StageEnded {
		return err
	}
	if rowCount := table.CorrectionCount - s.table.CorrectionCount; rowCount > 0 || table.Pass.UnreadablePageCount > 0 {
		s.service.env.Logger.Error("the scrub found storage damage",
			"table", table.Catalog.Name.String(), "row_count", rowCount,
			"unreadable_page_count", table.Pass.UnreadablePageCount)
	}
	if table.ScrubbedAt.IsZero() {
		return fmt.Errorf("table %s: %w", table.Catalog.Name, errUnreadablePages)
	}
	if !s.table.IsBuilt && table.Pass.SizeBytes >= minLoggedBytes {
		s.service.env.Logger.Info("hashed a table", "table", table.Catalog.Name.String(), "row_count", table.KeyCount)
	}
	return nil
}

func (s *tableScrubber) readKeyedTable(ctx context.Context, requiredPass uint32) (err error) {
	pass := s.table.Pass
	if pass.LacksInserts && !s.table.IsBuilt {
		return s.readBehindLoaders(ctx)
	}
	server, _ := s.service.server.Get()
	isOutdated := pass.Number < requiredPass || pass.PrecedesFailover ||
		server.Identity != "" && !server.isCoveredBy(pass.StartedAt) && server.getComparisonTime(s.table).IsZero()
	// A gap pass is no evidence about the storage, so it continues on any server.
	if !s.table.Gap.IsOpen() && (pass.Stage == digestindex.StageEnded || s.table.IsBuilt && isOutdated) {
		pass.Stage, err = digestindex.StageStarted, s.index.BeginPass(s.table.ID)
	}
	if err == nil && pass.Stage == digestindex.StageStarted {
		_, err = s.measurePages(ctx, s.service.pool)
	}
	if err != nil {
		return err
	}
	table, err := s.index.GetTable(s.table.ID)
	if err == nil {
		s.table.Pass = table.Pass
		err = s.readPendingPages(ctx, table)
	}
	if err == nil && isShareable(table) {
		if table, err = s.index.GetTable(s.table.ID); err != nil || len(table.Pass.PendingPages) > 0 {
			return err
		}
	}
	for err == nil {
		if hasEnded, err := s.index.EndPass(s.table.ID); hasEnded || err != nil {
			return err
		}
		err = readConcurrently(ctx, s, s.index.ListUnvisitedKeys, s.readKeys)
	}
	return err
}

func (s *tableScrubber) measurePages(ctx context.Context, querier postgres.Querier) (digestindex.Pass, error) {
	measured := *s.table.Catalog
	if err := catalog.MeasureSizes(ctx, querier, []*catalog.Table{&measured}); err != nil {
		return digestindex.Pass{}, err
	}
	return s.index.SetPassPages(s.table.ID, uint32(measured.PageCount), measured.SizeBytes)
}

func (s *tableScrubber) readQueuedKeys(ctx context.Context) error {
	return readConcurrently(ctx, s, s.index.ListQueuedKeys, s.readKeys)
}

func (s *tableScrubber) readKeys(ctx context.Context, keys []change.Tuple) error {
	var chunk *digestindex.Chunk
	read := func(reader *scanReader) error {
		table, err := s.index.GetTable(s.table.ID)
		if err == nil {
			chunk, err = reader.readKeys(ctx, keys, table.DuplicateCount > 0)
		}
		return err
	}
	return s.runScan(ctx, read, func(scan *digestindex.Scan) error { return scan.MergeKeys(chunk, keys) })
}

// readKeylessTable reads the whole table in one snapshot: a change does not say which of several equal
// rows it affects, so it cannot be attributed to a range of pages. The continuous scrub waits for its
// rate beforehand, to keep that snapshot short.
func (s *tableScrubber) readKeylessTable(ctx context.Context) error {
	if s.isBackground {
		if err := s.waitForRate(ctx, s.table.Pass.SizeBytes, true); err != nil {
			return err
		}
	}
	read := func(reader *scanReader) error {
		pass, err := s.measurePages(ctx, reader.conn)
		if err != nil {
			return err
		}
		for pages := range s.splitPages(pass, pass.GetPendingTuples()) {
			chunk, unreadableCount, err := reader.readPages(ctx, pages.tuples, 0)
			if err != nil {
				return err
			}
			if err := errors.Join(
				reader.scan.MergeTuples(chunk, pages.tuples, unreadableCount),
				s.foregroundLimiter.WaitForBytes(ctx, int(pages.byteCount)),
			); err != nil {
				return err
			}
		}
		return nil
	}
	if err := s.runScan(ctx, read, (*digestindex.Scan).MergeCounts); err != nil {
		return err
	}
	_, err := s.index.EndPass(s.table.ID)
	return err
}
