package digestindex

import (
	"context"
	"slices"
)

// maxWriteSetSize is the size at which a flush starts. Two write sets are in memory at a time.
const maxWriteSetSize = 48 << 20

// presentValue is the value of a key whose existence is all that matters.
var presentValue = []byte{1}

// writeSet is everything that changed between two flushes. Once frozen, it belongs to the flush.
type writeSet struct {
	// records holds the keys other than rows and history. A nil value is a deletion.
	records     map[string][]byte
	histories   []*tableHistory
	checkpoints []storedCheckpoint
	// otherSize approximates the size of everything except rows.
	otherSize int
	// rows, state and keyCount, that of all tables, are set when the write set is frozen.
	keyCount int64
	rows     *rowBuffer
	state    state
	// flushed is closed when the flush has succeeded or failed.
	flushed chan struct{}
}

func newWriteSet() *writeSet {
	return &writeSet{records: map[string][]byte{}, flushed: make(chan struct{})}
}

func (s *writeSet) putRecord(key, value []byte) {
	const mapEntryOverhead = 64
	s.records[string(key)] = value
	s.otherSize += mapEntryOverhead + len(key) + len(value)
}

// Flush makes everything that preceded it durable. Other calls proceed while it writes.
func (x *Index) Flush() error {
	x.waitForFlush()
	if err := x.update(x.freezeLocked); err != nil {
		return err
	}
	x.waitForFlush()
	return context.Cause(x.store.ctx)
}

func (x *Index) waitForFlush() {
	x.mutex.Lock()
	flushed := x.flushed
	x.mutex.Unlock()
	<-flushed
}

// HasUnflushedChanges reports whether a table has changed since the last flush began.
func (x *Index) HasUnflushedChanges() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.trees.active.histories) > 0 || len(x.pending.operations) > 0
}

// freezeLocked starts to flush the active write set, after the previous flush has ended.
func (x *Index) freezeLocked() error {
	if err := x.pending.resolve(); err != nil {
		return err
	}
	<-x.flushed
	x.trees.endSegment()
	checkpoints, _ := x.checkpoints.Get()
	x.state.ReleasedPosition = checkpoints.releasedPosition

	frozen, isBuilding := x.trees.active, false
	for _, t := range x.trees.tables.byID {
		frozen.keyCount += t.KeyCount
		isBuilding = isBuilding || !t.IsBuilt
	}
	frozen.rows = x.rows.takeDirtyRows(isBuilding)
	if len(frozen.rows.entries) > 0 {
		x.state.RunNumber++
	}
	frozen.state = x.state
	frozen.state.InvisibleXIDs = slices.Clone(x.state.InvisibleXIDs)
	x.trees.active, x.flushed = newWriteSet(), frozen.flushed
	go func() {
		defer close(frozen.flushed)
		if x.store.use(func() error { return x.store.fail(x.store.commitWriteSet(frozen)) }) == nil {
			x.durable.Update(func(durable *state) { *durable = frozen.state })
			x.checkpoints.Update(func(list *checkpointList) { list.markStored(frozen.state.SealedPosition) })
		}
	}()
	return nil
}
