package ledger

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/localize"
)

// DivergedTable is a table in which one replica differs at too many keys to store. While it exists, that replica's
// differences in the table's diverged rows are incomplete and can be obsolete.
type DivergedTable struct {
	Site   string           `json:"site"`
	Table  change.TableName `json:"table"`
	Ranges []DivergedRange  `json:"ranges"`
	// FirstPosition is the checkpoint of the first localize.RangeReport.
	FirstPosition change.Position `json:"first_position"`
	// BasePosition is 0, or a checkpoint at which the ledger had every differing key.
	BasePosition change.Position `json:"base_position"`
	// The other fields describe the last localize.RangeReport.
	LatestPosition change.Position `json:"latest_position"`
	RootDifference hashtree.Sum    `json:"root_difference"`
	IsResync       bool            `json:"is_resync"`
	RecordedAt     time.Time       `json:"recorded_at"`
}

// DivergedRange is a range of key hashes that differs.
type DivergedRange struct {
	Range hashtree.Range `json:"range"`
	// KeyCount estimates the keys that differ now, and MaxKeyCount is the greatest such estimate.
	KeyCount    int64 `json:"key_count"`
	MaxKeyCount int64 `json:"max_key_count"`
	// MismatchID is 0 in a resync.
	MismatchID ID `json:"mismatch_id"`
}

// CountKeys estimates the differing keys.
func (t DivergedTable) CountKeys() (keyCount int64) {
	for _, diverged := range t.Ranges {
		keyCount += diverged.KeyCount
	}
	return keyCount
}

func (t DivergedTable) encodeKey() []byte {
	return slices.Concat([]byte{prefixDivergedTable}, encodeTablePrefix(t.Table), []byte(t.Site))
}

// GetDivergedTables returns those of site.
func (c Counts) GetDivergedTables(site string) map[change.TableName]DivergedTable {
	tables := map[change.TableName]DivergedTable{}
	for key, diverged := range c.divergedTables {
		if key.site == site {
			tables[key.table] = diverged
		}
	}
	return tables
}

// CountListedKeys returns the number of diverged rows of table at which the replica at site differs.
func (c Counts) CountListedKeys(site string, table change.TableName) int64 {
	return c.differenceCounts[copyTable{site, table}].rowCount
}

// RecordRanges replaces the diverged ranges of a table, and opens, updates and closes their mismatches.
func (l *Ledger) RecordRanges(comparison Comparison, report localize.RangeReport) error {
	return l.updateRows(comparison, func(writer *rowWriter) (err error) {
		stored, isFound := writer.divergedTables[copyTable{comparison.Site, report.Table}]
		if !isFound {
			stored = DivergedTable{Site: comparison.Site, Table: report.Table, FirstPosition: comparison.Position, BasePosition: report.Base}
		}
		ranges := map[hashtree.Range]DivergedRange{}
		for _, previous := range stored.Ranges {
			ranges[previous.Range] = previous
		}
		stored.Ranges = nil
		for _, reported := range report.Ranges {
			previous := ranges[reported.Range]
			delete(ranges, reported.Range)
			if previous.MismatchID == 0 && !comparison.IsResync {
				id, err := writer.openRangeMismatch(report, reported)
				if err != nil {
					return err
				}
				previous = DivergedRange{KeyCount: reported.KeyCount, MismatchID: id}
			}
			next := DivergedRange{
				Range: reported.Range, KeyCount: reported.KeyCount, MaxKeyCount: max(reported.KeyCount, previous.MaxKeyCount),
				MismatchID: previous.MismatchID,
			}
			stored.Ranges, err = append(stored.Ranges, next), errors.Join(err, writer.updateRangeMismatch(previous, next))
		}
		for _, absent := range ranges {
			if report.Base != 0 {
				// The range has not changed since the base.
				stored.Ranges = append(stored.Ranges, absent)
			} else {
				err = errors.Join(err, writer.closeRangeMismatch(absent, ResolutionRepaired, 0))
			}
		}
		stored.LatestPosition, stored.RootDifference, stored.IsResync, stored.RecordedAt =
			comparison.Position, report.RootDifference, comparison.IsResync, writer.time
		return errors.Join(err, writer.saveDivergedTable(stored))
	})
}

