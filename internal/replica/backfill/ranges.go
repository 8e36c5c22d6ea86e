package backfill

import (
	"slices"
	"sort"

	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// rangeSet holds ascending ranges, of which no two overlap or touch.
type rangeSet []snapshot.Range

// findSpan returns the indexes [first, end) of the ranges that overlap or touch tuples.
func (s rangeSet) findSpan(tuples snapshot.Range) (first, end int) {
	return sort.Search(len(s), func(index int) bool { return s[index].End >= tuples.Start }),
		sort.Search(len(s), func(index int) bool { return s[index].Start > tuples.End })
}

func (s *rangeSet) addRange(added snapshot.Range) {
	if added.Start >= added.End {
		return
	}
	first, end := s.findSpan(added)
	if first < end {
		added = snapshot.Range{Start: min(added.Start, (*s)[first].Start), End: max(added.End, (*s)[end-1].End)}
	}
	*s = slices.Replace(*s, first, end, added)
}

func (s *rangeSet) removeRange(removed snapshot.Range) {
	first, end := s.findSpan(removed)
	if first == end {
		return
	}
	before := snapshot.Range{Start: (*s)[first].Start, End: removed.Start}
	after := snapshot.Range{Start: removed.End, End: (*s)[end-1].End}
	*s = slices.Delete(*s, first, end)
	s.addRange(before)
	s.addRange(after)
}

// countCovered returns the number of tuple IDs of tuples that are in s.
func (s rangeSet) countCovered(tuples snapshot.Range) (count snapshot.TupleID) {
	first, end := s.findSpan(tuples)
	for _, next := range s[first:end] {
		count += min(next.End, tuples.End) - max(next.Start, tuples.Start)
	}
	return count
}

// findFirstGap returns the lowest range below end that s lacks.
func (s rangeSet) findFirstGap(end snapshot.TupleID) (gap snapshot.Range, isFound bool) {
	if len(s) > 0 && s[0].Start == 0 {
		gap.Start, s = s[0].End, s[1:]
	}
	if gap.End = end; len(s) > 0 {
		gap.End = min(end, s[0].Start)
	}
	return gap, gap.Start < gap.End
}
