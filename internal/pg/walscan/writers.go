package walscan

import "slices"

// Writers describes the stored rows that a gap may have written. It provably wrote no other. The slices are immutable.
type Writers struct {
	// XIDs has the transactions and subtransactions that the gap committed.
	XIDs RangeSet `json:"xids,omitempty"`
	// Blocks, unless it is empty, has every block that XIDs wrote. Freezing keeps the xmin of a row, so after 2^32
	// transactions only its block tells it from a row of the gap.
	Blocks RangeSet `json:"blocks,omitempty"`
}

// Union returns the writers of two gaps.
func (w Writers) Union(other Writers) Writers {
	union := Writers{XIDs: compactXIDs(slices.Concat(w.XIDs, other.XIDs))}
	hasBlocks := func(part Writers) bool { return len(part.XIDs) == 0 || len(part.Blocks) > 0 }
	if hasBlocks(w) && hasBlocks(other) {
		union.Blocks = compactBlocks(slices.Concat(w.Blocks, other.Blocks))
	}
	return union
}

// FormatCondition returns the SQL condition that the gap may have written the row with the alias "stored".
func (w Writers) FormatCondition() string {
	condition := w.XIDs.formatContains("stored.xmin::pg_catalog.text")
	if len(w.Blocks) > 0 {
		condition += " AND " + w.Blocks.formatContains("(stored.ctid::pg_catalog.text::pg_catalog.point)[0]")
	}
	return condition
}
