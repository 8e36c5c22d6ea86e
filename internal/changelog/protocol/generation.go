package protocol

import (
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

// GenerationStride separates generations. The anchor trails the served log by about a second and one
// transaction, so no position this far beyond every known one has been served.
const GenerationStride change.Position = 10_000_000_000

// PlanGeneration returns the number and start of a generation that follows every known point.
func PlanGeneration(known ...segment.Point) (generation uint64, start change.Position) {
	for _, point := range known {
		generation, start = max(generation, point.Generation), max(start, point.Position)
	}
	if generation == 0 {
		return 1, 0
	}
	return generation + 1, (start/GenerationStride + 2) * GenerationStride
}
