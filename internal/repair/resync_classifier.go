package repair

import (
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// scanBatchSize bounds the rows in memory. Each batch of a table without a key costs two scans.
const scanBatchSize = 50_000

// rowClassifier decides, for one table and the gap of one replica, whether the gap wrote a row.
type rowClassifier struct {
	pass        *pass
	replicaSite string
	start       replica.ResyncStart
	table       digestindex.Table
	// evidence is nil if the primary's index has already marked each row that no write explains.
	evidence *tableEvidence
	// conclusions caches the results of conclude.
	conclusions map[question]bool
}

// question is one that only all the diverged rows of a table can answer.
type question uint8

const (
	areAbsentRowsDeleted question = iota
	areAbsentRowsLost
	areRewrittenRowsInserted
)

// conclusion is a question that has been affirmed for one build of a table in the gap that follows startPosition.
type conclusion struct {
	question      question
	table         digestindex.TableID
	name          change.TableName
	startPosition change.Position
}

func (p *pass) getClassifier(ctx context.Context, site string, name change.TableName) (*rowClassifier, error) {
	index, err := p.hasher.WaitForIndex(ctx)
	if err != nil {
		return nil, err
	}
	table, err := index.FindTable(name)
	if last := p.classifiers[site]; err != nil || last != nil && last.table.ID == table.ID {
		return last, err
	}
	classifier := &rowClassifier{pass: p, replicaSite: site, table: table, conclusions: map[question]bool{}}
	agent, _ := p.env.Config.FindAgent(p.env.Node.Shard, site)
	if classifier.start, err = p.readResyncStart(ctx, agent, p.policy.replicas[site].MatchPosition); err != nil {
		return nil, err
	}
	if p.site == p.policy.primarySite || !hasTrackedWritesSince(table, classifier.start) {
		if classifier.evidence, err = p.readEvidence(ctx, site, classifier.start, &table); err != nil {
			return nil, err
		}
	}
	p.classifiers[site] = classifier
	return classifier, nil
}

func (c *rowClassifier) classifyRows(ctx context.Context, rows []ledger.DivergedRow) ([]walscan.WriteStatus, error) {
	statuses := slices.Repeat([]walscan.WriteStatus{walscan.Written}, len(rows))
	if c.evidence == nil || c.evidence.isTruncated {
		return statuses, nil
	} else if c.evidence.altered.IsCleared {
		return slices.Repeat([]walscan.WriteStatus{walscan.Unknown}, len(rows)), nil
	}
	isComputed, err := c.findComputedDifferences(ctx, rows)
	if err != nil {
		return nil, err
	}
	versions, err := c.readVersions(ctx, rows)
	for index := 0; index < len(rows) && err == nil; index++ {
		row := rows[index]
		switch difference := row.Differences[c.replicaSite]; {
		case isAbsentOnPrimary(difference):
			statuses[index], err = c.classifyAbsentRow(ctx, row)
		case isComputed[index]:
			statuses[index] = walscan.Written
		case c.isHiddenByRewrite(row, versions[index]):
			statuses[index] = c.classifyRewrittenRow(row)
		case versions[index].isRewritten:
			statuses[index], err = c.conclude(ctx, areRewrittenRowsInserted, versions[index].status, c.checkAbsentRows)
		default:
			statuses[index] = versions[index].status
		}
	}
	return statuses, err
}

// isHiddenByRewrite reports whether the xmin of a row that both copies have may be that of a rewrite of its table.
func (c *rowClassifier) isHiddenByRewrite(row ledger.DivergedRow, version storedVersion) bool {
	return version.isRewritten && !c.table.IsKeyless() && row.Differences[c.replicaSite].Replica.Sum.Count > 0
}

func (c *rowClassifier) classifyAbsentRow(ctx context.Context, row ledger.DivergedRow) (walscan.WriteStatus, error) {
	switch evidence := c.evidence; {
	case evidence.removedKeys[string(row.Key)]:
		return walscan.Written, nil
	case !evidence.isComplete:
		return walscan.Unknown, nil
	case evidence.areRemovalsNamed:
		return walscan.NotWritten, nil
	}
	// The rows are lost or deleted all together, or else the count says nothing about any of them.
	if c.pass.site == c.pass.policy.primarySite {
		return c.conclude(ctx, areAbsentRowsLost, walscan.NotWritten, c.checkLostRows)
	}
	return c.conclude(ctx, areAbsentRowsDeleted, walscan.Written, c.checkDeletedRows)
}

// isComputedDifference reports whether the checksums of row differ in no column other than those that the replica has computed itself.
// The checksum of a column has 16 bits, so in a large table some such rows differ in none.
func (c *rowClassifier) isComputedDifference(row ledger.DivergedRow) bool {
	difference := row.Differences[c.replicaSite]
	return len(c.evidence.altered.ComputedNames) > 0 && !c.table.IsKeyless() && difference.Primary.Sum.Count == 1 &&
		difference.Replica.Sum.Count == 1 && c.countComputedColumns(row) == len(difference.Columns)
}

// countComputedColumns returns in how many columns that the replica has computed itself row differs.
func (c *rowClassifier) countComputedColumns(row ledger.DivergedRow) (columnCount int) {
	for _, name := range row.Differences[c.replicaSite].Columns {
		if slices.Contains(c.evidence.altered.ComputedNames, name) {
			columnCount++
		}
	}
	return columnCount
}

func (c *rowClassifier) classifyRewrittenRow(row ledger.DivergedRow) walscan.WriteStatus {
	switch evidence := c.evidence; {
	case evidence.removedKeys[string(row.Key)] || evidence.updatedKeys[string(row.Key)]:
		return walscan.Written
	case evidence.isComplete && evidence.isUnchangedBeforeRewrite && !evidence.altered.HasComputedValues:
		return walscan.NotWritten
	default:
		return walscan.Unknown
	}
}

// conclude returns affirmed if check says so, and otherwise walscan.Unknown. Each repaired row changes the counts that
// check compares, so an affirmation lasts for the whole resync.
func (c *rowClassifier) conclude(
	ctx context.Context, asked question, affirmed walscan.WriteStatus, check func(context.Context) (bool, error),
) (_ walscan.WriteStatus, err error) {
	shared := &c.pass.targets[c.replicaSite].conclusions
	key := conclusion{asked, c.table.ID, c.table.Catalog.Name, c.start.Position}
	isAffirmed, isAnswered := c.conclusions[asked]
	if !isAnswered {
		if _, isAffirmed = shared.Load(key); !isAffirmed {
			isAffirmed, err = check(ctx)
		}
	}
	if err != nil {
		return walscan.Unknown, err
	}
	if c.conclusions[asked] = isAffirmed; !isAffirmed {
		return walscan.Unknown, nil
	}
	shared.Store(key, nil)
	return affirmed, nil
}

// checkLostRows reports whether storage has lost exactly as many rows as the primary lacks.
func (c *rowClassifier) checkLostRows(ctx context.Context) (bool, error) {
	lostCount, isKnown, err := c.countLostRows(ctx)
	if !isKnown || c.evidence.hasUncountedRemovals {
		return false, err
	}
	err = c.pass.scanDivergedRows(c.table.Catalog.Name, func(rows []ledger.DivergedRow) error {
		for _, row := range rows {
			// After a rewrite, a row that only the primary has can also be the result of an update.
			difference := row.Differences[c.replicaSite]
			if row.IsPrimaryDamaged() && (isAbsentOnPrimary(difference) || len(c.evidence.fillers.XIDs) == 0) {
				lostCount -= difference.Replica.Sum.Count - difference.Primary.Sum.Count
			}
		}
		return nil
	})
	return lostCount == 0, err
}

// checkDeletedRows reports whether storage has lost no row. It examines the rows that only the primary has, because
// damage that turns one row into another keeps the row count.
func (c *rowClassifier) checkDeletedRows(ctx context.Context) (bool, error) {
	lostCount, isKnown, err := c.countLostRows(ctx)
	if !isKnown || lostCount != 0 {
		return false, err
	}
	isAdded := func(row ledger.DivergedRow) bool {
		difference := row.Differences[c.replicaSite]
		return difference.Primary.Sum.Count > difference.Replica.Sum.Count && c.pass.needsEvidence(row)
	}
	isUnexplained := func(_ ledger.DivergedRow, version storedVersion) bool {
		return version.status != walscan.Written || version.isRewritten && c.table.IsKeyless()
	}
	unexplainedCount, err := c.countVersions(ctx, isAdded, isUnexplained)
	return unexplainedCount == 0, err
}

// checkAbsentRows reports whether the gap removed every row that the primary lacks. Otherwise a rewritten row that only
// the primary has can be a damaged version of such a row.
func (c *rowClassifier) checkAbsentRows(ctx context.Context) (bool, error) {
	areRemoved := true
	err := c.pass.scanDivergedRows(c.table.Catalog.Name, func(rows []ledger.DivergedRow) error {
		for _, row := range rows {
			if areRemoved && isAbsentOnPrimary(row.Differences[c.replicaSite]) && c.pass.needsEvidence(row) {
				status, err := c.classifyAbsentRow(ctx, row)
				if areRemoved = status == walscan.Written; err != nil {
					return err
				}
			}
		}
		return nil
	})
	return areRemoved, err
}

// countLostRows returns by how many rows the primary falls short of the replica at its start, plus the gap's writes.
func (c *rowClassifier) countLostRows(ctx context.Context) (lostCount int64, isKnown bool, err error) {
	agent, _ := c.pass.env.Config.FindAgent(c.pass.env.Node.Shard, c.replicaSite)
	rowCounts, err := replica.RowCountsEndpoint.Call(ctx, c.pass.env.Client, agent, rpc.Empty{})
	if err != nil {
		return 0, false, markNetworkFailure(err)
	}
	rowCount, isKnown := rowCounts[c.table.Catalog.Name.SQL()]
	return rowCount - c.evidence.startRowCount, isKnown && c.evidence.startRowCount >= 0, nil
}

// countVersions returns the number of diverged rows that are isCandidate and whose stored version isCounted.
func (c *rowClassifier) countVersions(ctx context.Context, isCandidate func(ledger.DivergedRow) bool,
	isCounted func(ledger.DivergedRow, storedVersion) bool) (rowCount int64, err error) {
	err = c.pass.scanDivergedRows(c.table.Catalog.Name, func(rows []ledger.DivergedRow) error {
		rows = slices.DeleteFunc(slices.Clone(rows), func(row ledger.DivergedRow) bool { return !isCandidate(row) })
		versions, err := c.readVersions(ctx, rows)
		for index, version := range versions {
			if isCounted(rows[index], version) {
				rowCount++
			}
		}
		return err
	})
	return rowCount, err
}

// scanDivergedRows passes the diverged rows of the table with name to visit, in batches.
func (p *pass) scanDivergedRows(name change.TableName, visit func([]ledger.DivergedRow) error) error {
	for after := (ledger.DivergedRow{Table: name}); ; {
		rows, err := p.verifier.GetLedger().ListDivergedRows(after, scanBatchSize)
		rows = slices.DeleteFunc(rows, func(row ledger.DivergedRow) bool { return row.Table != name })
		if err != nil || len(rows) == 0 {
			return err
		}
		if err := visit(rows); err != nil {
			return err
		}
		after = rows[len(rows)-1]
	}
}
