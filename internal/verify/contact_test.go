package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContactLastsForTheObservedIntervalAndTheGracePeriod(t *testing.T) {
	var tracker contactTracker
	now := time.Now()
	require.False(t, tracker.isConnected(now))
	tracker.recordCall(now.Add(-20 * time.Second))
	require.False(t, tracker.isConnected(now))
	tracker.recordCall(now)
	require.True(t, tracker.isConnected(now.Add(20*time.Second)))
	require.False(t, tracker.isConnected(now.Add(20*time.Second+checkpointGracePeriod)))
}
