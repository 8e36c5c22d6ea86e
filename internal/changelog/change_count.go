package changelog

import (
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/protocol"
)

// CountChanges returns the number of changes after the position after, up to the position through. The number is not
// known if a generation began between the two, because positions then jump by more than any log retains.
func CountChanges(after, through change.Position) (changeCount uint64, isKnown bool) {
	if difference := max(through, after) - after; difference < protocol.GenerationStride {
		return uint64(difference), true
	}
	return 0, false
}
