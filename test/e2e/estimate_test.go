package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/test/harness"
)

func TestCheckEstimatesCopyAndAdoptionFromMeasuredSpeeds(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Variables: []string{"documents=1200"}})
	var result struct {
		Estimate map[string]int64 `json:"estimate"`
	}
	// An overloaded machine can exceed the timeout of a measurement.
	harness.WaitUntil(t, "check measures both speeds", func() bool {
		cluster.MustRun("check", "--json").DecodeJSON(t, &result)
		return result.Estimate["read_bytes_per_second"] > 0 && result.Estimate["link_bytes_per_second"] > 0
	})
	require.Positive(t, result.Estimate["adoption_seconds"])
	require.GreaterOrEqual(t, result.Estimate["duration_seconds"], result.Estimate["adoption_seconds"])
}
