package digestindex

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
)

// recordDamageLocked keeps the key of a row of the primary that has just turned out to be damaged.
func (x *Index) recordDamageLocked(t *table, rowKey []byte, previous, next Origin) {
	if next == previous || !next.IsDamage() || next == originAbsentAfterGap || t.IsKeyless() || x.state.Cursor.Feed != FeedLog {
		return
	}
	if key, err := t.Layout.DecodeKey(rowKey[keyOffset:]); err == nil {
		x.damagedKeys[t.Catalog.Name] = append(x.damagedKeys[t.Catalog.Name], key)
		sendSignal(x.damageSignal)
	}
}

// TakeDamagedKeys waits until the scrub of a primary has found damage, and returns the keys that no call has returned.
func (x *Index) TakeDamagedKeys(ctx context.Context) (map[change.TableName][]change.Tuple, error) {
	select {
	case <-x.damageSignal:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	keysByTable := x.damagedKeys
	x.damagedKeys = map[change.TableName][]change.Tuple{}
	return keysByTable, nil
}
