package backfill

import (
	"testing"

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
