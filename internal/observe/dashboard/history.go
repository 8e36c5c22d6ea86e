package dashboard

import (
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/observe/status"
)

const (
	historyDuration = 24 * time.Hour
	// maxPlotPointCount bounds the points of one response.
	maxPlotPointCount = 300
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
			return shard.Position
		}),
		VerifiedPosition: sumPositions(cluster.Shards, func(shard status.Shard) change.Position {
			return shard.VerifiedPosition
		}),
		LagSeconds: map[string]float64{},
	}
	for _, site := range cluster.SummarizeSites() {
		if site.HasPosition && !site.IsPrimary && !site.IsLagUnknown && site.StateCounts[status.StateUnreachable] == 0 {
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
	index, _ := slices.BinarySearchFunc(h, h[len(h)-1].Time.Add(-window), func(point Point, start time.Time) int {
		return point.Time.Compare(start)
	})
	return h[index:]
}

// selectPoints merges neighbouring points. Each result keeps their largest lag, so that no peak disappears.
func (h history) selectPoints(window time.Duration) (points []Point) {
	selected := h.getSuffix(window)
	for group := range slices.Chunk(selected, len(selected)/maxPlotPointCount+1) {
		merged := group[len(group)-1]
		merged.LagSeconds = maps.Clone(merged.LagSeconds)
		for _, point := range group {
			for site, lag := range point.LagSeconds {
				merged.LagSeconds[site] = max(merged.LagSeconds[site], lag)
			}
		}
		points = append(points, merged)
	}
	return points
}

// measureCoverage returns the sum, over the sites, of the time for which points know the lag.
func measureCoverage(points []Point) (coverage time.Duration) {
	for index := 1; index < len(points); index++ {
		coverage += points[index].Time.Sub(points[index-1].Time) * time.Duration(len(points[index].LagSeconds))
	}
	return coverage
}
