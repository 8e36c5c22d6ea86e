package digestindex

import (
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// rowWriter changes a row together with its tree, its table's counters and its history. It is not safe for
// concurrent use.
type rowWriter struct {
	rows        *rowStore
	trees       *treeStore
	damage      *damageLog
	scrubSignal chan<- struct{}
}

// getRow returns the current row of a fetched lookup.
func (w *rowWriter) getRow(t *table, fetched lookup) row {
	value := fetched.getValue()
	if startsWithOperand(value) {
		return w.settleStack(t, fetched, slices.Clone(value))
	}
	return w.rows.decodeValue(value)
}

// putRow replaces the row of fetched, which is previous, and updates the tree, the counters and the
// history. It invalidates the slices of previous.
func (w *rowWriter) putRow(t *table, fetched lookup, previous, next *row) {
	key := fetched.key
	w.trees.markDirty(t)
	t.countRow(previous, -1)
	t.countRow(next, 1)
	if previous.origin != next.origin && w.trees.state.Cursor.Feed == FeedLog {
		w.damage.recordOrigin(t, key, next.origin)
	}
	if previous.isQueued != next.isQueued {
		w.updateQueue(t, key, next.isQueued)
	}
	w.trees.active.otherSize += t.updateTree(fetched, previous, next)
	w.rows.putRow(fetched, next, w.trees.state.RunNumber+1)
}

func (w *rowWriter) updateQueue(t *table, rowKey []byte, isQueued bool) {
	key := slices.Clone(rowKey)
	key[0] = prefixQueue
	if !isQueued {
		w.trees.active.putRecord(key, nil)
		return
	}
	w.trees.active.putRecord(key, presentValue)
	if t.IsBuilt && t.QueuedCount == 1 {
		sendSignal(w.scrubSignal)
	}
}

// rowModifier returns the row that replaces previous.
type rowModifier func(rowKey []byte, previous *row) row

func (w *rowWriter) modifyFetchedRows(t *table, lookups []lookup, modify rowModifier) {
	for _, fetched := range lookups {
		previous := w.getRow(t, fetched)
		next := modify(fetched.key, &previous)
		w.putRow(t, fetched, &previous, &next)
	}
}

// modifyRows replaces the row of each of keys, and keeps the mutex while it reads them.
func (w *rowWriter) modifyRows(t *table, keys []change.Tuple, modify rowModifier) error {
	lookups, err := t.encodeKeys(keys)
	if err == nil {
		err = w.rows.fetchRows(lookups)
	}
	if err == nil {
		w.modifyFetchedRows(t, lookups, modify)
	}
	return err
}

// modifyRows replaces the row of each of keys.
func (x *Index) modifyRows(t *Table, keys []change.Tuple, modify rowModifier) error {
	lookups, err := t.encodeKeys(keys)
	if err != nil {
		return err
	}
	return access{index: x, isScan: true}.updateRows(t.ID, lookups, func(current *table) error {
		x.writer.modifyFetchedRows(current, lookups, modify)
		return nil
	})
}
