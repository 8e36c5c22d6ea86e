package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/observe/status"
)

const (
	historyDuration = 24 * time.Hour
	// maxPlotPointCount bounds the points of one node's response.
	maxPlotPointCount = 300
	// maxSampleInterval allows for the timeouts of status.Collect.
	maxSampleInterval = idleSampleInterval + 7*time.Second
)

// Point is one sample of the plots.
type Point struct {
	Time time.Time `json:"time"`
	// Position and VerifiedPosition are sums over the shards, or 0 if a shard does not report its own.
	Position         change.Position `json:"position"`
	VerifiedPosition change.Position `json:"verified_position"`
	// LagSeconds holds the largest lag of each site at which every copy reports one.
	LagSeconds map[string]float64 `json:"lag_seconds"`
}

func newPoint(cluster *status.Cluster, now time.Time) Point {
	point := Point{
		Time: now,
		Position: sumPositions(cluster.Shards, func(shard status.Shard) change.Position {
			// Without the log, shard.Position is that of whichever copy has answered.
			if shard.Generation == 0 {
				return 0
			}
			return shard.Position
		}),
		VerifiedPosition: sumPositions(cluster.Shards, func(shard status.Shard) change.Position {
			return shard.VerifiedPosition
		}),
		LagSeconds: map[string]float64{},
	}
	for _, site := range cluster.SummarizeSites() {
		if site.IsLagSecondsKnown && !site.IsPrimary && site.StateCounts[status.StateUnreachable] == 0 {
			point.LagSeconds[site.Name] = site.LagSeconds
		}
	}
	return point
}

func sumPositions(shards []status.Shard, getPosition func(status.Shard) change.Position) (sum change.Position) {
	for _, shard := range shards {
		if getPosition(shard) == 0 {
			return 0
		}
		sum += getPosition(shard)
	}
	return sum
}

// history is ordered by time. Its elements never change, so a copy of the slice may be read without a lock.
type history []Point

func (h history) addPoint(point Point) history { return append(h, point).getSuffix(historyDuration) }

// getSuffix returns the points within window of the last one.
func (h history) getSuffix(window time.Duration) history {
	index, _ := h.findTime(h[len(h)-1].Time.Add(-window))
	return h[index:]
}

// findTime returns the index of the first point that does not precede start.
func (h history) findTime(start time.Time) (index int, isFound bool) {
	return slices.BinarySearchFunc(h, start, func(point Point, start time.Time) int { return point.Time.Compare(start) })
}

// selectPoints merges the points of each step. Each result keeps their largest lag, so that no peak disappears.
func (h history) selectPoints(window time.Duration) (points []Point) {
	selected := h.getSuffix(window)
	step, previousIndex := selected.getStep(), time.Duration(-1)
	for _, point := range selected {
		if index := point.Time.Sub(selected[0].Time) / step; index != previousIndex {
			points, previousIndex = append(points, point), index
		} else {
			points[len(points)-1] = point.includeLags(points[len(points)-1])
		}
	}
	return points
}

// getStep returns the shortest duration that divides h into maxPlotPointCount intervals.
func (h history) getStep() time.Duration {
	return h[len(h)-1].Time.Sub(h[0].Time)/maxPlotPointCount + 1
}

// includeLags returns p with the larger of its own and other's lag for each site.
func (p Point) includeLags(other Point) Point {
	lags := map[string]float64{}
	maps.Copy(lags, p.LagSeconds)
	for site, lag := range other.LagSeconds {
		lags[site] = max(lags[site], lag)
	}
	p.LagSeconds = lags
	return p
}

// mergeHistories combines nonempty results of selectPoints from several nodes, each of which can have been stopped or
// isolated for a time. An interval that no node has sampled gets a point without values.
func mergeHistories(histories []history) history {
	// The first history supplies the times and positions wherever it has samples.
	slices.SortStableFunc(histories, func(a, b history) int { return cmp.Compare(measureCoverage(b), measureCoverage(a)) })
	var maxInterval time.Duration
	for _, points := range histories {
		maxInterval = max(maxInterval, maxSampleInterval+points.getStep())
	}
	merged := slices.Clone(histories[0])
	for _, points := range histories[1:] {
		var added history
		for _, point := range points {
			index, isFound := merged.findTime(point.Time)
			if isFound || index > 0 && index < len(merged) && merged[index].Time.Sub(merged[index-1].Time) <= maxInterval {
				merged[index] = merged[index].includeLags(point)
			} else {
				added = append(added, point)
			}
		}
		merged = append(merged, added...)
		slices.SortFunc(merged, func(a, b Point) int { return a.Time.Compare(b.Time) })
	}
	for index := len(merged) - 1; index > 0; index-- {
		if start := merged[index-1].Time; merged[index].Time.Sub(start) > maxInterval {
			merged = slices.Insert(merged, index, Point{Time: start.Add(maxInterval), LagSeconds: map[string]float64{}})
		}
	}
	return merged
}

// measureCoverage returns the sum, over the sites, of the time for which points know the lag.
func measureCoverage(points []Point) (coverage time.Duration) {
	for index := 1; index < len(points); index++ {
		coverage += points[index].Time.Sub(points[index-1].Time) * time.Duration(len(points[index].LagSeconds))
	}
	return coverage
}
