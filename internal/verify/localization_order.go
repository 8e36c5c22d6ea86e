package verify

import (
	"context"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

// maxBufferedDifferences is how many differences a localization collects before it waits for its predecessors. It also
// bounds one write, which locks the ledger for every other table.
const maxBufferedDifferences = 4096

// tableBuffer holds the differences of one table that a localization has not yet written.
type tableBuffer struct {
	mutex       sync.Mutex
	differences []localize.Difference
	// recorded is closed once the ledger has every difference.
	recorded chan struct{}
}

func (l *localization) planTables(comparison *localize.Comparison, outcomes map[change.TableName]localize.Outcome) {
	l.outcomes, l.tables = outcomes, map[change.TableName]*tableBuffer{}
	for table, outcome := range outcomes {
		if comparison.NeedsDescent(table, outcome) {
			l.tables[table] = &tableBuffer{recorded: make(chan struct{})}
		}
	}
	close(l.planned)
}

// waitForTable returns once the ledger has what every predecessor found in table, whatever they have left to write for
// other tables.
func (l *localization) waitForTable(ctx context.Context, table change.TableName) error {
	var firstEqual *localization
	for earlier := l.predecessor.Load(); earlier != nil; earlier = earlier.predecessor.Load() {
		if err := waitUntilClosed(ctx, earlier.planned); err != nil {
			return err
		}
		var written <-chan struct{}
		switch outcome := earlier.outcomes[table]; {
		case earlier.tables[table] != nil:
			written = earlier.tables[table].recorded
		case outcome == localize.OutcomeSchemaMismatch:
			written = earlier.done
		case outcome == localize.OutcomeEqual && !earlier.isDifferenceUnchanged():
			firstEqual = earlier
		}
		if written != nil {
			if err := waitUntilClosed(ctx, written); err != nil {
				return err
			}
			break
		}
	}
	if firstEqual == nil {
		return nil
	}
	// That localization would close the table's differences only at its end.
	primaryRows := firstEqual.newPrimaryRowReader()
	defer primaryRows.close()
	if err := l.cursors.markUncertain(l); err != nil {
		return err
	}
	return l.cursors.ledger.FinishTable(firstEqual.describeComparison(&primaryRows), table, localize.OutcomeEqual)
}

func (l *localization) bufferDifferences(
	ctx context.Context, table change.TableName, differences []localize.Difference,
) error {
	buffer := l.tables[table]
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	buffer.differences = append(buffer.differences, differences...)
	if l.bufferedCount.Add(int64(len(differences))) < maxBufferedDifferences {
		return nil
	}
	return l.flushTable(ctx, table)
}

// flushTable needs exclusive use of the table's buffer.
func (l *localization) flushTable(ctx context.Context, table change.TableName) error {
	if err := l.waitForTable(ctx, table); err != nil {
		return err
	}
	if err := l.cursors.markUncertain(l); err != nil {
		return err
	}
	buffer := l.tables[table]
	for differences := range slices.Chunk(buffer.differences, maxBufferedDifferences) {
		if err := l.cursors.ledger.RecordDifferences(l.describeComparison(&l.primaryRows), differences); err != nil {
			return err
		}
	}
	l.bufferedCount.Add(-int64(len(buffer.differences)))
	buffer.differences = nil
	return nil
}

func (l *localization) finishTable(ctx context.Context, table change.TableName, outcome localize.Outcome) error {
	if err := l.flushTable(ctx, table); err != nil {
		return err
	}
	if err := l.cursors.ledger.FinishTable(l.describeComparison(&l.primaryRows), table, outcome); err != nil {
		return err
	}
	close(l.tables[table].recorded)
	return nil
}

// cursorWriter keeps the stored cursor of one replica uncertain through the latest checkpoint that has been written to
// the ledger, because the localizations can be interrupted at any time.
type cursorWriter struct {
	ledger *ledger.Ledger
	site   string

	mutex sync.Mutex
	saved ledger.Cursor
}

// markUncertain must precede each write of writer to the ledger.
func (w *cursorWriter) markUncertain(writer *localization) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.saved.UncertainPosition = max(w.saved.UncertainPosition, writer.previousCursor.UncertainPosition,
		writer.pair.primary.Position)
	return w.ledger.SaveCursor(w.site, w.saved)
}

func (w *cursorWriter) saveCursor(cursor ledger.Cursor) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.saved.UncertainPosition > cursor.Position {
		cursor.UncertainPosition = max(cursor.UncertainPosition, w.saved.UncertainPosition)
	}
	w.saved = cursor
	return w.ledger.SaveCursor(w.site, cursor)
}
