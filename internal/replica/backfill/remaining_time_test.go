package backfill

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEstimateIsWithinAFactorOfOneAndAHalfAfterTheFirstTenth(t *testing.T) {
	const tableBytes, fastRate = 1000, 40
	// The slow table's rate beside the fast one, and alone.
	for _, slowRates := range [][2]int64{{40, 80}, {10, 20}, {20, 20}} {
		synctest.Test(t, func(t *testing.T) {
			estimator := remainingTime{origin: rateOrigin{time: time.Now()}, tables: map[uint32]tableRate{}}
			var loadedBytes [2]int64
			var estimates []float64
			for loadedBytes[1] < tableBytes {
				startTime := time.Now()
				time.Sleep(time.Second)
				for oid, rate := range []int64{fastRate, slowRates[loadedBytes[0]/tableBytes]} {
					previousBytes := loadedBytes[oid]
					loadedBytes[oid] = min(previousBytes+rate, tableBytes)
					estimator.recordChunk(uint32(oid), startTime, previousBytes, loadedBytes[oid], tableBytes)
				}
				estimate := estimator.estimateSeconds(loadedBytes[0]+loadedBytes[1], 2*tableBytes)
				if loadedBytes[0]+loadedBytes[1] < 2*tableBytes/10 {
					require.Zero(t, estimate)
				} else {
					estimates = append(estimates, estimate)
				}
			}
			// The last seconds are dominated by the rounding of the simulation.
			for index, estimate := range estimates[:len(estimates)-5] {
				ratio := estimate / float64(len(estimates)-1-index)
				require.LessOrEqual(t, max(ratio, 1/ratio), 1.5, "rates %v, estimate %d", slowRates, index)
			}
		})
	}
}
