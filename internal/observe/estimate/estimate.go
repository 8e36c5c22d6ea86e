// Package estimate predicts the resources and the duration of a migration from short measurements.
package estimate

import (
	"cmp"

	"lagproof.dev/lagproof/internal/schema/preflight"
)

// StaleFraction is the part of an adopted target's rows that is assumed to differ.
const StaleFraction = 0.01

// A read-only check cannot measure writes, so these come from test/bench. assumedBytesPerSecond applies to index
// builds and to any speed that was not measured.
const (
	assumedBytesPerSecond = 100 << 20
	indexedRowsPerSecond  = 2_000_000
	repairedRowsPerSecond = 30_000
)

// Shard describes the primary of one shard. Sample is zero if it was not measured.
type Shard struct {
	Volume preflight.Volume
	Sample ReadSample
}

// Estimate predicts the resources of a whole migration. Its Volume is the sum over all shards.
type Estimate struct {
	preflight.Volume
	// TransferBytes is the uncompressed size of the initial copy to all targets.
	TransferBytes int64 `json:"transfer_bytes"`
	// CopyBytesPerSecond and ReadBytesPerSecond are those of the slowest shard. A speed of 0 was not measured.
	CopyBytesPerSecond int64 `json:"copy_bytes_per_second"`
	ReadBytesPerSecond int64 `json:"read_bytes_per_second"`
	LinkBytesPerSecond int64 `json:"link_bytes_per_second"`
	// DurationSeconds is the time to the first match of empty targets, and AdoptionSeconds that of adopted ones.
	DurationSeconds int64 `json:"duration_seconds"`
	AdoptionSeconds int64 `json:"adoption_seconds"`
	// StandbySeconds is that of targets that are built as standbys, of which one receives the files from the primary.
	StandbySeconds int64 `json:"standby_seconds"`
}

// Compute combines the shards, which share one link. The rates are in bytes per second; linkRate is 0 if it was not
// measured, and copyRate if it is unlimited.
func Compute(shards []Shard, targetCount int, linkRate, copyRate int64) Estimate {
	estimate := Estimate{LinkBytesPerSecond: linkRate}
	var compressedBytes float64
	for _, shard := range shards {
		estimate.TableCount += shard.Volume.TableCount
		estimate.RowCount += shard.Volume.RowCount
		estimate.TableBytes += shard.Volume.TableBytes
		estimate.IndexBytes += shard.Volume.IndexBytes
		estimate.DigestIndexBytes += shard.Volume.DigestIndexBytes
		estimate.WALBytesPerSecond += shard.Volume.WALBytesPerSecond
		compressedBytes += float64(shard.Volume.TableBytes) * cmp.Or(shard.Sample.CompressedFraction, 1)
	}
	estimate.TransferBytes = estimate.TableBytes * int64(targetCount)
	// The targets relay the rows to each other, so they leave the source site once.
	linkSeconds := compressedBytes / float64(cmp.Or(linkRate, assumedBytesPerSecond))
	// The files are assumed to compress as the rows do.
	fileSeconds := linkSeconds * float64(estimate.TableBytes+estimate.IndexBytes) / float64(max(estimate.TableBytes, 1))
	for _, shard := range shards {
		estimate.addDurations(shard, linkSeconds, fileSeconds, copyRate)
	}
	return estimate
}

func (e *Estimate) addDurations(shard Shard, linkSeconds, fileSeconds float64, copyRate int64) {
	tableBytes := float64(max(shard.Volume.TableBytes, 1))
	readSeconds := tableBytes / float64(cmp.Or(shard.Sample.BytesPerSecond, assumedBytesPerSecond))
	copySeconds := max(linkSeconds, readSeconds)
	if copyRate > 0 {
		copySeconds = max(copySeconds, tableBytes/float64(copyRate))
	}
	indexSeconds := float64(shard.Volume.IndexBytes) / assumedBytesPerSecond
	hashSeconds := readSeconds + float64(shard.Volume.RowCount)/indexedRowsPerSecond
	repairSeconds := StaleFraction * (linkSeconds + float64(shard.Volume.RowCount)/repairedRowsPerSecond)
	e.DurationSeconds = max(e.DurationSeconds, int64(copySeconds+indexSeconds+hashSeconds)+1)
	e.AdoptionSeconds = max(e.AdoptionSeconds, int64(hashSeconds+repairSeconds)+1)
	e.StandbySeconds = max(e.StandbySeconds, int64(fileSeconds+hashSeconds)+1)
	e.CopyBytesPerSecond = selectLowerRate(e.CopyBytesPerSecond, int64(tableBytes/copySeconds))
	e.ReadBytesPerSecond = selectLowerRate(e.ReadBytesPerSecond, shard.Sample.BytesPerSecond)
}

// selectLowerRate ignores a rate of 0.
func selectLowerRate(first, second int64) int64 { return cmp.Or(min(first, second), first, second) }
