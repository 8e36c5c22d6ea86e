package changelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

func TestRoutePolicyKeepsTheFasterRoute(t *testing.T) {
	// Rates are positions per sample. While the replica reads directly, the relay advances at sharedRate.
	for name, test := range map[string]struct {
		backlog, relayLag, writeRate, relayRate, sharedRate, directRate change.Position
		minRelayedShare, maxRelayedShare                                float64
	}{
		"idle":                          {0, 0, 0, 90, 45, 45, 0.99, 1},
		"no backlog":                    {0, 0, 10, 90, 45, 45, 0.99, 1},
		"saturated uplink":              {1e6, 0, 10, 90, 45, 45, 0.95, 1},
		"saturated and unfair uplink":   {1e6, 0, 10, 90, 20, 70, 0.95, 1},
		"relay reconnects late":         {1e6, 900, 10, 90, 45, 45, 0.95, 1},
		"relay slower than the writers": {0, 0, 50, 40, 40, 90, 0, 0.035}, // Its lag reaches slowRelayWindow at sample 80.
		"slow relay and a backlog":      {1e6, 0, 10, 30, 30, 90, 0, 0.02},
		"stopped relay":                 {0, 0, 10, 0, 0, 90, 0, 0.005},
		"relay far behind":              {0, 1e6, 10, 90, 45, 45, 0, 0},
	} {
		const startPosition, sampleCount = 1e7, 2400
		var policy routePolicy
		sample := routeSample{time: time.Unix(0, 0), position: startPosition, head: startPosition + test.backlog}
		sample.relay.Through = startPosition - test.relayLag
		var relayedCount float64
		for range sampleCount {
			sample.time = sample.time.Add(routeSampleInterval)
			sample.relayTime, sample.head = sample.time, sample.head+test.writeRate
			if policy.isRelayed {
				relayedCount++
				sample.relay.Through = min(sample.head, sample.relay.Through+test.relayRate)
				sample.position = max(sample.position, sample.relay.Through)
			} else {
				sample.relay.Through = min(sample.head, sample.relay.Through+test.sharedRate)
				sample.position = min(sample.head, sample.position+test.directRate)
			}
			policy.addSample(sample)
		}
		require.GreaterOrEqual(t, relayedCount/sampleCount, test.minRelayedShare, name)
		require.LessOrEqual(t, relayedCount/sampleCount, test.maxRelayedShare, name)
	}
}
