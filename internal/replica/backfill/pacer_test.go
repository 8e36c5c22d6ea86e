package backfill

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"lagproof.dev/lagproof/internal/platform/throttle"
)

func TestPacerRunsOnlyAsManyReadsAsUseTheRate(t *testing.T) {
	const readCount = 8
	for name, testCase := range map[string]struct {
		rate                    int64
		startupDelay, sendDelay time.Duration
		expectedCount           int32
	}{
		"no limit":       {rate: 0, startupDelay: time.Second, expectedCount: readCount},
		"slow startup":   {rate: blockSize, startupDelay: time.Second, expectedCount: 1},
		"stalled target": {rate: blockSize, sendDelay: time.Hour, expectedCount: readCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pacer := newReadPacer(throttle.NewLimiter(func() int64 { return testCase.rate }))
				var startedCount atomic.Int32
				var group sync.WaitGroup
				for range readCount {
					group.Go(func() {
						assert.NoError(t, pacer.runRead(t.Context(), func(waitForBytes func(int) error) (err error) {
							startedCount.Add(1)
							time.Sleep(testCase.startupDelay)
							for index := 0; index < 100 && err == nil; index++ {
								err = waitForBytes(blockSize)
								time.Sleep(testCase.sendDelay)
							}
							return err
						}))
					})
				}
				time.Sleep(time.Minute)
				assert.Equal(t, testCase.expectedCount, startedCount.Load())
				group.Wait()
			})
		})
	}
}
