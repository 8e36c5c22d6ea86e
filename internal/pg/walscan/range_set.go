package walscan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxRangeCount bounds a RangeSet that is stored or sent to the server.
const maxRangeCount = 1024

// Range is the integers in [Start, End).
type Range struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// RangeSet is a set of 64-bit transaction IDs or of block numbers.
type RangeSet []Range

// add appends value to s, which it may modify. It calls compact to bound the length.
func (s RangeSet) add(value uint64, compact func(RangeSet) RangeSet) RangeSet {
	if last := len(s) - 1; last >= 0 && s[last].Start <= value && value <= s[last].End {
		s[last].End = max(s[last].End, value+1)
		return s
	}
	if s = append(s, Range{value, value + 1}); len(s) > 4*maxRangeCount {
		return compact(s)
	}
	return s
}

// unionRanges returns the ascending and disjoint ranges of sets.
func unionRanges(sets ...RangeSet) (union RangeSet) {
	sorted := slices.Concat(sets...)
	slices.SortFunc(sorted, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range sorted {
		if last := len(union) - 1; last >= 0 && next.Start <= union[last].End {
			union[last].End = max(union[last].End, next.End)
		} else if next.Start < next.End {
			union = append(union, next)
		}
	}
	return union
}

// subtract returns the ascending and disjoint ranges of the integers of s that other lacks.
func (s RangeSet) subtract(other RangeSet) (difference RangeSet) {
	other = unionRanges(other)
	for _, part := range unionRanges(s) {
		for ; len(other) > 0 && other[0].Start < part.End; other = other[1:] {
			difference = append(difference, Range{part.Start, other[0].Start})
			if part.Start = max(part.Start, other[0].End); part.Start >= part.End {
				break
			}
		}
		difference = append(difference, part)
	}
	return unionRanges(difference)
}

// compactXIDs joins the last ranges, because only the first transactions of a gap alternate with earlier ones.
func compactXIDs(set RangeSet) RangeSet {
	if set = unionRanges(set); len(set) > maxRangeCount {
		set[maxRangeCount-1].End = set[len(set)-1].End
		return set[:maxRangeCount]
	}
	return set
}

// compactBlocks joins the closest ranges.
func compactBlocks(set RangeSet) RangeSet {
	set = unionRanges(set)
	for distance := uint64(1); len(set) > maxRangeCount; distance *= 2 {
		joined := set[:1]
		for _, next := range set[1:] {
			if last := &joined[len(joined)-1]; next.Start-last.End <= distance {
				last.End = next.End
			} else {
				joined = append(joined, next)
			}
		}
		set = joined
	}
	return set
}

// formatContains returns the SQL condition that s has an element whose low 32 bits equal expression.
func (s RangeSet) formatContains(expression string) string {
	const modulus = 1 << 32
	var wrapped RangeSet
	for _, part := range s {
		start := part.Start % modulus
		end := start + part.End - part.Start
		wrapped = append(wrapped, Range{start, end})
		if end > modulus {
			wrapped = append(wrapped, Range{0, end - modulus})
		}
	}
	var bounds []string
	for _, part := range unionRanges(wrapped) {
		bounds = append(bounds, fmt.Sprintf("%d,%d", part.Start, part.End))
	}
	// A binary search counts the bounds up to the value. The count is odd within a range.
	return fmt.Sprintf("pg_catalog.int4mod(pg_catalog.width_bucket(%s::pg_catalog.int8, '{%s}'::pg_catalog.int8[]), 2) OPERATOR(pg_catalog.=) 1",
		expression, strings.Join(bounds, ","))
}
