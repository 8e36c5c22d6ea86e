package repair

import (
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// An index that the primary built after a replica fell off the log holds whatever storage held, damage included.
// The replica is then the only witness, and its resync overwrites a row only if the primary's WAL explains the
// difference.

// resyncCheck caches what one pass has learned about the resync of its replica.
type resyncCheck struct {
	start *replica.ResyncStart
	// The other fields describe tableName, the table of the last checked rows.
	tableName change.TableName
	evidence  tableEvidence
	// These describe a table whose keys the WAL does not name. Its absent rows are explained all or none.
	unexplainedKeys        map[string]bool
	areAbsentRowsExplained bool
}

// needsEvidence reports whether nothing but a write that the replica has missed justifies the repair of row.
func (p *pass) needsEvidence(row ledger.DivergedRow) bool {
	difference := row.Differences[p.site]
	return difference.IsResync && !difference.IsReplicaDamaged && !difference.IsPrimaryFromLog() &&
		p.policy.donorSite != p.policy.primarySite && p.policy.countConfirmations(row, p.site) == 0 &&
		p.env.Config.Log.OnDivergedPrimary == config.DivergedPrimaryFence
}

// selectExplainedRows returns rows without those of a resync that no write explains, which become mismatches of the
// primary.
func (p *pass) selectExplainedRows(ctx context.Context, rows []ledger.DivergedRow) ([]ledger.DivergedRow, error) {
	var explained, unexplained []ledger.DivergedRow
	for len(rows) > 0 {
		tableLength := 1
		for tableLength < len(rows) && rows[tableLength].Table == rows[0].Table {
			tableLength++
		}
		isExplained, err := p.explainRows(ctx, rows[:tableLength])
		if err != nil {
			return nil, err
		}
		for _, row := range rows[:tableLength] {
			switch {
			case !p.needsEvidence(row) || isExplained(row):
				explained = append(explained, row)
			case len(row.Differences) < len(p.policy.replicas):
				// A replica that fell off the log later may have the primary's row.
				p.result.addRemainingRow(p.site, row.Table.String(), blockerUnconfirmed)
			default:
				unexplained = append(unexplained, row)
				p.result.addRemainingRow(p.site, row.Table.String(), blockerUnexplained)
			}
		}
		rows = rows[tableLength:]
	}
	return explained, p.verifier.MarkUnexplained(p.site, unexplained)
}

// explainRows returns a function that decides each of rows, which belong to one table, that needsEvidence.
func (p *pass) explainRows(ctx context.Context, rows []ledger.DivergedRow) (func(ledger.DivergedRow) bool, error) {
	acceptRow := func(ledger.DivergedRow) bool { return true }
	if !slices.ContainsFunc(rows, p.needsEvidence) {
		return acceptRow, nil
	}
	table, err := p.prepareResyncCheck(ctx, rows[0].Table)
	if err != nil || hasTrackedWritesSince(table, *p.resync.start) || p.resync.evidence.isTruncated {
		return acceptRow, err
	}
	var writtenKeys map[string]bool
	if !table.IsKeyless() {
		writtenKeys, err = p.readWrittenKeys(ctx, table, rows)
	}
	evidence := p.resync.evidence
	return func(row ledger.DivergedRow) bool {
		switch difference := row.Differences[p.site]; {
		case difference.Primary.Sum.Count < difference.Replica.Sum.Count && evidence.removedKeys != nil:
			return evidence.removedKeys[string(row.Key)]
		case difference.Primary.Sum.Count < difference.Replica.Sum.Count:
			return p.resync.areAbsentRowsExplained
		case table.IsKeyless():
			return !p.resync.unexplainedKeys[string(row.Key)]
		default:
			return writtenKeys[string(row.Key)]
		}
	}, err
}

// prepareResyncCheck makes p.resync describe the table with the given name, unless the primary's index is a witness.
func (p *pass) prepareResyncCheck(ctx context.Context, name change.TableName) (table digestindex.Table, err error) {
	check := &p.resync
	if check.start == nil {
		start, err := p.readResyncStart(ctx, p.peer, p.policy.replicas[p.site].MatchPosition)
		if err != nil {
			return table, err
		}
		check.start = &start
	}
	index, err := p.hasher.WaitForIndex(ctx)
	if err == nil {
		table, err = index.FindTable(name)
	}
	if err != nil || hasTrackedWritesSince(table, *check.start) || check.tableName == name {
		return table, err
	}
	*check = resyncCheck{start: check.start}
	if check.evidence, err = p.readEvidence(ctx, &p.targets[p.site].evidence, *check.start, &table); err != nil {
		return table, err
	}
	if !walscan.CanDecodeKeys(table.Catalog) {
		if check.unexplainedKeys, err = p.readUnexplainedKeys(ctx, table); err != nil {
			return table, err
		}
		startRowCount, isKnown, err := p.readStartRowCount(ctx, name)
		if err != nil {
			return table, err
		}
		isCountExact := isKnown && check.evidence.startRowCount == startRowCount
		check.areAbsentRowsExplained = isCountExact && check.evidence.RemovedCount > 0 &&
			len(check.unexplainedKeys) == 0
	}
	check.tableName = name
	return table, nil
}

// readStartRowCount returns the number of rows that the peer had at the start of its resync.
func (p *pass) readStartRowCount(ctx context.Context, name change.TableName) (rowCount int64, isKnown bool, err error) {
	rowCounts, err := replica.RowCountsEndpoint.Call(ctx, p.env.Client, p.peer, rpc.Empty{})
	if err != nil && rpc.GetCode(err) != rpc.CodeUnsupported {
		return 0, false, markNetworkFailure(err)
	}
	rowCount, isKnown = rowCounts[name.SQL()]
	return rowCount, isKnown, nil
}

// readWrittenKeys returns the keys among rows whose xmin shows a write since the start of the resync.
func (p *pass) readWrittenKeys(
	ctx context.Context, table digestindex.Table, rows []ledger.DivergedRow,
) (map[string]bool, error) {
	if !p.resync.evidence.hasWrites || len(rows) == 0 {
		return nil, nil
	}
	if table.IsKeyless() {
		return p.readWrittenDigests(ctx, table, rows)
	}
	// A rewrite gives every row a new xmin, which explains only a row that the replica lacks.
	keysByOldestXID := map[uint32][]snapshot.Key{}
	writtenKeys := map[string]bool{}
	for _, row := range rows {
		difference, oldestXID := row.Differences[p.site], p.resync.evidence.OldestXID
		if difference.Replica.Sum.Count > 0 {
			oldestXID = p.resync.evidence.OldestChangeXID
		}
		if difference.Primary.Sum.Count > 0 && oldestXID != 0 {
			keysByOldestXID[oldestXID] = append(keysByOldestXID[oldestXID], snapshot.NewKey(row.Key.AppendValues(nil)))
			// A row that has been deleted since is written too.
			writtenKeys[string(row.Key)] = true
		}
	}
	for oldestXID, keys := range keysByOldestXID {
		err := p.readOldRows(ctx, table, oldestXID, func(reader *snapshot.Reader) error {
			reader.Columns = tablesql.GetKeyColumns(table.Catalog)
			return reader.ReadKeys(ctx, keys, func(values []change.Value) error {
				delete(writtenKeys, string(change.AppendTuple(nil, values...)))
				return nil
			})
		})
		if isCausedByDamage(err) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	return writtenKeys, nil
}
