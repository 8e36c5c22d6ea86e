package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/topology"
)

func TestPausedScrubAdvisesResume(t *testing.T) {
	for isPaused, expectedRemedy := range map[bool]string{false: "wait for it", true: "run lagproof resume"} {
		store := topology.NewMemoryStore(topology.State{Controls: topology.Controls{IsPaused: isPaused}})
		conditions := (&Service{env: &host.Environment{Topology: store}}).GetStatus().Conditions
		require.Len(t, conditions, 1)
		require.Equal(t, expectedRemedy, conditions[0].Remedy)
	}
}
