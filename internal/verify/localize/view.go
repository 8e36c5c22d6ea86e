package localize

import (
	"encoding/binary"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// loadTableStates returns the states of the tables that exist at the end of interval.
func loadTableStates(index Index, interval Interval) (map[change.TableName]tableStates, error) {
	view, err := index.OpenView(interval.Position)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	states := map[change.TableName]tableStates{}
	for _, summary := range view.GetTables() {
		states[summary.Name] = tableStates{Current: &summary}
	}
	if interval.Base == 0 {
		return states, nil
	}
	baseStates, err := loadTableStates(index, Interval{Position: interval.Base})
	for name, state := range states {
		states[name] = tableStates{Base: baseStates[name].Current, Current: state.Current}
	}
	return states, err
}

// tableInterval names the changes of one table. Without a base, every row is a change.
type tableInterval struct {
	Table change.TableName `json:"Table"`
	Interval
}

// changeView reads the changes of a tableInterval on the local copy.
type changeView struct {
	current *digestindex.TableView
	// base is nil if the interval has none.
	base *digestindex.TableView
}

// rangeChange is the change of one child of a range.
type rangeChange struct {
	_          struct{} `cbor:",toarray"`
	ChildIndex int
	// Fingerprint is half of the change of the range's sum.
	Fingerprint uint64
	// RowCount is the greater of the range's row counts at the two checkpoints.
	RowCount int64
}

// entry is the compact encoding of a digestindex.Entry.
type entry struct {
	_           struct{} `cbor:",toarray"`
	Key         change.Tuple
	Fingerprint uint64
	Count       int64
	Origin      digestindex.Origin
	// ColumnDigests has columnDigestSize bytes for each column.
	ColumnDigests []byte
}

const columnDigestSize = 2

func newEntry(source digestindex.Entry) entry {
	compact := entry{
		Key: slices.Clone(source.Key), Fingerprint: source.Sum.Low, Count: source.Sum.Count, Origin: source.Origin,
	}
	for _, digest := range source.ColumnDigests {
		compact.ColumnDigests = binary.BigEndian.AppendUint16(compact.ColumnDigests, uint16(digest))
	}
	return compact
}

func (e entry) getVersion() Version {
	return Version{Sum: hashtree.Sum{Low: e.Fingerprint, Count: e.Count}, Origin: e.Origin}
}

// readChanges calls read with a view that is valid during the call.
func readChanges(index Index, interval tableInterval, read func(changeView) error) error {
	var tables [2]*digestindex.TableView
	for tableIndex, position := range []change.Position{interval.Position, interval.Base} {
		if position == 0 {
			break
		}
		view, err := index.OpenView(position)
		if err != nil {
			return err
		}
		defer view.Close()
		if tables[tableIndex], err = view.OpenTable(interval.Table); err != nil {
			return err
		}
	}
	return read(changeView{current: tables[0], base: tables[1]})
}

// getChangedChildren returns the children of parent whose sums changed, in order.
func (v changeView) getChangedChildren(parent hashtree.Range, childBits uint8) ([]rangeChange, error) {
	sums, err := v.current.GetChildren(parent, childBits)
	baseSums := make([]hashtree.Sum, len(sums))
	if err == nil && v.base != nil {
		baseSums, err = v.base.GetChildren(parent, childBits)
	}
	if err != nil {
		return nil, err
	}
	var changes []rangeChange
	for index, sum := range sums {
		if base := baseSums[index]; sum != base {
			changes = append(changes, rangeChange{
				ChildIndex: index, Fingerprint: sum.Subtract(base).Low, RowCount: max(sum.Count, base.Count),
			})
		}
	}
	return changes, nil
}

// scanChangedKeys visits the changed keys of keyRange, each with a fingerprint of its change. The
// entries have column digests only if the view has a base.
func (v changeView) scanChangedKeys(
	keyRange hashtree.Range, visit func(current digestindex.Entry, fingerprint uint64),
) error {
	visitChange := func(current digestindex.Entry, baseSum hashtree.Sum) error {
		if current.Sum != baseSum {
			visit(current, current.Sum.Subtract(baseSum).Low)
		}
		return nil
	}
	if v.base == nil {
		return v.current.ScanKeys(keyRange, func(current digestindex.Entry) error {
			return visitChange(current, hashtree.Sum{})
		})
	}
	return v.current.ScanChangedKeys(v.base, keyRange, visitChange)
}

func (v changeView) getEntries(keys []change.Tuple) ([]entry, error) {
	found, err := v.current.GetEntries(keys)
	entries := make([]entry, len(found))
	for index, source := range found {
		entries[index] = newEntry(source)
	}
	return entries, err
}
