// Package witness remembers the latest transaction that a node has received from the log.
package witness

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
	witnessFormatVersion = 1
	witnessSaveInterval  = time.Second
)

// Witness is the latest transaction that a node has received from the log. A copy stores only its position, so after a
// restart the witness is what shows that the primary's site has returned to an earlier state and reused that position.
type Witness struct {
	env      *host.Environment
	path     string
	loadOnce sync.Once
	point    host.Watched[segment.Point]
}

func New(env *host.Environment, shard string) *Witness {
	return &Witness{env: env, path: filepath.Join(env.Node.DataDirectory, "log-witness-"+shard+".json")}
}

// GetPoint returns the witness if it belongs to generation and epoch, and otherwise the zero Point.
func (w *Witness) GetPoint(generation, epoch uint64) segment.Point {
	if point := w.GetLatest(); point.Generation == generation && point.Epoch == epoch {
		return point
	}
	return segment.Point{}
}

func (w *Witness) GetLatest() segment.Point {
	w.loadOnce.Do(func() {
		var saved segment.Point
		if _, err := statefile.Load(w.path, witnessFormatVersion, &saved); err != nil {
			w.env.Logger.Warn("ignoring the saved log witness", "error", err.Error())
			return
		}
		w.RecordPoint(saved)
	})
	point, _ := w.point.Get()
	return point
}

func (w *Witness) RecordPoint(received segment.Point) {
	w.point.Update(func(point *segment.Point) { *point = protocol.SelectLater(*point, received) })
}

// SaveUntilDone saves each change, at most once per witnessSaveInterval, and again when ctx ends.
func (w *Witness) SaveUntilDone(ctx context.Context) {
	var saved segment.Point
	saveChange := func() error {
		point, _ := w.point.Get()
		if point == saved {
			return nil
		}
		err := statefile.Save(w.path, witnessFormatVersion, point)
		if err == nil {
			saved = point
		}
		return err
	}
	host.RunWithRetry(ctx, w.env.Logger, "save the log witness", func(ctx context.Context) error {
		_ = host.Sleep(ctx, witnessSaveInterval)
		return saveChange()
	})
	_ = saveChange() // An older witness only covers fewer transactions.
}
