package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/history"
)

func TestCheckPromotionsFindsEachKindOfLoss(t *testing.T) {
	record := workload.Record{RequestID: 7, Outcome: workload.OutcomeAcknowledged}
	writes := []history.Write{{Record: record, ScanCount: 2}}
	rows := []Scan{{ID: 1, RequestID: 7}, {ID: 2, RequestID: 7}}
	for _, scans := range []PromotionScans{{Kept: rows, Replicated: rows}, {Exported: rows}} {
		violations, _ := CheckPromotions(writes, scans)
		require.Empty(t, violations)
	}
	for name, scans := range map[string]PromotionScans{
		"missing write":           {},
		"split transaction":       {Kept: rows[:1], Exported: rows[1:]},
		"replicated write lost":   {Exported: rows, Replicated: rows},
		"repeated identity value": {Exported: rows, Kept: []Scan{{ID: 1, RequestID: 8}}},
	} {
		violations, _ := CheckPromotions(writes, scans)
		require.NotEmpty(t, violations, name)
	}
}
