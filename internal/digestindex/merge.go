package digestindex

import (
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/rowhash"
)

// MergePages merges chunk, which has the rows of pages except those on unreadablePageCount of them.
// For a table with a key, the feed must have passed every transaction that the snapshot includes.
func (s *Scan) MergePages(chunk *Chunk, pages PageRange, unreadablePageCount int) error {
	x := s.index
	return s.updateTable(func(t *table) error {
		if !t.Pass.removePendingPages(pages) {
			return fmt.Errorf("pages [%d, %d) of table %s are not pending", pages.Start, pages.End, t.Catalog.Name)
		}
		t.Pass.UnreadablePageCount += int64(unreadablePageCount)
		if err := x.fetchRowsLocked(chunk.lookups); err != nil {
			return err
		}
		for index, fetched := range chunk.lookups {
			previous := x.getRowLocked(fetched)
			next := s.getRowAfterPageRead(t, fetched.key, &previous, &chunk.rows[index])
			x.putRowLocked(t, fetched, &previous, &next)
		}
		return s.rollForwardLocked(t, chunk)
	})
}

func (s *Scan) updateTable(modify func(*table) error) error {
	return s.index.updateTable(s.tableID, func(t *table) error {
		if s.size > maxScanSize {
			return ErrSnapshotTooOld
		}
		return modify(t)
	})
}

func (s *Scan) getRowAfterPageRead(t *table, key []byte, previous *row, stored *storedRow) row {
	if t.IsKeyless() {
		next := t.carryKeylessRow(key, previous)
		next.readCount++
		if stored.precedesGap && previous.count <= 0 {
			next.origin = OriginScrub
			t.CorrectionCount++
		}
		return next
	}
	next, changed := *previous, s.changedKeys[string(key)]
	switch {
	case previous.hasDuplicate:
		// Only a read by key counts the duplicates.
	case changed != nil:
		// The feed has since replaced the row. A difference from the version that the snapshot should
		// see is damage that was either overwritten or is a second row with this key.
		visible := &changed.visibleRow
		next.isQueued = next.isQueued || stored.hasStaleValue && next.count > 0
		if t.IsBuilt && !t.Gap.IsOpen() && visible.hasDigest() && (visible.count == 0 || visible.digest != stored.digest) {
			next.hasDuplicate, next.isQueued = true, true
			t.CorrectionCount++
		}
	case previous.isRead && previous.pass == t.Pass.Number:
		next.hasDuplicate, next.isQueued = true, true
	case stored.isKeyOnly:
		next = t.getRowAfterOldKeyRead(previous)
		next.isRead = true
	default:
		next = t.correctRow(previous, stored, 1)
		next.isRead = true
	}
	return next
}

// correctRow returns the entry of a key of which storage holds count rows like stored.
func (t *table) correctRow(previous *row, stored *storedRow, count int64) row {
	next := row{digest: stored.digest, count: count, pass: t.Pass.Number, origin: previous.origin, hasDuplicate: count > 1}
	next.image, next.keepsImage = stored.image, t.needsImage(stored.isWide, previous)
	if !t.IsBuilt && previous.isAbsent() {
		next.origin = t.BuildOrigin
	} else if next.getSum() != previous.getSum() && (previous.hasDigest() || count != 1 || stored.isUnreadable) {
		var isExplained bool
		if next.origin, isExplained = t.explainByGap(previous, stored, count); !isExplained {
			next.origin = OriginScrub
			t.CorrectionCount++
		}
	}
	if stored.isUnreadable {
		next.origin = OriginUnreadable
	} else if stored.hasStaleValue {
		next.origin = OriginScrub
	}
	return next
}

// rollForwardLocked completes, or checks, the changed rows that still have values of a row of chunk.
func (s *Scan) rollForwardLocked(t *table, chunk *Chunk) error {
	currentKeys := map[string]string{}
	for key, changed := range s.changedKeys {
		if changed.sourceKey != "" {
			currentKeys[changed.sourceKey] = key
		}
	}
	var lookups []lookup
	var sources []*storedRow
	for index := 0; index < len(chunk.lookups) && len(currentKeys) > 0; index++ {
		if key, isFound := currentKeys[string(chunk.lookups[index].key)]; isFound && !chunk.rows[index].isKeyOnly {
			lookups, sources = append(lookups, t.newLookup([]byte(key))), append(sources, &chunk.rows[index])
		}
	}
	x := s.index
	if err := x.fetchRowsLocked(lookups); err != nil {
		return err
	}
	for index, fetched := range lookups {
		if previous := x.getRowLocked(fetched); !previous.hasDuplicate {
			image := rowhash.AppendMerged(nil, s.changedKeys[string(fetched.key)].image, sources[index].image)
			stored := storedRow{digest: x.hasher.HashImage(t.Layout, image), image: image, isWide: true, isUnreadable: sources[index].isUnreadable}
			expected := previous
			// The gap may have changed the values that the feed kept.
			expected.isQueued = expected.isQueued || t.Gap.IsOpen()
			next := t.correctRow(&expected, &stored, 1)
			next.isQueued = sources[index].hasStaleValue
			x.putRowLocked(t, fetched, &previous, &next)
		}
	}
	return nil
}

