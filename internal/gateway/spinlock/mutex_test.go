package spinlock

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMutexExcludesSpinningAndBlockedWaiters(t *testing.T) {
	const goroutineCount, incrementCount = 4, 200
	var mutex Mutex
	var group sync.WaitGroup
	total := 0
	for range goroutineCount {
		group.Go(func() {
			for index := range incrementCount {
				mutex.Lock()
				previous := total
				if index == 0 {
					time.Sleep(20 * time.Millisecond)
				}
				total = previous + 1
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	require.Equal(t, goroutineCount*incrementCount, total)
}
