package digestindex

import (
	"context"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// maxQueueSize bounds the memory of the changes whose previous rows are fetched together.
	maxQueueSize = 48 << 20
	// ResolveContinuously lets the queue grow for resolveInterval, or up to eagerQueueSize.
	resolveInterval = 50 * time.Millisecond
	eagerQueueSize  = maxQueueSize / 4
	// operationOverhead approximates the size of an operation with its lookup and image.
	operationOverhead = 240
)

// feedState is the part of the stored state that Apply advances.
type feedState struct {
	cursor     Cursor
	horizon    Horizon
	visibility visibilityTracker
}

type queuedFragment struct {
	xid     change.XID
	changes []change.Change
}

// queueFill changes at most three times for each batch.
type queueFill struct{ hasChanges, isLarge bool }

// feedQueue holds the changes that have been applied but not resolved. Its mutex is never held for long, so the feed
// pays no wait for each transaction.
type feedQueue struct {
	mutex sync.Mutex
	feedState
	fragments []queuedFragment
	size      int
	// fill is read without the mutex.
	fill host.Watched[queueFill]
	// takenCount is the number of calls of takeFragments.
	takenCount int
}

func (q *feedQueue) getFill() queueFill {
	return queueFill{hasChanges: q.size > 0, isLarge: q.size >= eagerQueueSize}
}

func (q *feedQueue) publishFill(previous queueFill) {
	if current := q.getFill(); current != previous {
		q.fill.Update(func(fill *queueFill) { *fill = current })
	}
}

// waitForBatch returns only the error of ctx.
func (q *feedQueue) waitForBatch(ctx context.Context) error {
	if _, err := q.fill.WaitUntil(ctx, func(fill queueFill) bool { return fill.hasChanges }); err != nil {
		return err
	}
	growthCtx, cancel := context.WithTimeout(ctx, resolveInterval)
	defer cancel()
	_, _ = q.fill.WaitUntil(growthCtx, func(fill queueFill) bool { return fill.isLarge })
	return ctx.Err()
}

// addFragment reports whether the queue must be resolved now, because it is full or the set of tables may change.
func (q *feedQueue) addFragment(xid change.XID, changes []change.Change, cursor Cursor) (isUrgent bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.visibility.recordTransaction(xid)
	defer q.publishFill(q.getFill())
	for index := range changes {
		added := &changes[index]
		q.size += operationOverhead + added.GetSize()
		isUrgent = isUrgent || added.Operation == change.OperationTruncate ||
			added.Operation == change.OperationMarker && added.Marker.Kind == change.MarkerDDL
	}
	if len(changes) > 0 {
		q.fragments = append(q.fragments, queuedFragment{xid, changes})
	}
	if last := cursor.Transaction; cursor.PartialCount == 0 && last.XID == uint32(xid) {
		q.horizon.AddDelivered(uint32(xid), last.CommitLSN)
	}
	q.cursor = cursor
	return isUrgent || q.size >= maxQueueSize
}

// takeFragments returns the queued fragments and the state after them. The queue continues in the array of spare.
func (q *feedQueue) takeFragments(spare []queuedFragment) (fragments []queuedFragment, after feedState) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	fragments, after = q.fragments, q.feedState
	after.visibility.invisibleXIDs = slices.Clone(q.visibility.invisibleXIDs)
	defer q.publishFill(q.getFill())
	q.fragments, q.size = spare[:0], 0
	q.takenCount++
	return fragments, after
}

// readQueue returns the result of read, which it calls under the mutex of q.
func readQueue[T any](q *feedQueue, read func() T) T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return read()
}

func (q *feedQueue) updateState(modify func(*feedState)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	modify(&q.feedState)
}

// GetCursor returns the cursor of the last Apply.
func (x *Index) GetCursor() Cursor {
	return readQueue(&x.queue, func() Cursor { return x.queue.cursor })
}

// SetCursor replaces the cursor without applying a change.
func (x *Index) SetCursor(cursor Cursor) {
	x.queue.updateState(func(state *feedState) { state.cursor = cursor })
}

// GetHorizon returns the horizon of the last SetHorizon.
func (x *Index) GetHorizon() Horizon {
	return readQueue(&x.queue, func() Horizon { return x.queue.horizon })
}

// SetHorizon records a horizon that holds at the cursor.
func (x *Index) SetHorizon(horizon Horizon) {
	x.queue.updateState(func(state *feedState) { state.horizon = horizon })
}
