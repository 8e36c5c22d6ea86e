package process

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSoftMemoryLimitFollowsLiveData(t *testing.T) {
	const minBytes = 64 << 20
	waitForLimit := func(isExpected func(limitBytes int64) bool) {
		require.Eventually(t, func() bool {
			runtime.GC()
			return isExpected(debug.SetMemoryLimit(-1))
		}, time.Minute, time.Millisecond)
	}
	SetSoftMemoryLimit(minBytes)
	data := make([]byte, 2*minBytes)
	waitForLimit(func(limitBytes int64) bool { return limitBytes >= 3*minBytes })
	runtime.KeepAlive(data)
	waitForLimit(func(limitBytes int64) bool { return limitBytes == minBytes })
}
