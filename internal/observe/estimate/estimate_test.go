package estimate

import (
	"testing"
	"time"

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

func TestStandbyIsFasterThanACopyOnlyIfTheLinkCarriesIndexesFasterThanTheyAreBuilt(t *testing.T) {
	shard := Shard{preflight.Volume{TableBytes: 1e12, IndexBytes: 1e12}, ReadSample{BytesPerSecond: 1e9}}
	fast, slow := Compute([]Shard{shard}, 3, 1e9, 0), Compute([]Shard{shard}, 3, 10e6, 0)
	require.InDelta(t, 2000+1000, fast.StandbySeconds, 1)
	require.Less(t, fast.StandbySeconds, fast.DurationSeconds)
	require.Greater(t, slow.StandbySeconds, slow.DurationSeconds)
}

func TestScarcestResourceGivesTheVerdictAndTheDurations(t *testing.T) {
	sample := ChangeSample{ChangesPerSecond: 1000, WALBytesPerSecond: 4e6, LogBytesPerSecond: 1e6, DecodedWALBytesPerSecond: 1e8}
	measurements := Measurements{
		Changes:   map[string]ChangeSample{"first": sample, "second": sample, "idle": {}},
		LinkRates: map[string]int64{"east": 6e6, "unmeasured": 0},
		Writes:    map[string]map[string]WriteSample{"first": {"east": {RowsPerSecond: 5000, WALBytesPerSecond: 1e8}}},
	}
	capacity := ComputeCapacity(measurements, "source", Estimate{DurationSeconds: 100})
	require.Equal(t, Headroom{ResourceLink, "east", "", 2e6, 6e6, 3}, capacity.Headrooms[0])
	require.Len(t, capacity.Headrooms, 5)
	require.Equal(t, []int64{150, 300, 2400e6, 600e6},
		[]int64{capacity.CutoverSeconds, capacity.RecoverySeconds, capacity.SlotBytes, capacity.LogBytes})

	measurements.Writes["second"] = map[string]WriteSample{"east": {RowsPerSecond: 900}}
	capacity = ComputeCapacity(measurements, "source", Estimate{DurationSeconds: 100})
	require.Equal(t, ResourceApply, capacity.Headrooms[0].Resource)
	require.False(t, capacity.KeepsUp)
	require.Zero(t, capacity.CutoverSeconds)
}

func TestLinkWithoutALateArrivalHasARate(t *testing.T) {
	startTime := time.Now()
	early, late := startTime.Add(time.Second/2), startTime.Add(3*time.Second/2)
	require.EqualValues(t, messageSize, computeLinkRate(startTime, 2*time.Second, []time.Time{early, early}))
	require.EqualValues(t, 2*messageSize, computeLinkRate(startTime, 2*time.Second, []time.Time{early, late, late}))
}
