package digestindex

import (
	"bytes"
	"slices"

	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex/internal/runstore"
)

type undoneRow struct{ key, value []byte }

// undoCache holds, in key order, the checkpoint's version of each row of one bucket that changed before endSegment.
type undoCache struct {
	rows       []undoneRow
	bucket     byte
	endSegment uint64
}

// splitByBucket calls visit with the row key bounds of the parts of keyRange. Only the first bucket of a
// part has undo records.
func (v *TableView) splitByBucket(keyRange hashtree.Range, visit func(lowerBound, upperBound []byte) error) error {
	err := keyRange.Validate(0)
	partBits := bucketBits - min(bucketBits, keyRange.Bits)
	for index := 0; err == nil && index < 1<<partBits; index++ {
		first := keyRange.GetChild(partBits, index)
		isUnchanged := func(partIndex int) bool {
			bucket := keyRange.GetChild(partBits, partIndex).Prefix >> (hashtree.MaxBits - bucketBits)
			return len(v.bucketSegments[bucket]) == 0
		}
		for index+1 < 1<<partBits && isUnchanged(index+1) {
			index++
		}
		lowerBound, _ := getRowBounds(v.table.ID, first)
		_, upperBound := getRowBounds(v.table.ID, keyRange.GetChild(partBits, index))
		err = visit(lowerBound, upperBound)
	}
	return err
}

func (v *TableView) scanRows(keyRange hashtree.Range, visit func(rowKey []byte, scanned row) error) error {
	return v.splitByBucket(keyRange, func(lowerBound, upperBound []byte) error {
		return v.scanBucket(lowerBound, upperBound, visit)
	})
}

// readRows visits the rows of keyCount ascending row keys. That of an absent key is the zero row.
func (v *TableView) readRows(
	keyCount int, getKey func(index int) []byte, visit func(index int, found row) error,
) error {
	values, err := v.findLatestValues(keyCount, getKey)
	for index := 0; index < keyCount && err == nil; index++ {
		var found row
		if found, err = v.decodeRow(getKey(index), values[index]); err == nil {
			err = visit(index, found)
		}
	}
	return v.view.failIfCorrupt(err)
}

// findLatestValues returns the stored values of keyCount ascending row keys, which can be newer than the checkpoint.
func (v *TableView) findLatestValues(keyCount int, getKey func(index int) []byte) ([][]byte, error) {
	values, copies := make([][]byte, keyCount), arena{}
	return values, v.view.read(func() error {
		return v.view.snapshot.rows.FindValues(runstore.Query{
			KeyCount: keyCount, GetKey: getKey, Visit: func(index int, value []byte) bool {
				values[index] = copies.clone(value)
				return false
			},
		})
	})
}

// decodeRow returns the checkpoint's version of a row whose latest version is storedValue.
func (v *TableView) decodeRow(rowKey, storedValue []byte) (row, error) {
	oldRows, err := v.getUndoneRows(&v.oldRows, v.view.endSegment, rowKey, append(slices.Clip(rowKey), 0))
	if err != nil {
		return row{}, err
	}
	if len(oldRows) > 0 {
		return decodeRow(oldRows[0].value)
	}
	return decodeRow(storedValue)
}

// scanBucket visits the rows in [lowerBound, upperBound), a part from splitByBucket. It merges the
// stored rows with the undo records, which take precedence.
func (v *TableView) scanBucket(lowerBound, upperBound []byte, visit func(rowKey []byte, scanned row) error) error {
	oldRows, err := v.getUndoneRows(&v.oldRows, v.view.endSegment, lowerBound, upperBound)
	if err != nil {
		return err
	}
	visitValue := func(rowKey, value []byte) error {
		decoded, err := decodeRow(value)
		if err != nil || decoded.count == 0 && !decoded.origin.IsDamage() {
			return err
		}
		return visit(rowKey, decoded)
	}
	visitOldRowsBelow := func(bound []byte) (err error) {
		for ; err == nil && len(oldRows) > 0 && bytes.Compare(oldRows[0].key, bound) < 0; oldRows = oldRows[1:] {
			err = visitValue(oldRows[0].key, oldRows[0].value)
		}
		return err
	}
	return v.view.read(func() error {
		err := v.view.snapshot.rows.ScanRange(lowerBound, upperBound, func(rowKey, value []byte) error {
			if err := visitOldRowsBelow(rowKey); err != nil || len(oldRows) > 0 && bytes.Equal(oldRows[0].key, rowKey) {
				return err
			}
			return visitValue(rowKey, value)
		})
		if err != nil {
			return err
		}
		return visitOldRowsBelow(upperBound)
	})
}

// getUndoneRows returns the part of an undoCache in [lowerBound, upperBound), loading it if necessary.
func (v *TableView) getUndoneRows(
	cache *undoCache, endSegment uint64, lowerBound, upperBound []byte,
) ([]undoneRow, error) {
	if bucket := lowerBound[keyHashOffset]; bucket != cache.bucket || endSegment != cache.endSegment {
		loaded := undoCache{bucket: bucket, endSegment: endSegment}
		if err := v.view.read(func() error { return v.loadUndoCache(&loaded) }); err != nil {
			return nil, err
		}
		*cache = loaded
	}
	compareKey := func(old undoneRow, bound []byte) int { return bytes.Compare(old.key, bound) }
	start, _ := slices.BinarySearchFunc(cache.rows, lowerBound, compareKey)
	end, _ := slices.BinarySearchFunc(cache.rows, upperBound, compareKey)
	return cache.rows[start:end], nil
}

// loadUndoCache keeps the earliest undo record of each key.
func (v *TableView) loadUndoCache(cache *undoCache) error {
	rows, rowKey := &rowBuffer{}, getTableKey(prefixRow, v.table.ID)
	addRecord := func(_, keySuffix, value []byte) {
		rowKey = append(rowKey[:keyHashOffset], keySuffix...)
		if entryIndex, isNew := rows.addKey(rowKey, getHashTag(rowKey), uint8(len(value))); isNew {
			rows.setValue(entryIndex, value)
		}
	}
	segments := v.bucketSegments[cache.bucket]
	segmentCount, _ := slices.BinarySearch(segments, cache.endSegment)
	for _, segment := range segments[:segmentCount] {
		key := getHistoryKey(segment, prefixRow, v.table.ID, cache.bucket)
		_, err := getValue(v.view.snapshot, key, func(records []byte) error {
			return decodeUndoRecords(records, addRecord)
		})
		if err != nil {
			return err
		}
	}
	for _, index := range sortRowKeys(len(rows.entries), rows.getKey) {
		cache.rows = append(cache.rows, undoneRow{key: rows.getKey(int(index)), value: rows.getValue(int(index))})
	}
	return nil
}
