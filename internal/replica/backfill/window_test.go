package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
)

func TestWindowConvergesOnTheRateTimesTheTargetLatency(t *testing.T) {
	const roundTrip, targetLatency = 80 * time.Millisecond, 800 * time.Millisecond
	for _, bytesPerSecond := range []float64{2e6, 120e6, 1.25e9} {
		full := newWindow(config.NewDefault().Copy, 0)
		for range 12 * chunksPerWindow {
			full.usedBytes = full.size
			latency := max(time.Duration(float64(full.size)/bytesPerSecond*float64(time.Second)), roundTrip)
			full.recordLatency(full.size/chunksPerWindow, latency, targetLatency)
		}
		require.InEpsilon(t, bytesPerSecond*targetLatency.Seconds(), full.size, 0.1)
	}
}