// MergeKeys merges chunk, which has every stored row with one of the distinct keys. The feed must have
// passed every transaction that the snapshot includes.
func (s *Scan) MergeKeys(chunk *Chunk, keys []change.Tuple) error {
	lookups, err := chunk.table.encodeKeys(keys)
	if err != nil {
		return err
	}
	storedRows := map[string][]storedRow{}
	for index, read := range chunk.lookups {
		storedRows[string(read.key)] = append(storedRows[string(read.key)], chunk.rows[index])
	}
	x := s.index
	return s.updateTable(func(t *table) error {
		if err := x.fetchRowsLocked(lookups); err != nil {
			return err
		}
		for _, fetched := range lookups {
			previous := x.getRowLocked(fetched)
			next := s.getRowAfterKeyRead(t, fetched.key, &previous, storedRows[string(fetched.key)])
			x.putRowLocked(t, fetched, &previous, &next)
		}
		return s.rollForwardLocked(t, chunk)
	})
}

func (s *Scan) getRowAfterKeyRead(t *table, key []byte, previous *row, storedRows []storedRow) row {
	count := int64(len(storedRows))
	changed := s.changedKeys[string(key)]
	if changed == nil {
		var stored storedRow
		if count > 0 {
			stored = storedRows[0]
		}
		return t.correctRow(previous, &stored, count)
	}
	next := *previous
	if previous.hasDuplicate {
		next.count = max(0, previous.count+count-changed.visibleRow.count)
		next.pass, next.hasDuplicate = t.Pass.Number, next.count > 1
		// If a surplus row is the only one left, the feed has not shown its values.
		next.isQueued = next.count == 1 && (count != 1 || previous.count != 1 || next.digest == rowhash.Digest{})
		if next.count != previous.count {
			next.origin = OriginScrub
			t.CorrectionCount++
		}
	} else if count == 1 && changed.isUpdatedInPlace && !previous.image.HasUnknownColumn() {
		// The read has settled the generated columns that the updates may have kept.
		next.pass, next.isQueued = t.Pass.Number, storedRows[0].hasStaleValue
	}
	return next
}

// MergeCounts ends the Scan of a keyless table, whose pages are all merged: each row gets the number of
// occurrences that was read, plus the changes outside the snapshot. The feed must have passed every
// transaction that the snapshot includes.
func (s *Scan) MergeCounts() error {
	x := s.index
	err := s.updateTable(func(t *table) error {
		t.Gap.IsCounted = t.Gap.IsOpen()
		return nil
	})
	if err != nil {
		return err
	}
	hasWrongCount := func(state *TableState, r *row) bool {
		return state.isUnvisited(r) || r.count != r.readCount
	}
	return x.listKeys(s.tableID, prefixRow, hasWrongCount, func(keys []change.Tuple) error {
		return s.updateTable(func(t *table) error {
			lookups, err := t.encodeKeys(keys)
			if err == nil {
				err = x.fetchRowsLocked(lookups)
			}
			if err != nil {
				return err
			}
			for _, fetched := range lookups {
				x.correctCountLocked(t, fetched)
			}
			return nil
		})
	})
}

func (x *Index) correctCountLocked(t *table, fetched lookup) {
	previous := x.getRowLocked(fetched)
	next := t.carryKeylessRow(fetched.key, &previous)
	switch {
	case !t.IsBuilt:
		next.origin = t.BuildOrigin
	case t.Gap.IsOpen():
		if next.readCount < next.count && !next.origin.IsDamage() {
			next.origin, t.Gap.HasAbsentRows = originAbsentAfterGap, true
		}
	case next.count != max(0, next.readCount):
		next.origin = OriginScrub
		t.CorrectionCount++
	}
	next.count = max(0, next.readCount)
	x.putRowLocked(t, fetched, &previous, &next)
}
