package ledger

import (
	"encoding/binary"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/localize"
)

// DivergedRow is a key at which at least one replica currently differs from the primary.
type DivergedRow struct {
	_          struct{} `cbor:",toarray"`
	Table      change.TableName
	KeyColumns []string
	KeyHash    uint32
	// Key is empty if the definition of the table differs.
	Key change.Tuple
	// Differences is keyed by the site of the replica.
	Differences map[string]ReplicaDifference
	// MismatchIDs maps each outlier to its open mismatch.
	MismatchIDs map[string]ID
}

// ReplicaDifference describes how one replica differs from the primary at one key.
type ReplicaDifference struct {
	_ struct{} `cbor:",toarray"`
	// Primary and Replica are the versions at LatestPosition.
	Primary, Replica              localize.Version
	FirstPosition, LatestPosition change.Position
	LastGoodPosition              change.Position
	Columns                       []string
	// IsResync marks a difference that a resync explains. It is no mismatch.
	IsResync bool
	// IsIncremental is true if the row matched at the previous checkpoint, and neither index was rebuilt since.
	IsIncremental bool
	// The damage flags stay set when the row is written again, because the table's indexes may still be stale.
	IsPrimaryDamaged, IsReplicaDamaged bool
}

// Refusals describes the changes of the log that a replica's applier has refused. Replicas with the same schema refuse
// the same changes, so their agreement is no evidence against the primary.
type Refusals struct {
	// Tables have rows that were rejected or evicted.
	Tables             []change.TableName `json:"tables,omitempty"`
	HasFailedStatement bool               `json:"has_failed_statement,omitempty"`
}

// MayBeRefused reports whether refusals, which is keyed by site, can explain the difference of the replica at site.
func (r DivergedRow) MayBeRefused(site string, refusals map[string]Refusals) bool {
	return !r.IsPrimaryDamaged() && r.Differences[site].IsCausedByReplica() &&
		(refusals[site].HasFailedStatement || slices.Contains(refusals[site].Tables, r.Table))
}

// IsSchema reports whether the definition of the table differs, rather than a row.
func (r DivergedRow) IsSchema() bool { return len(r.Key) == 0 }

// IsOutlier reports whether site has an open mismatch for the row.
func (r DivergedRow) IsOutlier(site string) bool { return r.MismatchIDs[site] != 0 }

// IsPrimaryDamaged reports whether a scrub found that the primary's storage altered the row.
func (r DivergedRow) IsPrimaryDamaged() bool {
	for _, difference := range r.Differences {
		if difference.IsPrimaryDamaged {
			return true
		}
	}
	return false
}

// IsUnexplained reports whether the only sign of damage is that no write explains the primary's row after a gap.
func (r DivergedRow) IsUnexplained() bool {
	for _, difference := range r.Differences {
		if difference.IsPrimaryDamaged && difference.Primary.Origin != digestindex.OriginUnexplained {
			return false
		}
	}
	return r.IsPrimaryDamaged()
}

// IsResyncOnly reports whether each replica may differ only because it has missed a write.
func (r DivergedRow) IsResyncOnly() bool {
	for _, difference := range r.Differences {
		if !difference.IsResync || difference.IsPrimaryDamaged {
			return false
		}
	}
	return true
}

// CountVotes returns the number of replicas, site included, that differ from the primary as site does.
func (r DivergedRow) CountVotes(site string, refusals map[string]Refusals) int {
	voteCount := 0
	for voter, difference := range r.Differences {
		if difference.canVote() && !r.MayBeRefused(voter, refusals) &&
			difference.getOffset() == r.Differences[site].getOffset() {
			voteCount++
		}
	}
	return voteCount
}

// IsCausedByReplica reports whether the difference itself shows that the primary's row is right. It does not if that
// row entered a rebuilt index from storage, because the rebuild accepts any damage that preceded it.
func (d ReplicaDifference) IsCausedByReplica() bool {
	return d.IsIncremental || d.IsReplicaDamaged || d.IsPrimaryFromLog()
}

// IsPrimaryFromLog reports whether the primary has the row as a write left it.
func (d ReplicaDifference) IsPrimaryFromLog() bool {
	return d.Primary.Sum.Count > 0 && d.Primary.Origin == digestindex.OriginWAL
}

