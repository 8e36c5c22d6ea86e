package ledger

import (
	"cmp"
	"errors"
	"slices"
)

// maxBackupCount bounds the mismatches of a Backup.
const maxBackupCount = 10_000

// Backup holds the open mismatches of the primary. No comparison finds one again after its row has been overwritten.
type Backup struct {
	LastID ID `json:"last_id"`
	// Mismatches prefers those with ResolutionOverwritten. Rows has the diverged rows of the others.
	Mismatches []Mismatch    `json:"mismatches"`
	Rows       []DivergedRow `json:"rows"`
}

// CreateBackup returns the open mismatches of primarySite.
func (l *Ledger) CreateBackup(primarySite string) (backup Backup, err error) {
	l.rowMutex.Lock()
	snapshot := l.database.NewSnapshot()
	backup.LastID = l.summary.lastID
	hasMismatches := l.GetCounts().Mismatches[primarySite] > 0
	l.rowMutex.Unlock()
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	if !hasMismatches {
		return backup, nil
	}
	var diverged []Mismatch
	err = scanValues(snapshot, []byte{prefixMismatch}, []byte{prefixMismatch + 1}, func(_ []byte, mismatch Mismatch) error {
		switch {
		case mismatch.Site != primarySite || !mismatch.IsOpen():
		case len(backup.Mismatches) == maxBackupCount:
			return errStopScan
		case mismatch.Resolution == ResolutionOverwritten:
			backup.Mismatches = append(backup.Mismatches, mismatch)
		case len(diverged) < maxBackupCount:
			diverged = append(diverged, mismatch)
		}
		return nil
	})
	if diverged = diverged[:min(len(diverged), maxBackupCount-len(backup.Mismatches))]; err != nil || len(diverged) == 0 {
		return backup, err
	}
	err = scanValues(snapshot, []byte{prefixDivergedRow}, []byte{prefixDivergedRow + 1}, func(_ []byte, row DivergedRow) error {
		id := row.MismatchIDs[primarySite]
		index, isFound := slices.BinarySearchFunc(diverged, id, func(mismatch Mismatch, id ID) int {
			return cmp.Compare(mismatch.ID, id)
		})
		if isFound {
			row.MismatchIDs = map[string]ID{primarySite: id}
			backup.Mismatches, backup.Rows = append(backup.Mismatches, diverged[index]), append(backup.Rows, row)
		}
		return nil
	})
	return backup, err
}

// RestoreBackup adds the mismatches of backup that are newer than the ledger, and returns their number.
func (l *Ledger) RestoreBackup(backup Backup) (restoredCount int, err error) {
	err = l.updateRows(Comparison{}, func(writer *rowWriter) error {
		isRestored := map[ID]bool{}
		for _, mismatch := range backup.Mismatches {
			isRestored[mismatch.ID] = mismatch.ID > writer.lastID
		}
		for _, row := range backup.Rows {
			for _, id := range row.MismatchIDs {
				_, isStored, err := getValue[DivergedRow](writer.batch, row.encodeKey())
				if isRestored[id] = isRestored[id] && !isStored; err == nil && isRestored[id] {
					writer.countDifferences(row, 1)
					err = setValue(writer.batch, row.encodeKey(), row)
				}
				if err != nil {
					return err
				}
			}
		}
		for _, mismatch := range backup.Mismatches {
			if isRestored[mismatch.ID] {
				restoredCount++
				if err := writer.restoreMismatch(mismatch); err != nil {
					return err
				}
			}
		}
		writer.lastID = max(writer.lastID, backup.LastID)
		return nil
	})
	return restoredCount, errors.Join(err, l.Sync())
}

func (w *rowWriter) restoreMismatch(mismatch Mismatch) error {
	incident, isOpen := w.openIncidents[incidentKey{mismatch.Site, mismatch.Table}]
	if !isOpen {
		incident.Finding = mismatch.Finding
		incident.ID = mismatch.IncidentID
	}
	mismatch.IncidentID = incident.ID
	incident.MismatchCount++
	incident.OpenCount++
	if mismatch.Resolution == ResolutionOverwritten {
		incident.OverwrittenCount++
	}
	w.saveIncident(incident)
	return setValue(w.batch, encodeKey(prefixMismatch, uint64(mismatch.ID)), mismatch)
}
