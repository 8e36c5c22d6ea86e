package walscan

import "slices"

// WriteStatus says whether a transaction of a gap wrote a row.
type WriteStatus uint8

// Only Written lets a row replace a replica's, and only NotWritten lets a replica's row replace it.
const (
	Unknown WriteStatus = iota
	Written
	NotWritten
)

// Writers decides from the xmin and the location of a stored row whether a gap wrote it. Its slices are immutable.
type Writers struct {
	// XIDs are the transactions and subtransactions that the gap committed.
	XIDs RangeSet `json:"xids,omitempty"`
	// UnknownXIDs may be subtransactions of those, or have committed before the gap.
	UnknownXIDs RangeSet `json:"unknown_xids,omitempty"`
	// Blocks, unless it is empty, has every block that XIDs wrote. Freezing keeps the xmin of a row, so after 2^32
	// transactions only its block tells it from a row of the gap.
	Blocks RangeSet `json:"blocks,omitempty"`
}

// Union returns the writers of two gaps.
func (w Writers) Union(other Writers) Writers {
	union := Writers{
		XIDs:        compactXIDs(slices.Concat(w.XIDs, other.XIDs)),
		UnknownXIDs: compactXIDs(slices.Concat(w.UnknownXIDs, other.UnknownXIDs)),
	}
	hasBlocks := func(part Writers) bool { return len(part.XIDs) == 0 || len(part.Blocks) > 0 }
	if hasBlocks(w) && hasBlocks(other) {
		union.Blocks = compactBlocks(slices.Concat(w.Blocks, other.Blocks))
	}
	return union
}

// GetStatus decides a row by its xmin alone.
func (w Writers) GetStatus(xmin uint32) WriteStatus {
	switch {
	case w.XIDs.containsXID(xmin):
		return Written
	case w.UnknownXIDs.containsXID(xmin):
		return Unknown
	default:
		return NotWritten
	}
}

// FormatConditions returns the SQL conditions that the row with the alias "stored" is Written, and that it is Unknown
// unless it is Written.
func (w Writers) FormatConditions() (written, unknown string) {
	const xmin = "stored.xmin::pg_catalog.text"
	written = w.XIDs.formatContains(xmin)
	if len(w.Blocks) > 0 {
		written += " AND " + w.Blocks.formatContains("(stored.ctid::pg_catalog.text::pg_catalog.point)[0]")
	}
	return written, w.UnknownXIDs.formatContains(xmin)
}
