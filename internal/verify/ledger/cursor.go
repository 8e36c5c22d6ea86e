package ledger

import (
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// Cursor is the last checkpoint at which the differences of one replica were recorded completely.
type Cursor struct {
	Position change.Position `json:"Position"`
	// RootDifference is the primary's root minus the replica's at Position.
	RootDifference hashtree.Sum `json:"RootDifference"`
	// IsComplete is true if every table was compared at Position.
	IsComplete bool `json:"IsComplete"`
	// MatchPosition is the last checkpoint at which the replica matched the primary, or 0.
	MatchPosition change.Position `json:"MatchPosition"`
	// UncertainPosition is 0, or the last checkpoint whose recorded differences may be those of another digest index.
	// Repeating a comparison does not retract them, so the first later checkpoint is localized without a base.
	UncertainPosition change.Position `json:"UncertainPosition"`
}

// GetCursor returns the cursor of site, or the zero value.
func (l *Ledger) GetCursor(site string) (Cursor, error) {
	cursor, _, err := getValue[Cursor](l.database, append([]byte{prefixCursor}, site...))
	return cursor, err
}

// SaveCursor replaces the cursor of site.
func (l *Ledger) SaveCursor(site string, cursor Cursor) error {
	return setValue(l.database, append([]byte{prefixCursor}, site...), cursor)
}
