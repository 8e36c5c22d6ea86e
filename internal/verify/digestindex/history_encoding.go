package digestindex

import (
	"cmp"
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// With thousands of tables, nearly every change has a leaf page and an undo bucket of its own. So the encoders of both
// produce their pairs in key order, from reused buffers, and read Pebble through one iterator.

// pairList collects copies of pairs.
type pairList struct {
	pairs  []pair
	copies arena
}

func (l *pairList) addPair(key, value []byte) {
	l.pairs = append(l.pairs, pair{key: l.copies.clone(key), value: l.copies.clone(value)})
}

// historyEncoder encodes one segment at a time.
type historyEncoder struct {
	pairList
	combiner hashtree.Combiner
	buckets  [1 << bucketBits][]byte
	terms    []byte
}

// encodeHistories returns the pairs of the histories from firstSegment on, in key order.
func encodeHistories(histories []*tableHistory, firstSegment uint64) ([]pair, error) {
	bySegment := map[uint64][]*tableHistory{}
	for _, history := range histories {
		if history.segment >= firstSegment {
			bySegment[history.segment] = append(bySegment[history.segment], history)
		}
	}
	encoder := &historyEncoder{}
	for _, segment := range slices.Sorted(maps.Keys(bySegment)) {
		tables := bySegment[segment]
		slices.SortFunc(tables, func(a, b *tableHistory) int { return cmp.Compare(a.tableID, b.tableID) })
		// This is the order of the kinds in a history key.
		for _, add := range []func(*tableHistory) error{
			encoder.addTerms, encoder.addTableState, encoder.addUndoRecords,
		} {
			for _, history := range tables {
				if err := add(history); err != nil {
					return nil, err
				}
			}
		}
	}
	return encoder.pairs, nil
}

// addTerms keeps a term whose sum is zero, which tells a view that the leaf has undo records.
func (e *historyEncoder) addTerms(history *tableHistory) error {
	for _, changed := range history.changes {
		e.combiner.Add(changed.getTerm())
	}
	terms := e.combiner.TakeTerms()
	e.terms = e.terms[:0]
	for _, term := range terms {
		e.terms = hashtree.AppendTerm(e.terms, term)
	}
	if len(terms) > 0 {
		e.addPair(getHistoryKey(history.segment, prefixLeaves, history.tableID), e.terms)
	}
	return nil
}

func (e *historyEncoder) addTableState(history *tableHistory) error {
	state := history.previousState
	if len(state) == 0 {
		state = presentValue
	}
	e.pairs = append(e.pairs, pair{key: getHistoryKey(history.segment, prefixTableState, history.tableID), value: state})
	return nil
}

func (e *historyEncoder) addUndoRecords(history *tableHistory) error {
	err := decodeUndoRecords(history.undoRecords, func(record, keySuffix, _ []byte) {
		e.buckets[keySuffix[0]] = append(e.buckets[keySuffix[0]], record...)
	})
	key := getHistoryKey(history.segment, prefixRow, history.tableID, 0)
	for bucket, records := range &e.buckets {
		if len(records) > 0 {
			key[len(key)-1], e.buckets[bucket] = byte(bucket), records[:0]
			e.addPair(key, records)
		}
	}
	return err
}
