package ledger

import (
	"errors"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/change"
)

// rowSummary is derived from the stored rows and mismatches when the ledger opens.
type rowSummary struct {
	lastID           ID
	differenceCounts map[copyTable]differenceCount
	// divergedTables is replaced by copy on write.
	divergedTables    map[copyTable]DivergedTable
	openIncidents     map[incidentKey]Incident
	revisions         map[string]uint64
	mismatchRevisions map[string]uint64
}

// differenceCount summarizes the differences in one table of one copy.
type differenceCount struct {
	rowCount int64
	// minPosition is at most the LatestPosition of each.
	minPosition change.Position
}

type incidentKey struct{ site, table string }

func (l *Ledger) loadSummary() error {
	summary := rowSummary{
		differenceCounts: map[copyTable]differenceCount{}, openIncidents: map[incidentKey]Incident{},
		revisions: map[string]uint64{}, mismatchRevisions: map[string]uint64{},
		divergedTables: map[copyTable]DivergedTable{},
	}
	incidents, err := l.ListIncidents(Filter{IsOpenOnly: true})
	if err != nil {
		return err
	}
	for _, incident := range incidents {
		summary.openIncidents[incidentKey{incident.Site, incident.Table}] = incident
	}
	if summary.lastID, _, err = getValue[ID](l.database, []byte{prefixLastID}); err != nil {
		return err
	}
	err = scanValues(l.database, []byte{prefixDivergedRow}, []byte{prefixDivergedRow + 1}, func(_ []byte, row DivergedRow) error {
		summary.countDifferences(row, 1)
		return nil
	})
	tableErr := scanValues(l.database, []byte{prefixDivergedTable}, []byte{prefixDivergedTable + 1}, func(_ []byte, table DivergedTable) error {
		summary.divergedTables[copyTable{table.Site, table.Table}] = table
		return nil
	})
	l.publishSummary(summary)
	return errors.Join(err, tableErr)
}

func (s rowSummary) countDifferences(row DivergedRow, increment int64) {
	for site, difference := range row.Differences {
		key := copyTable{site, row.Table}
		count := s.differenceCounts[key]
		if count.rowCount == 0 || difference.LatestPosition < count.minPosition {
			count.minPosition = difference.LatestPosition
		}
		count.rowCount += increment
		s.differenceCounts[key] = count
		if count.rowCount == 0 {
			delete(s.differenceCounts, key)
		}
	}
}

func (l *Ledger) publishSummary(summary rowSummary) {
	counts := Counts{
		Differences: map[string]int64{}, Mismatches: map[string]int64{}, Revisions: summary.revisions,
		MismatchRevisions: summary.mismatchRevisions, differenceCounts: summary.differenceCounts,
		divergedTables: summary.divergedTables,
	}
	for key, diverged := range summary.divergedTables {
		counts.Differences[key.site] += max(0, diverged.CountKeys()-summary.differenceCounts[key].rowCount)
	}
	for key, count := range summary.differenceCounts {
		counts.Differences[key.site] += count.rowCount
	}
	for key, incident := range summary.openIncidents {
		counts.Mismatches[key.site] += incident.OpenCount
		counts.OverwrittenCount += incident.OverwrittenCount
	}
	l.summary = summary
	l.counts.Store(&counts)
}

// rowWriter changes diverged rows, their mismatches and their incidents in one atomic batch.
type rowWriter struct {
	rowSummary
	batch            *pebble.Batch
	comparison       Comparison
	time             time.Time
	changedIncidents map[ID]Incident
	// conflictingKeys has the rows of which the primary has become the outlier.
	conflictingKeys map[change.TableName][]change.Tuple
}

func (l *Ledger) updateRows(comparison Comparison, update func(*rowWriter) error) (err error) {
	l.rowMutex.Lock()
	defer l.rowMutex.Unlock()
	writer := &rowWriter{
		rowSummary: rowSummary{
			l.summary.lastID, maps.Clone(l.summary.differenceCounts), l.summary.divergedTables,
			maps.Clone(l.summary.openIncidents),
			maps.Clone(l.summary.revisions), maps.Clone(l.summary.mismatchRevisions),
		},
		batch: l.database.NewIndexedBatch(), comparison: comparison, time: time.Now().UTC(),
		changedIncidents: map[ID]Incident{},
		conflictingKeys:  map[change.TableName][]change.Tuple{},
	}
	defer func() { err = errors.Join(err, writer.batch.Close()) }()
	if err := update(writer); err != nil || writer.batch.Empty() {
		return err
	}
	if len(writer.conflictingKeys) > 0 && comparison.PreserveRows != nil {
		if err := comparison.PreserveRows(writer.conflictingKeys); err != nil {
			return err
		}
	}
	if err := writer.commit(); err != nil {
		return err
	}
	l.publishSummary(writer.rowSummary)
	return nil
}

func (w *rowWriter) commit() error {
	err := setValue(w.batch, []byte{prefixLastID}, w.lastID)
	for id, incident := range w.changedIncidents {
		err = errors.Join(err, w.setOrDelete(encodeKey(prefixIncident, uint64(id)), incident,
			incident.MismatchCount > 0))
	}
	if err != nil {
		return err
	}
	return w.batch.Commit(pebble.NoSync)
}

