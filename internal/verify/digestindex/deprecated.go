package digestindex

import "lagproof.dev/lagproof/internal/verify/digest"

// Aliases of the types in package digest.
type (
	Checkpoint   = digest.Checkpoint
	TableSummary = digest.TableSummary
)
