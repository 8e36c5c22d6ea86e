package schema

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/version"
)

func TestInventoriesOfTwoReleasesAreNotCompared(t *testing.T) {
	t.Parallel()
	c := comparison{local: inventory{Protocol: version.Protocol, Objects: map[string]objectDescription{
		"column public.invoice.code": {Properties: []byte("collation=C")},
	}}}
	require.NoError(t, c.compareInventories(t.Context(), nil, definitionCache{}))
	require.Empty(t, c.blockers)

	c.primary.Protocol = version.Protocol
	require.NoError(t, c.compareInventories(t.Context(), nil, definitionCache{}))
	require.Len(t, c.blockers, 1)
}

func TestAgentOfAnEarlierReleaseGetsNoInventory(t *testing.T) {
	t.Parallel()
	var request inventoryRequest
	require.NoError(t, json.Unmarshal([]byte(`{"KnownVersion": "", "LockTimeout": 0}`), &request))
	_, err := serveInventory(t.Context(), pgtest.Connect(t, pgtest.Start(t).DSN()), request)
	require.ErrorContains(t, err, "upgrade this copy's agent")
}
