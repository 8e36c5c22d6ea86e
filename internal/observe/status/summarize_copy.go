package status

import (
	"cmp"
	"slices"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

func (s *summarizer) summarizeCopy(shard, site string, capture captureState) Copy {
	node, verification := s.getAgent(shard, site), s.getVerification(shard, site)
	result := Copy{
		Site: site, Node: node.Name, IsPrimary: site == s.state.PrimarySite, State: StateUnreachable,
		Verdict: cmp.Or(verification.Verdict, verdict.Pending), Reason: cmp.Or(node.Error, verification.Reason),
		ScrubbedAt: verification.ScrubbedAt, DifferingRowCount: verification.DifferingRowCount,
	}
	if node.Agent != nil {
		result.State = s.getCopyState(site, node.Agent, verification)
		result.addAgentReport(node.Agent, capture.head)
		s.warnings.add(shard, site, node.Agent.Scrub.Warnings...)
	} else if s.isReportLate(shard, site) && result.IsPrimary {
		result.State = StateStreaming
	} else if s.isReportLate(shard, site) {
		result.addVerification(verification)
	}
	if result.IsPrimary {
		result.IsLagSecondsKnown = result.Position != nil
	} else {
		s.fillLag(&result, capture, node.Agent, verification)
	}
	if result.State != StateStreaming && result.Verdict == verdict.Match {
		result.Verdict = verdict.Pending
	}
	result.IsBehind = result.LagSeconds > s.config.Cutover.MaxLag.Seconds()
	return result
}

// getVerification returns what the shard's verifier knows about the copy at site.
func (s *summarizer) getVerification(shard, site string) verify.CopyStatus {
	if primary := s.getAgent(shard, s.state.PrimarySite).Agent; primary != nil {
		for _, verification := range primary.Verify.Copies {
			if verification.Site == site {
				return verification
			}
		}
	}
	return verify.CopyStatus{}
}

// isReportLate reports whether the call to a copy's agent timed out although the agent's stream to the verifier
// is alive. A stream delivers messages over a link of any delay; a call needs several round trips. For
// the primary's agent, the streams of the replicas count.
func (s *summarizer) isReportLate(shard, site string) bool {
	isConnected := s.getVerification(shard, site).IsConnected
	if site == s.state.PrimarySite {
		isConnected = slices.ContainsFunc(s.state.Sites, func(replicaSite string) bool {
			replica := s.getAgent(shard, replicaSite).Agent
			return replica != nil && replica.Verify.IsPrimaryConnected
		})
	}
	return s.getAgent(shard, site).HasTimedOut && isConnected
}

func (s *summarizer) getCopyState(site string, agent *AgentReport, verification verify.CopyStatus) CopyState {
	switch {
	case verification.IsUnreachable || agent.Cutover.IsDatabaseDown:
		return StateUnreachable
	case s.state.Phase != topology.PhaseRunning:
		return StateIdle
	case agent.Replica.State == control.StateResyncRequired:
		return StateResyncRequired
	case agent.Replica.State == control.StateCopying:
		return StateCopying
	case agent.Replica.State == "" && site != s.state.PrimarySite:
		return StateIdle
	case !agent.Hasher.IsComplete && !agent.Hasher.IsPendingBriefly:
		return StateRebuilding
	default:
		return StateStreaming
	}
}

func (c *Copy) addAgentReport(agent *AgentReport, head changelog.Head) {
	c.CopyProgress, c.ScrubProgress = agent.getCopyProgress(), agent.getScrubProgress()
	c.SizeBytes = agent.Scrub.TotalBytes
	if agent.Cutover.IsDatabaseDown {
		c.Reason = agent.Cutover.LastError
	}
	if replica := agent.Replica; c.IsPrimary && head.Generation > 0 {
		c.Position = &head.Position
	} else if replica.State == control.StateStreaming {
		c.Position = &replica.AppliedPosition
	}
}

// addVerification describes a replica by the last checkpoint that the verifier received from it.
func (c *Copy) addVerification(verification verify.CopyStatus) {
	switch {
	case verification.IsCopying:
		c.State = StateCopying
	case verification.IsInResync:
		c.State = StateResyncRequired
	case !verification.IsIndexComplete:
		c.State = StateRebuilding
	default:
		c.State, c.Position = StateStreaming, &verification.Position
	}
}

var phaseDescriptions = map[backfill.Phase]string{
	backfill.PhaseWaiting: "waiting for transactions",
	backfill.PhaseSchema:  "restoring the schema",
	backfill.PhaseRows:    "copying rows",
	backfill.PhaseLog:     "applying recent changes",
	backfill.PhasePaused:  "paused",
	backfill.PhaseIndexes: "building indexes",
}

func (r *AgentReport) getCopyProgress() *Progress {
	progress := r.Replica.Copy
	if progress == nil {
		return nil
	}
	return &Progress{
		Step: string(progress.Phase), Description: cmp.Or(phaseDescriptions[progress.Phase], "copying"),
		CompletedBytes: progress.CopiedBytes, TotalBytes: progress.TotalBytes,
		RemainingSeconds: float64(progress.RemainingSeconds),
	}
}

func (r *AgentReport) getScrubProgress() *Progress {
	if r.Scrub.ReadBytes >= r.Scrub.TotalBytes {
		return nil
	}
	return &Progress{
		Step: "scrubbing", Description: "scrubbing",
		CompletedBytes: r.Scrub.ReadBytes, TotalBytes: r.Scrub.TotalBytes, RemainingSeconds: r.Scrub.SecondsLeft,
	}
}
