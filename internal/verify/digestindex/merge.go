package digestindex

import (
	"fmt"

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
	return s.updateTable(func(t *table) error {
		if !t.Pass.removePendingTuples(tuples) {
			return fmt.Errorf("tuple IDs [%d, %d) of table %s are not pending", tuples.Start, tuples.End, t.Catalog.Name)
		}
		t.NameHashes = t.NameHashes.addSet(chunk.nameHashes)
		t.Pass.UnreadablePageCount += int64(unreadablePageCount)
		if err := x.rows.fetchRows(chunk.lookups); err != nil {
			return err
		}
		for index, fetched := range chunk.lookups {
			previous := x.rows.getRow(fetched)
			next := t.recordTransition(s.decidePageRead(t, fetched.key, &previous, &chunk.rows[index]))
			x.writer.putRow(t, fetched, &previous, &next)
		}
		return s.rollForwardLocked(t, chunk)
	})
}

func (s *Scan) updateTable(modify func(*table) error) error {
	return s.index.updateTable(s.tableID, func(t *table) error {
		if s.start < s.writes.start {
			return ErrSnapshotTooOld
		}
		return modify(t)
	})
}

// rollForwardLocked completes, or checks, the changed rows that still have values of a row of chunk.
func (s *Scan) rollForwardLocked(t *table, chunk *Chunk) error {
	var lookups []lookup
	var sources []*storedRow
	var images []rowhash.Image
	for index, read := range chunk.lookups {
		if changed := s.findChange(read.key); changed != nil && changed.currentKey != nil && !chunk.rows[index].isKeyOnly {
			lookups, sources = append(lookups, t.newLookup(changed.currentKey)), append(sources, &chunk.rows[index])
			images = append(images, changed.image)
		}
	}
	x := s.index
	if err := x.rows.fetchRows(lookups); err != nil {
		return err
	}
	for index, fetched := range lookups {
		if previous := x.rows.getRow(fetched); !previous.hasDuplicate {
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
	if err != nil {
		return err
	}
	storedRows := map[string][]storedRow{}
	for index, read := range chunk.lookups {
		storedRows[string(read.key)] = append(storedRows[string(read.key)], chunk.rows[index])
	}
	x := s.index
	return s.updateTable(func(t *table) error {
		t.NameHashes = t.NameHashes.addSet(chunk.nameHashes)
		if err := x.rows.fetchRows(lookups); err != nil {
			return err
		}
		for _, fetched := range lookups {
			previous := x.rows.getRow(fetched)
			stored, changed := storedRows[string(fetched.key)], s.findChange(fetched.key)
			next := t.recordTransition(t.getScrubState().decideKeyRead(&previous, stored, changed))
			x.writer.putRow(t, fetched, &previous, &next)
		}
		return s.rollForwardLocked(t, chunk)
	})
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
			return x.writer.modifyRows(t, keys, func(rowKey []byte, previous *row) row {
				return t.recordTransition(t.getScrubState().decideKeylessCount(t.carryKeylessRow(rowKey, previous)))
			})
		})
	})
}

func (s *Scan) decidePageRead(t *table, key []byte, previous *row, stored *storedRow) transition {
	if t.IsKeyless() {
		return decideKeylessPageRead(t.carryKeylessRow(key, previous), stored)
	}
	return t.getScrubState().decidePageRead(previous, stored, s.findChange(key))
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
