package backfill

import "time"

// Earlier than both limits, the start of the pipeline dominates the rate.
const (
	minEstimateDuration = 10 * time.Second
	minEstimateShare    = 0.1
)

// tableCost sums the chunks of a table that have been loaded.
type tableCost struct {
	// chunkSeconds is the sum of the times from the start of each chunk's transfer to its commit.
	chunkSeconds, measuredBytes float64
	remainingBytes              int64
}

// remainingTime estimates when the last row is loaded. Tables differ in their cost for each stored byte, on a link by
// their compression and on a server by their row size, so it weights their bytes by the time that their chunks take.
type remainingTime struct {
	startTime time.Time
	total     tableCost
	// tables is keyed by OID, and has those that have begun and not ended.
	tables map[uint32]tableCost
}

func (c tableCost) addChunk(duration time.Duration, byteCount, remainingBytes int64) tableCost {
	return tableCost{c.chunkSeconds + duration.Seconds(), c.measuredBytes + float64(byteCount), remainingBytes}
}

// recordChunk notes a chunk of byteCount, after which its table has remainingBytes left.
func (r *remainingTime) recordChunk(oid uint32, duration time.Duration, byteCount, remainingBytes int64) {
	r.total, r.tables[oid] = r.total.addChunk(duration, byteCount, 0), r.tables[oid].addChunk(duration, byteCount, remainingBytes)
	if remainingBytes <= 0 || r.tables[oid].measuredBytes == 0 {
		delete(r.tables, oid)
	}
}

// estimateSeconds returns 0 while there is no estimate. A table that has not begun has the mean cost.
func (r *remainingTime) estimateSeconds(remainingBytes, totalBytes int64) float64 {
	elapsed := time.Since(r.startTime)
	if r.total.measuredBytes == 0 || r.total.chunkSeconds == 0 ||
		elapsed < minEstimateDuration && r.total.measuredBytes < minEstimateShare*float64(totalBytes) {
		return 0
	}
	var chunkSeconds float64
	for _, table := range r.tables {
		chunkSeconds += float64(table.remainingBytes) * table.chunkSeconds / table.measuredBytes
		remainingBytes -= table.remainingBytes
	}
	chunkSeconds += float64(max(0, remainingBytes)) * r.total.chunkSeconds / r.total.measuredBytes
	return elapsed.Seconds() * chunkSeconds / r.total.chunkSeconds
}
