package repair

import (
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

// parentFinder reports whether the repair also restores the row of parent with the given values, by column name.
type parentFinder func(ctx context.Context, parent *catalog.Table, values map[string]change.Value) (bool, error)

// isRestoredParent is a parentFinder for a row that storage has lost. Lost rows that refer to each other can be
// restored in no order that satisfies every foreign key at each step.
func (p *pass) isRestoredParent(ctx context.Context, parent *catalog.Table, values map[string]change.Value) (bool, error) {
	var key []change.Value
	for _, name := range parent.KeyColumns {
		if value, isFound := values[name]; isFound {
			key = append(key, value)
		}
	}
	if len(key) != len(values) || len(key) != len(parent.KeyColumns) {
		return false, nil
	}
	row, err := p.identifyRow(ctx, parent.Name, change.AppendTuple(nil, key...))
	if err != nil {
		return false, nil //nolint:nilerr // A table that is not indexed has no diverged rows.
	}
	if row, err = p.verifier.GetLedger().GetDivergedRow(row); err != nil {
		return false, err
	}
	if !row.IsPrimaryDamaged() || !isAbsentOnPrimary(row.Differences[p.peer.Site]) || !p.isSelected(row) ||
		p.policy.findBlocker(row, p.site) != "" {
		return false, nil
	}
	// The evidence for an unexplained row cannot be read while a table is locked.
	return !row.IsUnexplained() || p.request.RestoresDeleted, nil
}

// omitRestoredParents returns the candidates, which lack their parent, whose parent the repair does not restore either.
func (c constraintChecker) omitRestoredParents(
	ctx context.Context, checked constraint, candidates []change.Tuple, leaves []*catalog.Table,
) (_ []change.Tuple, err error) {
	candidates = slices.DeleteFunc(candidates, func(candidate change.Tuple) (isRestored bool) {
		values := map[string]change.Value{}
		for index, value := range candidate.AppendValues(nil)[len(getIdentityColumns(c.table)):] {
			values[checked.ParentColumns[checked.Columns[index].Name]] = value
		}
		for index := 0; index < len(leaves) && err == nil && !isRestored; index++ {
			isRestored, err = c.isRestoredParent(ctx, leaves[index], values)
		}
		return isRestored
	})
	return candidates, err
}
