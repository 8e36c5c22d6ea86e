package digestindex

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/verify/digestindex/internal/runstore"
)

// rowStore maps each row key to its current row: a write-back cache over the runs of store. It knows nothing of
// tables, trees or the scrub, and is not safe for concurrent use.
type rowStore struct {
	store *store
	cache rowCache
	// The other fields are scratch space.
	lookupParts [maxLookupWorkerCount][]*lookup
	valueBuffer []byte
}

// fetchRows brings the row of each lookup into the cache. Each worker has its own partitions.
func (r *rowStore) fetchRows(lookups []lookup) error {
	workerCount := min(maxLookupWorkerCount, len(lookups)/minLookupsPerWorker+1)
	for index := range lookups {
		part := &r.lookupParts[int(lookups[index].partitionIndex)*workerCount>>partitionBits]
		*part = append(*part, &lookups[index])
	}
	stored := r.store.rows.OpenSnapshot()
	defer stored.Close()
	var group errgroup.Group
	for worker, part := range r.lookupParts[:workerCount] {
		r.lookupParts[worker] = part[:0]
		group.Go(func() error {
			defer clear(part)
			return loadRows(stored, r.cache.addKeys(part), maxReaderCount/workerCount)
		})
	}
	return r.store.fail(group.Wait())
}

// loadRows copies the rows of misses from the store to the cache. Each of at most readerLimit readers takes a range of
// the keys, so that as many reads of the disk are in flight.
func loadRows(stored *runstore.Snapshot, misses []*lookup, readerLimit int) error {
	order := sortRowKeys(len(misses), func(index int) []byte { return misses[index].key })
	var readers errgroup.Group
	var partitionMutex sync.Mutex
	for indexes := range slices.Chunk(order, max(minMissesPerReader, len(order)/readerLimit+1)) {
		readers.Go(func() error {
			getKey := func(index int) []byte { return misses[indexes[index]].key }
			return stored.FindValues(len(indexes), getKey, func(index int, value []byte) {
				loaded := misses[indexes[index]]
				partitionMutex.Lock()
				defer partitionMutex.Unlock()
				loaded.partition.setValue(int(loaded.entryIndex), value)
			})
		})
	}
	return readers.Wait()
}

// getRow returns the current row of a fetched lookup. A decoding error stops the index, which
// then neither flushes nor seals.
func (r *rowStore) getRow(fetched lookup) row {
	decoded, err := decodeRow(fetched.partition.getValue(int(fetched.entryIndex)))
	_ = r.store.fail(err)
	return decoded
}

// putRow replaces the row of a fetched lookup. It invalidates the slices of the previous row.
func (r *rowStore) putRow(fetched lookup, next *row) {
	r.valueBuffer = appendRow(r.valueBuffer[:0], next)
	r.cache.writeValue(fetched, r.valueBuffer)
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
