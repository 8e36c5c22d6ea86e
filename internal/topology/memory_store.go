package topology

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
)

// MemoryStore is a Store inside one process.
type MemoryStore struct {
	mutex   sync.Mutex
	state   State
	changed chan struct{}
	records map[string][]byte
}

// NewMemoryStore returns a store that holds state.
func NewMemoryStore(state State) *MemoryStore {
	return &MemoryStore{state: state, changed: make(chan struct{}), records: map[string][]byte{}}
}

// Get implements Store.
func (s *MemoryStore) Get() (State, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state, s.changed
}

// Read implements Store.
func (s *MemoryStore) Read(context.Context) (State, error) {
	state, _ := s.Get()
	return state, nil
}

// Update implements Store.
func (s *MemoryStore) Update(_ context.Context, modify func(*State) error) (State, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.state.Clone()
	if err := modify(&state); err != nil {
		return s.state, err
	}
	state.Revision++
	s.publishLocked(state)
	return state, nil
}

// Advance replaces the state if state supersedes it, and reports whether it did.
func (s *MemoryStore) Advance(state State) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !state.Supersedes(s.state) {
		return false
	}
	s.publishLocked(state)
	return true
}

func (s *MemoryStore) publishLocked(state State) {
	close(s.changed)
	s.state, s.changed = state, make(chan struct{})
}

// CreateRecord implements Store.
func (s *MemoryStore) CreateRecord(_ context.Context, key string, value []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if storedValue, isFound := s.records[key]; isFound && !bytes.Equal(storedValue, value) {
		return ErrRecordExists
	}
	s.records[key] = bytes.Clone(value)
	return nil
}

// ListRecords implements Store.
func (s *MemoryStore) ListRecords(_ context.Context, prefix, afterKey string, limit int) ([]Record, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var records []Record
	for _, key := range slices.Sorted(maps.Keys(s.records)) {
		if strings.HasPrefix(key, prefix) && key > afterKey && (limit == 0 || len(records) < limit) {
			records = append(records, Record{Key: key, Value: s.records[key]})
		}
	}
	return records, nil
}
