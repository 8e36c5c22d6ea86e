package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLowPriorityReadsLeaveMostOfTheRateToOthers(t *testing.T) {
	const bytesPerSecond, secondCount = 32 << 20, 60
	for name, testCase := range map[string]struct {
		normalCount      int
		expectedLowShare float64
	}{"alone": {0, 1}, "with one other read": {1, 1.0 / yieldDivisor}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), secondCount*time.Second)
				defer cancel()
				limiter := newPriorityLimiter(func() int64 { return bytesPerSecond })
				var lowBytes, normalBytes atomic.Int64
				var group sync.WaitGroup
				startReads := func(readCount, size int, wait func(context.Context, int) error, total *atomic.Int64) {
					for range readCount {
						group.Go(func() {
							for wait(ctx, size) == nil {
								total.Add(int64(size))
							}
						})
					}
				}
				startReads(4, 8<<20, limiter.waitForLowPriorityBytes, &lowBytes)
				startReads(testCase.normalCount, 256<<10, limiter.waitForBytes, &normalBytes)
				group.Wait()
				require.InDelta(t, testCase.expectedLowShare,
					float64(lowBytes.Load())/(bytesPerSecond*secondCount), 0.03)
				require.InEpsilon(t, bytesPerSecond*secondCount, lowBytes.Load()+normalBytes.Load(), 0.03)
			})
		})
	}
}
