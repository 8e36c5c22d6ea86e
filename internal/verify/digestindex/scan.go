package digestindex

import (
	"bytes"
	"errors"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

const (
	// maxScanSize bounds the memory in which a Scan tracks concurrent changes.
	maxScanSize        = 24 << 20
	changedKeyOverhead = 160
)

// ErrSnapshotTooOld reports that rows must be read again in a new snapshot.
var ErrSnapshotTooOld = errors.New("the feed is too far ahead of the snapshot")

// Scan merges rows that are read in one snapshot into the index, while the feed continues. It tracks
// the changes of the transactions that the snapshot does not include, as decided by their xids.
type Scan struct {
	index    *Index
	tableID  TableID
	snapshot snapshot.Snapshot
	// The other fields are guarded by the index's mutex. trackedKeys is nil if every key is tracked.
	trackedKeys map[string]bool
	changedKeys map[string]*changedKey
	size        int
}

// changedKey describes a key that a transaction outside the snapshot has changed.
type changedKey struct {
	// visibleRow is the index entry before the first such change, without its image.
	visibleRow row
	// isUpdatedInPlace is true if each change was an update that kept the key.
	isUpdatedInPlace bool
	// If the current row still has values of a row in the snapshot, sourceKey is the key of that row, and
	// image is the current image with those columns unknown.
	sourceKey string
	image     rowhash.Image
}

// BeginScan must be called at once after readSnapshot is taken, and the Scan must be closed. It returns
// ErrSnapshotTooOld if the index already has a transaction that readSnapshot lacks. For a keyless table,
// which has one Scan at a time, it also begins a pass.
func (x *Index) BeginScan(id TableID, readSnapshot snapshot.Snapshot) (*Scan, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	t := x.trees.tables.byID[id]
	if t == nil {
		return nil, ErrTableDropped
	}
	if !x.visibility.includesApplied(readSnapshot) {
		return nil, ErrSnapshotTooOld
	}
	if t.IsKeyless() {
		x.trees.markDirty(t)
		t.beginPass()
	}
	scan := &Scan{index: x, tableID: id, snapshot: readSnapshot, changedKeys: map[string]*changedKey{}}
	t.scans = append(t.scans, scan)
	return scan, nil
}

// Close ends the tracking of changes.
func (s *Scan) Close() {
	s.index.mutex.Lock()
	defer s.index.mutex.Unlock()
	if t := s.index.trees.tables.byID[s.tableID]; t != nil {
		t.scans = slices.DeleteFunc(t.scans, func(other *Scan) bool { return other == s })
	}
}

// LimitToKeys stops the tracking of rows with other keys, so that a slow read of keys cannot exceed maxScanSize.
func (s *Scan) LimitToKeys(keys []change.Tuple) error {
	return s.updateTable(func(t *table) error {
		lookups, err := t.encodeKeys(keys)
		s.trackedKeys = map[string]bool{}
		for _, tracked := range lookups {
			s.trackedKeys[string(tracked.key)] = true
		}
		return err
	})
}

func (s *Scan) isTracked(key []byte) bool {
	return s.trackedKeys == nil || s.trackedKeys[string(key)] || s.changedKeys[string(key)] != nil
}

// recordChange tracks an operation outside the snapshot. oldRow and replacedRow are the entries that
// oldKey and newKey had before it. An insert has no oldKey and a delete has no newKey.
func (s *Scan) recordChange(resolved *operation, oldKey []byte, oldRow *row, newKey []byte, replacedRow *row) {
	if s.size > maxScanSize || !s.isTracked(oldKey) && !s.isTracked(newKey) {
		return
	}
	var source changedKey
	keepsKey := bytes.Equal(oldKey, newKey)
	if oldKey != nil {
		changed := s.trackKey(oldKey, oldRow)
		source = *changed
		s.size -= len(changed.image)
		changed.sourceKey, changed.image, changed.isUpdatedInPlace = "", nil, changed.isUpdatedInPlace && keepsKey
	}
	if newKey == nil {
		return
	}
	changed := s.trackKey(newKey, replacedRow)
	changed.sourceKey, changed.image, changed.isUpdatedInPlace = "", nil, changed.isUpdatedInPlace && keepsKey
	if resolved.isPartial && source.sourceKey != "" {
		if image := rowhash.AppendMerged(nil, resolved.image, source.image); image.HasUnknownColumn() {
			changed.sourceKey, changed.image = source.sourceKey, image
			s.size += len(image)
		}
	}
}

func (s *Scan) trackKey(key []byte, current *row) *changedKey {
	changed := s.changedKeys[string(key)]
	if changed == nil {
		changed = &changedKey{visibleRow: *current, isUpdatedInPlace: true, sourceKey: string(key)}
		changed.visibleRow.image, changed.visibleRow.checksums = nil, nil
		s.changedKeys[changed.sourceKey] = changed
		s.size += changedKeyOverhead + len(key)
	}
	return changed
}
