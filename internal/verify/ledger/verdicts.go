package ledger

import (
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// MergeRecord adds the checkpoints of part to the stored record of its position, and returns that record.
// isNewlyDecided is true for the one call that turns its verdict from pending into match or mismatch.
func (l *Ledger) MergeRecord(part verdict.Record) (record verdict.Record, isNewlyDecided bool, err error) {
	l.verdictMutex.Lock()
	defer l.verdictMutex.Unlock()
	record, isFound, err := l.GetRecord(part.Position)
	if err != nil {
		return record, false, err
	}
	wasPending := record.Decide().Verdict == verdict.Pending
	checkpoints := maps.Clone(part.Checkpoints)
	maps.Copy(checkpoints, record.Checkpoints)
	if !isFound || wasPending {
		record = part
	}
	record.Checkpoints = checkpoints
	err = setValue(l.database, encodeKey(prefixVerdict, uint64(record.Position)), record)
	return record, wasPending && record.Decide().Verdict != verdict.Pending, err
}

// GetRecord returns the record of the checkpoint at position.
func (l *Ledger) GetRecord(position change.Position) (record verdict.Record, isFound bool, err error) {
	return getValue[verdict.Record](l.database, encodeKey(prefixVerdict, uint64(position)))
}

// ScanRecords visits the records from position start onwards, for as long as visit returns true.
func (l *Ledger) ScanRecords(start change.Position, visit func(verdict.Record) bool) error {
	return scanValues(l.database, encodeKey(
		prefixVerdict, uint64(start),
	), []byte{prefixVerdict + 1}, func(_ []byte, record verdict.Record) error {
		if !visit(record) {
			return errStopScan
		}
		return nil
	})
}

// PruneRecords deletes the oldest records, up to the first that the primary sealed after cutoff.
func (l *Ledger) PruneRecords(cutoff time.Time) error {
	var end change.Position
	err := l.ScanRecords(0, func(record verdict.Record) bool {
		isExpired := record.Checkpoints[record.PrimarySite].SealedAt.Before(cutoff)
		if isExpired {
			end = record.Position + 1
		}
		return isExpired
	})
	if err != nil || end == 0 {
		return err
	}
	return l.database.DeleteRange(encodeKey(prefixVerdict, 0), encodeKey(prefixVerdict, uint64(end)), pebble.NoSync)
}

// GetTableNames returns the tables of the checkpoints with schemaDigest, or nil if they were not saved.
func (l *Ledger) GetTableNames(schemaDigest rowhash.Digest) ([]string, error) {
	names, _, err := getValue[[]string](l.database, append([]byte{prefixTableNames}, schemaDigest[:]...))
	return names, err
}

// SaveTableNames stores the tables of the checkpoints with schemaDigest.
func (l *Ledger) SaveTableNames(schemaDigest rowhash.Digest, names []string) error {
	return setValue(l.database, append([]byte{prefixTableNames}, schemaDigest[:]...), names)
}
