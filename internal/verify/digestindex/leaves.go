package digestindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// A leaf with more than splitRowCount rows is split: the sums of its subleaves are stored too, so that a range of any
// table can be narrowed to a few thousand rows without reading one. Rewriting those sums would cost 6 KB for each changed
// leaf and flush. So a flush appends its terms with Pebble's default merge operator, and sometimes adds them up.
const (
	subleafBits  = 8
	subleafCount = 1 << subleafBits
	// defaultSplitRowCount is reached by a table of about 17 million rows.
	defaultSplitRowCount = 4096
	// maxSplitRowsPerFlush bounds the rows that one flush reads for new splits, apart from those of one leaf.
	maxSplitRowsPerFlush = 1 << 20
	// subleafPage is the page byte of a key that holds the subleaves of one leaf.
	subleafPage = 0xFF
)

type subleafSums [subleafCount]hashtree.Sum

func getSubleaf(keyHash uint32) uint8 {
	return uint8(keyHash >> (hashtree.MaxBits - hashtree.LeafBits - subleafBits))
}

func getSubleafKey(id TableID, leaf hashtree.Leaf) []byte {
	return binary.BigEndian.AppendUint16(getTableKey(prefixLeaves, id, subleafPage), uint16(leaf))
}

// addTerms takes the encoded terms of subleaves.
func (s *subleafSums) addTerms(terms []byte) error {
	return hashtree.DecodeTerms(terms, func(term hashtree.Term) { s[uint8(term.Leaf)] = s[uint8(term.Leaf)].Add(term.Sum) })
}

func (s *subleafSums) appendTerms(buffer []byte) []byte {
	for subleaf, sum := range s {
		if sum != (hashtree.Sum{}) {
			buffer = hashtree.AppendTerm(buffer, hashtree.Term{Leaf: hashtree.Leaf(subleaf), Sum: sum})
		}
	}
	return buffer
}

// leafEncoder adds the changes of one table at a time to its stored leaves.
type leafEncoder struct {
	pairList
	store  *store
	stored *pebble.Iterator
	// leaves has the terms of the pages with isChanged.
	leaves    [1 << hashtree.LeafBits]hashtree.Term
	isChanged [1 << hashtree.LeafBits / leavesPerPage]bool
	// subleafTerms has the encoded changes of each leaf that is split or must be.
	subleafTerms  [1 << hashtree.LeafBits][]byte
	splitRowCount int64
	value         []byte
}

// encodeLeaves returns the leaf pages and subleaves that histories change, in key order. The rows of histories are not
// stored yet.
func (s *store) encodeLeaves(histories []*tableHistory) ([]pair, error) {
	stored, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixLeaves}, UpperBound: []byte{prefixLeaves + 1}})
	if err != nil {
		return nil, err
	}
	compareTables := func(a, b *tableHistory) int { return cmp.Compare(a.tableID, b.tableID) }
	encoder, sorted := &leafEncoder{store: s, stored: stored}, slices.SortedFunc(slices.Values(histories), compareTables)
	for start, end := 0, 1; start < len(sorted) && err == nil; end++ {
		if end == len(sorted) || sorted[end].tableID != sorted[start].tableID {
			err, start = encoder.encodeTable(sorted[start:end]), end
		}
	}
	return encoder.pairs, errors.Join(err, stored.Close())
}

func (e *leafEncoder) addTerm(term hashtree.Term) {
	leaf := &e.leaves[term.Leaf]
	leaf.Sum, leaf.IsSplit, e.isChanged[term.Leaf/leavesPerPage] = leaf.Sum.Add(term.Sum), leaf.IsSplit || term.IsSplit, true
}

func (e *leafEncoder) needsSubleaves(leaf hashtree.Leaf) bool {
	return e.leaves[leaf].IsSplit || e.leaves[leaf].Sum.Count > e.store.splitRowCount
}

