package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// The primary's digest index marks the rows that a gap provably did not write; see digestindex.Gap. An index that was built
// after a replica left the log holds whatever storage held, damage included. Only an xmin that precedes the replica's
// horizon is then such a proof. The replica follows the primary in every other row, and records that as unproven.

// getResyncStart returns where the resync of the replica at site began.
func (p *pass) getResyncStart(ctx context.Context, site string) (replica.ResyncStart, error) {
	if start, isKnown := p.resyncStarts[site]; isKnown {
		return start, nil
	}
	agent, _ := p.env.Config.FindAgent(p.env.Node.Shard, site)
	start, err := replica.ResyncStartEndpoint.Call(ctx, p.env.Client, agent, rpc.Empty{})
	if err == nil {
		p.resyncStarts[site] = start
	}
	return start, markNetworkFailure(err)
}

func (s *Service) listProvenTables(ctx context.Context, request replica.ProvenTablesRequest) ([]change.TableName, error) {
	index, err := s.hasher.WaitForIndex(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(request.Tables, func(name change.TableName) bool {
		table, err := index.FindTable(name)
		return err != nil || !table.HasProvenWritesSince(request.Position)
	}), nil
}

// needsEvidence reports whether the primary has row, and nothing but a missed write justifies its repair.
func (p *pass) needsEvidence(row ledger.DivergedRow) bool {
	difference := row.Differences[p.site]
	return difference.IsResync && len(row.KeyColumns) > 0 && difference.Primary.Sum.Count > 0 &&
		!difference.IsReplicaDamaged && !difference.IsPrimaryFromLog() &&
		p.policy.donorSite != p.policy.primarySite && p.policy.countConfirmations(row, p.site) == 0 &&
		p.env.Config.Log.OnDivergedPrimary == config.DivergedPrimaryFence
}

// selectExplainedRows returns rows without those of a resync that the gap provably did not write, which become mismatches
// of the primary.
func (p *pass) selectExplainedRows(ctx context.Context, rows []ledger.DivergedRow) ([]ledger.DivergedRow, error) {
	keysByTable, unwrittenKeys := map[change.TableName][]snapshot.Key{}, map[change.TableName]map[string]bool{}
	if len(rows) == 0 || rows[0].Table == rows[len(rows)-1].Table && p.hasIndexedGap(ctx, rows[0].Table) {
		return rows, nil
	}
	for _, row := range rows {
		if p.needsEvidence(row) {
			keysByTable[row.Table] = append(keysByTable[row.Table], snapshot.NewKey(row.Key.AppendValues(nil)))
		}
	}
	for name, keys := range keysByTable {
		var err error
		if unwrittenKeys[name], err = p.findUnwrittenKeys(ctx, name, keys); err != nil {
			return nil, err
		}
	}
	var explained, unexplained []ledger.DivergedRow
	for _, row := range rows {
		switch {
		case !unwrittenKeys[row.Table][string(row.Key)]:
			explained = append(explained, row)
		case !p.policy.differsEverywhere(row):
			// A replica that fell off the log later may have the primary's row.
			p.result.addRemainingRow(p.site, row.Table.String(), blockerUnconfirmed)
		default:
			unexplained = append(unexplained, row)
			p.result.addRemainingRow(p.site, row.Table.String(), blockerUndecided)
		}
	}
	if len(unexplained) == 0 {
		return explained, nil
	}
	return explained, p.verifier.MarkUnexplained(p.site, unexplained)
}

// hasIndexedGap reports whether the primary's digest index has followed table since the replica left the log.
func (p *pass) hasIndexedGap(ctx context.Context, table change.TableName) bool {
	if !p.policy.replicas[p.site].IsInResync {
		return false
	}
	start, startError := p.getResyncStart(ctx, p.site)
	index, indexError := p.hasher.WaitForIndex(ctx)
	if startError != nil || indexError != nil {
		return false
	}
	indexed, err := index.FindTable(table)
	return err == nil && indexed.HasFollowedWritesSince(start.Position)
}

// findUnwrittenKeys returns those of keys whose row precedes the replica's resync, unless the digest index has marked them.
func (p *pass) findUnwrittenKeys(ctx context.Context, name change.TableName, keys []snapshot.Key) (map[string]bool, error) {
	start, err := p.getResyncStart(ctx, p.site)
	if err != nil || start.Position == 0 || slices.Contains(start.ReloadedTables, name) {
		return nil, err
	}
	index, err := p.hasher.WaitForIndex(ctx)
	if err != nil {
		return nil, err
	}
	table, err := index.FindTable(name)
	if err != nil || table.HasFollowedWritesSince(start.Position) {
		return nil, err
	}
	conn, err := postgres.Connect(ctx, p.env.GetDatabase(), component)
	if err != nil {
		return nil, err
	}
	defer postgres.Close(conn)
	return p.readUnwrittenKeys(ctx, conn, table.Catalog, keys)
}

func (p *pass) readUnwrittenKeys(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, keys []snapshot.Key,
) (map[string]bool, error) {
	horizon, err := p.getHorizon(ctx, conn)
	if err != nil {
		return nil, err
	}
	isUnwritten := map[string]bool{}
	err = snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) error {
		reader.Columns = tablesql.GetKeyColumns(table)
		reader.Condition = "NOT (" + horizon.GetWriters(reader.Snapshot.XMax).FormatCondition() + ")"
		return reader.ReadKeys(ctx, keys, func(values []change.Value) error {
			isUnwritten[string(change.AppendTuple(nil, values...))] = true
			return nil
		})
	})
	return isUnwritten, err
}

