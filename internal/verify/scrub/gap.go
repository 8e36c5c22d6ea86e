package scrub

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// runGapPass finds the writes of the table that the feed has lost; see digestindex.Gap.
func (s *tableScrubber) runGapPass(ctx context.Context) (err error) {
	if s.table.IsKeyless() {
		// Its pages are merged before the feed has passed their snapshot, so no later commit may have an old ID.
		if err := capture.WaitForOpenTransactions(ctx, s.service.pool); err != nil {
			return err
		}
	}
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
	return s.index.CloseGap(s.table.ID)
}

// readAroundGap calls read, which adds the rows of a reader to chunk. In a gap pass it does so separately for the rows
// that the gap may have written and for the others, of which it reads only the keys if skipsValues.
func (r *scanReader) readAroundGap(ctx context.Context, chunk *digestindex.Chunk, skipsValues bool,
	read func(*snapshot.Reader, snapshot.RowHandler) error) error {
	handle, gap := r.getRowHandler(ctx, chunk), r.table.Gap
	if !gap.IsOpen() {
		return read(r.reader, handle)
	}
	written := tablesql.FormatWrittenSince(gap.OldestXID)
	if gap.Writers != nil {
		written = gap.Writers.FormatCondition()
	}
	if gap.Writers != nil && r.table.IsKeyless() {
		// The pages of such a table are merged before the feed has passed their snapshot.
		written += " OR " + tablesql.FormatWrittenSince(gap.NextXID)
	}
	reader, rowCount := *r.reader, chunk.GetRowCount()
	reader.Condition = fmt.Sprintf("(%s)", written)
	if err := read(&reader, handle); pgerrcode.IsDataException(postgres.GetSQLState(err)) {
		// The index lacks this row version, so isDamage must not accept the error: the gap would close without the row.
		return fmt.Errorf("table %s has a new value that the server cannot output (SQLSTATE %s); correct or delete its row",
			r.table.Catalog.Name, postgres.GetSQLState(err))
	} else if err != nil {
		return err
	}
	if !gap.HasEveryWrite {
		chunk.MarkAsUnknown(rowCount)
	}
	reader.Condition = fmt.Sprintf("NOT (%s)", written)
	if skipsValues && !r.table.IsKeyless() {
		reader.Columns, reader.ExtraExpression, handle = tablesql.GetKeyColumns(r.table.Catalog), "", chunk.AddKey
	}
	defer chunk.MarkAsPrecedingGap(chunk.GetRowCount())
	return read(&reader, handle)
}
