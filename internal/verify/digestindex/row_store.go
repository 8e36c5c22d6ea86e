package digestindex

import (
	"errors"
	"runtime"
	"slices"

	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digestindex/internal/runstore"
)

const (
	maxLookupWorkerCount = 32
	minLookupsPerWorker  = 1024
	// maxUnlockedFetchCount bounds the repetitions of a fetch whose rows a flush evicts meanwhile. They read only pages
	// that are still in the page cache.
	maxUnlockedFetchCount = 3
)

// rowStore maps each row key to its current row: a write-back cache over the runs of store. It knows nothing of
// trees or the scrub. Its methods need the index's mutex.
type rowStore struct {
	store *store
	cache rowCache
	// hasBlindWrites reports TableState.HasBlindWrites for the table of a row.
	hasBlindWrites func(rowKey []byte) bool
	valueBuffer    []byte
}

// miss is a row that must be read from the store.
type miss struct {
	*lookup
	hasBlindWrites bool
	value          []byte
}

// claimRows gives each lookup that has a key its entry in the cache, and returns those that are not loaded. Each part
// of the result has its own partitions.
func (r *rowStore) claimRows(lookups []lookup) (misses [][]miss) {
	parts := make([][]*lookup, min(maxLookupWorkerCount, runtime.GOMAXPROCS(0), len(lookups)/minLookupsPerWorker+1))
	for worker := range parts {
		parts[worker] = make([]*lookup, 0, len(lookups)/len(parts)*9/8)
	}
	for index := range lookups {
		if lookups[index].key != nil {
			part := &parts[int(lookups[index].partitionIndex)*len(parts)>>partitionBits]
			*part = append(*part, &lookups[index])
		}
	}
	misses = make([][]miss, len(parts))
	runWorkers(len(parts), func(worker int) { misses[worker] = r.listMisses(r.cache.addKeys(parts[worker])) })
	return misses
}

func (r *rowStore) listMisses(unloaded []*lookup) []miss {
	misses := make([]miss, 0, len(unloaded))
	for _, missed := range unloaded {
		hasBlindWrites, entry := r.hasBlindWrites(missed.key), missed.getEntry()
		if entry.valueLength > 0 && !hasBlindWrites {
			// The table is settled, which would have loaded this entry if its operand had an older value.
			missed.partition.loadValue(int(missed.entryIndex), missed.getValue(), uint64(entry.runNumber))
		} else {
			misses = append(misses, miss{lookup: missed, hasBlindWrites: hasBlindWrites})
		}
	}
	return misses
}

// fetchRows brings the row of each lookup into the cache. It is for rows that were just written, and for rare events.
func (r *rowStore) fetchRows(lookups []lookup) error { return r.loadRows(r.claimRows(lookups), nil) }

// fetchRowsUnlocked is fetchRows that releases the lock of caller while it reads the store.
func (r *rowStore) fetchRowsUnlocked(lookups []lookup, caller access) error {
	for range maxUnlockedFetchCount {
		evictionCount := r.cache.evictionCount
		if err := r.loadRows(r.claimRows(lookups), &caller); err != nil || r.cache.evictionCount == evictionCount {
			return err
		}
	}
	return r.fetchRows(lookups)
}

// loadRows takes the result of claimRows. A row is loaded before it is replaced, so an entry that is still not loaded
// after the read lacks nothing but what the read returns.
func (r *rowStore) loadRows(misses [][]miss, unlocked *access) error {
	if !slices.ContainsFunc(misses, func(part []miss) bool { return len(part) > 0 }) {
		return nil
	}
	stored := r.store.rows.OpenSnapshot()
	lastNumber := stored.GetLastNumber()
	if err := r.store.fail(readMisses(stored, misses, unlocked)); err != nil {
		return err
	}
	runWorkers(len(misses), func(worker int) {
		for _, loaded := range misses[worker] {
			loaded.partition.loadValue(int(loaded.entryIndex), loaded.value, lastNumber)
		}
	})
	return nil
}

// readMisses sets the value of each miss and closes stored, which is slow if a merge has replaced a large run. It
// releases the lock of unlocked meanwhile, unless that is nil.
func readMisses(stored *runstore.Snapshot, misses [][]miss, unlocked *access) error {
	var worker *stage.Worker
	if unlocked != nil {
		worker = unlocked.worker
		unlocked.Unlock()
		defer unlocked.Lock()
	}
	defer stored.Close()
	defer worker.Set(worker.Set(stage.Computing))
	errs := make([]error, len(misses))
	runWorkers(len(misses), func(partIndex int) {
		part := misses[partIndex]
		order := sortRowKeys(len(part), func(index int) []byte { return part[index].key })
		var values arena
		errs[partIndex] = stored.FindValues(runstore.Query{
			KeyCount: len(order), GetKey: func(index int) []byte { return part[order[index]].key },
			Visit: func(index int, value []byte) bool {
				found := &part[order[index]]
				if found.value == nil {
					found.value = values.clone(value)
				} else {
					found.value = appendCombined(nil, found.value, value)
				}
				return found.hasBlindWrites && isOperand(value)
			},
			MaxInFlightCount: runstore.MaxInFlightCount / len(misses), OnDiskRead: func() { worker.Set(stage.Disk) },
		})
	})
	return errors.Join(errs...)
}

// decodeValue stops the index after an error, so that it neither flushes nor seals.
func (r *rowStore) decodeValue(value []byte) row {
	decoded, err := decodeRow(value)
	_ = r.store.fail(err)
	return decoded
}

// putRow replaces the row of a claimed lookup, in the run with runNumber. It invalidates the slices of the previous row.
// If the entry is not loaded, this is a blind write.
func (r *rowStore) putRow(fetched lookup, next *row, runNumber uint64) {
	r.valueBuffer = appendRow(r.valueBuffer[:0], next)
	value := r.valueBuffer
	if entry := fetched.getEntry(); !entry.isLoaded {
		r.valueBuffer, entry.runNumber = appendOperand(r.valueBuffer, value), uint32(runNumber)
		value = r.valueBuffer[len(value):]
	}
	r.cache.writeValue(fetched, value)
}

// takeDirtyRows returns the rows that the next run must hold, and reduces the cache to its memory budget.
// isBuilding says that a table is in its first pass.
func (r *rowStore) takeDirtyRows(isBuilding bool) *rowBuffer {
	diskSize, memorySize := r.store.rows.GetUsage()
	// Each row of a large build would only evict another, and the scrub needs the memory for its chunks.
	if isBuilding && diskSize > int64(r.cache.maxSize) {
		return r.cache.takeDirtyRows(0)
	}
	return r.cache.takeDirtyRows(max(0, r.cache.maxSize-int(memorySize)))
}