// canVote is false in a resync, where replicas agree with each other because they lack the same writes.
func (d ReplicaDifference) canVote() bool { return !d.IsResync && !d.IsReplicaDamaged }

func (d ReplicaDifference) getOffset() hashtree.Sum { return d.Primary.Sum.Subtract(d.Replica.Sum) }

// findOutliers maps each wrong copy to a difference that shows it. The primary is the outlier if it is
// damaged, or if every replica differs from it and two of them agree. It remains so until all copies match.
func (r DivergedRow) findOutliers(comparison Comparison) map[string]ReplicaDifference {
	outliers, primarySite := map[string]ReplicaDifference{}, comparison.PrimarySite
	for site, difference := range r.Differences {
		if !difference.IsResync {
			outliers[site] = difference
		}
	}
	for site, difference := range r.Differences {
		isOutvoted := len(outliers) >= comparison.ReplicaCount && r.CountVotes(site, comparison.Refusals) >= 2 &&
			!r.hasResolvedDifference()
		if isOutvoted || difference.IsPrimaryDamaged || r.IsOutlier(primarySite) {
			return map[string]ReplicaDifference{primarySite: difference}
		}
	}
	return outliers
}

// hasResolvedDifference reports whether the primary has received the version of a replica since that replica was last
// compared, as the donor's after a repair.
func (r DivergedRow) hasResolvedDifference() bool {
	for _, earlier := range r.Differences {
		for _, later := range r.Differences {
			if earlier.LatestPosition < later.LatestPosition && earlier.Replica.Sum == later.Primary.Sum &&
				earlier.getOffset() != later.getOffset() {
				return true
			}
		}
	}
	return false
}

// describeMismatch returns the mismatch of an outlier, without its Finding and incident.
func (r DivergedRow) describeMismatch(difference ReplicaDifference, isPrimary bool) Mismatch {
	mismatch := Mismatch{
		Key: map[string]string{}, KeyHash: r.KeyHash, Kind: KindDifferent, Columns: difference.Columns,
		Detector: DetectorWAL,
	}
	for index, value := range r.Key.AppendValues(nil) {
		if len(r.KeyColumns) == 0 {
			mismatch.Key["row_digest"] = string(value.Data)
		} else {
			mismatch.Key[r.KeyColumns[index]] = string(value.Data)
		}
	}
	outlier, reference := difference.Replica, difference.Primary
	if isPrimary {
		outlier, reference = reference, outlier
	}
	if outlier.Origin != digestindex.OriginWAL {
		mismatch.Detector = DetectorScrub
	}
	switch {
	case r.IsSchema():
		mismatch.Kind, mismatch.Detector = KindSchema, DetectorCatalog
	case outlier.Sum.Count < reference.Sum.Count:
		mismatch.Kind = KindMissing
	case outlier.Sum.Count > reference.Sum.Count:
		mismatch.Kind = KindExtra
	}
	return mismatch
}

func encodeTablePrefix(table change.TableName) []byte {
	return slices.Concat([]byte{prefixDivergedRow}, []byte(table.Schema), []byte{0}, []byte(table.Table), []byte{0})
}

func encodeTableBounds(table change.TableName) (start, end []byte) {
	start, end = encodeTablePrefix(table), encodeTablePrefix(table)
	end[len(end)-1]++
	return start, end
}

// encodeKey orders the rows of a table by key hash, after the row for its definition.
func (r DivergedRow) encodeKey() []byte {
	return append(binary.BigEndian.AppendUint32(encodeTablePrefix(r.Table), r.KeyHash), r.Key...)
}

// ListDivergedRows returns up to limit rows that follow after, which is the zero value for the first page.
func (l *Ledger) ListDivergedRows(after DivergedRow, limit int) ([]DivergedRow, error) {
	return l.readDivergedRows(append(after.encodeKey(), 0), []byte{prefixDivergedRow + 1}, limit)
}

func (l *Ledger) readDivergedRows(start, end []byte, limit int) ([]DivergedRow, error) {
	var rows []DivergedRow
	err := scanValues(l.database, start, end, func(_ []byte, row DivergedRow) error {
		if rows = append(rows, row); len(rows) == limit {
			return errStopScan
		}
		return nil
	})
	return rows, err
}