// closeRanges deletes the DivergedTable of comparison.Site, if there is one that precedes endPosition.
func (l *Ledger) closeRanges(
	comparison Comparison, table change.TableName, endPosition change.Position, resolution Resolution,
) error {
	if _, isFound := l.GetCounts().divergedTables[copyTable{comparison.Site, table}]; !isFound {
		return nil
	}
	return l.updateRows(comparison, func(writer *rowWriter) (err error) {
		stored, isFound := writer.divergedTables[copyTable{comparison.Site, table}]
		if !isFound || stored.LatestPosition >= endPosition {
			return nil
		}
		// If about as many keys are listed as were estimated, any difference is an error of the estimate.
		isEstimateCurrent := writer.differenceCounts[copyTable{comparison.Site, table}].rowCount >= stored.CountKeys()/2
		for _, diverged := range stored.Ranges {
			rangeResolution, remainingCount := resolution, diverged.KeyCount
			if resolution == ResolutionListed && !isEstimateCurrent {
				if remainingCount, err = writer.countListedKeys(table, diverged.Range); err != nil {
					return err
				} else if remainingCount == 0 {
					rangeResolution = ResolutionRepaired
				}
			}
			if err := writer.closeRangeMismatch(diverged, rangeResolution, remainingCount); err != nil {
				return err
			}
		}
		stored.Ranges = nil
		return writer.saveDivergedTable(stored)
	})
}

func (w *rowWriter) countListedKeys(table change.TableName, keyRange hashtree.Range) (keyCount int64, err error) {
	err = scanHashes(w.batch, table, keyRange.Prefix, keyRange.GetLastHash(), func(row DivergedRow) {
		if _, differs := row.Differences[w.comparison.Site]; differs {
			keyCount++
		}
	})
	return keyCount, err
}

// scanHashes visits the diverged rows of table with a key hash in [firstHash, lastHash].
func scanHashes(reader pebble.Reader, table change.TableName, firstHash, lastHash uint32, visit func(DivergedRow)) error {
	_, end := encodeTableBounds(table)
	return scanValues(reader, DivergedRow{Table: table, KeyHash: firstHash}.encodeKey(), end, func(_ []byte, row DivergedRow) error {
		if row.KeyHash > lastHash {
			return errStopScan
		}
		visit(row)
		return nil
	})
}

func (w *rowWriter) saveDivergedTable(diverged DivergedTable) error {
	key := copyTable{diverged.Site, diverged.Table}
	if previous := w.divergedTables[key]; previous.CountKeys() != diverged.CountKeys() {
		w.revisions[diverged.Site]++
	}
	w.divergedTables = maps.Clone(w.divergedTables)
	if w.divergedTables[key] = diverged; len(diverged.Ranges) == 0 {
		delete(w.divergedTables, key)
	}
	return w.setOrDelete(diverged.encodeKey(), diverged, len(diverged.Ranges) > 0)
}

func (w *rowWriter) openRangeMismatch(report localize.RangeReport, reported localize.RangeCount) (ID, error) {
	keyRange := reported.Range
	mismatch := Mismatch{
		Finding: Finding{
			Site: w.comparison.Site, Table: report.Table.String(), Position: w.comparison.Position,
			LastGoodPosition: max(w.comparison.LastGoodPosition, report.Base), DetectedAt: w.time,
		},
		Key: map[string]string{"key_hash_range": keyRange.String()}, KeyHash: keyRange.Prefix, RangeBits: keyRange.Bits,
		Kind: KindRange, RowCount: reported.KeyCount, Detector: DetectorWAL,
	}
	for _, difference := range report.Sample {
		for _, column := range difference.Columns {
			if !slices.Contains(mismatch.Columns, column) {
				mismatch.Columns = append(mismatch.Columns, column)
			}
		}
		if difference.Replica.Origin != digestindex.OriginWAL {
			mismatch.Detector = DetectorScrub
		}
	}
	return w.addMismatch(mismatch)
}

