package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadersPauseForAFullSlotUnlessItHasStalled(t *testing.T) {
	var guard slotGuard
	now := time.Now()
	for index, step := range []struct {
		delay                time.Duration
		usage                float64
		restartLSN           int64
		isBuilding, expected bool
	}{
		{usage: 0.4, restartLSN: 1},
		{delay: time.Second, usage: 0.6, restartLSN: 1, expected: true},
		{delay: time.Hour, usage: 0.6, restartLSN: 1, isBuilding: true, expected: true},
		{delay: time.Hour, usage: 0.6, restartLSN: 2, expected: true},
		{delay: maxSlotStall, usage: 0.6, restartLSN: 2},
	} {
		now = now.Add(step.delay)
		guard.recordUsage(now, step.usage, step.restartLSN, step.isBuilding)
		require.Equal(t, step.expected, guard.isFull, "step %d", index)
	}
}
