package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/topology"
)

func TestPassIntervalGrowsWithTheTableCountWithinMaxAge(t *testing.T) {
	t.Parallel()
	settings := config.NewDefault()
	environment := &host.Environment{Config: settings, Topology: topology.NewMemoryStore(topology.State{})}
	pacing := &rates{service: &Service{env: environment}}
	for tableCount, expected := range map[int64]time.Duration{
		10: time.Minute, 10_000: 50 * time.Minute, 10_000_000: settings.Scrub.MaxAge / passesPerMaxAge,
	} {
		pacing.tableCount.Store(tableCount)
		require.Equal(t, expected, pacing.getPassInterval(0), "%d tables", tableCount)
	}
	settings.Scrub.Rate = 1 << 20
	require.Equal(t, time.Minute, pacing.getPassInterval(time.Hour))
}
