package servermonitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequiredSlotSizeFollowsTheLongestOfOverlappingTransactions(t *testing.T) {
	t.Parallel()
	var history transactionHistory
	startTime := time.Now()
	recordSample := func(second int, xmin uint64) {
		now := walSample{startTime.Add(time.Duration(second) * time.Second), float64(1000 * second)}
		history.recordSample(transactionSample{now, xmin, uint64(10 * second)})
	}
	// Transaction 5 is open until second 20, and transaction 95 from second 10 to second 60.
	for second := 1; second <= 100; second++ {
		switch {
		case second <= 20:
			recordSample(second, 5)
		case second <= 60:
			recordSample(second, 95)
		default:
			recordSample(second, uint64(10*second))
		}
	}
	require.Equal(t, []float64{100_000, 500_000}, []float64{history.computeRequiredBytes(10), history.computeRequiredBytes(5000)})

	lastSecond := int(maxEvidenceAge/time.Second) + 100
	recordSample(lastSecond, uint64(10*lastSecond))
	require.Zero(t, history.computeRequiredBytes(5000))
}
