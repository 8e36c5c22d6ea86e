package ledger

import (
	"errors"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// Resolution says why the copies no longer differ at the row of a mismatch.
type Resolution string

// Resolutions.
const (
	ResolutionRepaired Resolution = "repaired"
	// ResolutionOverwritten means that no copy has the version that the replicas had, because the application wrote
	// the primary's wrong row or the last such replica was removed. The mismatch stays open.
	ResolutionOverwritten Resolution = "overwritten"
	// ResolutionAccepted means that an operator has accepted the primary's row.
	ResolutionAccepted Resolution = "accepted"
	// ResolutionSiteRemoved means that the outlier left the migration with its wrong row.
	ResolutionSiteRemoved Resolution = "site_removed"
	// ResolutionListed means that the rows of a range that still differed became mismatches of their own.
	ResolutionListed Resolution = "listed"
)

// endedMismatch is the last mismatch of the primary at one row, and the position at which it ended.
type endedMismatch struct {
	ID       ID              `json:"id"`
	Position change.Position `json:"position"`
}

func (r DivergedRow) encodeEndedKey() []byte { return append([]byte{prefixEnded}, r.encodeKey()...) }

// linkEndedMismatch gives row the mismatch of the primary that has ended, for as long as only replicas
// that lag behind that end differ.
func (w *rowWriter) linkEndedMismatch(row DivergedRow) error {
	ended, isFound, err := getValue[endedMismatch](w.batch, row.encodeEndedKey())
	if err != nil || !isFound {
		return err
	}
	isPast := true
	for _, difference := range row.Differences {
		isPast = isPast && difference.LatestPosition < ended.Position
	}
	if site := w.comparison.PrimarySite; isPast && !row.IsOutlier(site) {
		row.MismatchIDs[site] = ended.ID
	} else if !isPast && row.MismatchIDs[site] == ended.ID {
		delete(row.MismatchIDs, site)
	}
	return nil
}

// IsOpen reports whether the mismatch blocks a cutover.
func (m Mismatch) IsOpen() bool {
	return !m.IsRepaired && (m.Resolution == "" || m.Resolution == ResolutionOverwritten)
}

// chooseResolution returns the resolution of a mismatch whose copies have ceased to differ at comparison. Only
// an operator can end one in which the primary lacked what the replicas had.
func (m Mismatch) chooseResolution(comparison Comparison) Resolution {
	switch {
	case m.Site == comparison.Site && comparison.isSiteRemoved:
		return ResolutionSiteRemoved
	case m.Decision != "":
		return m.Decision
	case m.Site == comparison.PrimarySite &&
		(comparison.isSiteRemoved || m.Kind == KindDifferent || m.Kind == KindMissing):
		return ResolutionOverwritten
	default:
		return ResolutionRepaired
	}
}

// resolveMismatch updates an open mismatch and its incident.
func (w *rowWriter) resolveMismatch(mismatch Mismatch, resolution Resolution) error {
	incident := w.openIncidents[incidentKey{mismatch.Site, mismatch.Table}]
	if mismatch.Resolution == ResolutionOverwritten {
		incident.OverwrittenCount--
	} else {
		mismatch.EndPosition = w.comparison.Position
	}
	switch mismatch.Resolution = resolution; resolution {
	case ResolutionOverwritten:
		incident.OverwrittenCount++
	case ResolutionRepaired:
		mismatch.IsRepaired, mismatch.RepairedPosition = true, mismatch.EndPosition
		incident.OpenCount--
	default:
		incident.UnrepairedCount++
		incident.OpenCount--
	}
	w.saveIncident(incident)
	return setValue(w.batch, encodeKey(prefixMismatch, uint64(mismatch.ID)), mismatch)
}

// FindPrimaryMismatch returns the current or last mismatch of the primary at the key of row, or 0.
func (l *Ledger) FindPrimaryMismatch(row DivergedRow, primarySite string) (ID, error) {
	if stored, _, err := getValue[DivergedRow](l.database, row.encodeKey()); err != nil ||
		stored.IsOutlier(primarySite) {
		return stored.MismatchIDs[primarySite], err
	}
	ended, _, err := getValue[endedMismatch](l.database, row.encodeEndedKey())
	return ended.ID, err
}

// RecordDecision durably records that an operator has repaired or accepted the rows of the primary's mismatches with
// ids. Each of them closes with decision once its copies no longer differ.
func (l *Ledger) RecordDecision(ids []ID, decision Resolution) error {
	err := l.updateRows(Comparison{}, func(writer *rowWriter) error {
		for _, id := range ids {
			key := encodeKey(prefixMismatch, uint64(id))
			mismatch, isFound, err := getValue[Mismatch](writer.batch, key)
			switch mismatch.Decision = decision; {
			case err != nil || !isFound || !mismatch.IsOpen():
			case mismatch.Resolution == ResolutionOverwritten:
				err = writer.resolveMismatch(mismatch, decision)
			default:
				writer.mismatchRevisions[mismatch.Site]++
				err = setValue(writer.batch, key, mismatch)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, l.Sync())
}

// MarkUnexplained makes the primary the outlier of rows, at which the resync of comparison.Site has found a
// difference that no write explains. It ignores a row that the primary has changed since it was listed.
func (l *Ledger) MarkUnexplained(comparison Comparison, rows []DivergedRow) error {
	return l.updateRows(comparison, func(writer *rowWriter) (err error) {
		for _, listed := range rows {
			err = errors.Join(err, writer.updateRow(listed, func(row DivergedRow) {
				difference, isFound := row.Differences[comparison.Site]
				if isFound && difference.Primary == listed.Differences[comparison.Site].Primary {
					difference.Primary.Origin, difference.IsPrimaryDamaged = digestindex.OriginUnexplained, true
					row.Differences[comparison.Site] = difference
				}
			}))
		}
		return err
	})
}
