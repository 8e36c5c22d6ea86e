package backfill

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func TestDirectoryAssignsEachRangeToTheSiteThatHasOrNeedsItFirst(t *testing.T) {
	tested := newDirectory()
	first, second := tableRange{Range: snapshot.Range{End: 10}}, tableRange{Range: snapshot.Range{Start: 10, End: 20}}
	// claim returns the relay of each offer.
	claim := func(request claimRequest, proposed proposal) (relaySites []string) {
		proposed.ProposerSite = request.Site
		request.MaxChunkBytes, request.Proposals = 1, []proposal{proposed}
		result, err := tested.claimChunks(t.Context(), request)
		require.NoError(t, err)
		for _, next := range result.Offers {
			relaySites = append(relaySites, next.RelaySite)
		}
		return relaySites
	}
	_, err := tested.claimChunks(t.Context(), claimRequest{Site: "slow"})
	require.NoError(t, err)
	require.Equal(t, []string{"fast"}, claim(claimRequest{Site: "fast"}, proposal{tableRange: first}))
	require.Equal(t, []string{"fast"}, claim(claimRequest{Site: "slow"}, proposal{tableRange: first}), "the offer replaces the proposal")
	require.Equal(t, []string{"fast"}, claim(claimRequest{Site: "fast", Loaded: []tableRange{first}}, proposal{tableRange: second}))
	require.Equal(t, []string{"fast", "fast"}, claim(claimRequest{Site: "slow"}, proposal{tableRange: first}),
		"a later offer displaces no catch-up read")
	require.Equal(t, []string{"slow"}, claim(claimRequest{Site: "slow"}, proposal{tableRange: first, NeedsDonor: true}))
	require.Equal(t, []string{"slow"}, claim(claimRequest{Site: "slow", AvoidedSites: []string{"fast"}}, proposal{tableRange: first}))
}

func TestDirectoryDelaysProposalsWhileASiteReplaysDDL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tested := newDirectory()
		countOffers := func(request claimRequest) int {
			request.MaxChunkBytes = 1
			result, err := tested.claimChunks(t.Context(), request)
			require.NoError(t, err)
			return len(result.Offers)
		}
		loading := claimRequest{Site: "loading", Proposals: []proposal{{ProposerSite: "loading"}}}
		ending := claimRequest{Site: "ending", IsPreparing: true}
		require.Zero(t, countOffers(claimRequest{Site: ending.Site}))
		require.Equal(t, 1, countOffers(loading))
		require.Equal(t, 1, countOffers(ending), "the last claim takes the outstanding offer")
		for range maxProposalDelay / time.Second {
			require.Zero(t, countOffers(loading))
			time.Sleep(time.Second)
			require.Zero(t, countOffers(ending))
		}
		require.Equal(t, 1, countOffers(loading), "a long preparation stops no other site")
	})
}
