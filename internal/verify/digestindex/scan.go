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
	Worker  *stage.Worker
	index   *Index
	tableID TableID
	// snapshot is nil before SetSnapshot. Until then, applied has the transactions that precede the tracked changes.
	snapshot        *snapshot.Snapshot
	applied         visibilityTracker
	readsMissedRows bool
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

// OpenScan returns a Scan that needs SetSnapshot, and must be closed. In a table with a key it tracks the changes from now on.
// So the feed can never outrun the snapshot, which needs only the transactions that were applied before this call.
func (x *Index) OpenScan(id TableID) (*Scan, error) { return x.openScan(id, false) }

func (x *Index) openScan(id TableID, readsMissedRows bool) (*Scan, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	t := x.trees.tables.byID[id]
	if t == nil {
		return nil, ErrTableDropped
	}
	scan := &Scan{index: x, tableID: id, readsMissedRows: readsMissedRows}
	if !t.IsKeyless() {
		scan.applied = x.copyVisibility()
		t.scans.addScan(scan)
	}
	return scan, nil
}

// SetSnapshot takes the snapshot of the reads, which must follow OpenScan. After ErrSnapshotTooOld it can take a later one. That
// error also lasts while the table HasMissedRows.
//
// A keyless table has one Scan at a time, which begins a pass and must receive its snapshot before the feed passes that.
func (s *Scan) SetSnapshot(readSnapshot snapshot.Snapshot) error {
	x := s.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	t := x.trees.tables.byID[s.tableID]
	if t == nil {
		return ErrTableDropped
	}
	if t.IsKeyless() {
		s.applied = x.copyVisibility()
	}
	if t.HasMissedRows() && !s.readsMissedRows || !s.applied.includesApplied(readSnapshot) {
		return ErrSnapshotTooOld
	}
	s.snapshot, s.applied = &readSnapshot, visibilityTracker{}
	if t.IsKeyless() {
		if !s.readsMissedRows {
			x.trees.markDirty(t)
			t.beginPass()
		}
		t.scans.addScan(s)
	}
	return nil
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
	return s.writes.findChange(key, s.start, s.snapshot)
}

func (s *scanSet) addScan(scan *Scan) {
	if s.shared == nil {
		s.shared = newWriteLog(nil)
	}
	scan.writes, scan.start, s.open = s.shared, s.shared.getEnd(), append(s.open, scan)
}

// trimSharedLog discards the events that no scan needs. The scans are in the order of their start.
func (s *scanSet) trimSharedLog() {
	if index := slices.IndexFunc(s.open, func(scan *Scan) bool { return scan.writes == s.shared }); index >= 0 {
		s.shared.discardBefore(s.open[index].start)
	} else {
		s.shared = nil
	}
}

// recordKeyedWrite adds write to the log of each scan whose snapshot lacks it, or is unknown.
func (s *scanSet) recordKeyedWrite(write *keyedWrite) {
	isInSharedLog := false
	for _, scan := range s.open {
		isShared := scan.writes == s.shared
		if isShared && isInSharedLog || scan.snapshot != nil && scan.snapshot.IsVisible(write.operation.xid) {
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
