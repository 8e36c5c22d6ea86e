package schema

import (
	"strings"

	"lagproof.dev/lagproof/internal/readiness"
)

// findReverted returns the primary's values that this copy must not adopt. The change log has no roles or database
// settings, so a primary that was restored keeps those of its backup. Each such value stays in the result until it
// changes on the primary, or this copy has it too.
func (p *accessPair) findReverted(stored baseline) propertyDigests {
	reverted := propertyDigests{}
	for _, d := range p.listDifferences() {
		digest := computeDigest(d.primaryValue)
		isNewlyReverted := stored.restoreID != p.primary.RestoreID && p.hasChangedOnPrimary(d)
		if isNewlyReverted || stored.reverted.hasProperty(d) && stored.reverted[d.name] == digest {
			reverted[d.name] = digest
		}
	}
	return reverted
}

func (s propertyDigests) hasProperty(d difference) bool {
	_, isPresent := s[d.name]
	return isPresent
}

// describeReverted returns a condition for each reverted difference. It blocks a cutover to any site, because the
// primary accepts the old value meanwhile.
func describeReverted(differences []difference, reverted propertyDigests) (conditions []readiness.Condition) {
	for _, d := range differences {
		if reverted.hasProperty(d) {
			kind, _, _ := strings.Cut(d.name, ":")
			conditions = append(conditions, readiness.Condition{
				Kind: readiness.Kind(kind), Name: d.name,
				Message: d.describe(nil) + ", which was restored and may have lost that change",
				Remedy:  "repeat the change on the primary, or undo it on this copy",
			})
		}
	}
	return conditions
}
