package digestindex

import "context"

const (
	// maxWriteSetSize is the size at which a flush starts. Two write sets are in memory at a time.
	maxWriteSetSize = 48 << 20
	// feedReserveSize is what the feed may add to a full write set while scans wait for the previous flush.
	feedReserveSize = 32 << 20
)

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
	caller := access{index: x}
	err := x.resolve(caller)
	if err != nil {
		return err
	}
	return x.store.use(func() error {
		caller.Lock()
		defer caller.Unlock()
		// A flush that another caller starts meanwhile serves this one too.
		active := x.trees.active
		if caller.waitForFlush(); x.trees.active == active {
			x.freezeLocked()
		}
		caller.waitForFlush()
		return context.Cause(x.store.ctx)
	})
}

// HasUnflushedChanges reports whether a table has changed since the last flush began.
func (x *Index) HasUnflushedChanges() bool {
	err := x.resolve(access{index: x})
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return err != nil || len(x.trees.active.histories) > 0
}

func (x *Index) getUnflushedSize() int {
	return x.rows.cache.getUnflushedSize() + x.trees.active.otherSize
}

// startFlushIfFull does nothing during a flush.
func (x *Index) startFlushIfFull() {
	select {
	case <-x.flushed:
		if x.getUnflushedSize() >= maxWriteSetSize {
			x.freezeLocked()
		}
	default:
	}
}

// freezeLocked starts to flush the active write set, after the previous flush has ended.
func (x *Index) freezeLocked() {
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
	x.trees.active, x.flushed = newWriteSet(), frozen.flushed
	go func() {
		defer close(frozen.flushed)
		if x.store.use(func() error { return x.store.fail(x.store.commitWriteSet(frozen)) }) == nil {
			x.durable.Update(func(durable *state) { *durable = frozen.state })
			x.checkpoints.Update(func(list *checkpointList) { list.markStored(frozen.state.SealedPosition) })
		}
	}()
}
