package ledger

import "slices"

// isSame also compares the time, because a lost ledger can assign an ID again.
func (f Finding) isSame(other Finding) bool {
	return f.ID == other.ID && f.DetectedAt.Equal(other.DetectedAt)
}

// ListAccepted returns the mismatches with ResolutionAccepted among the last maxBackupCount IDs.
func (l *Ledger) ListAccepted() (accepted []Finding, err error) {
	l.rowMutex.Lock()
	firstID := max(l.summary.lastID, maxBackupCount) - maxBackupCount
	l.rowMutex.Unlock()
	mismatches, err := l.ListMismatches(Filter{FirstID: firstID})
	for _, mismatch := range mismatches {
		if mismatch.Resolution == ResolutionAccepted {
			accepted = append(accepted, mismatch.Finding)
		}
	}
	return accepted, err
}

// RemoveAccepted returns the mismatches that are not among accepted.
func RemoveAccepted(mismatches []Mismatch, accepted []Finding) []Mismatch {
	return slices.DeleteFunc(mismatches, func(mismatch Mismatch) bool {
		return slices.ContainsFunc(accepted, mismatch.isSame)
	})
}
