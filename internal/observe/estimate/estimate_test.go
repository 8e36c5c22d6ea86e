package estimate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/schema/preflight"
)

func TestShardsShareTheLinkButNotTheDisks(t *testing.T) {
	shard := Shard{preflight.Volume{TableBytes: 1e12}, ReadSample{BytesPerSecond: 1e9, CompressedFraction: 0.5}}
	estimate := Compute([]Shard{shard, shard}, 3, 100e6, 0)
	require.InDelta(t, 10_000+1000, estimate.DurationSeconds, 1)
	require.InDelta(t, 1000+100, estimate.AdoptionSeconds, 1)
	require.InDelta(t, 100_000+1000, Compute([]Shard{shard}, 3, 100e6, 10e6).DurationSeconds, 1)
	require.EqualValues(t, 1, Compute([]Shard{{}}, 3, 0, 0).DurationSeconds)
}
