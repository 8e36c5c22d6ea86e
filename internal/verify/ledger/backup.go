package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/platform/codec"
)

// maxBackupCount bounds the mismatches of a Backup.
const maxBackupCount = 10_000

// Backup holds the open mismatches of the primary. No comparison finds one again after its row has been overwritten.
// It also holds the newest closed mismatches of every copy.
type Backup struct {
	LastID ID `json:"last_id"`
	// Mismatches prefers those with ResolutionOverwritten. Rows has the diverged rows of the others.
	Mismatches []Mismatch    `json:"mismatches"`
	Rows       []DivergedRow `json:"rows"`
	// History has closed mismatches, and their incidents without the open ones.
	History []HistoryEntry `json:"history,omitempty"`
	// ReplacedOIDs are the tables without a key in which the application has updated or deleted a damaged row.
	ReplacedOIDs []uint32 `json:"replaced_oids,omitempty"`
	// Accepted is what a replica has received of the primary's ListAccepted. It is not stored with the backup.
	Accepted []Finding `json:"accepted,omitempty"`
}

// CreateBackup returns the open mismatches of primarySite.
func (l *Ledger) CreateBackup(primarySite string) (backup Backup, err error) {
	l.rowMutex.Lock()
	snapshot := l.database.NewSnapshot()
	backup.LastID = l.summary.lastID
	hasMismatches := l.GetCounts().Mismatches[primarySite] > 0
	l.rowMutex.Unlock()
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	if backup.History, err = listClosedEntries(snapshot, backup.LastID); err != nil || !hasMismatches {
		return backup, err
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

// listClosedEntries returns Backup.History. It has the mismatches among the last maxBackupCount IDs, and the last
// maxBackupCount incidents.
func listClosedEntries(reader pebble.Reader, lastID ID) (entries []HistoryEntry, err error) {
	addEntry := func(key []byte, value any) error {
		encoded, err := codec.Marshal(value)
		entries = append(entries, HistoryEntry{Key: slices.Clone(key), Value: encoded})
		return err
	}
	err = scanValues(reader, []byte{prefixIncident}, []byte{prefixIncident + 1}, func(key []byte, incident Incident) error {
		incident.MismatchCount, incident.OpenCount, incident.OverwrittenCount = incident.MismatchCount-incident.OpenCount, 0, 0
		if incident.MismatchCount == 0 {
			return nil
		}
		return addEntry(key, incident)
	})
	entries = entries[max(0, len(entries)-maxBackupCount):]
	start := encodeKey(prefixMismatch, max(uint64(lastID), maxBackupCount)-maxBackupCount)
	mismatchErr := scanValues(reader, start, []byte{prefixMismatch + 1}, func(key []byte, mismatch Mismatch) error {
		if mismatch.IsOpen() {
			return nil
		}
		return addEntry(key, mismatch)
	})
	return entries, errors.Join(err, mismatchErr)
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
		return setValue(writer.batch, []byte{prefixLastID}, writer.lastID)
	})
	if err == nil {
		err = l.ImportHistory(backup.History)
	}
	return restoredCount, errors.Join(err, l.Sync())
}

// ListOverwritten returns the first maxBackupCount mismatches of site with ResolutionOverwritten.
func (l *Ledger) ListOverwritten(site string) (mismatches []Mismatch, err error) {
	if l.GetCounts().OverwrittenCount == 0 {
		return nil, nil
	}
	err = scanValues(l.database, []byte{prefixMismatch}, []byte{prefixMismatch + 1}, func(_ []byte, mismatch Mismatch) error {
		if len(mismatches) == maxBackupCount {
			return errStopScan
		}
		if mismatch.Site == site && mismatch.Resolution == ResolutionOverwritten {
			mismatches = append(mismatches, mismatch)
		}
		return nil
	})
	return mismatches, err
}

// InheritOverwritten opens a mismatch of comparison.PrimarySite for each of mismatches with ResolutionOverwritten.
// It does nothing once the ledger has assigned an ID in comparison.Epoch.
func (l *Ledger) InheritOverwritten(comparison Comparison, mismatches []Mismatch) error {
	err := l.updateRows(comparison, func(writer *rowWriter) error {
		if writer.lastID > NewID(comparison.Epoch, 0) {
			return nil
		}
		for _, mismatch := range mismatches {
			if mismatch.Resolution != ResolutionOverwritten {
				continue
			}
			mismatch.Site, mismatch.IncidentID = comparison.PrimarySite, writer.allocateID()
			mismatch.ID = writer.allocateID()
			if err := writer.restoreMismatch(mismatch); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, l.Sync())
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
