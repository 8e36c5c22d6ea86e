package ledger

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// sequenceBits is the width of the part of an ID that counts within an epoch.
const sequenceBits = 40

// ID identifies a mismatch or an incident within a shard. It starts with the epoch, so that the verifiers
// of successive primaries assign distinct and increasing values.
type ID uint64

// NewID returns the ID with the given parts.
func NewID(epoch, sequence uint64) ID { return ID(epoch<<sequenceBits | sequence) }

// String returns the form EPOCH.SEQUENCE.
func (i ID) String() string {
	return fmt.Sprintf("%d.%d", uint64(i>>sequenceBits), uint64(i&(1<<sequenceBits-1)))
}

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	var epoch, sequence uint64
	if _, err := fmt.Sscanf(text, "%d.%d", &epoch, &sequence); err != nil || NewID(epoch, sequence).String() != text {
		return 0, fmt.Errorf("identifier %q does not have the form EPOCH.NUMBER", text)
	}
	return NewID(epoch, sequence), nil
}

// Kind says how the outlier differs from the other copies.
type Kind string

// Kinds.
const (
	KindDifferent Kind = "different"
	KindMissing   Kind = "missing"
	KindExtra     Kind = "extra"
	KindSchema    Kind = "schema"
	// KindRange stands for many rows in a range of key hashes.
	KindRange Kind = "range"
)

// Detector names the mechanism that revealed a mismatch.
type Detector string

// Detectors.
const (
	DetectorWAL     Detector = "wal"
	DetectorScrub   Detector = "scrub"
	DetectorCatalog Detector = "catalog"
)

// Finding holds what a mismatch and an incident have in common.
type Finding struct {
	ID ID `json:"id"`
	// Site is the outlier.
	Site  string `json:"site"`
	Table string `json:"table"`
	// Position is the first checkpoint at which the copies differed.
	Position change.Position `json:"position"`
	// LastGoodPosition is the last checkpoint at which they were known to match, or 0.
	LastGoodPosition change.Position `json:"last_good_position"`
	DetectedAt       time.Time       `json:"detected_at"`
}

// Mismatch records one period in which one row, range or table definition of one copy was wrong.
type Mismatch struct {
	Finding
	IncidentID ID `json:"incident"`
	// Key maps each key column to its text. A row of a table without a key is named by row_digest.
	Key map[string]string `json:"key"`
	// KeyHash assigns the row to its ranges.
	KeyHash uint32 `json:"key_hash"`
	Kind    Kind   `json:"kind"`
	// With KindRange, KeyHash and RangeBits are the range, RowCount estimates its wrong rows, and Columns and Detector
	// describe a sample of the table's.
	RangeBits uint8    `json:"range_bits,omitempty"`
	RowCount  int64    `json:"row_count,omitempty"`
	Columns   []string `json:"columns,omitempty"`
	Detector  Detector `json:"found_by"`
	// Resolution and EndPosition are set once the copies no longer differ. An earlier release set only IsRepaired.
	Resolution  Resolution      `json:"resolution,omitempty"`
	EndPosition change.Position `json:"end_position,omitempty"`
	// Decision is that of RecordDecision.
	Decision Resolution `json:"decision,omitempty"`
	// IsRepaired is true with ResolutionRepaired.
	IsRepaired       bool            `json:"repaired"`
	RepairedPosition change.Position `json:"repaired_position,omitempty"`
}

// Incident groups the mismatches of one table of one copy that overlap in time. It counts rows.
type Incident struct {
	Finding
	MismatchCount int64 `json:"mismatch_count"`
	OpenCount     int64 `json:"open_count"`
	// OverwrittenCount is the part of OpenCount with ResolutionOverwritten.
	OverwrittenCount int64 `json:"overwritten_count"`
	// UnrepairedCount is the number of mismatches that were closed without a repair.
	UnrepairedCount int64 `json:"unrepaired_count"`
}

// Filter selects mismatches or incidents. The zero value selects all.
type Filter struct {
	// FirstID and LastID bound the identifiers; a LastID of 0 is unlimited.
	FirstID    ID     `json:"FirstID"`
	LastID     ID     `json:"LastID"`
	Site       string `json:"Site"`
	Table      string `json:"Table"`
	IsOpenOnly bool   `json:"IsOpenOnly"`
	// IncidentID selects one incident and its mismatches.
	IncidentID ID `json:"IncidentID"`
	// Limit is the maximum length of the result, if it is positive.
	Limit int `json:"Limit"`
}

