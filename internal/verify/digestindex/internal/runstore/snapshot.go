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

// GetLastNumber returns the last write that the snapshot has, or 0.
func (s *Snapshot) GetLastNumber() uint64 {
	if len(s.runs) == 0 {
		return 0
	}
	return s.runs[len(s.runs)-1].last
}

var errEndOfRange = errors.New("scan reached its upper bound")

// ScanRange visits the pairs in [lowerBound, upperBound) in key order, and returns the first error of
// visit. The slices are valid only during the call.
func (s *Snapshot) ScanRange(lowerBound, upperBound []byte, visit func(key, value []byte) error) error {
	err := s.store.scanRuns(s.runs, lowerBound, func(key, value []byte) error {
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
