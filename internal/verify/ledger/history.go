package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

const historyPageSize = 2000

// historyPrefixes are the parts of a ledger that the verifier of a later epoch imports.
var historyPrefixes = []byte{prefixIncident, prefixMismatch, prefixTableNames, prefixVerdict}

// HistoryEntry is one stored incident, mismatch or verdict.
type HistoryEntry struct {
	Key   []byte          `json:"Key"`
	Value cbor.RawMessage `json:"Value"`
}

// ExportHistory passes every incident, mismatch and verdict to send, in pages.
func (l *Ledger) ExportHistory(send func([]HistoryEntry) error) error {
	for _, prefix := range historyPrefixes {
		var page []HistoryEntry
		err := scanValues(l.database, []byte{prefix}, []byte{prefix + 1}, func(key []byte, value cbor.RawMessage) (err error) {
			if page = append(page, HistoryEntry{Key: slices.Clone(key), Value: value}); len(page) == historyPageSize {
				err, page = send(page), nil
			}
			return err
		})
		if err == nil && len(page) > 0 {
			err = send(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ImportHistory stores a page that ExportHistory of another ledger produced. It replaces no incident or mismatch,
// but closes a mismatch with ResolutionOverwritten that an operator has closed in the other ledger.
func (l *Ledger) ImportHistory(page []HistoryEntry) error {
	for _, entry := range page {
		if len(entry.Key) == 0 || !slices.Contains(historyPrefixes, entry.Key[0]) {
			return fmt.Errorf("history entry has the unknown key %x", entry.Key)
		}
		if err := l.importEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) importEntry(entry HistoryEntry) error {
	if entry.Key[0] == prefixVerdict {
		var record verdict.Record
		if err := codec.Unmarshal(entry.Value, &record); err != nil {
			return err
		}
		_, _, err := l.MergeRecord(record)
		return err
	}
	if _, isFound, err := getValue[cbor.RawMessage](l.database, entry.Key); isFound && entry.Key[0] == prefixMismatch {
		return errors.Join(err, l.importDecision(entry))
	} else if err != nil || isFound {
		return err
	}
	if entry.Key[0] == prefixIncident {
		var incident Incident
		if err := codec.Unmarshal(entry.Value, &incident); err != nil {
			return err
		}
		if incident.OpenCount > 0 {
			return l.importOpenIncident(incident)
		}
	}
	return setValue(l.database, entry.Key, entry.Value)
}

// GetImportEpoch returns the last epoch in which the history of site was imported completely, or 0.
func (l *Ledger) GetImportEpoch(site string) (uint64, error) {
	epoch, _, err := getValue[uint64](l.database, append([]byte{prefixImport}, site...))
	return epoch, err
}

// SaveImportEpoch durably records that the history of site was imported in epoch.
func (l *Ledger) SaveImportEpoch(site string, epoch uint64) error {
	return errors.Join(setValue(l.database, append([]byte{prefixImport}, site...), epoch), l.Sync())
}

// importOpenIncident also counts incident, so that an acceptance can close it.
func (l *Ledger) importOpenIncident(incident Incident) error {
	return l.updateRows(Comparison{}, func(writer *rowWriter) error {
		if _, isOpen := writer.openIncidents[incidentKey{incident.Site, incident.Table}]; !isOpen {
			writer.saveIncident(incident)
		}
		return setValue(writer.batch, encodeKey(prefixIncident, uint64(incident.ID)), incident)
	})
}

// importDecision applies the decision that has closed the mismatch of entry to the stored one.
func (l *Ledger) importDecision(entry HistoryEntry) error {
	var imported Mismatch
	if err := codec.Unmarshal(entry.Value, &imported); err != nil || imported.IsOpen() || imported.Decision == "" {
		return err
	}
	return l.updateRows(Comparison{}, func(writer *rowWriter) error {
		stored, _, err := getValue[Mismatch](writer.batch, entry.Key)
		if err != nil || stored.Resolution != ResolutionOverwritten || !stored.isSame(imported.Finding) ||
			writer.openIncidents[incidentKey{stored.Site, stored.Table}].ID != stored.IncidentID {
			return err
		}
		stored.Decision = imported.Decision
		return writer.resolveMismatch(stored, imported.Decision)
	})
}
