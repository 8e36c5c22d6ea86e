package scrub

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// runGapPass finds the writes of the table that the feed has lost; see digestindex.Gap.
func (s *tableScrubber) runGapPass(ctx context.Context) (err error) {
	// The pass expects the index to have each row with an old xmin, also one that was committed after the gap.
	if err := s.service.hasher.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	if s.table.IsKeyless() {
		err = s.readKeylessTable(ctx)
	} else {
		err = s.readKeyedTable(ctx, 0)
	}
	if err != nil {
		return err
	}
	unexplainedCount, err := s.index.CloseGap(s.table.ID)
	if unexplainedCount > 0 {
		s.service.env.Logger.Error("rows are absent after a gap in the feed, and the WAL does not show their deletion",
			"table", s.table.Catalog.Name.String(), "row_count", unexplainedCount)
	}
	return err
}

// readAroundGap calls read, which adds the rows of a reader to chunk. In a gap pass it does so separately for the
// rows that may have been written in the gap and for the older ones, of which it reads only the keys if skipsValues.
func (r *scanReader) readAroundGap(ctx context.Context, chunk *digestindex.Chunk, skipsValues bool,
	read func(*snapshot.Reader, snapshot.RowHandler) error) error {
	handle := r.getRowHandler(ctx, chunk)
	if !r.table.Gap.IsOpen() {
		return read(r.reader, handle)
	}
	reader := *r.reader
	reader.Condition = tablesql.FormatWrittenSince(r.table.Gap.OldestXID)
	if err := read(&reader, handle); err != nil {
		return err
	}
	reader.Condition = fmt.Sprintf("NOT (%s)", reader.Condition)
	if skipsValues && !r.table.IsKeyless() {
		reader.Columns, reader.ExtraExpression, handle = tablesql.GetKeyColumns(r.table.Catalog), "", chunk.AddKey
	}
	defer chunk.MarkAsPrecedingGap(chunk.GetRowCount())
	return read(&reader, handle)
}
