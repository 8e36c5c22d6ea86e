package runstore

import (
	"bytes"
	"cmp"
	"slices"
)

// MaxInFlightCount is the number of concurrent reads that is worth giving one disk: 500,000 a second at 1 ms each.
const MaxInFlightCount = 512

// Query is a search for KeyCount keys in ascending order.
type Query struct {
	KeyCount int
	GetKey   func(index int) []byte
	// Visit receives the newest value of each key that exists, in no particular order of keys, and older values for as
	// long as it returns true. value is valid only during the call.
	Visit func(index int, value []byte) (needsOlder bool)
	// MaxInFlightCount defaults to the constant.
	MaxInFlightCount int
	// OnDiskRead, if not nil, is called before the first wait for the disk.
	OnDiskRead func()
}

type soughtKey struct {
	index   int
	keyHash uint64
}

// search is the state of one Query.
type search struct {
	Query
	reader blockReader
	isDone []bool
	run    *Run
	// candidates has the keys that the filter of run does not exclude.
	candidates  []soughtKey
	index, data pageIterator
}

// FindValues performs query.
func (s *Snapshot) FindValues(query Query) error {
	sought := make([]soughtKey, query.KeyCount)
	for index := range sought {
		sought[index] = soughtKey{index: index, keyHash: s.store.hashKey(query.GetKey(index))}
	}
	current := search{
		Query: query, isDone: make([]bool, len(sought)), candidates: make([]soughtKey, 0, len(sought)),
		reader: blockReader{maxInFlightCount: cmp.Or(query.MaxInFlightCount, MaxInFlightCount), onDiskRead: query.OnDiskRead},
	}
	for _, run := range slices.Backward(s.runs) {
		current.run, current.candidates = run, current.candidates[:0]
		for _, key := range sought {
			if run.filter.mayContain(key.keyHash) {
				current.candidates = append(current.candidates, key)
			}
		}
		if err := current.searchRun(); err != nil {
			return err
		}
		sought = slices.DeleteFunc(sought, func(key soughtKey) bool { return current.isDone[key.index] })
	}
	return nil
}

func (s *search) getKey(position int) []byte { return s.GetKey(s.candidates[position].index) }

// findEnd returns the position of the first candidate in (start, limit) that is above upperBound, or limit.
func (s *search) findEnd(start, limit int, upperBound []byte) int {
	end := start + 1
	for end < limit && bytes.Compare(s.getKey(end), upperBound) <= 0 {
		end++
	}
	return end
}

func (s *search) searchRun() (err error) {
	for start, pageNumber := 0, 0; start < len(s.candidates) && err == nil; {
		if pageNumber = s.run.findIndexPage(pageNumber, s.getKey(start)); pageNumber >= len(s.run.indexPages) {
			break
		}
		page := &s.run.indexPages[pageNumber]
		request := blockRequest{
			location: page.location, indexPage: page, start: start,
			end: s.findEnd(start, len(s.candidates), s.run.getUpperBound(pageNumber)),
		}
		if cached := page.cached.Load(); cached != nil {
			err = s.searchIndexPage(request, *cached)
		} else {
			err = s.requestPage(request)
		}
		if err == nil {
			err = s.finishReads(s.reader.maxInFlightCount - 1)
		}
		start = request.end
	}
	if err != nil {
		return err
	}
	return s.finishReads(0)
}

func (s *search) requestPage(request blockRequest) error {
	page, err := s.reader.startRead(s.run, request)
	if page == nil {
		return err
	}
	return s.searchPage(request, page)
}

func (s *search) finishReads(remainingCount int) error {
	for len(s.reader.inFlight) > remainingCount {
		request, page, err := s.reader.finishRead(s.run)
		if err == nil {
			err = s.searchPage(request, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *search) searchPage(request blockRequest, page []byte) error {
	if request.indexPage != nil {
		s.run.cacheIndexPage(request.indexPage, page)
		return s.searchIndexPage(request, page)
	}
	s.data.start(page)
	for _, key := range s.candidates[request.start:request.end] {
		target := s.GetKey(key.index)
		if s.data.seekKey(target); s.data.isValid && bytes.Equal(s.data.key, target) {
			s.isDone[key.index] = len(s.data.value) == 0 || !s.Visit(key.index, s.data.value)
		}
	}
	return nil
}

// searchIndexPage requests no data page whose filter excludes its candidates.
func (s *search) searchIndexPage(request blockRequest, page []byte) error {
	s.index.start(page)
	for start := request.start; start < request.end; {
		if s.index.seekKey(s.getKey(start)); !s.index.isValid {
			break
		}
		end := s.findEnd(start, request.end, s.index.key)
		block, pageFilter := decodeLocation(s.index.value)
		mayExist := func(key soughtKey) bool { return pageFilter.mayContain(getPageHash(key.keyHash)) }
		if slices.ContainsFunc(s.candidates[start:end], mayExist) {
			if err := s.requestPage(blockRequest{location: block, start: start, end: end}); err != nil {
				return err
			}
		}
		start = end
	}
	return nil
}
