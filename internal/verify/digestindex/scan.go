package digestindex

import (
	"errors"
	"slices"
	"sync/atomic"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// ErrSnapshotTooOld reports that rows must be read again in a new snapshot.
var ErrSnapshotTooOld = errors.New("the feed is too far ahead of the snapshot")

// Scan merges rows that are read in one snapshot into the index, while the feed continues. It tracks
// the changes of the transactions that the snapshot does not include, as decided by their xids.
type Scan struct {
	// Worker, if not nil, accounts for the waits of the merges.
	Worker   *stage.Worker
	index    *Index
	tableID  TableID
	snapshot snapshot.Snapshot
	// writes has the changes from event number start on. The index's mutex guards both.
	writes *writeLog
	start  int
	// isResolved is true once the rows have every transaction of the snapshot.
	isResolved atomic.Bool
}

// scanSet holds the open scans of one table.
type scanSet struct {
	open []*Scan
	// shared is the log of each scan that is not limited to keys. It is nil if there is none.
	shared *writeLog
}

// BeginScan must be called at once after readSnapshot is taken, and the Scan must be closed. It returns
// ErrSnapshotTooOld if the index already has a transaction that readSnapshot lacks, or the table HasMissedRows.
// For a keyless table, which has one Scan at a time, it also begins a pass.
func (x *Index) BeginScan(id TableID, readSnapshot snapshot.Snapshot) (*Scan, error) {
	return x.beginScan(id, readSnapshot, false)
}

func (x *Index) beginScan(id TableID, readSnapshot snapshot.Snapshot, readsMissedRows bool) (*Scan, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	t := x.trees.tables.byID[id]
	if t == nil {
		return nil, ErrTableDropped
	}
	if t.HasMissedRows() && !readsMissedRows ||
		!readQueue(&x.queue, func() bool { return x.queue.visibility.includesApplied(readSnapshot) }) {
		return nil, ErrSnapshotTooOld
	}
	if t.IsKeyless() && !readsMissedRows {
		x.trees.markDirty(t)
		t.beginPass()
	}
	if t.scans.shared == nil {
		t.scans.shared = newWriteLog(nil)
	}
	scan := &Scan{index: x, tableID: id, snapshot: readSnapshot, writes: t.scans.shared, start: t.scans.shared.getEnd()}
	t.scans.open = append(t.scans.open, scan)
	return scan, nil
}

// Close ends the tracking of changes.
func (s *Scan) Close() {
	s.index.mutex.Lock()
	defer s.index.mutex.Unlock()
	if t := s.index.trees.tables.byID[s.tableID]; t != nil {
		t.scans.open = slices.DeleteFunc(t.scans.open, func(other *Scan) bool { return other == s })
		t.scans.trimSharedLog()
	}
}

// LimitToKeys stops the tracking of rows with other keys, so that a slow read of keys cannot exceed maxWriteLogSize.
func (s *Scan) LimitToKeys(keys []change.Tuple) error {
	return s.updateRows(nil, func(t *table) error {
		lookups, err := t.encodeKeys(keys)
		trackedKeys := map[string]bool{}
		for _, tracked := range lookups {
			trackedKeys[string(tracked.key)] = true
		}
		s.writes, s.start = s.writes.selectKeys(s.start, trackedKeys), 0
		t.scans.trimSharedLog()
		return err
	})
}

func (s *Scan) findChange(key []byte) *changedKey {
	return s.writes.findChange(key, s.start, &s.snapshot)
}

// trimSharedLog discards the events that no scan needs. The scans are in the order of their start.
func (s *scanSet) trimSharedLog() {
	if index := slices.IndexFunc(s.open, func(scan *Scan) bool { return scan.writes == s.shared }); index >= 0 {
		s.shared.discardBefore(s.open[index].start)
	} else {
		s.shared = nil
	}
}

// recordKeyedWrite adds write to the log of each scan whose snapshot lacks it.
func (s *scanSet) recordKeyedWrite(write *keyedWrite) {
	isInSharedLog := false
	for _, scan := range s.open {
		isShared := scan.writes == s.shared
		if isShared && isInSharedLog || scan.snapshot.IsVisible(write.operation.xid) {
			continue
		}
		scan.writes.addWrite(write)
		isInSharedLog = isInSharedLog || isShared
	}
}

// amendKeylessWrite counts a write that the read of the table does not see. Such a table has one scan at a time.
func (s *scanSet) amendKeylessWrite(write *keylessWrite) {
	if len(s.open) > 0 && !s.open[0].snapshot.IsVisible(write.xid) {
		write.next.readCount += write.increment
	}
}