// encodeTable takes the histories of one table, and leaves no state but the pairs.
func (e *leafEncoder) encodeTable(histories []*tableHistory) error {
	id := histories[0].tableID
	for _, history := range histories {
		for _, changed := range history.changes {
			e.addTerm(changed.getTerm())
		}
	}
	var changedPages []int
	for page, isChanged := range &e.isChanged {
		if isChanged {
			changedPages = append(changedPages, page)
			if err := e.addStoredPage(getTableKey(prefixLeaves, id, byte(page))); err != nil {
				return err
			}
		}
	}
	for _, history := range histories {
		for _, changed := range history.changes {
			if leaf := hashtree.GetLeaf(changed.keyHash); e.needsSubleaves(leaf) {
				term := hashtree.Term{Leaf: hashtree.Leaf(getSubleaf(changed.keyHash)), Sum: changed.sum}
				e.subleafTerms[leaf] = hashtree.AppendTerm(e.subleafTerms[leaf], term)
			}
		}
	}
	var subleaves pairList
	for _, page := range changedPages {
		e.value = e.value[:0]
		for leaf := hashtree.Leaf(page * leavesPerPage); leaf < hashtree.Leaf((page+1)*leavesPerPage); leaf++ {
			if err := e.encodeSubleaves(&subleaves, id, leaf); err != nil {
				return err
			}
			if term := e.leaves[leaf]; term != (hashtree.Term{}) {
				term.Leaf = leaf
				e.value = hashtree.AppendTerm(e.value, term)
			}
			e.leaves[leaf], e.subleafTerms[leaf] = hashtree.Term{}, e.subleafTerms[leaf][:0]
		}
		e.addPair(getTableKey(prefixLeaves, id, byte(page)), e.value)
		e.isChanged[page] = false
	}
	e.pairs = append(e.pairs, subleaves.pairs...)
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

// encodeSubleaves adds the pair of leaf to list, if it has changed subleaves or can be split now.
func (e *leafEncoder) encodeSubleaves(list *pairList, id TableID, leaf hashtree.Leaf) (err error) {
	terms, stored := e.subleafTerms[leaf], &e.leaves[leaf]
	if !e.needsSubleaves(leaf) || stored.IsSplit && len(terms) == 0 || !stored.IsSplit && e.splitRowCount >= maxSplitRowsPerFlush {
		return nil
	}
	key := getSubleafKey(id, leaf)
	// On average, the terms are added up once they are as many as the subleaves.
	if stored.IsSplit && rand.IntN(subleafCount*hashtree.EncodedTermSize) >= len(terms) {
		list.addPair(key, terms)
		list.pairs[len(list.pairs)-1].isAppended = true
		return nil
	}
	var sums subleafSums
	if stored.IsSplit {
		_, err = getValue(e.store.db, key, sums.addTerms)
	} else {
		stored.IsSplit, e.splitRowCount = true, e.splitRowCount+stored.Sum.Count
		err = e.store.addLatestRows(&sums, id, leaf)
	}
	if err = cmp.Or(err, sums.addTerms(terms)); err != nil {
		return err
	}
	var total hashtree.Sum
	for _, sum := range &sums {
		total = total.Add(sum)
	}
	if total != stored.Sum {
		return fmt.Errorf("%w: leaf %d of table %d differs from the sum of its subleaves", ErrCorrupt, leaf, id)
	}
	list.addPair(key, sums.appendTerms(nil))
	return nil
}

// addLatestRows adds the stored rows of leaf to sums, with each row of a stack.
func (s *store) addLatestRows(sums *subleafSums, id TableID, leaf hashtree.Leaf) error {
	lowerBound, upperBound := getRowBounds(id, hashtree.Range{}.GetChild(hashtree.LeafBits, int(leaf)))
	return s.scanLatest(lowerBound, upperBound, func(rowKey, value []byte) error {
		sum := &sums[getSubleaf(getKeyHash(rowKey))]
		for ; len(value) > 0; _, value = splitOperand(value) {
			stored, err := decodeRow(value)
			if *sum = sum.Add(stored.getSum()); err != nil || !startsWithOperand(value) {
				return err
			}
		}
		return nil
	})
}

// getRowBounds returns the row keys that enclose keyRange. The upper bound is exclusive.
func getRowBounds(id TableID, keyRange hashtree.Range) (lowerBound, upperBound []byte) {
	return binary.BigEndian.AppendUint32(getTableKey(prefixRow, id), keyRange.Prefix),
		getPrefixEnd(binary.BigEndian.AppendUint32(getTableKey(prefixRow, id), keyRange.GetLastHash()))
}

// addSubleaves calls add with the key hash and sum of each subleaf of keyRange, which is within a split leaf, and with
// corrections for the rows that changed after the checkpoint.
func (v *TableView) addSubleaves(keyRange hashtree.Range, add func(keyHash uint32, sum hashtree.Sum)) error {
	var sums subleafSums
	err := v.view.read(func() error {
		_, err := getValue(v.view.snapshot, getSubleafKey(v.table.ID, hashtree.GetLeaf(keyRange.Prefix)), sums.addTerms)
		return err
	})
	if err != nil {
		return err
	}
	bitCount := hashtree.LeafBits + subleafBits - keyRange.Bits
	for index := range 1 << bitCount {
		keyHash := keyRange.GetChild(bitCount, index).Prefix
		add(keyHash, sums[getSubleaf(keyHash)])
	}
	lowerBound, upperBound := getRowBounds(v.table.ID, keyRange)
	oldRows, err := v.getUndoneRows(&v.oldRows, v.view.endSegment, lowerBound, upperBound)
	if err != nil {
		return err
	}
	latestValues, err := v.findLatestValues(len(oldRows), func(index int) []byte { return oldRows[index].key })
	for index := 0; index < len(oldRows) && err == nil; index++ {
		old, oldError := decodeRow(oldRows[index].value)
		latest, latestError := decodeRow(latestValues[index])
		add(getKeyHash(oldRows[index].key), old.getSum().Subtract(latest.getSum()))
		err = cmp.Or(oldError, latestError)
	}
	return v.view.failIfCorrupt(err)
}
