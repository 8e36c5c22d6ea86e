package repair

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// Every row that the primary lacks after a gap can become a mismatch, whether storage lost it or the application
// deleted it: if the gap's WAL is gone, or if it does not name the deleted keys of a table whose row count is wrong.

// lossEvidence says which of the rows that one table lacks were lost by storage.
type lossEvidence struct {
	// areLost is true if all of them were, except those at deletedKeys.
	areLost     bool
	deletedKeys map[string]bool
}

// findRestoreBlocker prevents the write of row to the primary if the application may have deleted it in the gap that
// the donor has missed.
func (p *pass) findRestoreBlocker(ctx context.Context, row ledger.DivergedRow) (_ blocker, err error) {
	difference := row.Differences[p.peer.Site]
	isAbsent := difference.Primary.Sum.Count < difference.Replica.Sum.Count
	if !isAbsent || !difference.IsResync || !row.IsUnexplained() || p.request.RestoresDeleted {
		return "", nil
	}
	if _, isChecked := p.lossEvidence[row.Table]; !isChecked {
		p.lossEvidence[row.Table], err = p.readLossEvidence(ctx, row.Table)
	}
	if evidence := p.lossEvidence[row.Table]; !evidence.areLost || evidence.deletedKeys[string(row.Key)] {
		return blockerMayBeDeleted, err
	}
	return "", err
}

// readLossEvidence searches the WAL since the start of the donor's resync for deletes in the table with name.
func (p *pass) readLossEvidence(ctx context.Context, name change.TableName) (lossEvidence, error) {
	index, err := p.hasher.WaitForIndex(ctx)
	if err != nil {
		return lossEvidence{}, err
	}
	table, err := index.FindTable(name)
	if err != nil {
		return lossEvidence{}, err
	}
	start, err := p.readResyncStart(ctx, p.peer, p.policy.replicas[p.peer.Site].MatchPosition)
	if err != nil {
		return lossEvidence{}, err
	}
	// Each restored row changes the counts, so the first answer must last until all are restored.
	lostTables, key := &p.targets[p.peer.Site].tablesWithLostRows, absentRows{name, start.Position}
	if _, isFound := lostTables.Load(key); isFound {
		return lossEvidence{areLost: true}, nil
	}
	evidence, err := p.readEvidence(ctx, &p.targets[p.peer.Site].evidence, start, &table)
	if err != nil {
		return lossEvidence{}, err
	}
	if evidence.removedKeys != nil {
		return lossEvidence{areLost: evidence.isComplete && !evidence.isTruncated, deletedKeys: evidence.removedKeys}, nil
	}
	startRowCount, isKnown, err := p.readStartRowCount(ctx, name)
	if err != nil {
		return lossEvidence{}, err
	}
	absentCount, err := p.countNetAbsentRows(name)
	if err != nil {
		return lossEvidence{}, err
	}
	isCounted := isKnown && evidence.startRowCount >= 0 && absentCount == startRowCount-evidence.startRowCount
	areLost := evidence.isComplete && (evidence.RemovedCount == 0 || isCounted)
	if areLost {
		lostTables.Store(key, nil)
	}
	return lossEvidence{areLost: areLost}, nil
}

// absentRows identifies the rows that one table lacks after the gap that follows startPosition.
type absentRows struct {
	table         change.TableName
	startPosition change.Position
}

// countNetAbsentRows returns by how many rows the donor exceeds the primary, at the keys that are damaged there.
func (p *pass) countNetAbsentRows(name change.TableName) (absentCount int64, err error) {
	err = p.scanDivergedRows(name, func(rows []ledger.DivergedRow) error {
		for _, row := range rows {
			if difference := row.Differences[p.peer.Site]; row.IsPrimaryDamaged() {
				absentCount += difference.Replica.Sum.Count - difference.Primary.Sum.Count
			}
		}
		return nil
	})
	return absentCount, err
}
