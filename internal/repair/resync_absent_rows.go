package repair

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// If the WAL does not name the deleted keys of a table, a wrong row count makes every row that the primary lacks after
// a gap a mismatch, whether storage lost it or the application deleted it.

// findRestoreBlocker prevents the write of row to the primary if the application may have deleted it in the gap that
// the donor has missed.
func (p *pass) findRestoreBlocker(ctx context.Context, row ledger.DivergedRow) (_ blocker, err error) {
	difference := row.Differences[p.peer.Site]
	isAbsent := difference.Primary.Sum.Count < difference.Replica.Sum.Count
	if !isAbsent || !difference.IsResync || !row.IsUnexplained() || p.request.RestoresDeleted {
		return "", nil
	}
	if _, isChecked := p.areAbsentRowsLost[row.Table]; !isChecked {
		p.areAbsentRowsLost[row.Table], err = p.checkAbsentRows(ctx, row.Table)
	}
	if !p.areAbsentRowsLost[row.Table] {
		return blockerMayBeDeleted, err
	}
	return "", err
}

// checkAbsentRows reports whether the WAL since the start of the donor's resync excludes that the application has
// deleted any of the absent rows of the table with name.
func (p *pass) checkAbsentRows(ctx context.Context, name change.TableName) (bool, error) {
	index, err := p.hasher.WaitForIndex(ctx)
	if err != nil {
		return false, err
	}
	table, err := index.FindTable(name)
	if err != nil || walscan.CanDecodeKeys(table.Catalog) {
		return true, err
	}
	start, err := p.readResyncStart(ctx, p.peer, p.policy.replicas[p.peer.Site].MatchPosition)
	if err != nil {
		return false, err
	}
	// Each restored row changes the counts, so the first answer must last until all are restored.
	lostTables, key := &p.targets[p.peer.Site].tablesWithLostRows, absentRows{name, start.Position}
	if _, isFound := lostTables.Load(key); isFound {
		return true, nil
	}
	evidence, err := p.readEvidence(ctx, &p.targets[p.peer.Site].evidence, start, &table)
	if err != nil {
		return false, err
	}
	startRowCount, isKnown, err := p.readStartRowCount(ctx, name)
	if err != nil {
		return false, err
	}
	absentCount, err := p.countNetAbsentRows(name)
	if err != nil {
		return false, err
	}
	isCounted := isKnown && evidence.startRowCount >= 0 && absentCount == startRowCount-evidence.startRowCount
	areLost := evidence.isComplete && (evidence.RemovedCount == 0 || isCounted)
	if areLost {
		lostTables.Store(key, nil)
	}
	return areLost, nil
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
