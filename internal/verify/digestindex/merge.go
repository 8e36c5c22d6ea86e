package digestindex

import (
	"fmt"
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// MergePages merges chunk, which has the rows of pages except those on unreadablePageCount of them.
// For a table with a key, the feed must have passed every transaction that the snapshot includes.
func (s *Scan) MergePages(chunk *Chunk, pages PageRange, unreadablePageCount int) error {
	return s.MergeTuples(chunk, pages.GetTuples(), unreadablePageCount)
}

// MergeTuples is MergePages for a range that can begin and end within a page.
func (s *Scan) MergeTuples(chunk *Chunk, tuples snapshot.Range, unreadablePageCount int) error {
	x := s.index
	current, err := x.GetTable(s.tableID)
	if err == nil && !current.IsKeyless() {
		err = s.resolveSnapshot()
	}
	if err != nil {
		return err
	}
	isKeyOnly := func(stored storedRow) bool { return stored.isKeyOnly }
	if !current.Gap.IsOpen() && !current.Pass.ReadsKeysOnly && slices.ContainsFunc(chunk.rows, isKeyOnly) {
		return fmt.Errorf("pass %d of table %s must read whole rows, but a chunk has only keys",
			current.Pass.Number, current.Catalog.Name)
	}
	isBlind := !current.IsBuilt && !current.IsKeyless() && !current.Gap.IsOpen() && !current.Pass.ReadsKeysOnly &&
		current.KeyCount >= x.minBlindKeyCount
	listLookups := func() (changed []lookup) {
		if !isBlind {
			return chunk.lookups
		} else if s.isOverrun() {
			return nil
		}
		// mergeRowsLocked would read these one at a time, and the slower it is, the more rows change while the next chunks wait.
		for index := range s.findChanges(chunk) {
			changed = append(changed, chunk.lookups[index])
		}
		return changed
	}
	return s.updateListedRows(listLookups, func(t *table) error {
		if !t.Pass.removePendingTuples(tuples) {
			return fmt.Errorf("tuple IDs [%d, %d) of table %s are not pending", tuples.Start, tuples.End, t.Catalog.Name)
		}
		t.NameHashes = t.NameHashes.addSet(chunk.nameHashes)
		t.Pass.UnreadablePageCount += int64(unreadablePageCount)
		if isBlind {
			t.HasBlindWrites = true
			x.rows.claimRows(chunk.lookups)
		}
		changes, err := s.mergeRowsLocked(t, chunk)
		if err != nil {
			return err
		}
		return s.rollForwardLocked(t, chunk, changes)
	})
}

// mergeRowsLocked needs claimed lookups, and writes blindly those that are not loaded. It returns the result of
// findChanges.
func (s *Scan) mergeRowsLocked(t *table, chunk *Chunk) (map[int]*changedKey, error) {
	x, changes := s.index, s.findChanges(chunk)
	for index, fetched := range chunk.lookups {
		if index%prefetchLength == 0 {
			prefetchEntries(chunk.lookups[index:min(index+prefetchLength, len(chunk.lookups))])
		}
		changed, stored := changes[index], &chunk.rows[index]
		if entry := fetched.getEntry(); !entry.isLoaded && (changed != nil || entry.valueLength > 0) {
			if err := x.rows.fetchRows(chunk.lookups[index : index+1]); err != nil {
				return nil, err
			}
		}
		previous := x.writer.getRow(t, fetched)
		var decided transition
		if t.IsKeyless() {
			decided = decideKeylessPageRead(t.carryKeylessRow(fetched.key, &previous), stored)
		} else {
			decided = t.getScrubState().decidePageRead(&previous, stored, changed)
		}
		next := t.recordTransition(decided)
		x.writer.putRow(t, fetched, &previous, &next)
	}
	return changes, nil
}

// findChanges returns, by their index in chunk, the rows that the feed has changed outside the snapshot.
func (s *Scan) findChanges(chunk *Chunk) map[int]*changedKey {
	changes := map[int]*changedKey{}
	for index, read := range chunk.lookups {
		if changed := s.findChange(read.key); changed != nil {
			changes[index] = changed
		}
	}
	return changes
}

// resolveSnapshot needs a feed that has passed every transaction that the snapshot includes.
func (s *Scan) resolveSnapshot() (err error) {
	if !s.isResolved.Load() {
		err = s.index.resolve(s.getAccess())
		s.isResolved.Store(err == nil)
	}
	return err
}

// isOverrun reports whether the write log has discarded a change that the scan needs. It needs the index's mutex.
func (s *Scan) isOverrun() bool { return s.start < s.writes.start }

func (s *Scan) getAccess() access { return access{index: s.index, worker: s.Worker, isScan: true} }

func (s *Scan) updateRows(lookups []lookup, modify func(*table) error) error {
	return s.updateListedRows(func() []lookup { return lookups }, modify)
}

func (s *Scan) updateListedRows(listLookups func() []lookup, modify func(*table) error) error {
	return s.getAccess().updateListedRows(s.tableID, listLookups, func(t *table) error {
		if s.isOverrun() {
			return ErrSnapshotTooOld
		}
		return modify(t)
	})
}

// rollForwardLocked completes, or checks, the changed rows that still have values of a row of chunk.
func (s *Scan) rollForwardLocked(t *table, chunk *Chunk, changes map[int]*changedKey) error {
	var lookups []lookup
	var sources []*storedRow
	var images []rowhash.Image
	for _, index := range slices.Sorted(maps.Keys(changes)) {
		if changed := changes[index]; changed.currentKey != nil && !chunk.rows[index].isKeyOnly {
			lookups, sources = append(lookups, t.newLookup(changed.currentKey)), append(sources, &chunk.rows[index])
			images = append(images, changed.image)
		}
	}
	x := s.index
	if err := x.rows.fetchRows(lookups); err != nil {
		return err
	}
	for index, fetched := range lookups {
		if previous := x.writer.getRow(t, fetched); !previous.hasDuplicate {
			image := rowhash.AppendMerged(nil, images[index], sources[index].image)
			stored := storedRow{
				digest: x.hasher.HashImage(t.Layout, image), image: image, isWide: true,
				isUnreadable: sources[index].isUnreadable,
			}
			expected := previous
			// The gap may have changed the values that the feed kept.
			expected.isQueued = expected.isQueued || t.Gap.IsOpen()
			next := t.recordTransition(t.getScrubState().decideStoredRow(&expected, &stored, 1))
			next.isQueued = sources[index].hasStaleValue
			x.writer.putRow(t, fetched, &previous, &next)
		}
	}
	return nil
}

// MergeKeys merges chunk, which has every stored row with one of the distinct keys. The feed must have
// passed every transaction that the snapshot includes.
func (s *Scan) MergeKeys(chunk *Chunk, keys []change.Tuple) error {
	lookups, err := chunk.table.encodeKeys(keys)
	if err == nil {
		err = s.resolveSnapshot()
	}
	if err != nil {
		return err
	}
	storedRows := map[string][]storedRow{}
	for index, read := range chunk.lookups {
		storedRows[string(read.key)] = append(storedRows[string(read.key)], chunk.rows[index])
	}
	x := s.index
	return s.updateRows(lookups, func(t *table) error {
		t.NameHashes = t.NameHashes.addSet(chunk.nameHashes)
		for _, fetched := range lookups {
			previous := x.writer.getRow(t, fetched)
			stored, changed := storedRows[string(fetched.key)], s.findChange(fetched.key)
			next := t.recordTransition(t.getScrubState().decideKeyRead(&previous, stored, changed))
			x.writer.putRow(t, fetched, &previous, &next)
		}
		return s.rollForwardLocked(t, chunk, s.findChanges(chunk))
	})
}

// MergeCounts ends the Scan of a keyless table, whose pages are all merged: each row gets the number of
// occurrences that was read, plus the changes outside the snapshot. The feed must have passed every
// transaction that the snapshot includes.
func (s *Scan) MergeCounts() error {
	x := s.index
	var counted Table
	err := x.updateTable(s.tableID, func(t *table) error {
		t.Gap.IsCounted = t.Gap.IsOpen()
		counted = t.Table
		return nil
	})
	if err != nil {
		return err
	}
	hasWrongCount := func(state *TableState, r *row) bool {
		return state.isUnvisited(r) || r.count != r.readCount
	}
	return x.listKeys(s.tableID, prefixRow, hasWrongCount, func(keys []change.Tuple) error {
		lookups, err := counted.encodeKeys(keys)
		if err != nil {
			return err
		}
		return s.updateRows(lookups, func(t *table) error {
			x.writer.modifyFetchedRows(t, lookups, func(rowKey []byte, previous *row) row {
				return t.recordTransition(t.getScrubState().decideKeylessCount(t.carryKeylessRow(rowKey, previous)))
			})
			return nil
		})
	})
}

func (s *TableState) getScrubState() scrubState {
	return scrubState{
		passNumber: s.Pass.Number, buildOrigin: s.BuildOrigin,
		isBuilt: s.IsBuilt, isGapOpen: s.Gap.IsOpen(), storesImages: s.StoresImages,
	}
}

// recordTransition counts the findings of decided, and returns the row to store.
func (s *TableState) recordTransition(decided transition) row {
	if decided.isCorrection {
		s.CorrectionCount++
	}
	s.Gap.HasAbsentRows = s.Gap.HasAbsentRows || decided.isAbsentAfterGap
	return decided.next
}
