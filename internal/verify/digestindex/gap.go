package digestindex

import (
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

// A gap is a stretch of the copy's WAL that the feed has lost. The index continues after it, as a witness of what the
// rows were before. One pass of each table, the gap pass, gives each difference one of three answers:
//
//   - The gap's WAL has the write: the stored row is among Gap.Writers, the WAL names the absent key, or the table has
//     exactly as many rows as the inserts and deletes leave. The index follows storage.
//   - The gap provably did not write the row. The difference is damage.
//   - Neither is known. The index follows storage, and sets TableState.UnprovenPosition.

// pageSize is the usual size of a heap page. It only paces a gap pass.
const pageSize = 8192

// Horizon bounds the transactions that the index lacks.
type Horizon = walscan.Horizon

// Gap describes the changes of one table that the feed has lost. It is the zero value once the gap pass has ended.
type Gap struct {
	// OldestXID is the lowest ID that a transaction of the gap can have.
	OldestXID uint32 `json:"OldestXID"`
	// Writers is nil if an earlier release opened the gap. It may then have written each row from OldestXID on.
	Writers *walscan.Writers `json:"possible_writers,omitempty"`
	// HasEveryWrite is true if the WAL of each write of the table was read.
	HasEveryWrite bool `json:"has_every_write,omitempty"`
	// HasUnnamedRemovals is true if the index may have a row that the application has removed.
	HasUnnamedRemovals bool `json:"has_unnamed_removals,omitempty"`
	// NextXID follows the transactions of the gap.
	NextXID uint32 `json:"next_xid,omitempty"`
	// ExpectedRowCount is the number of rows that the WAL leaves at the cursor, if HasEveryWrite.
	ExpectedRowCount int64 `json:"ExpectedRowCount"`
	// HasAbsentRows is true if a row may have originAbsentAfterGap.
	HasAbsentRows bool `json:"HasAbsentRows"`
	// IsCounted is true once the pass of a keyless table has begun to replace its counts.
	IsCounted bool `json:"IsCounted"`
	// CorrectionCount and SizeBytes are those of the table and its pass before the gap.
	CorrectionCount int64 `json:"CorrectionCount"`
	SizeBytes       int64 `json:"SizeBytes"`
}

// IsOpen reports whether the table awaits its gap pass.
func (g Gap) IsOpen() bool { return g.OldestXID != 0 }

// GapEvidence is what is known about the transactions of a gap.
type GapEvidence struct {
	*walscan.Gap
	// NextXID follows all of them.
	NextXID uint64
}

// SkipGap moves the feed to cursor, and makes each table pending until its gap pass ends. The history of the
// server must contain every applied transaction. The owner must reopen the index, which ends the open scans.
func (x *Index) SkipGap(cursor Cursor, horizon Horizon, evidence GapEvidence) error {
	return x.updateResolved(func() error {
		for _, t := range slices.Collect(maps.Values(x.trees.tables.byID)) {
			// The file of a truncated table is unknown until the next checkpoint, so another TRUNCATE would not show.
			// It may also have adopted the file of a TRUNCATE in the gap.
			var err error
			if t.IsBuilt && !t.AdoptsFileNode && !evidence.Writes[t.FileNode].IsNewFile {
				err = x.writer.openGap(t, evidence)
			} else {
				x.catalog.dropTable(t)
			}
			if err != nil {
				return err
			}
		}
		x.state.Cursor, x.state.Horizon = cursor, horizon
		x.queue.updateState(func(state *feedState) { state.cursor, state.horizon = cursor, horizon })
		return nil
	})
}

func (w *rowWriter) openGap(t *table, evidence GapEvidence) error {
	w.trees.markDirty(t)
	writes, writers := evidence.Writes[t.FileNode], evidence.GetWriters(t.Catalog.OID, t.FileNode, evidence.NextXID)
	if !t.Gap.IsOpen() {
		t.Gap = Gap{
			OldestXID: max(1, uint32(evidence.Horizon.OldestXID)), Writers: &writers, ExpectedRowCount: t.Root.Count,
			HasEveryWrite: true, CorrectionCount: t.CorrectionCount, SizeBytes: t.Pass.SizeBytes,
		}
	} else if t.Gap.Writers != nil {
		t.Gap.Writers = new(t.Gap.Writers.Union(writers))
	}
	t.Gap.NextXID = uint32(evidence.NextXID)
	t.Gap.ExpectedRowCount += writes.NetRowCount
	t.Gap.HasEveryWrite = t.Gap.HasEveryWrite && evidence.HasEveryWrite(t.Catalog.OID)
	removedKeys := writes.DecodeKeys(t.Catalog)
	t.Gap.HasUnnamedRemovals = t.Gap.HasUnnamedRemovals || int64(len(removedKeys)) < writes.RemovedCount
	t.beginPass()
	// A key that was inserted again has a new xmin, so the gap pass adds it.
	for keys := range slices.Chunk(removedKeys, keyBatchLength) {
		if err := w.modifyRows(t, keys, func([]byte, *row) row { return row{} }); err != nil {
			return err
		}
	}
	return nil
}

// amendKeyedWrite adjusts a write of the feed to a table whose gap is open.
func (g *Gap) amendKeyedWrite(write *keyedWrite, passNumber uint32) {
	switch {
	case write.oldKey == nil:
		g.ExpectedRowCount++
	case write.newKey == nil:
		g.ExpectedRowCount--
	case write.operation.isPartial:
		// The gap may have changed the values that the update kept.
		write.next.isQueued = write.next.isQueued || write.oldRow.isQueued || write.oldRow.pass != passNumber
	}
}

// amendKeylessWrite is amendKeyedWrite for a table without a key.
func (g *Gap) amendKeylessWrite(write *keylessWrite) {
	g.ExpectedRowCount += write.increment
	previous := &write.previous
	write.isOfDamagedRow = previous.origin.IsDamage() && previous.origin != originAbsentAfterGap
	if g.IsCounted {
		write.next.count = previous.count + write.increment
	} else if write.increment < 0 {
		// Until the gap pass merges its counts, the deleted row may be one that the gap inserted.
		write.next.count, g.HasUnnamedRemovals = previous.count, true
	}
}

// chooseAbsentOrigin returns the origin of the rows that the ended gap pass has not found. OriginBuild stands for unproven.
func (s *TableState) chooseAbsentOrigin() Origin {
	switch gap := s.Gap; {
	case !gap.HasEveryWrite:
		return OriginBuild
	case !gap.HasAbsentRows || gap.ExpectedRowCount == s.Root.Count && gap.CorrectionCount == s.CorrectionCount:
		// A row that damage has added would conceal one that it has removed.
		return OriginWAL
	case gap.HasUnnamedRemovals:
		return OriginBuild
	default:
		return OriginUnexplained
	}
}

// CloseGap follows the gap pass of a table. It returns the number of absent rows that the gap provably did not delete.
func (x *Index) CloseGap(id TableID) (unexplainedCount int64, err error) {
	passed, err := x.GetTable(id)
	if err != nil {
		return 0, err
	}
	gap, origin := passed.Gap, passed.chooseAbsentOrigin()
	if origin == OriginBuild {
		err = x.updateTable(id, func(t *table) error {
			t.UnprovenPosition = max(t.UnprovenPosition, x.state.Cursor.Position)
			return nil
		})
	}
	decide := func(_ []byte, previous *row) row {
		next := *previous
		if next.origin == originAbsentAfterGap {
			next.origin = origin
		}
		if next.origin == OriginUnexplained {
			unexplainedCount++
		}
		return next
	}
	if gap.HasAbsentRows && err == nil {
		isUndecided := func(_ *TableState, r *row) bool { return r.origin == originAbsentAfterGap }
		err = x.listKeys(id, prefixRow, isUndecided, func(keys []change.Tuple) error {
			return x.modifyRows(&passed, keys, decide)
		})
	}
	if err != nil {
		return 0, err
	}
	return unexplainedCount, x.updateTable(id, func(t *table) error {
		// The gap pass is no scrub, so it does not postpone the next one.
		t.Gap, t.Pass.StartedAt, t.Pass.SizeBytes = Gap{}, t.ScrubbedAt, gap.SizeBytes
		return nil
	})
}

// HasFollowedWritesSince reports whether the table was indexed no later than position. A difference from its rows at that
// position which the gaps since provably did not write is then marked as damage.
func (s *TableState) HasFollowedWritesSince(position change.Position) bool {
	return s.BuildPosition <= position
}

// HasProvenWritesSince reports whether the WAL has shown each change of the table's digests that follows position.
func (s *TableState) HasProvenWritesSince(position change.Position) bool {
	return s.HasFollowedWritesSince(position) && s.UnprovenPosition <= position && !s.Gap.IsOpen()
}
