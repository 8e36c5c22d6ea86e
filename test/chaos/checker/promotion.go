package checker

import (
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/history"
)

// CoveredExportedWrites is the key of Coverage for acknowledged writes that a promotion left out.
const CoveredExportedWrites = "acknowledged writes in lost-changes"

// Scan is one row of scan_event.
type Scan struct {
	Shard         string
	ID, RequestID int64
}

// PromotionScans holds the rows of the last primary, of `lost-changes`, and of the survivors before each promotion.
type PromotionScans struct{ Kept, Exported, Replicated []Scan }

// CheckPromotions requires that each acknowledged write is either kept or exported, as a whole, and each refused one
// neither; that every row that reached a survivor is kept; and that no identity value is assigned twice.
func CheckPromotions(writes []history.Write, scans PromotionScans) ([]Violation, Coverage) {
	list, coverage := &violationList{countByFormat: map[string]int{}}, Coverage{}
	type key struct {
		shard string
		id    int64
	}
	keptByID, keptCounts, exportedCounts := map[key]Scan{}, map[key]int{}, map[key]int{}
	for _, scan := range scans.Kept {
		keptByID[key{scan.Shard, scan.ID}] = scan
		keptCounts[key{scan.Shard, scan.RequestID}]++
	}
	for _, scan := range scans.Exported {
		exportedCounts[key{scan.Shard, scan.RequestID}]++
		if kept, isUsed := keptByID[key{scan.Shard, scan.ID}]; isUsed {
			list.addf(PromiseDurability, "the exported row %+v has the id of the kept row %+v", scan, kept)
		}
	}
	for _, scan := range scans.Replicated {
		if keptByID[key{scan.Shard, scan.ID}] != scan {
			list.addf(PromiseDurability, "the row %+v reached a survivor, but the primary lacks it", scan)
		}
	}
	for _, write := range writes {
		request := key{write.Shard, write.RequestID}
		keptCount, exportedCount := keptCounts[request], exportedCounts[request]
		if write.Outcome == workload.OutcomeAcknowledged {
			coverage[CoveredWrites]++
			coverage[CoveredExportedWrites] += min(1, exportedCount)
		}
		isValidCommit := max(keptCount, exportedCount) == write.ScanCount && min(keptCount, exportedCount) == 0 &&
			write.Outcome != workload.OutcomeRefused
		isValidRollback := keptCount+exportedCount == 0 && write.Outcome != workload.OutcomeAcknowledged
		if !isValidCommit && !isValidRollback {
			list.addf(PromiseDurability, "request %d of %s was %s, but of its %d scans %d are kept and %d exported",
				write.RequestID, write.Shard, write.Outcome, write.ScanCount, keptCount, exportedCount)
		}
	}
	return list.violations, coverage
}
