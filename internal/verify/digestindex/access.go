package digestindex

import "lagproof.dev/lagproof/internal/platform/stage"

// access locks the rows and trees of an index on behalf of one caller.
type access struct {
	index *Index
	// worker, which may be nil, accounts for the caller's waits.
	worker *stage.Worker
	// isScan makes the caller yield to the feed, which then waits for one merge and not for all that are queued.
	isScan bool
}

// Lock implements sync.Locker.
func (a access) Lock() {
	if a.isScan {
		a.worker.Lock(&a.index.scanMutex)
	}
	a.worker.Lock(&a.index.mutex)
}

// Unlock implements sync.Locker.
func (a access) Unlock() {
	a.index.mutex.Unlock()
	if a.isScan {
		a.index.scanMutex.Unlock()
	}
}

// update calls modify under the lock, once the active write set has room, and starts a flush if that fills it.
func (a access) update(modify func() error) error {
	x, maxSize := a.index, maxWriteSetSize+feedReserveSize
	if a.isScan {
		maxSize = maxWriteSetSize
	}
	return x.store.use(func() error {
		a.Lock()
		defer a.Unlock()
		for x.startFlushIfFull(); x.getUnflushedSize() >= maxSize; x.startFlushIfFull() {
			a.waitForFlush()
		}
		defer x.startFlushIfFull()
		return modify()
	})
}

// waitForFlush releases the lock until the last flush has ended.
func (a access) waitForFlush() {
	flushed := a.index.flushed
	a.Unlock()
	defer a.Lock()
	defer a.worker.Set(a.worker.Set(stage.Disk))
	<-flushed
}

// updateResolved is update for a function that needs the effects of every applied change, or changes the set of tables.
func (a access) updateResolved(modify func() error) error {
	a.worker.Lock(&a.index.resolveMutex)
	defer a.index.resolveMutex.Unlock()
	return a.index.resolveAndUpdate(a, modify)
}

// updateRows is update for a function that modifies the rows of lookups in one table.
func (a access) updateRows(id TableID, lookups []lookup, modify func(*table) error) error {
	return a.updateListedRows(id, func() []lookup { return lookups }, modify)
}

// updateListedRows is updateRows for lookups that must be chosen under the lock.
func (a access) updateListedRows(id TableID, listLookups func() []lookup, modify func(*table) error) error {
	return a.update(func() error {
		if err := a.index.rows.fetchRowsUnlocked(listLookups(), a); err != nil {
			return err
		}
		return a.index.trees.modifyTable(id, modify)
	})
}

func (x *Index) updateResolved(modify func() error) error {
	return access{index: x}.updateResolved(modify)
}

// updateTable is updateResolved for a function that modifies one table.
func (x *Index) updateTable(id TableID, modify func(*table) error) error {
	return x.updateResolved(func() error { return x.trees.modifyTable(id, modify) })
}

func (s *treeStore) modifyTable(id TableID, modify func(*table) error) error {
	t := s.tables.byID[id]
	if t == nil {
		return ErrTableDropped
	}
	s.markDirty(t)
	return modify(t)
}
