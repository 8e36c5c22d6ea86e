package ledger

import (
	"math"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/localize"
)

// sweepPageSize is the number of diverged rows that one write of a sweep covers.
const sweepPageSize = 4096

// Comparison identifies the localization of one replica at one checkpoint.
type Comparison struct {
	Epoch             uint64
	PrimarySite, Site string
	// ReplicaCount is the number of replicas of the shard.
	ReplicaCount               int
	Position, LastGoodPosition change.Position
	IsResync                   bool
	// Refusals is keyed by site.
	Refusals map[string]Refusals
	// PreserveRows, unless it is nil, is called before the ledger records the primary as the outlier of rows that a
	// replica has.
	PreserveRows func(keysByTable map[change.TableName][]change.Tuple) error
	// FindPrimaryRow, unless it is nil, returns what the primary has at Position under the key of a row.
	FindPrimaryRow func(DivergedRow) (PrimaryRow, error)
	// isSiteRemoved is true if Site has left the migration.
	isSiteRemoved bool
}

// PrimaryRow is the zero value if the table of the row cannot be read.
type PrimaryRow struct {
	// IsFromStorage is true if a scrub, not a write, supplied the row.
	IsFromStorage bool
	// Sum is as in localize.Version.
	Sum       hashtree.Sum
	IsRenamed bool
}

// copyTable is one table of one copy.
type copyTable struct {
	site  string
	table change.TableName
}

// Counts summarizes the open differences, by site.
type Counts struct {
	// Differences counts the keys at which a replica differs from the primary, those of a resync included.
	Differences map[string]int64
	// Mismatches counts the keys for which a copy is the outlier.
	Mismatches map[string]int64
	// OverwrittenCount is the number of those with ResolutionOverwritten, at which the copies no longer differ.
	OverwrittenCount int64
	// Revisions increase whenever a key of a replica begins or ceases to differ.
	Revisions map[string]uint64
	// MismatchRevisions increase whenever a mismatch of a copy changes.
	MismatchRevisions map[string]uint64

	differenceCounts map[copyTable]differenceCount
	divergedTables   map[copyTable]DivergedTable
}

// GetCounts returns the current counts without blocking. The caller must not modify them.
func (l *Ledger) GetCounts() Counts { return *l.counts.Load() }

