package changelog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/topology"
)

func TestFollowerReadsEachEpochOnlyFromItsOwnSite(t *testing.T) {
	t.Parallel()
	state := topology.State{PrimarySite: "c", EpochStarts: []topology.EpochStart{
		{PreviousSite: "a", FinalPositions: map[string]change.Position{"shard": 10}},
		{PreviousSite: "b", FinalPositions: map[string]change.Position{"shard": 20}},
	}}
	for after, expected := range map[change.Position]string{9: "[c a] 10", 10: "[c b] 20", 20: "[c] 0"} {
		reader := follower{Client: &Client{shard: "shard"}, after: segment.Point{Position: after}}
		require.Equal(t, expected, fmt.Sprint(reader.findOwners(state)))
	}
}
