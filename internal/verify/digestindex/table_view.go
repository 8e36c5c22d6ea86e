package digestindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// Entry is one key of a table at a checkpoint.
type Entry struct {
	KeyHash uint32 `json:"key_hash"`
	// Key has the values of the key columns or, for a keyless table, the row digest in hexadecimal.
	Key change.Tuple `json:"key"`
	// Sum is zero for a row that storage damage removed. Its count exceeds 1 for duplicates.
	Sum    hashtree.Sum `json:"sum"`
	Origin Origin       `json:"origin"`
	// ColumnDigests has a 16-bit checksum for each of TableSummary.ColumnNames. Only GetEntries and
	// ScanChangedKeys set it, and not for a keyless table.
	ColumnDigests []uint32 `json:"column_digests,omitempty"`
}

func (r *row) getColumnDigests(layout *rowhash.Layout) []uint32 {
	checksums := layout.PadChecksums(r.appendChecksums(nil))
	digests := make([]uint32, len(checksums)/2)
	for index := range digests {
		digests[index] = uint32(binary.BigEndian.Uint16(checksums[2*index:]))
	}
	return digests
}

// CompareEntries is the order in which ScanKeys visits the entries of a table.
func CompareEntries(a, b Entry) int {
	if a.KeyHash != b.KeyHash || bytes.Equal(a.Key, b.Key) {
		return cmp.Compare(a.KeyHash, b.KeyHash)
	}
	return rowhash.CompareKeys(a.Key, b.Key)
}

// TableView reads one table as of the checkpoint of its View. It is fastest when ranges are visited in
// ascending order.
type TableView struct {
	view  *View
	table Table
	tree  hashtree.Tree
	// isSplit is true for each leaf whose subleaves are stored.
	isSplit [1 << hashtree.LeafBits]bool
	// bucketSegments lists for each bucket the later segments that changed it.
	bucketSegments [1 << bucketBits][]uint64
	// oldRows caches the rows that changed after the checkpoint, and changedRows those of ScanChangedKeys.
	oldRows, changedRows undoCache
}

// OpenTable returns a view of one table, or ErrTableUnavailable.
func (v *View) OpenTable(name change.TableName) (*TableView, error) {
	t, isFound := v.tables[name]
	if !isFound || !t.IsBuilt {
		return nil, fmt.Errorf("%s: %w", name, ErrTableUnavailable)
	}
	tableView := &TableView{view: v, table: t}
	if err := v.read(tableView.loadTree); err != nil {
		return nil, err
	}
	return tableView, nil
}

func (v *TableView) loadTree() error {
	reader := v.view.snapshot
	firstKey, endKey := getTableKey(prefixLeaves, v.table.ID), getTableKey(prefixLeaves, v.table.ID, subleafPage)
	err := scanRange(reader, firstKey, endKey, func(_, terms []byte) error {
		return hashtree.DecodeTerms(terms, func(term hashtree.Term) {
			v.tree.Add(term)
			v.isSplit[term.Leaf] = term.IsSplit
		})
	})
	for segment := v.view.firstSegment; segment < v.view.endSegment && err == nil; segment++ {
		undoTerm := func(term hashtree.Term) {
			v.tree.Subtract(term)
			segments := &v.bucketSegments[term.Leaf>>(hashtree.LeafBits-bucketBits)]
			if len(*segments) == 0 || (*segments)[len(*segments)-1] != segment {
				*segments = append(*segments, segment)
			}
		}
		_, err = getValue(reader, getHistoryKey(segment, prefixLeaves, v.table.ID), func(terms []byte) error {
			return hashtree.DecodeTerms(terms, undoTerm)
		})
	}
	return err
}

// GetChildren returns the sums of the 2^childBits children of parent. It reads the rows of parent if
// the children are smaller than its stored leaves or subleaves.
func (v *TableView) GetChildren(parent hashtree.Range, childBits uint8) ([]hashtree.Sum, error) {
	if err := parent.Validate(childBits); err != nil {
		return nil, err
	}
	if parent.Bits+childBits <= hashtree.LeafBits {
		return v.tree.GetChildren(parent, childBits), nil
	}
	children := make([]hashtree.Sum, 1<<childBits)
	addSum := func(keyHash uint32, sum hashtree.Sum) {
		index := parent.GetChildIndex(childBits, keyHash)
		children[index] = children[index].Add(sum)
	}
	if parent.Bits >= hashtree.LeafBits && parent.Bits+childBits <= hashtree.LeafBits+subleafBits &&
		v.isSplit[hashtree.GetLeaf(parent.Prefix)] {
		return children, v.addSubleaves(parent, addSum)
	}
	return children, v.scanRows(parent, func(rowKey []byte, scanned row) error {
		addSum(getKeyHash(rowKey), scanned.getSum())
		return nil
	})
}

