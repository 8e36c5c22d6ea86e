package scrub

import (
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// A promotion does not restart the server. What the scrub has read on it as a standby therefore stays evidence about its
// storage, and a failover needs no new pass of those tables.

// promotedFileName has the last records of a host that has ceased to be a standby.
const promotedFileName = "promoted.json"

// processSQL identifies the process of a server, and is the same before and after its promotion.
const processSQL = "concat((pg_control_system()).system_identifier, '/', extract(epoch FROM pg_postmaster_start_time()))"

// standbyEvidence describes the reads of one table that found no damage while the server was a standby.
type standbyEvidence struct {
	FileNode   uint32    `json:"file_node"`
	ComparedAt time.Time `json:"compared_at"`
	// CorrectionCount is that of the table on the server that it followed.
	CorrectionCount int64 `json:"correction_count"`
	// IndexesCheckedAt is zero unless each B-tree of the table was intact.
	IndexesCheckedAt time.Time `json:"indexes_checked_at,omitzero"`
}

// loadStandbyEvidence returns, by table OID, the evidence about the server process that started at startTime.
func (s *Service) loadStandbyEvidence(process string, startTime time.Time) map[uint32]standbyEvidence {
	var fileNames []string
	for _, address := range s.addresses {
		fileNames = append(fileNames, getStandbyFileName(address))
	}
	evidenceByOID := map[uint32]standbyEvidence{}
	// The records move to promotedFileName before they leave the file of their address.
	for _, fileName := range append(fileNames, promotedFileName) {
		var records map[uint32]standbyTable
		s.loadState(fileName, &records)
		for oid, record := range records {
			if record.Process != process || record.ComparedAt.Before(startTime) || record.DamagedRowCount+record.DifferingRowCount > 0 {
				continue
			}
			evidence := standbyEvidence{FileNode: record.FileNode, ComparedAt: record.ComparedAt, CorrectionCount: record.CorrectionCount}
			if record.HasCheckedEveryIndex && len(record.DamagedIndexes) == 0 && !record.IndexesCheckedAt.Before(startTime) {
				evidence.IndexesCheckedAt = record.IndexesCheckedAt
			}
			evidenceByOID[oid] = evidence
		}
	}
	return evidenceByOID
}

// getComparisonTime returns when the server, as a standby, had the rows of table that the index has, or zero.
func (s serverStorage) getComparisonTime(table digestindex.Table) time.Time {
	if len(s.AsStandby) == 0 {
		return time.Time{}
	}
	evidence, isFound := s.AsStandby[table.Catalog.OID]
	if !isFound || evidence.FileNode != table.FileNode || evidence.CorrectionCount != table.CorrectionCount ||
		table.DamagedCount+table.Pass.UnreadablePageCount > 0 {
		return time.Time{}
	}
	return evidence.ComparedAt
}

// isTableCovered reports whether the last pass of table is evidence about the server.
func (s serverStorage) isTableCovered(table digestindex.Table) bool {
	return s.isCoveredBy(table.ScrubbedAt) || !table.ScrubbedAt.IsZero() && !s.getComparisonTime(table).IsZero()
}

// adoptStandbyEvidence updates the elements of tables whose last pass a failover has voided.
func (s *scheduler) adoptStandbyEvidence(tables []digestindex.Table) {
	server, _ := s.service.server.Get()
	if slices.ContainsFunc(tables, func(table digestindex.Table) bool {
		return table.HasVoidedPass() && !server.getComparisonTime(table).IsZero()
	}) {
		s.index.RestorePasses(tables, server.getComparisonTime)
	}
}