// ListMismatches returns the selected mismatches, oldest first.
func (l *Ledger) ListMismatches(filter Filter) ([]Mismatch, error) {
	if filter.Site != "" || filter.Table != "" {
		// No mismatch precedes its incident, so the scan can skip the earlier ones of other tables.
		incidents, err := l.ListIncidents(Filter{Site: filter.Site, Table: filter.Table, Limit: 1})
		if err != nil || len(incidents) == 0 {
			return nil, err
		}
		filter.FirstID = max(filter.FirstID, incidents[0].ID)
	}
	return listFindings(l, prefixMismatch, filter, func(mismatch Mismatch) (Finding, ID, bool) {
		return mismatch.Finding, mismatch.IncidentID, mismatch.IsOpen()
	})
}

// CountMismatchesAt returns the number of mismatches in keyRange of table that were open at position.
func (l *Ledger) CountMismatchesAt(
	position change.Position, table string, keyRange hashtree.Range,
) (mismatchCount int64, err error) {
	err = l.scanMismatchesAt(position, func(mismatch Mismatch) {
		isInRange := hashtree.NewRange(mismatch.KeyHash, keyRange.Bits) == keyRange &&
			(mismatch.Kind != KindRange || keyRange.Bits <= mismatch.RangeBits)
		if mismatch.Table == table && (mismatch.Kind == KindSchema || isInRange) {
			mismatchCount += max(1, mismatch.RowCount)
		}
	})
	return mismatchCount, err
}

// ListOutliersAt returns the set of the sites with a mismatch that was open at position.
func (l *Ledger) ListOutliersAt(position change.Position) (map[string]bool, error) {
	sites := map[string]bool{}
	return sites, l.scanMismatchesAt(position, func(mismatch Mismatch) { sites[mismatch.Site] = true })
}

func (l *Ledger) scanMismatchesAt(position change.Position, visit func(Mismatch)) error {
	return scanValues(l.database, []byte{prefixMismatch}, []byte{prefixMismatch + 1}, func(_ []byte, mismatch Mismatch) error {
		endPosition := max(mismatch.EndPosition, mismatch.RepairedPosition)
		if mismatch.Position <= position && (endPosition == 0 || position < endPosition) {
			visit(mismatch)
		}
		return nil
	})
}

// ListIncidents returns the selected incidents, oldest first.
func (l *Ledger) ListIncidents(filter Filter) ([]Incident, error) {
	return listFindings(l, prefixIncident, filter, func(incident Incident) (Finding, ID, bool) {
		return incident.Finding, incident.ID, incident.OpenCount > 0
	})
}

func listFindings[T any](
	ledger *Ledger, prefix byte, filter Filter, describe func(T) (finding Finding, incidentID ID, isOpen bool),
) ([]T, error) {
	end := uint64(math.MaxUint64)
	if filter.LastID != 0 {
		end = uint64(filter.LastID) + 1
	}
	var selected []T
	start := encodeKey(prefix, uint64(max(filter.FirstID, filter.IncidentID)))
	table := []byte(filter.Table)
	err := scanValues(ledger.database, start, encodeKey(prefix, end), func(_ []byte, encoded cbor.RawMessage) error {
		// Another table can have millions of mismatches, which take too long to decode.
		if !bytes.Contains(encoded, table) {
			return nil
		}
		var value T
		if err := codec.Unmarshal(encoded, &value); err != nil {
			return err
		}
		finding, incidentID, isOpen := describe(value)
		if isSelected(filter.Site, finding.Site) && isSelected(filter.Table, finding.Table) &&
			isSelected(filter.IncidentID, incidentID) && isSelected(filter.IsOpenOnly, isOpen) {
			if selected = append(selected, value); len(selected) == filter.Limit {
				return errStopScan
			}
		}
		return nil
	})
	return selected, err
}

// isSelected reports whether criterion is unset or equals value.
func isSelected[T comparable](criterion, value T) bool {
	var unset T
	return criterion == unset || criterion == value
}