// ScanKeys visits the entries of keyRange, and returns the first error of visit.
func (v *TableView) ScanKeys(keyRange hashtree.Range, visit func(Entry) error) error {
	return v.scanRows(keyRange, func(rowKey []byte, scanned row) error {
		entry, err := v.newEntry(rowKey, &scanned)
		if err != nil {
			return err
		}
		return visit(entry)
	})
}

func (v *TableView) newEntry(rowKey []byte, r *row) (Entry, error) {
	key, err := v.table.Layout.DecodeKey(rowKey[keyOffset:])
	if err != nil {
		return Entry{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return Entry{KeyHash: getKeyHash(rowKey), Key: key, Sum: r.getSum(), Origin: r.origin}, nil
}

// ScanChangedKeys visits the keys of keyRange whose sum differs from that in base, an open view of an
// earlier checkpoint with the same TableSummary.IndexID. It reads only the keys that were written in between.
func (v *TableView) ScanChangedKeys(
	base *TableView, keyRange hashtree.Range, visit func(entry Entry, baseSum hashtree.Sum) error,
) error {
	if base.view.index != v.view.index || base.table.ID != v.table.ID {
		return fmt.Errorf("%s was indexed again after the base checkpoint: %w",
			v.table.Catalog.Name, ErrTableUnavailable)
	}
	return base.splitByBucket(keyRange, func(lowerBound, upperBound []byte) error {
		baseRows, err := base.getUndoneRows(&base.changedRows, v.view.firstSegment, lowerBound, upperBound)
		if err != nil || len(baseRows) == 0 {
			return err
		}
		return v.readRows(len(baseRows), func(index int) []byte {
			return baseRows[index].key
		}, func(index int, current row) error {
			baseRow, rowError := decodeRow(baseRows[index].value)
			entry, keyError := v.newEntry(baseRows[index].key, &current)
			if err := cmp.Or(rowError, keyError); err != nil || entry.Sum == baseRow.getSum() {
				return err
			}
			entry.ColumnDigests = current.getColumnDigests(v.table.Layout)
			return visit(entry, baseRow.getSum())
		})
	})
}

// CheckRows reports for each of entries whether it holds exactly the corresponding element of rows,
// whose tuples have the columns columnNames.
func (v *TableView) CheckRows(columnNames []string, entries []Entry, rows [][]change.Tuple) ([]bool, error) {
	binding, err := v.table.Layout.Bind(columnNames)
	if err != nil {
		return nil, err
	}
	hasher, isEqual := rowhash.NewHasher(), make([]bool, len(entries))
	for index, entry := range entries {
		var sum hashtree.Sum
		for _, tuple := range rows[index] {
			hashed, err := hasher.HashRow(binding, tuple, nil)
			if err != nil {
				return nil, err
			}
			sum = sum.Add(hashtree.NewSum(hashed.Digest, 1))
		}
		isEqual[index] = sum == entry.Sum
	}
	return isEqual, nil
}

// GetEntries returns the entry of each key. That of an absent key has a zero Sum.
func (v *TableView) GetEntries(keys []change.Tuple) ([]Entry, error) {
	lookups, err := v.table.encodeKeys(keys)
	if err != nil {
		return nil, err
	}
	entries, order := make([]Entry, len(keys)), sortLookups(lookups)
	getKey := func(index int) []byte { return lookups[order[index]].key }
	return entries, v.readRows(len(keys), getKey, func(index int, found row) error {
		entries[order[index]] = Entry{
			KeyHash: getKeyHash(getKey(index)), Key: keys[order[index]], Sum: found.getSum(), Origin: found.origin,
			ColumnDigests: found.getColumnDigests(v.table.Layout),
		}
		return nil
	})
}

func (t *Table) encodeKeys(keys []change.Tuple) ([]lookup, error) {
	lookups := make([]lookup, len(keys))
	for index, key := range keys {
		encoded, err := t.Layout.EncodeKey(key)
		if err != nil {
			return nil, err
		}
		lookups[index] = t.newLookup(appendRowKey(nil, t.ID, encoded))
	}
	return lookups, nil
}
