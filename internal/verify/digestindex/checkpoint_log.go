package digestindex

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/verify/digest"
)

// checkpointLog lists the retained checkpoints. It is safe for concurrent use.
type checkpointLog struct {
	store       *store
	checkpoints host.Watched[checkpointList]
}

// checkpointList is the part of the checkpoints that is in memory.
type checkpointList struct {
	// unstored lists the checkpoints after storedPosition. Its elements are never modified.
	unstored                         []digest.Checkpoint
	storedPosition, releasedPosition change.Position
}

func (l *checkpointList) getUnstoredAfter(position change.Position) []digest.Checkpoint {
	index, _ := slices.BinarySearchFunc(l.unstored, position+1, func(checkpoint digest.Checkpoint, target change.Position) int {
		return cmp.Compare(checkpoint.Position, target)
	})
	return l.unstored[index:]
}

func (l *checkpointList) markStored(position change.Position) {
	l.unstored, l.storedPosition = l.getUnstoredAfter(position), position
}

// ListCheckpoints waits for a retained checkpoint after the given position and returns up to limit of them, in order.
func (l *checkpointLog) ListCheckpoints(
	ctx context.Context, after change.Position, limit int,
) ([]digest.Checkpoint, error) {
	for {
		list, changed := l.checkpoints.Get()
		checkpoints, err := l.collectCheckpoints(list, max(after, list.releasedPosition), limit)
		if err != nil || len(checkpoints) > 0 {
			return checkpoints, err
		}
		select {
		case <-changed:
		case <-l.store.ctx.Done():
			return nil, context.Cause(l.store.ctx)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (l *checkpointLog) collectCheckpoints(
	list checkpointList, after change.Position, limit int,
) ([]digest.Checkpoint, error) {
	var checkpoints []digest.Checkpoint
	err := l.store.use(func() error {
		if after >= list.storedPosition {
			return nil
		}
		stored, err := readCheckpoints(l.store.db, after, limit)
		for _, checkpoint := range stored {
			checkpoints, after = append(checkpoints, checkpoint.Checkpoint), checkpoint.Position
		}
		return l.store.fail(err)
	})
	if err != nil {
		return nil, err
	}
	unstored := list.getUnstoredAfter(after)
	return append(checkpoints, unstored[:max(0, min(len(unstored), limit-len(checkpoints)))]...), nil
}

// Release discards the checkpoints up to and including position. Open views stay valid.
func (l *checkpointLog) Release(position change.Position) {
	l.checkpoints.Update(func(list *checkpointList) { list.releasedPosition = max(list.releasedPosition, position) })
}

func readCheckpoints(reader pebble.Reader, after change.Position, limit int) ([]storedCheckpoint, error) {
	var checkpoints []storedCheckpoint
	err := scanRange(reader, getCheckpointKey(after+1), []byte{prefixCheckpoint + 1}, func(_, value []byte) error {
		if len(checkpoints) >= limit {
			return errStopScan
		}
		checkpoints = append(checkpoints, storedCheckpoint{})
		return decodeRecord(value, &checkpoints[len(checkpoints)-1])
	})
	return checkpoints, err
}
