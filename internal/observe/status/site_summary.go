package status

import (
	"cmp"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/verify/verdict"
)

// SiteSummary aggregates the copies of one site: the sum of sizes and of lag in changes, and the worst of everything
// else.
type SiteSummary struct {
	Site
	IsPrimary         bool
	StateCounts       map[CopyState]int
	Verdict           verdict.Verdict
	DifferingRowCount int64
	// HasPosition is true if any copy reports a position, and therefore its lag.
	HasPosition bool
	LagChanges  uint64
	LagSeconds  float64
	// IsLagUnknown is true if it is for any copy. The lag is then a lower bound.
	IsLagUnknown bool
	// IsLagSecondsKnown is true if it is for every copy.
	IsLagSecondsKnown bool
	ExposureSeconds   float64
	IsBehind          bool
	ScrubbedAt        time.Time
	// LoadProgress covers what delays a verdict: the initial copy of all shards, else the index builds. It is nil
	// without any.
	LoadProgress *Progress
	// ScrubProgress covers the running scrubs, or is nil.
	ScrubProgress *Progress
}

// SummarizeSites returns one summary per element of Sites.
func (c *Cluster) SummarizeSites() []SiteSummary {
	summaries := make([]SiteSummary, len(c.Sites))
	for siteIndex, site := range c.Sites {
		summary := SiteSummary{
			Site: site, IsPrimary: site.Name == c.PrimarySite, StateCounts: map[CopyState]int{}, Verdict: verdict.Match,
			IsLagSecondsKnown: true,
		}
		var buildProgress, scrubProgress *Progress
		for shardIndex, shard := range c.Shards {
			shardCopy := shard.Copies[siteIndex]
			summary.StateCounts[shardCopy.State]++
			summary.Verdict = slices.MaxFunc([]verdict.Verdict{summary.Verdict, shardCopy.Verdict}, compareVerdicts)
			summary.HasPosition = summary.HasPosition || shardCopy.Position != nil
			summary.DifferingRowCount += shardCopy.DifferingRowCount
			summary.LagChanges += shardCopy.LagChanges
			summary.IsBehind = summary.IsBehind || shardCopy.IsBehind
			summary.LagSeconds = max(summary.LagSeconds, shardCopy.LagSeconds)
			if shardIndex == 0 || shardCopy.ScrubbedAt.Before(summary.ScrubbedAt) {
				summary.ScrubbedAt = shardCopy.ScrubbedAt
			}
			summary.IsLagUnknown = summary.IsLagUnknown || shardCopy.IsLagUnknown
			summary.IsLagSecondsKnown = summary.IsLagSecondsKnown && shardCopy.IsLagSecondsKnown
			summary.ExposureSeconds = max(summary.ExposureSeconds, shardCopy.ExposureSeconds)
			scrubProgress = addProgress(scrubProgress, shardCopy.ScrubProgress)
			if shardCopy.State == StateRebuilding {
				buildProgress = addProgress(buildProgress, shardCopy.ScrubProgress)
			}
		}
		summary.LoadProgress, summary.ScrubProgress = cmp.Or(c.sumCopyProgress(siteIndex), buildProgress), scrubProgress
		summaries[siteIndex] = summary
	}
	return summaries
}

// sumCopyProgress returns nil unless a copy of the site is being copied. It includes the shards that have
// finished or have not begun, so that the share only grows.
func (c *Cluster) sumCopyProgress(siteIndex int) (sum *Progress) {
	var finishedBytes, waitingBytes int64
	var bytesPerSecond float64
	for _, shard := range c.Shards {
		shardCopy, progress := shard.Copies[siteIndex], shard.Copies[siteIndex].CopyProgress
		sum = addProgress(sum, progress)
		switch {
		case progress != nil && progress.RemainingSeconds > 0:
			bytesPerSecond += float64(progress.TotalBytes-progress.CompletedBytes) / progress.RemainingSeconds
		case progress != nil && progress.TotalBytes > 0:
		case progress != nil || shardCopy.State == StateIdle || shardCopy.State == StateUnreachable:
			waitingBytes += shard.getSizeBytes()
		default:
			finishedBytes += shard.getSizeBytes()
		}
	}
	if sum == nil {
		return nil
	}
	total := *sum
	total.CompletedBytes, total.TotalBytes = sum.CompletedBytes+finishedBytes, sum.TotalBytes+finishedBytes+waitingBytes
	if bytesPerSecond > 0 {
		total.RemainingSeconds = max(sum.RemainingSeconds,
			float64(total.TotalBytes-total.CompletedBytes)/bytesPerSecond)
	}
	return &total
}

// getSizeBytes returns the size of the largest copy.
func (s Shard) getSizeBytes() (sizeBytes int64) {
	for _, shardCopy := range s.Copies {
		sizeBytes = max(sizeBytes, shardCopy.SizeBytes)
	}
	return sizeBytes
}

// addProgress combines two concurrent tasks, either of which may be nil. The step is that of the slower.
func addProgress(a, b *Progress) *Progress {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	if a.RemainingSeconds < b.RemainingSeconds {
		a, b = b, a
	}
	sum := *a
	sum.CompletedBytes, sum.TotalBytes = a.CompletedBytes+b.CompletedBytes, a.TotalBytes+b.TotalBytes
	return &sum
}

// compareVerdicts orders verdicts from best to worst.
func compareVerdicts(a, b verdict.Verdict) int {
	order := []verdict.Verdict{verdict.Match, verdict.Pending, verdict.Mismatch}
	return cmp.Compare(slices.Index(order, a), slices.Index(order, b))
}
