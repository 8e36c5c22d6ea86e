package dashboard

import (
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// Condition is the most urgent fact about a copy.
type Condition string

// Conditions, most urgent first.
const (
	ConditionDiverged    Condition = "diverged"
	ConditionUnreachable Condition = "unreachable"
	// ConditionLoading is a copy that is being copied, resynchronized or indexed.
	ConditionLoading Condition = "loading"
	ConditionBehind  Condition = "behind"
	ConditionPending Condition = "pending"
	ConditionMatch   Condition = "match"
)

// Overview is everything on the page except incidents.
type Overview struct {
	// Cluster has no Nodes.
	Cluster status.Cluster `json:"cluster"`
	// Conditions is keyed by the name of the copy's node.
	Conditions map[string]Condition `json:"conditions"`
	// Outlooks has the status.Copy.DescribeOutlook of each copy with a bottleneck, by the same key.
	Outlooks  map[string]string `json:"outlooks"`
	Checklist []Check           `json:"checklist"`
	// NotCovered is Cluster.NotCovered in words.
	NotCovered []string `json:"not_covered"`
	// Loads is keyed by the name of each site that is being copied or indexed.
	Loads     map[string]*status.Progress `json:"loads"`
	SampledAt time.Time                   `json:"sampled_at"`
}

// Check is one line of the cutover checklist. Cluster.Blockers is authoritative, and may name further causes.
type Check struct {
	Title    string `json:"title"`
	IsPassed bool   `json:"is_passed"`
}

func classifyCopy(shardCopy status.Copy) Condition {
	switch {
	case shardCopy.Verdict == verdict.Mismatch:
		return ConditionDiverged
	case shardCopy.State == status.StateUnreachable:
		return ConditionUnreachable
	case shardCopy.State != status.StateStreaming && shardCopy.State != status.StateIdle:
		return ConditionLoading
	case shardCopy.IsBehind:
		return ConditionBehind
	case shardCopy.Verdict == verdict.Match:
		return ConditionMatch
	default:
		return ConditionPending
	}
}

// omitEarlyEstimate returns progress without an estimate at 0%, as the status command prints it.
func omitEarlyEstimate(progress *status.Progress) *status.Progress {
	if progress == nil || progress.GetPercent() > 0 {
		return progress
	}
	result := *progress
	result.RemainingSeconds = 0
	return &result
}

func buildOverview(configuration *config.Config, cluster *status.Cluster, sampledAt time.Time) Overview {
	overview := Overview{
		Cluster: *cluster, Conditions: map[string]Condition{}, Loads: map[string]*status.Progress{},
		Outlooks: map[string]string{}, SampledAt: sampledAt, NotCovered: observable.DescribeOmissions(cluster.NotCovered),
	}
	overview.Cluster.Nodes = nil
	var copies []status.Copy
	overview.Cluster.Shards = slices.Clone(cluster.Shards)
	for shardIndex, shard := range cluster.Shards {
		copies = append(copies, shard.Copies...)
		shownCopies := slices.Clone(shard.Copies)
		for index, shardCopy := range shownCopies {
			shownCopies[index].CopyProgress = omitEarlyEstimate(shardCopy.CopyProgress)
			shownCopies[index].ScrubProgress = omitEarlyEstimate(shardCopy.ScrubProgress)
		}
		overview.Cluster.Shards[shardIndex].Copies = shownCopies
	}
	for _, shardCopy := range copies {
		overview.Conditions[shardCopy.Node] = classifyCopy(shardCopy)
		if shardCopy.Bottleneck != nil {
			overview.Outlooks[shardCopy.Node] = shardCopy.DescribeOutlook()
		}
	}
	for _, site := range cluster.SummarizeSites() {
		if site.LoadProgress != nil {
			overview.Loads[site.Name] = omitEarlyEstimate(site.LoadProgress)
		}
	}
	awaitsScrub := func(c status.Copy) bool {
		return sampledAt.Sub(c.ScrubbedAt) > configuration.Scrub.MaxAge || c.State == status.StateUnreachable ||
			!c.IsPrimary && slices.ContainsFunc(cluster.Conditions, func(condition readiness.Condition) bool {
				return condition.Site == c.Site &&
					(condition.Kind == readiness.KindScrub || condition.Kind == readiness.KindIndex)
			})
	}
	hasUnknownWriters := slices.ContainsFunc(copies, func(c status.Copy) bool {
		return c.IsPrimary && c.State == status.StateUnreachable
	})
	hasDirectWriter := slices.ContainsFunc(cluster.Shards, func(shard status.Shard) bool {
		return shard.DirectWriter != ""
	})
	checkNoCopy := func(title string, isFailing func(status.Copy) bool) Check {
		return Check{title, !slices.ContainsFunc(copies, isFailing)}
	}
	overview.Checklist = []Check{
		{"The migration is running", cluster.Phase == topology.PhaseRunning && !cluster.Controls.IsPaused},
		{"The coordinator has a quorum", cluster.HasQuorum},
		checkNoCopy("Every copy is reachable", func(c status.Copy) bool { return c.State == status.StateUnreachable }),
		checkNoCopy("Every copy is streaming", func(c status.Copy) bool { return c.State != status.StateStreaming }),
		checkNoCopy(fmt.Sprintf("Lag is at most %g s", configuration.Cutover.MaxLag.Seconds()),
			func(c status.Copy) bool {
				return !c.IsLagSecondsKnown || c.IsBehind
			}),
		checkNoCopy("Every copy matches", func(c status.Copy) bool { return c.Verdict != verdict.Match }),
		checkNoCopy("Every copy has a recent scrub", awaitsScrub),
		{"No writer bypasses the gateways", !hasUnknownWriters && !hasDirectWriter},
	}
	return overview
}