// updateRangeMismatch gives the mismatch of a range, if it has one, and its incident the counts of next.
func (w *rowWriter) updateRangeMismatch(previous, next DivergedRange) error {
	return w.modifyMismatch(next.MismatchID, func(mismatch *Mismatch, incident *Incident) {
		incident.MismatchCount += next.MaxKeyCount - mismatch.RowCount
		incident.OpenCount += next.KeyCount - previous.KeyCount
		mismatch.RowCount = next.MaxKeyCount
	})
}

// closeRangeMismatch takes the number of the range's rows that have not been repaired.
func (w *rowWriter) closeRangeMismatch(diverged DivergedRange, resolution Resolution, remainingCount int64) error {
	return w.modifyMismatch(diverged.MismatchID, func(mismatch *Mismatch, incident *Incident) {
		incident.OpenCount -= diverged.KeyCount
		mismatch.Resolution, mismatch.EndPosition = resolution, w.comparison.Position
		switch resolution {
		case ResolutionSiteRemoved:
			incident.UnrepairedCount += remainingCount
		case ResolutionListed:
			// The mismatches of the keys count those rows.
			remainingCount = min(remainingCount, mismatch.RowCount)
			incident.MismatchCount, mismatch.RowCount = incident.MismatchCount-remainingCount, mismatch.RowCount-remainingCount
		default:
			mismatch.IsRepaired, mismatch.RepairedPosition = true, mismatch.EndPosition
		}
	})
}

// modifyMismatch changes the open mismatch of a range, if it exists, and deletes it if no row is left.
func (w *rowWriter) modifyMismatch(id ID, modify func(*Mismatch, *Incident)) error {
	key := encodeKey(prefixMismatch, uint64(id))
	mismatch, isFound, err := getValue[Mismatch](w.batch, key)
	if err != nil || !isFound {
		return err
	}
	incident := w.openIncidents[incidentKey{mismatch.Site, mismatch.Table}]
	modify(&mismatch, &incident)
	w.saveIncident(incident)
	return w.setOrDelete(key, mismatch, mismatch.RowCount > 0)
}

// DescribeRows returns the diverged rows that RecordDifferences would store for differences, which belong to one table and
// are in the order of their key hashes. It writes nothing, and so opens no mismatch. The rows that are not stored share
// their Differences, which therefore have counts and origins but no digests. The caller must not modify them.
func (l *Ledger) DescribeRows(comparison Comparison, differences []localize.Difference) ([]DivergedRow, error) {
	if len(differences) == 0 {
		return nil, nil
	}
	first, last := differences[0], differences[len(differences)-1]
	storedRows := map[string]DivergedRow{}
	err := scanHashes(l.database, first.Table, first.KeyHash, last.KeyHash, func(row DivergedRow) { storedRows[string(row.Key)] = row })
	rows, sharedDifferences := make([]DivergedRow, len(differences)), map[[2]localize.Version]map[string]ReplicaDifference{}
	for index, difference := range differences {
		if stored, isStored := storedRows[string(difference.Key)]; isStored {
			rows[index] = stored
			applyDifference(stored, comparison, difference)
			continue
		}
		difference.Primary.Sum.Low, difference.Replica.Sum.Low, difference.Columns = 0, 1, nil
		rows[index] = newDivergedRow(difference)
		versions := [2]localize.Version{difference.Primary, difference.Replica}
		if rows[index].Differences = sharedDifferences[versions]; rows[index].Differences == nil {
			rows[index].Differences = map[string]ReplicaDifference{}
			applyDifference(rows[index], comparison, difference)
			sharedDifferences[versions] = rows[index].Differences
		}
	}
	return rows, err
}
