package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelayIsAvoidedOnlyIfItFailsWhileTheDirectoryIsReachable(t *testing.T) {
	policy, offerTime := newRelayPolicy(), time.Now()
	policy.recordFailure("a", offerTime)
	policy.recordFailure("a", offerTime)
	require.Empty(t, policy.listAvoidedSites(), "one break of the own link fails every transfer")
	policy.recordSuccess("a")
	policy.recordFailure("a", time.Now())
	require.Empty(t, policy.listAvoidedSites())
	policy.recordFailure("a", time.Now().Add(time.Millisecond))
	require.Equal(t, []string{"a"}, policy.listAvoidedSites())
}

func TestTransferIsNotOverdueWhileReadsFromTheDonorAreAsSlow(t *testing.T) {
	policy := newRelayPolicy()
	require.Equal(t, 4*time.Second, policy.getTimeout(minChunkSize, time.Second, 0))
	require.Equal(t, 40*time.Second, policy.getTimeout(minChunkSize, time.Second, 10*time.Second))
	policy.directDuration, policy.directBytes = 5*time.Second, minChunkSize
	require.Equal(t, 40*time.Second, policy.getTimeout(2*minChunkSize, time.Second, 0))
}
