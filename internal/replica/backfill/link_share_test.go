package backfill

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShardsOfASiteGetConnectionsInProportionToTheirRemainders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := shareRegistry{reports: map[shareRequest]shareReport{}}
		isLinkLimited := true
		getLimit := func(site, shard string, remainingBytes int64) int64 {
			maxRemainingBytes, err := registry.recordReport(t.Context(), shareRequest{site, shard, remainingBytes, isLinkLimited})
			require.NoError(t, err)
			return computeProposalLimit(remainingBytes, maxRemainingBytes)
		}
		require.Zero(t, getLimit("east", "large", 1000))
		require.Zero(t, getLimit("east", "similar", 900))
		require.EqualValues(t, 4, getLimit("east", "half", 500))
		require.EqualValues(t, minChunksInFlight, getLimit("east", "small", 1))
		require.Zero(t, getLimit("west", "small", 1))
		time.Sleep(shareLease)
		require.Zero(t, getLimit("east", "large", 1000))
		require.Zero(t, getLimit("east", "half", 400), "a shard without progress limits no other")
		require.EqualValues(t, 4, getLimit("east", "small", 200))
		isLinkLimited = false
		require.Zero(t, getLimit("east", "half", 399))
		require.Zero(t, getLimit("east", "small", 199), "a shard that its own servers limit leaves the link to the others")
	})
}
