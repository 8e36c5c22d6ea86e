package digestindex

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// commitWriteSet stores frozen atomically, and then deletes what no retained checkpoint needs.
func (s *store) commitWriteSet(frozen *writeSet) error {
	db := s.db
	firstSegment, err := findFirstNeededSegment(db, frozen)
	if err != nil {
		return err
	}
	records := frozen.records
	for _, checkpoint := range frozen.checkpoints {
		if checkpoint.Position > frozen.state.ReleasedPosition {
			records[string(getCheckpointKey(checkpoint.Position))] = encodeRecord(checkpoint)
		}
	}
	records[string(stateKey)] = encodeRecord(frozen.state)

	leaves, err := s.encodeLeaves(frozen.histories)
	if err != nil {
		return err
	}
	history, err := encodeHistories(frozen.histories, firstSegment)
	if err != nil {
		return err
	}
	if err := s.commit(frozen, sortRecords(records, leaves), history); err != nil {
		return err
	}
	return deleteReleased(db, frozen, firstSegment)
}

// sortRecords returns records and leaves in key order. No key of records starts with prefixLeaves.
func sortRecords(records map[string][]byte, leaves []pair) []pair {
	pairs, leavesIndex := make([]pair, 0, len(records)+len(leaves)), 0
	for _, key := range slices.Sorted(maps.Keys(records)) {
		pairs = append(pairs, pair{key: []byte(key), value: records[key]})
		if key[0] < prefixLeaves {
			leavesIndex++
		}
	}
	return slices.Insert(pairs, leavesIndex, leaves...)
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
		return scanRange(db, start, end, func(key, _ []byte) error {
			return errors.Join(batch.DeleteRange(key, end, nil), errStopScan)
		})
	}
	garbageEnd := getSegmentKey(prefixGarbage, firstSegment)
	err := scanRange(db, garbageEnd[:1], garbageEnd, func(key, _ []byte) (err error) {
		for _, prefix := range []byte{prefixDefinition, prefixLeaves, prefixMissed, prefixQueue} {
			start := getTableKey(prefix, getFinalTableID(key))
			err = errors.Join(err, deleteRange(start, getPrefixEnd(start)))
		}
		return err
	})
	for _, end := range [][]byte{
		garbageEnd, getCheckpointKey(frozen.state.ReleasedPosition + 1), getSegmentKey(prefixHistory, firstSegment),
	} {
		err = errors.Join(err, deleteRange(end[:1], end))
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
