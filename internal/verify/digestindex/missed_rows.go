package digestindex

import (
	"encoding/binary"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/pg/walscan"
)

// If the WAL of a gap names every removed key of a table, the index needs only the row versions that the gap wrote, whose
// locations the WAL has too. It merges them like late writes of the feed, so the table's pass keeps its progress, and the
// table is pending only until then. A version that is no longer visible has been replaced by a write that the feed delivers.

// missedBatchLength is the number of locations in one record.
const missedBatchLength = 4000

// MissedRows counts the stored batches of locations of one table.
type MissedRows struct {
	BatchCount int `json:"batch_count"`
	// LastBatchNumber is that of the newest batch.
	LastBatchNumber uint32 `json:"last_batch_number"`
	// OldestXID is the lowest ID of a transaction that can have written them.
	OldestXID uint32 `json:"oldest_xid"`
	// HasRemovals is true if the feed has meanwhile removed a row of a table without a key. That can be a missed row or an
	// equal one, so only a gap pass can count them.
	HasRemovals bool `json:"has_removals,omitempty"`
}

// MissedBatch has ascending locations of row versions that a gap wrote.
type MissedBatch struct {
	number    uint32
	Locations []walscan.RowLocation
}

// HasMissedRows reports whether the table awaits MergeMissedRows. No other Scan can begin meanwhile.
func (s *TableState) HasMissedRows() bool { return s.Missed.BatchCount > 0 }

func getMissedBatchKey(id TableID, number uint32) []byte {
	return binary.BigEndian.AppendUint32(getTableKey(prefixMissed, id), number)
}

// addMissedRows stores locations, which it sorts.
func (w *rowWriter) addMissedRows(t *table, locations []walscan.RowLocation, oldestXID uint32) {
	if !t.HasMissedRows() {
		t.Missed.OldestXID = oldestXID
	}
	slices.Sort(locations)
	for batch := range slices.Chunk(slices.Compact(locations), missedBatchLength) {
		var encoded []byte
		var previous walscan.RowLocation
		for _, location := range batch {
			encoded, previous = binary.AppendUvarint(encoded, uint64(location-previous)), location
		}
		t.Missed.BatchCount++
		t.Missed.LastBatchNumber++
		w.trees.active.putRecord(getMissedBatchKey(t.ID, t.Missed.LastBatchNumber), encoded)
	}
}

// ListMissedBatches passes to visit each batch of a table that has not been merged.
func (x *Index) ListMissedBatches(id TableID, visit func(MissedBatch) error) error {
	err := x.Flush()
	for lowerBound := getMissedBatchKey(id, 0); err == nil; {
		var batch MissedBatch
		readFirst := func(key, encoded []byte) error {
			batch.number = binary.BigEndian.Uint32(key[len(key)-4:])
			for location := walscan.RowLocation(0); len(encoded) > 0; {
				distance, length := binary.Uvarint(encoded)
				if length <= 0 {
					return fmt.Errorf("%w: batch %d of the missed rows of table %d is truncated", ErrCorrupt, batch.number, id)
				}
				location += walscan.RowLocation(distance)
				batch.Locations, encoded = append(batch.Locations, location), encoded[length:]
			}
			return errStopScan
		}
		err = x.store.use(func() error {
			return x.store.fail(scanRange(x.store.db, lowerBound, getPrefixEnd(getTableKey(prefixMissed, id)), readFirst))
		})
		if err != nil || batch.number == 0 {
			break
		}
		lowerBound, err = getMissedBatchKey(id, batch.number+1), visit(batch)
	}
	return err
}

// OpenMissedScan is OpenScan for MergeMissedRows.
func (x *Index) OpenMissedScan(id TableID) (*Scan, error) { return x.openScan(id, true) }

// MergeMissedRows merges chunk, which has the visible rows at the locations of batch. The feed must have passed every
// transaction that the snapshot includes.
func (s *Scan) MergeMissedRows(chunk *Chunk, batch MissedBatch) error {
	if err := s.resolveSnapshot(); err != nil {
		return err
	}
	x := s.index
	return s.updateRows(chunk.lookups, func(t *table) error {
		t.NameHashes = t.NameHashes.addSet(chunk.nameHashes)
		changes := s.findChanges(chunk)
		for index, fetched := range chunk.lookups {
			previous := x.writer.getRow(t, fetched)
			next := previous
			if t.IsKeyless() {
				next = t.carryKeylessRow(fetched.key, &previous)
				next.count, next.origin = next.count+1, OriginWAL
			} else if previous.hasDuplicate {
				// Only a read by key counts the duplicates.
				next.isQueued = true
			} else if changes[index] == nil {
				unknown := row{count: 1, isQueued: true, keepsImage: previous.keepsImage}
				next = t.getScrubState().decideStoredRow(&unknown, &chunk.rows[index], 1).next
			}
			x.writer.putRow(t, fetched, &previous, &next)
		}
		x.writer.removeMissedBatch(t, batch)
		return s.rollForwardLocked(t, chunk, changes)
	})
}

func (w *rowWriter) removeMissedBatch(t *table, batch MissedBatch) {
	w.trees.active.putRecord(getMissedBatchKey(t.ID, batch.number), nil)
	if t.Missed.BatchCount--; t.HasMissedRows() {
		return
	}
	if t.Missed.HasRemovals {
		t.Missed.HasRemovals = false
		t.requireGapPass()
	}
	sendSignal(w.scrubSignal)
}

// requireGapPass gives up the proof of the missed rows.
func (t *table) requireGapPass() {
	t.openGap(t.Missed.OldestXID, nil)
	if int32(t.Missed.OldestXID-t.Gap.OldestXID) < 0 {
		t.Gap.OldestXID = t.Missed.OldestXID
	}
	t.Gap.HasEveryWrite = false
	t.beginPass()
}

// AbandonMissedBatch leaves the rows of batch, which storage cannot return, to a gap pass. That attributes the damage to keys.
func (x *Index) AbandonMissedBatch(id TableID, batch MissedBatch) error {
	return x.updateTable(id, func(t *table) error {
		if !t.IsBuilt {
			x.catalog.dropTable(t)
			sendSignal(x.catalog.signal)
			return nil
		}
		t.requireGapPass()
		x.writer.removeMissedBatch(t, batch)
		return nil
	})
}

// forgetKeptValues queues the row of an update that has kept out-of-line values, because the gap may have changed them.
func forgetKeptValues(write *keyedWrite) {
	if write.newKey != nil && write.operation.isPartial {
		write.next.image, write.next.isQueued = write.operation.image, true
	}
}
