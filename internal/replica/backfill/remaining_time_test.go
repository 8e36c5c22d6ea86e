package backfill

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEstimateWeightsEachTableByTheCostOfItsChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		estimator := remainingTime{startTime: time.Now(), tables: map[uint32]tableCost{}}
		// Two chunks share a link. A byte of table 2 takes four times as long as one of table 1.
		const tableBytes = 1200
		for second := int64(1); second <= 10; second++ {
			time.Sleep(time.Second)
			estimator.recordChunk(1, time.Second, 80, tableBytes-80*second)
			estimator.recordChunk(2, time.Second, 20, tableBytes-20*second)
			estimate := estimator.estimateSeconds(2*tableBytes-100*second, 2*tableBytes)
			if 100*second < 2*tableBytes/10 {
				require.Zero(t, estimate)
			} else {
				require.InDelta(t, (tableBytes/80+tableBytes/20)/2.0-float64(second), estimate, 0.01)
			}
		}
		// A further table of 1000 bytes has the mean rate.
		require.InDelta(t, 27.5+10, estimator.estimateSeconds(2*tableBytes, 2*tableBytes+1000), 0.01)
	})
}
