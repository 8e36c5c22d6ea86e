package digestindex

import (
	"context"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/change"
)

// damageLog collects the keys of the primary's rows that turn out to be damaged. It is safe for concurrent use.
type damageLog struct {
	// signal has capacity 1.
	signal    chan struct{}
	keysMutex sync.Mutex
	keys      map[change.TableName][]change.Tuple
}

func newDamageLog() *damageLog {
	return &damageLog{signal: make(chan struct{}, 1), keys: map[change.TableName][]change.Tuple{}}
}

// recordOrigin takes the origin that a row has just received.
func (l *damageLog) recordOrigin(t *table, rowKey []byte, origin Origin) {
	if !origin.IsDamage() || origin == originAbsentAfterGap || t.IsKeyless() {
		return
	}
	if key, err := t.Layout.DecodeKey(rowKey[keyOffset:]); err == nil {
		l.keysMutex.Lock()
		defer l.keysMutex.Unlock()
		l.keys[t.Catalog.Name] = append(l.keys[t.Catalog.Name], key)
		sendSignal(l.signal)
	}
}

// TakeDamagedKeys waits until the scrub of a primary has found damage, and returns the keys that no call has returned.
func (l *damageLog) TakeDamagedKeys(ctx context.Context) (map[change.TableName][]change.Tuple, error) {
	select {
	case <-l.signal:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	l.keysMutex.Lock()
	defer l.keysMutex.Unlock()
	keysByTable := l.keys
	l.keys = map[change.TableName][]change.Tuple{}
	return keysByTable, nil
}

// ClearDamage takes a checkpoint at which the copy matched the others. Each row that is still as it was then loses its
// mark of damage, which would otherwise blame this copy for a later fault of another.
func (x *Index) ClearDamage(position change.Position) error {
	tables, _ := x.GetTables()
	tables = slices.DeleteFunc(tables, func(t Table) bool { return t.DamagedCount == 0 && !t.HasUnexplainedRows })
	if len(tables) == 0 {
		return nil
	}
	view, err := x.OpenView(position)
	if err != nil {
		return err
	}
	defer view.Close()
	for _, t := range tables {
		if sealed := view.tables[t.Catalog.Name]; sealed.ID == t.ID && (sealed.DamagedCount > 0 || sealed.HasUnexplainedRows) {
			if err := x.clearTableDamage(view, sealed); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *Index) clearTableDamage(view *View, sealed Table) error {
	matched, err := view.OpenTable(sealed.Catalog.Name)
	if err != nil {
		return err
	}
	// A row that keeps OriginUnexplained sets the flag again.
	err = x.updateTable(sealed.ID, func(t *table) error {
		t.HasUnexplainedRows = false
		return nil
	})
	if err != nil {
		return err
	}
	isMarked := func(_ *TableState, r *row) bool { return r.origin.IsDamage() }
	return x.listKeys(sealed.ID, prefixRow, isMarked, func(keys []change.Tuple) error {
		entries, err := matched.GetEntries(keys)
		if err != nil {
			return err
		}
		return x.modifyRows(&sealed, keys, func(_ []byte, previous *row) row {
			next, entry := *previous, entries[0]
			if entries = entries[1:]; entry.Origin == next.origin && entry.Sum == next.getSum() {
				next.origin = OriginBuild
			}
			return next
		})
	})
}
