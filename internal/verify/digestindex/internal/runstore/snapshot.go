package runstore

import (
	"bytes"
	"errors"
	"slices"
)

// Snapshot reads the pairs of one moment. It is safe for concurrent use, apart from Close.
type Snapshot struct {
	// runs are oldest first.
	runs  []*Run
	store *Store
}

// OpenSnapshot returns the result of every published write. The caller must close it.
func (s *Store) OpenSnapshot() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range s.runs {
		run.referenceCount.Add(1)
	}
	return &Snapshot{runs: slices.Clone(s.runs), store: s}
}

// Close releases the files of the snapshot. It may be repeated.
func (s *Snapshot) Close() {
	releaseRuns(s.runs)
	s.runs = nil
}

func releaseRuns(runs []*Run) {
	for _, run := range runs {
		run.release()
	}
}

type soughtKey struct {
	index   int
	keyHash uint64
}

// FindValues searches for keyCount keys in ascending order, and visits those that exist, in no particular
// order. A value is valid only during the call.
func (s *Snapshot) FindValues(keyCount int, getKey func(index int) []byte, visit func(index int, value []byte)) error {
	sought, mayExist := make([]soughtKey, keyCount), make([]bool, keyCount)
	for index := range sought {
		sought[index] = soughtKey{index: index, keyHash: s.store.hashKey(getKey(index))}
	}
	var stored cursor
	for _, run := range slices.Backward(s.runs) {
		// The probes of this loop are independent, so their cache misses overlap.
		for position, key := range sought {
			mayExist[position] = run.filter.mayContain(key.keyHash)
		}
		stored = cursor{run: run, buffer: stored.buffer[:0]}
		unfound := sought[:0]
		for position, key := range sought {
			if mayExist[position] {
				isFound, err := stored.findKey(getKey(key.index), key.keyHash)
				if err != nil {
					return err
				}
				if isFound {
					if len(stored.data.value) > 0 {
						visit(key.index, stored.data.value)
					}
					continue
				}
			}
			unfound = append(unfound, key)
		}
		sought = unfound
	}
	return nil
}

var errEndOfRange = errors.New("scan reached its upper bound")

// ScanRange visits the pairs in [lowerBound, upperBound) in key order, and returns the first error of
// visit. The slices are valid only during the call.
func (s *Snapshot) ScanRange(lowerBound, upperBound []byte, visit func(key, value []byte) error) error {
	err := scanRuns(s.runs, lowerBound, func(key, value []byte) error {
		switch {
		case bytes.Compare(key, upperBound) >= 0:
			return errEndOfRange
		case len(value) == 0:
			return nil
		default:
			return visit(key, value)
		}
	})
	if errors.Is(err, errEndOfRange) {
		return nil
	}
	return err
}