// findRestoreBlockers says, for each of rows, why a replica's version must not overwrite the primary's.
func (p *pass) findRestoreBlockers(ctx context.Context, rows []ledger.DivergedRow) ([]blocker, error) {
	blockers := make([]blocker, len(rows))
	if p.site != p.policy.primarySite {
		return blockers, nil
	}
	for index, row := range rows {
		if site := p.policy.getReferenceSite(row); row.Differences[site].IsResync && p.isSelected(row) {
			start, err := p.getResyncStart(ctx, site)
			if err != nil {
				return nil, err
			}
			blockers[index] = p.findResyncBlocker(row, row.Differences[site], start)
		}
	}
	return blockers, p.blockReplacedRows(ctx, rows, blockers)
}

// findResyncBlocker takes the difference of row at a replica whose resync began at start.
func (p *pass) findResyncBlocker(row ledger.DivergedRow, difference ledger.ReplicaDifference, start replica.ResyncStart) blocker {
	switch {
	case difference.Replica.Sum.Count == 0 && slices.Contains(start.ReloadedTables, row.Table):
		return blockerDonorReloaded
	case !start.IsOfEarlierRelease || !row.IsUnexplained():
		return ""
	case isAbsentOnPrimary(difference) && !p.request.RestoresDeleted:
		return blockerMayBeDeleted
	case !isAbsentOnPrimary(difference) && !p.request.RevertsWritten:
		return blockerMayBeWritten
	default:
		return ""
	}
}

// blockReplacedRows sets the blocker of each of rows that a write of its damaged version may have replaced. Without a
// key, nothing connects the two.
func (p *pass) blockReplacedRows(ctx context.Context, rows []ledger.DivergedRow, blockers []blocker) error {
	digests, err := p.hasher.WaitForIndex(ctx)
	if err != nil || p.request.RestoresDeleted {
		return err
	}
	for index, row := range rows {
		if len(row.KeyColumns) == 0 && row.IsPrimaryDamaged() && isAbsentOnPrimary(row.Differences[p.policy.getReferenceSite(row)]) {
			if table, err := digests.FindTable(row.Table); err == nil && p.verifier.HasReplacedDamage(table) {
				blockers[index] = cmp.Or(blockers[index], blockerMayBeReplaced)
			}
		}
	}
	return nil
}

func isAbsentOnPrimary(difference ledger.ReplicaDifference) bool {
	return difference.Primary.Sum.Count < difference.Replica.Sum.Count
}
