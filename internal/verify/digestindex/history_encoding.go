package digestindex

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// With thousands of tables, nearly every change has a leaf page and an undo bucket of its own. So the functions of this
// file produce their pairs in key order, from reused buffers, and read Pebble through one iterator.

// pairList collects copies of pairs.
type pairList struct {
	pairs  []pair
	copies arena
}

func (l *pairList) addPair(key, value []byte) {
	l.pairs = append(l.pairs, pair{l.copies.clone(key), l.copies.clone(value)})
}

type leafPage [leavesPerPage]hashtree.Sum

// leafEncoder adds the terms of one table at a time to its stored leaves.
type leafEncoder struct {
	pairList
	stored    *pebble.Iterator
	pages     [1 << hashtree.LeafBits / leavesPerPage]leafPage
	isChanged [1 << hashtree.LeafBits / leavesPerPage]bool
	value     []byte
}

// encodeLeafPages returns the leaf pages that histories change, in key order.
func encodeLeafPages(reader pebble.Reader, histories []*tableHistory) ([]pair, error) {
	stored, err := reader.NewIter(&pebble.IterOptions{
		LowerBound: []byte{prefixLeaves}, UpperBound: []byte{prefixLeaves + 1},
	})
	if err != nil {
		return nil, err
	}
	compareTables := func(a, b *tableHistory) int { return cmp.Compare(a.tableID, b.tableID) }
	encoder, sorted := &leafEncoder{stored: stored}, slices.SortedFunc(slices.Values(histories), compareTables)
	for index := 0; index < len(sorted) && err == nil; index++ {
		err = hashtree.DecodeTerms(sorted[index].terms, encoder.addTerm)
		if id := sorted[index].tableID; err == nil && (index+1 == len(sorted) || sorted[index+1].tableID != id) {
			err = encoder.endTable(id)
		}
	}
	return encoder.pairs, errors.Join(err, stored.Close())
}

func (e *leafEncoder) addTerm(term hashtree.Term) {
	sum := &e.pages[term.Leaf/leavesPerPage][term.Leaf%leavesPerPage]
	*sum, e.isChanged[term.Leaf/leavesPerPage] = sum.Add(term.Sum), true
}

// endTable adds a pair for each changed page, and resets that page.
func (e *leafEncoder) endTable(id TableID) error {
	key := getTableKey(prefixLeaves, id, 0)
	for pageIndex := range e.pages {
		if !e.isChanged[pageIndex] {
			continue
		}
		key[len(key)-1] = byte(pageIndex)
		if err := e.addStoredPage(key); err != nil {
			return err
		}
		e.value = e.value[:0]
		for offset, sum := range &e.pages[pageIndex] {
			if sum != (hashtree.Sum{}) {
				e.value = hashtree.AppendTerm(e.value, hashtree.Term{
					Leaf: hashtree.Leaf(pageIndex*leavesPerPage + offset), Sum: sum,
				})
			}
		}
		e.addPair(key, e.value)
		e.pages[pageIndex], e.isChanged[pageIndex] = leafPage{}, false
	}
	return nil
}

func (e *leafEncoder) addStoredPage(key []byte) error {
	if !e.stored.SeekGE(key) || !bytes.Equal(e.stored.Key(), key) {
		return e.stored.Error()
	}
	terms, err := e.stored.ValueAndErr()
	if err != nil {
		return err
	}
	return hashtree.DecodeTerms(terms, e.addTerm)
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
	terms, err := e.combiner.Combine(history.terms)
	e.terms = e.terms[:0]
	for _, term := range terms {
		e.terms = hashtree.AppendTerm(e.terms, term)
	}
	if len(terms) > 0 {
		e.addPair(getHistoryKey(history.segment, prefixLeaves, history.tableID), e.terms)
	}
	return err
}

func (e *historyEncoder) addTableState(history *tableHistory) error {
	state := history.previousState
	if len(state) == 0 {
		state = presentValue
	}
	e.pairs = append(e.pairs, pair{getHistoryKey(history.segment, prefixTableState, history.tableID), state})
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