func (w *rowWriter) setOrDelete(key []byte, value any, shouldExist bool) error {
	if shouldExist {
		return setValue(w.batch, key, value)
	}
	return w.batch.Delete(key, nil)
}

// updateRow lets modify change the Differences of the stored row with the key of row, then updates its mismatches.
func (w *rowWriter) updateRow(row DivergedRow, modify func(DivergedRow)) error {
	key := row.encodeKey()
	if stored, isFound, err := getValue[DivergedRow](w.batch, key); err != nil {
		return err
	} else if isFound {
		row = stored
	} else {
		row.Differences, row.MismatchIDs = map[string]ReplicaDifference{}, map[string]ID{}
	}
	w.countDifferences(row, -1)
	previousCount, previous := len(row.Differences), row.Differences[w.comparison.Site]
	modify(row)
	if len(row.Differences) != previousCount {
		w.revisions[w.comparison.Site]++
	}
	w.countDifferences(row, 1)

	var err error
	outliers := row.findOutliers(w.comparison)
	for site, id := range row.MismatchIDs {
		if _, isOutlier := outliers[site]; !isOutlier {
			_, stillDiffers := row.Differences[site]
			err = errors.Join(err, w.closeMismatch(row, id, previous, stillDiffers))
			delete(row.MismatchIDs, site)
		}
	}
	for site, difference := range outliers {
		if site == w.comparison.PrimarySite {
			err = errors.Join(err, w.linkEndedMismatch(row))
		}
		if !row.IsOutlier(site) {
			err = errors.Join(err, w.openMismatch(row, site, difference))
		}
	}
	return errors.Join(err, w.setOrDelete(key, row, len(row.Differences) > 0))
}

func (w *rowWriter) allocateID() ID {
	w.lastID = max(w.lastID, NewID(w.comparison.Epoch, 0)) + 1
	return w.lastID
}

func (w *rowWriter) openMismatch(row DivergedRow, site string, difference ReplicaDifference) (err error) {
	mismatch := row.describeMismatch(difference, site == w.comparison.PrimarySite)
	mismatch.Finding = Finding{
		Site: site, Table: row.Table.String(), Position: difference.FirstPosition,
		LastGoodPosition: difference.LastGoodPosition, DetectedAt: w.time,
	}
	if site == w.comparison.PrimarySite && len(row.KeyColumns) > 0 && difference.Replica.Sum.Count > 0 {
		w.conflictingKeys[row.Table] = append(w.conflictingKeys[row.Table], row.Key)
	}
	row.MismatchIDs[site], err = w.addMismatch(mismatch)
	return err
}

// addMismatch stores a new mismatch and counts its rows in its incident.
func (w *rowWriter) addMismatch(mismatch Mismatch) (ID, error) {
	incident, isOpen := w.openIncidents[incidentKey{mismatch.Site, mismatch.Table}]
	if !isOpen {
		incident.Finding = mismatch.Finding
		incident.ID = w.allocateID()
	}
	mismatch.ID, mismatch.IncidentID = w.allocateID(), incident.ID
	incident.MismatchCount += max(1, mismatch.RowCount)
	incident.OpenCount += max(1, mismatch.RowCount)
	w.saveIncident(incident)
	return mismatch.ID, setValue(w.batch, encodeKey(prefixMismatch, uint64(mismatch.ID)), mismatch)
}

// closeMismatch resolves a mismatch, or deletes it if isReassigned: its row still differs, but the
// primary has turned out to be the outlier. last is the difference that has just ended.
func (w *rowWriter) closeMismatch(row DivergedRow, id ID, last ReplicaDifference, isReassigned bool) error {
	key := encodeKey(prefixMismatch, uint64(id))
	mismatch, isFound, err := getValue[Mismatch](w.batch, key)
	if err != nil || !isFound || mismatch.Resolution != "" {
		return err
	}
	if mismatch.Site == w.comparison.PrimarySite && !w.comparison.isSiteRemoved {
		err := setValue(w.batch, row.encodeEndedKey(), endedMismatch{ID: id, Position: w.comparison.Position})
		if err != nil {
			return err
		}
	}
	resolution := mismatch.chooseResolution(w.comparison)
	if resolution == ResolutionOverwritten && w.comparison.FindPrimaryRow != nil {
		current, err := w.comparison.FindPrimaryRow(row)
		if err != nil {
			return err
		}
		// The row of a renamed table is reported again under the new name.
		isReassigned = isReassigned || current.IsRenamed && current.Sum == last.Primary.Sum
		if current.IsFromStorage && current.Sum == last.Replica.Sum && !last.IsReplicaDamaged {
			resolution = ResolutionRepaired
		}
	}
	if !isReassigned {
		return w.resolveMismatch(mismatch, resolution)
	}
	incident := w.openIncidents[incidentKey{mismatch.Site, mismatch.Table}]
	incident.OpenCount--
	incident.MismatchCount--
	w.saveIncident(incident)
	return w.batch.Delete(key, nil)
}

func (w *rowWriter) saveIncident(incident Incident) {
	key := incidentKey{incident.Site, incident.Table}
	w.mismatchRevisions[incident.Site]++
	w.changedIncidents[incident.ID], w.openIncidents[key] = incident, incident
	if incident.OpenCount == 0 {
		delete(w.openIncidents, key)
	}
}
