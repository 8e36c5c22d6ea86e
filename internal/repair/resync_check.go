package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// An index that the primary built after a replica fell off the log holds whatever storage held, damage included.
// The replica is then the only witness. Its row is overwritten only if the gap wrote the primary's, and replaces the
// primary's only if the gap did not.

// needsEvidence reports whether nothing but a write that the replica has missed justifies the repair of row.
func (p *pass) needsEvidence(row ledger.DivergedRow) bool {
	difference := row.Differences[p.site]
	return difference.IsResync && !difference.IsReplicaDamaged && !difference.IsPrimaryFromLog() &&
		p.policy.donorSite != p.policy.primarySite && p.policy.countConfirmations(row, p.site) == 0 &&
		p.env.Config.Log.OnDivergedPrimary == config.DivergedPrimaryFence
}

// selectExplainedRows returns rows without those of a resync that no write is known to explain, which become
// mismatches of the primary.
func (p *pass) selectExplainedRows(ctx context.Context, rows []ledger.DivergedRow) ([]ledger.DivergedRow, error) {
	statuses, err := p.classifyRows(ctx, p.site, rows, p.needsEvidence)
	if err != nil {
		return nil, err
	}
	var explained, unexplained []ledger.DivergedRow
	for index, row := range rows {
		switch {
		case !p.needsEvidence(row) || statuses[index] == walscan.Written:
			explained = append(explained, row)
		case !p.policy.mayAllDiffer(row):
			// A replica that fell off the log later may have the primary's row.
			p.result.addRemainingRow(p.site, row.Table.String(), blockerUnconfirmed)
		default:
			unexplained = append(unexplained, row)
			p.result.addRemainingRow(p.site, row.Table.String(), blockerUndecided)
		}
	}
	return explained, p.verifier.MarkUnexplained(p.site, unexplained)
}

// findRestoreBlockers says, for each of rows, why a replica that has missed a gap must not overwrite the primary's row.
func (p *pass) findRestoreBlockers(ctx context.Context, rows []ledger.DivergedRow) ([]blocker, error) {
	blockers := make([]blocker, len(rows))
	if p.site != p.policy.primarySite {
		return blockers, nil
	}
	for _, site := range slices.Sorted(maps.Keys(p.policy.replicas)) {
		needsEvidence := func(row ledger.DivergedRow) bool {
			return p.policy.getWitness(row) == site && p.isSelected(row) && p.getUnknownBlocker(row, site) != ""
		}
		statuses, err := p.classifyRows(ctx, site, rows, needsEvidence)
		if err != nil {
			return nil, err
		}
		for index, row := range rows {
			if needsEvidence(row) && statuses[index] != walscan.NotWritten {
				blockers[index] = p.getUnknownBlocker(row, site)
			}
		}
	}
	if err := p.blockClearedTables(ctx, rows, blockers); err != nil {
		return nil, err
	}
	return blockers, p.blockReplacedRows(ctx, rows, blockers)
}

// blockClearedTables sets the blocker of each of rows that the witness lacks because it has cleared the table. No option
// lifts it, because the restoration would empty the primary's table too.
func (p *pass) blockClearedTables(ctx context.Context, rows []ledger.DivergedRow, blockers []blocker) error {
	for index, row := range rows {
		site := p.policy.getWitness(row)
		if difference := row.Differences[site]; difference.IsResync && difference.Replica.Sum.Count == 0 &&
			row.IsUnexplained() && p.isSelected(row) {
			classifier, err := p.getClassifier(ctx, site, row.Table)
			if err != nil {
				return err
			}
			if classifier.evidence.altered.IsCleared {
				blockers[index] = blockerDonorCleared
			}
		}
	}
	return nil
}

// blockReplacedRows sets the blocker of each of rows that a write of its damaged version may have replaced. Without a
// key, nothing connects the two.
func (p *pass) blockReplacedRows(ctx context.Context, rows []ledger.DivergedRow, blockers []blocker) error {
	digests, err := p.hasher.WaitForIndex(ctx)
	if err != nil || p.request.RestoresDeleted {
		return err
	}
	for index, row := range rows {
		if len(row.KeyColumns) == 0 && row.IsPrimaryDamaged() && isAbsentOnPrimary(row.Differences[p.policy.getWitness(row)]) {
			if table, err := digests.FindTable(row.Table); err == nil && p.verifier.HasReplacedDamage(table) {
				blockers[index] = cmp.Or(blockers[index], blockerMayBeReplaced)
			}
		}
	}
	return nil
}

// getUnknownBlocker returns the blocker of the restoration of row from site if the gap may have written it.
func (p *pass) getUnknownBlocker(row ledger.DivergedRow, site string) blocker {
	switch difference := row.Differences[site]; {
	case !difference.IsResync || !row.IsUnexplained():
		return ""
	case isAbsentOnPrimary(difference) && !p.request.RestoresDeleted:
		return blockerMayBeDeleted
	case !isAbsentOnPrimary(difference) && !p.request.RevertsWritten:
		return blockerMayBeWritten
	default:
		return ""
	}
}

func isAbsentOnPrimary(difference ledger.ReplicaDifference) bool {
	return difference.Primary.Sum.Count < difference.Replica.Sum.Count
}

// classifyRows returns the status, in the gap of the replica at site, of each of rows that isSelected.
func (p *pass) classifyRows(
	ctx context.Context, site string, rows []ledger.DivergedRow, isSelected func(ledger.DivergedRow) bool,
) ([]walscan.WriteStatus, error) {
	statuses := make([]walscan.WriteStatus, len(rows))
	for end := 0; end < len(rows); {
		var indexes []int
		var selected []ledger.DivergedRow
		for name := rows[end].Table; end < len(rows) && rows[end].Table == name; end++ {
			if isSelected(rows[end]) {
				indexes, selected = append(indexes, end), append(selected, rows[end])
			}
		}
		if len(selected) == 0 {
			continue
		}
		classifier, err := p.getClassifier(ctx, site, selected[0].Table)
		if err != nil {
			return nil, err
		}
		selectedStatuses, err := classifier.classifyRows(ctx, selected)
		if err != nil {
			return nil, err
		}
		for index, status := range selectedStatuses {
			statuses[indexes[index]] = status
		}
	}
	return statuses, nil
}
