package estimate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// BreakDuration is the interruption for which the sizes and the time to recover are given.
	BreakDuration = 10 * time.Minute
	// MinSafeHeadroom is the Headroom.Ratio below which a backlog drains at less than half the rate at which it grew.
	MinSafeHeadroom = 1.5
	// decodingSpeedup is the measured speed of capture's parallel decoders, divided by that of one backend.
	decodingSpeedup = 2
)

// Resource is what a Headroom concerns.
type Resource string

// Resources. ResourceApply counts changes per second, and the others bytes per second.
const (
	ResourceDecoding Resource = "decoding"
	ResourceLink     Resource = "link"
	ResourceDisk     Resource = "disk"
	ResourceApply    Resource = "apply"
)

// Headroom compares the measured rate of a resource with the one that the application's writes need.
type Headroom struct {
	Resource Resource `json:"resource"`
	Site     string   `json:"site"`
	// Shard is empty for a link, which all shards share.
	Shard        string  `json:"shard,omitempty"`
	RequiredRate float64 `json:"required_rate"`
	MeasuredRate float64 `json:"measured_rate"`
	// Ratio is MeasuredRate divided by RequiredRate.
	Ratio float64 `json:"ratio"`
}

// Capacity says whether the migration can keep up with the writes that were sampled.
type Capacity struct {
	// Changes has the sample of each shard that has one.
	Changes map[string]ChangeSample `json:"changes"`
	// Headrooms has the lowest first. It is empty if the application wrote nothing.
	Headrooms []Headroom `json:"headrooms"`
	// Failures describes each measurement that failed.
	Failures []string `json:"failures,omitempty"`
	// LogSeconds is the longer of BreakDuration and the index builds, during which a copy applies nothing.
	LogSeconds float64 `json:"log_seconds"`
	// SlotBytes is the WAL of ChangeSample.GetSlotDuration, and LogBytes the log of LogSeconds. Both are those of the busiest shard.
	SlotBytes int64 `json:"slot_bytes"`
	LogBytes  int64 `json:"log_bytes"`
	// KeepsUp is false if a Ratio is at most 1. The durations are then 0, as they are without Headrooms.
	KeepsUp bool `json:"keeps_up"`
	// CutoverSeconds is the time from the start with empty targets to a permitted cutover.
	CutoverSeconds int64 `json:"cutover_seconds"`
	// RecoverySeconds is the time in which a replica catches up after BreakDuration.
	RecoverySeconds int64 `json:"recovery_seconds"`
}

// getLogRate returns the compressed bytes per second of all shards' changes.
func (m Measurements) getLogRate() (bytesPerSecond float64) {
	for _, sample := range m.Changes {
		bytesPerSecond += sample.LogBytesPerSecond
	}
	return bytesPerSecond
}

// ComputeCapacity compares the measurements. idle is the Estimate without the application's writes.
func ComputeCapacity(measurements Measurements, primarySite string, idle Estimate) Capacity {
	capacity := Capacity{
		Changes: measurements.Changes, Headrooms: listHeadrooms(measurements, primarySite),
		Failures: measurements.Failures, KeepsUp: true,
	}
	indexSeconds := float64(idle.IndexBytes) / assumedBytesPerSecond / float64(max(1, len(measurements.Changes)))
	capacity.LogSeconds = max(BreakDuration.Seconds(), indexSeconds)
	for _, sample := range measurements.Changes {
		capacity.SlotBytes = max(capacity.SlotBytes, int64(sample.WALBytesPerSecond*sample.GetSlotDuration().Seconds()))
		capacity.LogBytes = max(capacity.LogBytes, int64(sample.LogBytesPerSecond*capacity.LogSeconds))
	}
	if len(capacity.Headrooms) == 0 {
		return capacity
	}
	ratio := capacity.Headrooms[0].Ratio
	if capacity.KeepsUp = ratio > 1; capacity.KeepsUp {
		// The work of the migration gets the share of the scarcest resource that the application's writes leave.
		capacity.CutoverSeconds = int64(math.Ceil(float64(idle.DurationSeconds) * ratio / (ratio - 1)))
		capacity.RecoverySeconds = int64(math.Ceil(BreakDuration.Seconds() / (ratio - 1)))
	}
	return capacity
}

func listHeadrooms(measurements Measurements, primarySite string) []Headroom {
	headrooms := []Headroom{}
	add := func(resource Resource, site, shard string, requiredRate, measuredRate float64) {
		if requiredRate > 0 && measuredRate > 0 {
			headrooms = append(headrooms, Headroom{resource, site, shard, requiredRate, measuredRate, measuredRate / requiredRate})
		}
	}
	for _, site := range slices.Sorted(maps.Keys(measurements.LinkRates)) {
		add(ResourceLink, site, "", measurements.getLogRate(), float64(measurements.LinkRates[site]))
	}
	for shard, sample := range measurements.Changes {
		add(ResourceDecoding, primarySite, shard, sample.WALBytesPerSecond, decodingSpeedup*sample.DecodedWALBytesPerSecond)
		for site, target := range measurements.Writes[shard] {
			add(ResourceDisk, site, shard, sample.WALBytesPerSecond, target.WALBytesPerSecond)
			add(ResourceApply, site, shard, sample.ChangesPerSecond, target.RowsPerSecond)
		}
	}
	slices.SortStableFunc(headrooms, func(a, b Headroom) int { return cmp.Compare(a.Ratio, b.Ratio) })
	return headrooms
}
