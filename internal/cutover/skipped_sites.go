package cutover

import (
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
)

// listTargetConditions returns what blocks a cutover to targetSite, and sets skippedSites. A rollback does not wait for a site
// that is in its initial copy. That site was added after the cutover, serves no reads, and holds nothing that the others lack.
func (o *Operator) listTargetConditions(ctx context.Context, state topology.State, targetSite string) []readiness.Condition {
	conditions := readiness.SelectForTarget(o.ListConditions(ctx), targetSite)
	o.skippedSites = nil
	if start, _ := state.FindEpochStart(state.Epoch); start.PreviousSite != targetSite {
		return conditions
	}
	for _, condition := range conditions {
		if condition.IsInitialCopy && condition.Site != targetSite && !slices.Contains(o.skippedSites, condition.Site) {
			o.skippedSites = append(o.skippedSites, condition.Site)
		}
	}
	return slices.DeleteFunc(conditions, func(condition readiness.Condition) bool {
		return slices.Contains(o.skippedSites, condition.Site) && condition.Kind != readiness.KindMismatch
	})
}
