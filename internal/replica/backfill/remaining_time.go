package backfill

import (
	"math"
	"time"
)

const (
	// Earlier than both limits, the start of the pipeline dominates the rate.
	minEstimateDuration = 10 * time.Second
	minEstimateShare    = 0.1
	// maxTableFactor bounds the effect of a table that has waited for others, as a multiple of the mean rate's estimate.
	maxTableFactor = 4
)

// rateOrigin is the start of a measured rate.
type rateOrigin struct {
	time        time.Time
	loadedBytes int64
}

// estimateSeconds returns the time to totalBytes at the rate since o, or 0 without progress.
func (o rateOrigin) estimateSeconds(loadedBytes, totalBytes int64) float64 {
	if loadedBytes <= o.loadedBytes {
		return 0
	}
	return time.Since(o.time).Seconds() * float64(totalBytes-loadedBytes) / float64(loadedBytes-o.loadedBytes)
}

// tableRate is the progress of a table that is being loaded.
type tableRate struct {
	origin                  rateOrigin
	loadedBytes, totalBytes int64
}

// remainingTime estimates when the last row is loaded. The zero value has no estimate.
type remainingTime struct {
	origin rateOrigin
	// tables is keyed by OID.
	tables map[uint32]tableRate
}

// recordChunk notes that a chunk which started at startTime took a table from previousBytes to loadedBytes.
func (r *remainingTime) recordChunk(oid uint32, startTime time.Time, previousBytes, loadedBytes, totalBytes int64) {
	table, isStarted := r.tables[oid]
	if !isStarted {
		table.origin = rateOrigin{startTime, previousBytes}
	}
	r.tables[oid] = tableRate{table.origin, loadedBytes, totalBytes}
	if loadedBytes >= totalBytes {
		delete(r.tables, oid)
	}
}

// estimateSeconds returns 0 while there is no estimate. Tables load side by side, and their bytes differ in cost. The
// mean rate assumes that the slowest one inherits the speed of the others when they end, and its own rate that it
// inherits none. The geometric mean of the two has the lowest factor of error.
func (r *remainingTime) estimateSeconds(loadedBytes, totalBytes int64) float64 {
	if time.Since(r.origin.time) < minEstimateDuration &&
		float64(loadedBytes-r.origin.loadedBytes) < minEstimateShare*float64(totalBytes) {
		return 0
	}
	meanSeconds := r.origin.estimateSeconds(loadedBytes, totalBytes)
	slowestSeconds := meanSeconds
	for _, table := range r.tables {
		slowestSeconds = max(slowestSeconds, table.origin.estimateSeconds(table.loadedBytes, table.totalBytes))
	}
	return math.Sqrt(meanSeconds * min(slowestSeconds, maxTableFactor*meanSeconds))
}
