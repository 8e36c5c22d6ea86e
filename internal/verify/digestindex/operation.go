package digestindex

import (
	"runtime"
	"sync"
	"sync/atomic"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

const (
	noLookup = -1
	// hashedSizePerWorker is about half a millisecond of hashing, which repays the start of a goroutine.
	hashedSizePerWorker = 512 << 10
	// operationsPerClaim is small because rows can be wide.
	operationsPerClaim = 32
)

// operation is a row change of the feed with its hashes.
type operation struct {
	*tableBinding
	source *change.Change
	xid    change.XID
	// oldLookup and newLookup index operationList.lookups. An insert has no oldLookup and a delete has no
	// newLookup. They are equal for an update that keeps the key.
	oldLookup, newLookup int32
	isPartial, isWide    bool
	// isIncompatible is true if the change does not fit the table's definition.
	isIncompatible bool
	digest         rowhash.Digest
	image          rowhash.Image
}

// operationList turns changes into operations. It reads nothing of an index but the immutable part of each binding.
type operationList struct {
	operations []operation
	lookups    []lookup
	size       int
	hashers    []*operationHasher
}

func (l *operationList) addLookup() int32 {
	l.lookups = append(l.lookups, lookup{entryIndex: -1})
	return int32(len(l.lookups) - 1)
}

// addOperation leaves the hashes and keys to hashOperations.
func (l *operationList) addOperation(bound *tableBinding, xid change.XID, source *change.Change) {
	added := operation{tableBinding: bound, source: source, xid: xid, oldLookup: noLookup, newLookup: noLookup}
	if source.Operation != change.OperationDelete {
		added.newLookup = l.addLookup()
	}
	switch {
	case source.Operation == change.OperationInsert:
	case source.Operation == change.OperationUpdate && len(source.Old) == 0 && !bound.isKeyless:
		added.oldLookup = added.newLookup
	default:
		added.oldLookup = l.addLookup()
	}
	l.operations, l.size = append(l.operations, added), l.size+operationOverhead+source.GetSize()
}

// hashOperations uses up to one goroutine for each processor.
func (l *operationList) hashOperations() {
	workerCount := min(runtime.GOMAXPROCS(0), l.size/hashedSizePerWorker+1)
	for len(l.hashers) < workerCount {
		l.hashers = append(l.hashers, &operationHasher{hasher: rowhash.NewHasher()})
	}
	var claimedCount atomic.Int64
	runWorkers(workerCount, func(worker int) {
		for {
			end := int(claimedCount.Add(operationsPerClaim))
			for index := end - operationsPerClaim; index < end; index++ {
				if index >= len(l.operations) {
					return
				}
				hashed := &l.operations[index]
				hashed.isIncompatible = hashed.binding == nil || !l.hashers[worker].hashOperation(hashed, l.lookups)
			}
		}
	})
}

func (l *operationList) reset() {
	clear(l.operations)
	clear(l.lookups)
	l.operations, l.lookups, l.size = l.operations[:0], l.lookups[:0], 0
}

// runWorkers calls work with each number below workerCount concurrently, the first on the caller's goroutine.
func runWorkers(workerCount int, work func(worker int)) {
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { work(worker) })
	}
	work(0)
	workers.Wait()
}

// operationHasher is the scratch space of one goroutine.
type operationHasher struct {
	hasher                  *rowhash.Hasher
	arena                   arena
	keyBuffer, rowKeyBuffer []byte
}

func (h *operationHasher) newLookup(bound *tableBinding, key []byte) lookup {
	h.rowKeyBuffer = appendRowKey(h.rowKeyBuffer[:0], bound.tableID, key)
	return newLookup(h.arena.clone(h.rowKeyBuffer), bound.expectedLength)
}

// hashOperation completes target and its elements of lookups.
func (h *operationHasher) hashOperation(target *operation, lookups []lookup) (isCompatible bool) {
	if target.newLookup != noLookup {
		hashed, err := h.hasher.HashRow(target.binding, target.source.New, target.source.Old)
		if err != nil || hashed.IsPartial && target.isKeyless {
			return false
		}
		lookups[target.newLookup] = h.newLookup(target.tableBinding, hashed.Key)
		target.digest, target.isPartial, target.isWide = hashed.Digest, hashed.IsPartial, hashed.IsWide
		target.image = h.arena.clone(hashed.Image)
	}
	switch {
	case target.oldLookup == noLookup || target.oldLookup == target.newLookup:
	case target.isKeyless:
		hashed, err := h.hasher.HashRow(target.binding, target.source.Old, nil)
		if err != nil || hashed.IsPartial {
			return false
		}
		lookups[target.oldLookup] = h.newLookup(target.tableBinding, hashed.Key)
	default:
		key, err := h.hasher.AppendKey(h.keyBuffer[:0], target.binding, target.source.Old)
		if err != nil {
			return false
		}
		h.keyBuffer, lookups[target.oldLookup] = key, h.newLookup(target.tableBinding, key)
	}
	return true
}
