package status

import (
	"cmp"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/observe/bottleneck"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/verify"
)

// fillBottleneck needs every other field of shardCopy.
func (s *summarizer) fillBottleneck(shardCopy *Copy, shard Shard) {
	node := s.getAgent(shard.Name, shardCopy.Site)
	if shardCopy.State == StateUnreachable || shardCopy.State == StateIdle {
		return
	}
	agent := cmp.Or(node.Agent, &AgentReport{})
	evidence := bottleneck.Evidence{
		Work:     s.findWork(shardCopy, shard, s.getVerification(shard.Name, shardCopy.Site)),
		IsPaused: s.state.Controls.IsPaused, IsReportLate: node.Agent == nil,
		LagSeconds: shardCopy.LagSeconds, CaptureLagSeconds: shard.CaptureLagSeconds,
		Agent: node.getStages(), PrimaryAgent: s.getAgent(shard.Name, s.state.PrimarySite).getStages(),
		LogStore: s.findLogStore(shard.Name).getStages(), MaxLoaderCount: s.config.Copy.Workers,
	}
	switch evidence.Work {
	case bottleneck.WorkHash:
		evidence.HasError = agent.Hasher.LastError != ""
	case bottleneck.WorkScrub:
		evidence.HasError = agent.Hasher.LastError+agent.Scrub.LastError != ""
		evidence.RemainingSeconds = agent.Scrub.SecondsLeft
	default:
		evidence.HasError = agent.Replica.LastError != ""
		evidence.RemainingSeconds = cmp.Or(shardCopy.CopyProgress, &Progress{}).RemainingSeconds
	}
	shardCopy.Bottleneck = bottleneck.Diagnose(evidence)
	if !shardCopy.IsPrimary {
		shardCopy.Pipeline = bottleneck.ListSteps(evidence, shardCopy.Bottleneck)
	}
}

func (s *summarizer) findWork(shardCopy *Copy, shard Shard, verification verify.CopyStatus) bottleneck.Work {
	agent := s.getAgent(shard.Name, shardCopy.Site).Agent
	switch step := backfill.Phase(cmp.Or(shardCopy.CopyProgress, &Progress{}).Step); {
	case step == backfill.PhaseWaiting:
		return bottleneck.WorkAwaitTransactions
	case step == backfill.PhaseIndexes:
		return bottleneck.WorkBuildIndexes
	case step == backfill.PhaseSchema:
		return bottleneck.WorkNone
	case shardCopy.State == StateCopying:
		return bottleneck.WorkLoad
	case shardCopy.IsBehind:
		return bottleneck.WorkApply
	case agent != nil && agent.Scrub.IsBuilding:
		return bottleneck.WorkScrub
	case shardCopy.State == StateResyncRequired:
		return bottleneck.WorkResync
	case verification.Lag.Seconds()-shardCopy.LagSeconds > s.config.Cutover.MaxLag.Seconds():
		return bottleneck.WorkHash
	}
	return bottleneck.WorkNone
}

func (n Node) getStages() bottleneck.Node {
	return bottleneck.Node{Name: n.Name, Site: n.Site, IsPaced: n.Agent != nil && n.Agent.PacingRate > 0, Report: n.Stages}
}

// DescribeOutlook says whether the lag of a copy with a Bottleneck grows, and how long it still needs, as far as known.
func (c Copy) DescribeOutlook() string {
	switch limit := c.Bottleneck; {
	case limit.Trend == bottleneck.TrendFalling:
		return "the lag is falling, about " + formatSeconds(limit.RemainingSeconds) + " left"
	case limit.Trend != "":
		return "the lag is " + string(limit.Trend) + ", not catching up"
	case limit.RemainingSeconds >= 1:
		return "about " + formatSeconds(limit.RemainingSeconds) + " left"
	}
	return ""
}

// listBottlenecks returns one line for each copy that has one, with the largest lag first.
func (c *Cluster) listBottlenecks() (lines []string) {
	type shardCopy struct {
		Copy
		shard string
	}
	var copies []shardCopy
	for _, shard := range c.Shards {
		for _, current := range shard.Copies {
			if current.Bottleneck != nil {
				copies = append(copies, shardCopy{current, shard.Name})
			}
		}
	}
	slices.SortStableFunc(copies, func(a, b shardCopy) int { return cmp.Compare(b.LagSeconds, a.LagSeconds) })
	for _, current := range copies {
		line := fmt.Sprintf("%s at %s: %s; %s", current.shard, current.Site, current.Bottleneck.Description,
			current.Bottleneck.Remedy)
		if outlook := current.DescribeOutlook(); outlook != "" {
			line += " (" + outlook + ")"
		}
		lines = append(lines, line)
	}
	return lines
}
