package digestindex

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// commitWriteSet stores frozen atomically, and then deletes what no retained checkpoint needs.
func (s *store) commitWriteSet(frozen *writeSet) error {
	db := s.db
	firstSegment, err := findFirstNeededSegment(db, frozen)
	if err != nil {
		return err
	}
	records, history := frozen.records, map[string][]byte{}
	if err := encodeHistories(db, frozen.histories, firstSegment, records, history); err != nil {
		return err
	}
	for _, checkpoint := range frozen.checkpoints {
		if checkpoint.Position > frozen.state.ReleasedPosition {
			records[string(getCheckpointKey(checkpoint.Position))] = encodeRecord(checkpoint)
		}
	}
	records[string(stateKey)] = encodeRecord(frozen.state)

	if err := s.commit(frozen, records, history); err != nil {
		return err
	}
	return deleteReleased(db, frozen, firstSegment)
}

// findFirstNeededSegment returns the segment that follows the oldest checkpoint that is not released.
func findFirstNeededSegment(reader pebble.Reader, frozen *writeSet) (uint64, error) {
	stored, err := readCheckpoints(reader, frozen.state.ReleasedPosition, 1)
	for _, checkpoint := range slices.Concat(stored, frozen.checkpoints) {
		if checkpoint.Position > frozen.state.ReleasedPosition {
			return checkpoint.NextSegment, err
		}
	}
	return frozen.state.Segment, err
}

// deleteReleased is not synchronous: the next flush repeats a deletion that a crash undid. The rows of a
// table without a definition go with the merges of their runs.
func deleteReleased(db *pebble.DB, frozen *writeSet, firstSegment uint64) error {
	batch := db.NewBatch()
	defer func() { _ = batch.Close() }()
	// Each range tombstone starts at a live key, so that it overlaps no earlier one.
	deleteRange := func(start, end []byte) error {
		return scanRange(db, start, end, func(key, _ []byte) error { return errors.Join(batch.DeleteRange(key, end, nil), errStopScan) })
	}
	garbageEnd := getSegmentKey(prefixGarbage, firstSegment)
	err := scanRange(db, garbageEnd[:1], garbageEnd, func(key, _ []byte) (err error) {
		for _, prefix := range []byte{prefixDefinition, prefixLeaves, prefixQueue} {
			start := getTableKey(prefix, getFinalTableID(key))
			err = errors.Join(err, deleteRange(start, getPrefixEnd(start)))
		}
		return err
	})
	for _, end := range [][]byte{garbageEnd, getCheckpointKey(frozen.state.ReleasedPosition + 1), getSegmentKey(prefixHistory, firstSegment)} {
		err = errors.Join(err, deleteRange(end[:1], end))
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

type leafPageID struct {
	tableID TableID
	page    byte
}

type leafPage [leavesPerPage]hashtree.Sum

func (p *leafPage) add(term hashtree.Term) {
	p[term.Leaf%leavesPerPage] = p[term.Leaf%leavesPerPage].Add(term.Sum)
}

// encodeHistories puts the leaves that histories change into records, and the histories from firstSegment on into history.
func encodeHistories(reader pebble.Reader, histories []*tableHistory, firstSegment uint64, records, history map[string][]byte) error {
	pages, combiner := map[leafPageID]*leafPage{}, &hashtree.Combiner{}
	for _, changes := range histories {
		terms, err := combiner.Combine(changes.terms)
		if err != nil {
			return err
		}
		for _, term := range terms {
			id := leafPageID{changes.tableID, byte(term.Leaf / leavesPerPage)}
			if pages[id] == nil {
				pages[id] = &leafPage{}
			}
			pages[id].add(term)
		}
		if changes.segment >= firstSegment {
			if err := changes.encode(terms, history); err != nil {
				return err
			}
		}
	}
	for id, page := range pages {
		if err := encodeLeafPage(reader, id, page, records); err != nil {
			return err
		}
	}
	return nil
}

// encode keeps a zero element of leafTerms, which tells a view that the leaf has undo records.
func (h *tableHistory) encode(leafTerms []hashtree.Term, history map[string][]byte) error {
	putValue := func(value []byte, kind byte, suffix ...byte) {
		if len(value) > 0 {
			history[string(getHistoryKey(h.segment, kind, h.tableID, suffix...))] = value
		}
	}
	putValue(presentValue, prefixTableState)
	putValue(h.previousState, prefixTableState)
	var terms []byte
	for _, term := range leafTerms {
		terms = hashtree.AppendTerm(terms, term)
	}
	putValue(terms, prefixLeaves)
	var buckets [1 << bucketBits][]byte
	err := decodeUndoRecords(h.undoRecords, func(record, keySuffix, _ []byte) {
		buckets[keySuffix[0]] = append(buckets[keySuffix[0]], record...)
	})
	for bucket, undoRecords := range buckets {
		putValue(undoRecords, prefixRow, byte(bucket))
	}
	return err
}

// encodeLeafPage puts the sum of page and the stored page into records.
func encodeLeafPage(reader pebble.Reader, id leafPageID, page *leafPage, records map[string][]byte) error {
	key := getTableKey(prefixLeaves, id.tableID, id.page)
	_, err := getValue(reader, key, func(value []byte) error { return hashtree.DecodeTerms(value, page.add) })
	var terms []byte
	for offset, sum := range page {
		if sum != (hashtree.Sum{}) {
			terms = hashtree.AppendTerm(terms, hashtree.Term{Leaf: hashtree.Leaf(int(id.page)*leavesPerPage + offset), Sum: sum})
		}
	}
	records[string(key)] = terms
	return err
}