// RecordDifferences opens, updates and closes mismatches. Repeating it has no further effect.
func (l *Ledger) RecordDifferences(comparison Comparison, differences []localize.Difference) error {
	return l.updateRows(comparison, func(writer *rowWriter) error {
		for _, difference := range differences {
			err := writer.updateRow(newDivergedRow(difference), func(row DivergedRow) { applyDifference(row, comparison, difference) })
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func newDivergedRow(difference localize.Difference) DivergedRow {
	return DivergedRow{
		Table: difference.Table, KeyColumns: difference.KeyColumns, KeyHash: difference.KeyHash, Key: difference.Key,
	}
}

func applyDifference(row DivergedRow, comparison Comparison, difference localize.Difference) {
	if !row.IsSchema() && difference.Primary.Sum == difference.Replica.Sum {
		delete(row.Differences, comparison.Site)
		return
	}
	stored, isFound := row.Differences[comparison.Site]
	if !isFound {
		stored = ReplicaDifference{
			FirstPosition: comparison.Position, LastGoodPosition: max(comparison.LastGoodPosition, difference.Base),
			IsResync: comparison.IsResync && !row.IsSchema(), IsIncremental: difference.Base != 0,
		}
	}
	switch {
	case !isFound || row.IsSchema():
	case stored.Primary.Sum == difference.Primary.Sum && stored.Primary.Origin == digestindex.OriginUnexplained &&
		!difference.Primary.Origin.IsDamage():
		difference.Primary.Origin = digestindex.OriginUnexplained
	case stored.Primary.Sum != difference.Primary.Sum && comparison.IsResync:
		// The application has written the row, and the replica may have missed that, so it is no donor.
		stored.IsResync, stored.IsPrimaryDamaged = true, false
	}
	stored.Primary, stored.Replica, stored.Columns, stored.LatestPosition =
		difference.Primary, difference.Replica, difference.Columns, comparison.Position
	stored.IsPrimaryDamaged = stored.IsPrimaryDamaged || difference.Primary.Origin.IsDamage()
	stored.IsReplicaDamaged = stored.IsReplicaDamaged || difference.Replica.Origin.IsDamage()
	row.Differences[comparison.Site] = stored
}

// FinishComparison records the schema mismatches among outcomes, and closes each difference that the
// comparison would have reported again if it still existed.
func (l *Ledger) FinishComparison(comparison Comparison, outcomes map[change.TableName]localize.Outcome) error {
	var schemaDifferences []localize.Difference
	for table, outcome := range outcomes {
		if outcome == localize.OutcomeSchemaMismatch {
			schemaDifferences = append(schemaDifferences, localize.Difference{Table: table})
		}
	}
	for diverged := range l.GetCounts().listCopyTables() {
		if diverged.site == comparison.Site {
			if err := l.FinishTable(comparison, diverged.table, outcomes[diverged.table]); err != nil {
				return err
			}
		}
	}
	return l.RecordDifferences(comparison, schemaDifferences)
}

// FinishTable closes the differences of one table that FinishComparison would close.
func (l *Ledger) FinishTable(comparison Comparison, table change.TableName, outcome localize.Outcome) error {
	counts, key, resolution := l.GetCounts(), copyTable{comparison.Site, table}, ResolutionRepaired
	switch {
	case outcome == localize.OutcomeFull && counts.divergedTables[key].LatestPosition < comparison.Position:
		resolution = ResolutionListed
	case outcome != localize.OutcomeEqual:
		return nil
	}
	if count := counts.differenceCounts[key]; count.rowCount > 0 && count.minPosition < comparison.Position {
		err := l.sweepTable(comparison, table, func(difference ReplicaDifference) bool {
			return difference.LatestPosition < comparison.Position
		})
		if err != nil {
			return err
		}
	}
	return l.closeRanges(comparison, table, comparison.Position, resolution)
}

// CloseOtherDifferences closes the differences that the verifier of comparison cannot resolve: those of
// sites outside replicaSites, and those that an earlier epoch found up to comparison.Position.
func (l *Ledger) CloseOtherDifferences(comparison Comparison, replicaSites []string) error {
	for diverged := range l.GetCounts().listCopyTables() {
		comparison.Site, comparison.isSiteRemoved = diverged.site, !slices.Contains(replicaSites, diverged.site)
		endPosition, resolution := comparison.Position+1, ResolutionRepaired
		if comparison.isSiteRemoved {
			endPosition, resolution = math.MaxInt64, ResolutionSiteRemoved
		}
		isObsolete := func(difference ReplicaDifference) bool { return difference.LatestPosition < endPosition }
		if err := l.sweepTable(comparison, diverged.table, isObsolete); err != nil {
			return err
		}
		if err := l.closeRanges(comparison, diverged.table, endPosition, resolution); err != nil {
			return err
		}
	}
	return nil
}

// listCopyTables returns the set of those with a diverged row or range.
func (c Counts) listCopyTables() map[copyTable]bool {
	tables := map[copyTable]bool{}
	for key := range c.differenceCounts {
		tables[key] = true
	}
	for key := range c.divergedTables {
		tables[key] = true
	}
	return tables
}

func (l *Ledger) sweepTable(
	comparison Comparison, table change.TableName, isObsolete func(ReplicaDifference) bool,
) error {
	start, end := encodeTableBounds(table)
	for {
		rows, err := l.readDivergedRows(start, end, sweepPageSize)
		if err != nil || len(rows) == 0 {
			return err
		}
		start = append(rows[len(rows)-1].encodeKey(), 0)
		isKept := func(row DivergedRow) bool {
			difference, isFound := row.Differences[comparison.Site]
			return !isFound || !isObsolete(difference)
		}
		rows = slices.DeleteFunc(rows, isKept)
		err = l.updateRows(comparison, func(writer *rowWriter) (err error) {
			for index := 0; index < len(rows) && err == nil; index++ {
				err = writer.updateRow(rows[index], func(row DivergedRow) {
					// A later comparison may have recorded the row since it was read.
					if !isKept(row) {
						delete(row.Differences, comparison.Site)
					}
				})
			}
			return err
		})
		if err != nil {
			return err
		}
	}
}
