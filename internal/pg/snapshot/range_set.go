package snapshot

import (
	"slices"
	"sort"
)

// RangeSet holds ascending ranges, of which no two overlap or touch.
type RangeSet []Range

// findSpan returns the indexes [first, end) of the ranges that overlap or touch tuples.
func (s RangeSet) findSpan(tuples Range) (first, end int) {
	return sort.Search(len(s), func(index int) bool { return s[index].End >= tuples.Start }),
		sort.Search(len(s), func(index int) bool { return s[index].Start > tuples.End })
}

// AddRange modifies the elements of s.
func (s *RangeSet) AddRange(added Range) {
	if added.Start >= added.End {
		return
	}
	first, end := s.findSpan(added)
	if first < end {
		added = Range{Start: min(added.Start, (*s)[first].Start), End: max(added.End, (*s)[end-1].End)}
	}
	*s = slices.Replace(*s, first, end, added)
}

// RemoveRange modifies the elements of s.
func (s *RangeSet) RemoveRange(removed Range) {
	first, end := s.findSpan(removed)
	if first == end {
		return
	}
	before := Range{Start: (*s)[first].Start, End: removed.Start}
	after := Range{Start: removed.End, End: (*s)[end-1].End}
	*s = slices.Delete(*s, first, end)
	s.AddRange(before)
	s.AddRange(after)
}

// Subtract returns a new set with the tuple IDs of s that removed lacks.
func (s RangeSet) Subtract(removed ...Range) RangeSet {
	result := slices.Clone(s)
	for _, tuples := range removed {
		result.RemoveRange(tuples)
	}
	return result
}

// Covers reports whether s has every tuple ID of tuples.
func (s RangeSet) Covers(tuples Range) bool { return s.CountCovered(tuples) == tuples.End-tuples.Start }

// CountCovered returns the number of tuple IDs of tuples that are in s.
func (s RangeSet) CountCovered(tuples Range) (count TupleID) {
	first, end := s.findSpan(tuples)
	for _, next := range s[first:end] {
		count += min(next.End, tuples.End) - max(next.Start, tuples.Start)
	}
	return count
}

// FindFirstGap returns the lowest range below end that s lacks.
func (s RangeSet) FindFirstGap(end TupleID) (gap Range, isFound bool) {
	if len(s) > 0 && s[0].Start == 0 {
		gap.Start, s = s[0].End, s[1:]
	}
	if gap.End = end; len(s) > 0 {
		gap.End = min(end, s[0].Start)
	}
	return gap, gap.Start < gap.End
}
