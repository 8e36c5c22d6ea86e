package digestindex

import (
	"context"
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
