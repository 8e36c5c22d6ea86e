package digestindex

import (
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

// A gap is a stretch of the copy's WAL that the feed has lost. The index continues after it, as a record of what the
// rows were before. Unless the WAL lets it read only the MissedRows of a table, one pass, the gap pass, gives
// each difference one of three answers:
//
//   - The gap's WAL has the write: the stored row is among Gap.Writers, the WAL names the absent key, or the table has
//     exactly as many rows as the inserts and deletes leave. The index follows storage.
//   - The stored row is not among Gap.Writers, so the gap provably did not write it. The difference is damage.
//   - Neither is known. The index follows storage, and sets TableState.UnprovenPosition.

// pageSize is the usual size of a heap page. It only paces a gap pass.
const pageSize = 8192

// Horizon bounds the transactions that the index lacks.
type Horizon = walscan.Horizon

// Gap describes the changes of one table that the feed has lost. It is the zero value once the gap pass has ended.
type Gap struct {
	// OldestXID is the lowest ID that a transaction of the gap can have.
	OldestXID uint32 `json:"OldestXID"`
	// Writers is nil if they are unknown. The gap may then have written each row from OldestXID on.
	Writers *walscan.Writers `json:"possible_writers,omitempty"`
	// HasEveryWrite is true if the WAL of each write of the table was read.
	HasEveryWrite bool `json:"has_every_write,omitempty"`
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
	// Horizon precedes them.
	Horizon Horizon
	// NextXID follows all of them.
	NextXID uint64
}

// SkipGap moves the feed to cursor, and makes each table that the gap may have written pending. The history of the
// server must contain every applied transaction. The owner must reopen the index, which ends the open scans.
func (x *Index) SkipGap(cursor Cursor, horizon Horizon, evidence GapEvidence) error {
	return x.updateResolved(func() error {
		for _, t := range slices.Collect(maps.Values(x.trees.tables.byID)) {
			if err := x.skipTableGap(t, evidence); err != nil {
				return err
			}
		}
		x.state.Cursor, x.state.Horizon = cursor, horizon
		x.queue.updateState(func(state *feedState) { state.cursor, state.horizon = cursor, horizon })
		return nil
	})
}

func (x *Index) skipTableGap(t *table, evidence GapEvidence) error {
	writes, hasEveryWrite := evidence.Writes.Get(t.FileNode), evidence.HasEveryWrite(t.Catalog.OID)
	removedKeys, oldestXID := writes.DecodeKeys(t.Catalog), max(1, uint32(evidence.Horizon.OldestXID))
	hasUnnamedRemovals := int64(len(removedKeys)) < writes.RemovedCount
	needsPass := !hasEveryWrite || hasUnnamedRemovals || t.IsKeyless() && (!t.IsBuilt || t.Gap.IsOpen())
	// The file of a truncated table is unknown until the next checkpoint, so another TRUNCATE would not show.
	// It may also have adopted the file of a TRUNCATE in the gap.
	if t.AdoptsFileNode || writes.IsNewFile || !t.IsBuilt && (needsPass || t.Pass.LacksInserts || t.Pass.ReadsKeysOnly) {
		x.catalog.dropTable(t)
		return nil
	}
	x.trees.markDirty(t)
	if needsPass || t.Gap.IsOpen() {
		writers := evidence.Horizon.GetWriters(evidence.NextXID)
		if evidence.HasEveryCommit {
			writers = evidence.GetWriters(t.Catalog.OID, t.FileNode)
		}
		t.openGap(oldestXID, &writers)
		t.Gap.NextXID, t.Gap.ExpectedRowCount = uint32(evidence.NextXID), t.Gap.ExpectedRowCount+writes.NetRowCount
		t.Gap.HasEveryWrite = t.Gap.HasEveryWrite && hasEveryWrite
	}
	if needsPass {
		t.beginPass()
	} else {
		x.writer.addMissedRows(t, writes.Locations, oldestXID)
	}
	// A key that was inserted again has a new row version, which adds it.
	for keys := range slices.Chunk(removedKeys, keyBatchLength) {
		if err := x.writer.modifyRows(t, keys, func([]byte, *row) row { return row{} }); err != nil {
			return err
		}
	}
	return nil
}

// openGap adds writers, which is nil for every transaction from oldestXID on, to the gap of the table.
func (s *TableState) openGap(oldestXID uint32, writers *walscan.Writers) {
	switch {
	case !s.Gap.IsOpen():
		s.Gap = Gap{
			OldestXID: oldestXID, Writers: writers, ExpectedRowCount: s.Root.Count,
			HasEveryWrite: true, CorrectionCount: s.CorrectionCount, SizeBytes: s.Pass.SizeBytes,
		}
	case s.Gap.Writers != nil && writers != nil:
		s.Gap.Writers = new(s.Gap.Writers.Union(*writers))
	default:
		s.Gap.Writers = nil
	}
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
		write.next.count = previous.count
	}
}

// CloseGap follows the gap pass of a table. The rows that it has not found are deleted ones: provably if the WAL accounts for
// the number of rows.
func (x *Index) CloseGap(id TableID) error {
	passed, err := x.GetTable(id)
	if err != nil {
		return err
	}
	// A row that damage has added would conceal one that it has removed.
	gap, origin := passed.Gap, OriginBuild
	if gap.HasEveryWrite && (!gap.HasAbsentRows || gap.ExpectedRowCount == passed.Root.Count && gap.CorrectionCount == passed.CorrectionCount) {
		origin = OriginWAL
	}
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
		return next
	}
	if gap.HasAbsentRows && err == nil {
		isUndecided := func(_ *TableState, r *row) bool { return r.origin == originAbsentAfterGap }
		err = x.listKeys(id, prefixRow, isUndecided, func(keys []change.Tuple) error {
			return x.modifyRows(&passed, keys, decide)
		})
	}
	if err != nil {
		return err
	}
	return x.updateTable(id, func(t *table) error {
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
