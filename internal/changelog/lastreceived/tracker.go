// Package lastreceived remembers the latest transaction that a node has received from the log.
package lastreceived

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	formatVersion = 1
	saveInterval  = time.Second
)

// Tracker holds the latest transaction that a node has received from the log. A copy stores only its position, so after a
// restart only this point shows that the primary's site has returned to an earlier state and reused that position.
type Tracker struct {
	env      *host.Environment
	path     string
	loadOnce sync.Once
	point    host.Watched[segment.Point]
}

// New returns the tracker of shard. Its file has the name that the releases have used.
func New(env *host.Environment, shard string) *Tracker {
	return &Tracker{env: env, path: filepath.Join(env.Node.DataDirectory, "log-witness-"+shard+".json")}
}

// GetPoint returns the latest point if it belongs to generation and epoch, and otherwise the zero Point.
func (t *Tracker) GetPoint(generation, epoch uint64) segment.Point {
	if point := t.GetLatest(); point.Generation == generation && point.Epoch == epoch {
		return point
	}
	return segment.Point{}
}

func (t *Tracker) GetLatest() segment.Point {
	t.loadOnce.Do(func() {
		var saved segment.Point
		if _, err := statefile.Load(t.path, formatVersion, &saved); err != nil {
			t.env.Logger.Warn("ignoring the saved last received point", "error", err.Error())
			return
		}
		t.RecordPoint(saved)
	})
	point, _ := t.point.Get()
	return point
}

func (t *Tracker) RecordPoint(received segment.Point) {
	t.point.Update(func(point *segment.Point) { *point = protocol.SelectLater(*point, received) })
}

// SaveUntilDone saves each change, at most once per saveInterval, and again when ctx ends.
func (t *Tracker) SaveUntilDone(ctx context.Context) {
	var saved segment.Point
	saveChange := func() error {
		point, _ := t.point.Get()
		if point == saved {
			return nil
		}
		err := statefile.Save(t.path, formatVersion, point)
		if err == nil {
			saved = point
		}
		return err
	}
	host.RunWithRetry(ctx, t.env.Logger, "save the last received point", func(ctx context.Context) error {
		_ = host.Sleep(ctx, saveInterval)
		return saveChange()
	})
	_ = saveChange() // An older point only covers fewer transactions.
}
