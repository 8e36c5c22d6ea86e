package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

func TestPromotionFollowsTheGenerationsOfTheIsolatedPrimary(t *testing.T) {
	t.Parallel()
	isolated := segment.Point{Generation: 1, Position: 500}
	generation, start := SurvivingLog{}.PlanGeneration([]segment.Point{isolated})
	for range 40 {
		isolated.Generation, isolated.Position = protocol.PlanGeneration(isolated)
		require.Greater(t, generation, isolated.Generation)
		require.Greater(t, start, isolated.Position)
	}
}
